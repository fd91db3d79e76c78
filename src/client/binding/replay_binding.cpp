#include "client/binding/replay_binding.hpp"

#include <complex>
#include <numbers>

#include "client/binding/bound_replay.hpp"

using namespace tickarena;
using namespace tickarena::binding;
using physics::to_double;

namespace {

using Point = std::complex<double>;

BoundReplay& get_replay(TickarenaHandle* handle) {
  return static_cast<BoundReplay&>(*handle);
}

Point to_point(physics::Vector2 vector) {
  return {to_double(vector.x), to_double(vector.y)};
}

struct AreaMoments {
  double area = 0;
  /// The polar second moment about the centroid, in m^4.
  double second_moment = 0;
};

AreaMoments compute_moments(const physics::Shape& shape) {
  const Point extent = to_point(shape.half_extents);
  if (shape.type == physics::ShapeType::kCircle) {
    const double area = std::numbers::pi * extent.real() * extent.real();
    return {area, area * extent.real() * extent.real() / 2};
  }
  if (shape.type == physics::ShapeType::kBox) {
    const double area = 4 * extent.real() * extent.imag();
    return {area, area * std::norm(extent) / 3};
  }
  AreaMoments moments;
  for (size_t index = 0; index < shape.vertex_count; ++index) {
    const Point start = to_point(shape.vertices[index]);
    const Point end = to_point(shape.vertices[(index + 1) % shape.vertex_count]);
    // The real part is the dot product, and the imaginary part the cross product.
    const Point product = std::conj(start) * end;
    moments.area += product.imag() / 2;
    moments.second_moment +=
        product.imag() * (std::norm(start) + product.real() + std::norm(end)) / 12;
  }
  return moments;
}

void append_measurement(const physics::BodyDefinition& body, Point gravity, Numbers& output) {
  const AreaMoments moments = compute_moments(body.shape);
  const double density = body.type == physics::BodyType::kDynamic ? to_double(body.density) : 0;
  const Point position = to_point(body.position);
  const Point velocity = to_point(body.velocity);
  const double angular_velocity = to_double(body.angular_velocity);
  const double kinetic_energy = density / 2 *
                                (moments.area * std::norm(velocity) +
                                 moments.second_moment * angular_velocity * angular_velocity);
  const double potential_energy = -density * moments.area * (std::conj(gravity) * position).real();
  output.insert(output.end(),
                {position.real(), position.imag(), physics::to_radians(body.angle), velocity.real(),
                 velocity.imag(), angular_velocity, kinetic_energy, potential_energy});
}

}  // namespace

TickarenaHandle* tickarena_create_replay() {
  return new BoundReplay();
}

uint32_t tickarena_get_engine_version_max(TickarenaHandle* /*replay*/) {
  return physics::kNewestEngineVersion;
}

size_t tickarena_add_page(TickarenaHandle* replay, const char* data, size_t size) {
  const auto result = get_replay(replay).add_page({data, size});
  return result ? 0 : replay->output_error(result.error());
}

size_t tickarena_get_tick_range(TickarenaHandle* replay) {
  return replay->output_numbers([&](Numbers& output) {
    output = {static_cast<double>(get_replay(replay).get_first_tick().value),
              static_cast<double>(get_replay(replay).get_last_tick().value)};
  });
}

double tickarena_advance_cursor(TickarenaHandle* replay, uint32_t cursor, double tick) {
  return static_cast<double>(
      get_replay(replay).advance_cursor(cursor, Tick{static_cast<uint64_t>(tick)}).value);
}

double tickarena_get_differing_tick(TickarenaHandle* replay) {
  return static_cast<double>(get_replay(replay).get_differing_tick().value_or(Tick{}).value);
}

size_t tickarena_get_state_hash(TickarenaHandle* replay, uint32_t cursor) {
  return replay->output_text(
      fmt::format("{:016x}", get_replay(replay).get_world(cursor).get_hash()));
}

size_t tickarena_measure_body(TickarenaHandle* replay, uint32_t cursor, uint32_t body_id) {
  const physics::Engine& engine = get_replay(replay).get_world(cursor).get_engine();
  return replay->output_numbers([&](Numbers& output) {
    if (const auto index = engine.find_body(BodyId{body_id})) {
      append_measurement(engine.get_body_definition(*index),
                         to_point(engine.get_settings().gravity), output);
    }
  });
}
