#include "simulation/world/measurement.hpp"

#include <cmath>
#include <complex>
#include <limits>
#include <numbers>

#include "base/time.hpp"
#include "simulation/formats/csv_field.hpp"

namespace tickarena::world {
namespace {

using physics::to_double;
using Point = std::complex<double>;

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

double measure_is_paused(const World& world) {
  const TickEvents& events = world.get_events();
  if (!world.get_controls().is_paused || events.has_stepped) {
    return 0;
  }
  return events.is_step_unknown ? std::numeric_limits<double>::quiet_NaN() : 1;
}

}  // namespace

double get_simulated_time(const World& world) {
  return static_cast<double>(world.get_engine().get_step_count()) / kTicksPerSecond;
}

Measurement measure_body(const World& world, physics::BodyIndex index) {
  const EngineView engine = world.get_engine();
  const BodyId body_id = engine.get_body_id(index);
  const physics::BodyDefinition body = engine.get_body_definition(index);
  const Point gravity = to_point(engine.get_settings().gravity);
  const AreaMoments moments = compute_moments(body.shape);
  const double density = body.type == physics::BodyType::kDynamic ? to_double(body.density) : 0;
  const Point position = to_point(body.position);
  const Point velocity = to_point(body.velocity);
  const double angular_velocity = to_double(engine.get_body_state(index).angular_velocity);
  const double kinetic_energy = density / 2 *
                                (moments.area * std::norm(velocity) +
                                 moments.second_moment * angular_velocity * angular_velocity);
  const double potential_energy = -density * moments.area * (std::conj(gravity) * position).real();
  return {static_cast<double>(world.get_tick().value),
          get_simulated_time(world),
          static_cast<double>(body_id.value),
          position.real(),
          position.imag(),
          physics::to_radians(body.angle),
          velocity.real(),
          velocity.imag(),
          angular_velocity,
          kinetic_energy,
          potential_energy,
          density * moments.area,
          static_cast<double>(world.get_ownership().body_owners.get_value(body_id).value),
          measure_is_paused(world)};
}

std::string format_csv_header() {
  std::string line;
  for (const std::string_view column : kMeasurementColumns) {
    line.append(column).push_back(',');
  }
  return line + "body_name,experiment,owner_name\r\n";
}

std::string format_csv_row(const Measurement& measurement, std::string_view body_name,
                           std::string_view experiment_name, std::string_view owner_name) {
  std::string line;
  for (const double value : measurement) {
    if (!std::isnan(value)) {
      // Adding zero turns -0 into 0.
      fmt::format_to(std::back_inserter(line), "{}", value + 0.0);
    }
    line.push_back(',');
  }
  return line + format_text_field(body_name) + ',' + format_text_field(experiment_name) + ',' +
         format_name_field(owner_name) + "\r\n";
}

}  // namespace tickarena::world
