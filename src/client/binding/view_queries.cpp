#include "client/binding/view_queries.hpp"

#include <algorithm>
#include <cmath>
#include <complex>
#include <optional>

#include "simulation/formats/units.hpp"

namespace tickarena::binding {
namespace {

/// Multiplication by a unit number is a rotation.
using Point = std::complex<double>;

double to_meters(int32_t length) {
  return static_cast<double>(length) / view::kUnitsPerMeter;
}

Point to_point(view::Vector vector) {
  return {to_meters(vector.x), to_meters(vector.y)};
}

template <typename... Values>
void append_numbers(Numbers& output, Values... values) {
  output.insert(output.end(), {static_cast<double>(values)...});
}

void append_vector(view::Vector vector, Numbers& output) {
  append_numbers(output, to_meters(vector.x), to_meters(vector.y));
}

view::Vector get_half_extent(const view::Body& body) {
  view::Vector extent = body.half_extent;
  if (body.shape == view::ShapeKind::kCircle) {
    extent.y = extent.x;
  }
  for (const view::Vector& vertex : body.vertices) {
    extent = {std::max(extent.x, std::abs(vertex.x)), std::max(extent.y, std::abs(vertex.y))};
  }
  return extent;
}

// The two functions below intersect the positive x axis with a shape at `center`.

std::optional<double> intersect_circle(Point center, double radius) {
  const double half_chord_squared = radius * radius - center.imag() * center.imag();
  if (half_chord_squared < 0 || center.real() + std::sqrt(half_chord_squared) < 0) {
    return std::nullopt;
  }
  return std::max(0.0, center.real() - std::sqrt(half_chord_squared));
}

std::optional<double> intersect_polygon(Point center, Point rotation, const view::Body& body) {
  const auto [x, y] = body.half_extent;
  const std::vector<view::Vector> box = {{x, y}, {-x, y}, {-x, -y}, {x, -y}};
  const auto& vertices = body.shape == view::ShapeKind::kBox ? box : body.vertices;
  double entry = INFINITY;
  double exit = -INFINITY;
  for (size_t index = 0; index < vertices.size(); ++index) {
    const Point start = center + rotation * to_point(vertices[index]);
    const Point end = center + rotation * to_point(vertices[(index + 1) % vertices.size()]);
    if ((start.imag() > 0) != (end.imag() > 0)) {
      const double crossing =
          std::lerp(start.real(), end.real(), start.imag() / (start.imag() - end.imag()));
      entry = std::min(entry, crossing);
      exit = std::max(exit, crossing);
    }
  }
  return exit < 0 ? std::nullopt : std::optional(std::max(0.0, entry));
}

}  // namespace

std::optional<BodyId> to_body_id(double number) {
  if (number >= 0 && number <= UINT32_MAX && number == std::trunc(number)) {
    return BodyId{static_cast<uint32_t>(number)};
  }
  return std::nullopt;
}

void append_properties(const view::ArenaProperties& properties, Numbers& output) {
  append_numbers(output, properties.is_paused, properties.is_spawn_locked);
  append_vector(properties.gravity, output);
  append_vector(properties.bounds_min, output);
  append_vector(properties.bounds_max, output);
}

void append_body(const view::Body& body, const view::Pose& pose, Numbers& output) {
  const view::Vector extent = get_half_extent(body);
  append_numbers(output, body.id.value, body.kind, body.shape, body.owner.value, to_meters(pose.x),
                 to_meters(pose.y), physics::to_radians(pose.angle), to_meters(extent.x),
                 to_meters(extent.y));
}

void append_vertices(const view::Body& body, Numbers& output) {
  for (const view::Vector& vertex : body.vertices) {
    append_vector(vertex, output);
  }
}

void append_joint(const view::Joint& joint, Numbers& output) {
  append_numbers(output, joint.id.value, joint.kind, joint.owner.value, joint.body_a.value,
                 joint.body_b.value);
  append_vector(joint.anchor_a, output);
  append_vector(joint.anchor_b, output);
}

void append_ray_hit(const view::View& view, const Ray& ray, Numbers& output) {
  const Point to_ray_frame = std::polar(1.0, -ray.angle);
  double nearest_distance = ray.length;
  std::optional<BodyId> nearest_id;
  view.visit_bodies([&](const view::Body& body, const view::Pose& pose) {
    // Nearly all bodies fail this test, so it avoids the checks of a complex multiplication.
    const double offset_x = to_meters(pose.x) - ray.x;
    const double offset_y = to_meters(pose.y) - ray.y;
    const Point center(offset_x * to_ray_frame.real() - offset_y * to_ray_frame.imag(),
                       offset_x * to_ray_frame.imag() + offset_y * to_ray_frame.real());
    const Point extent = to_point(get_half_extent(body));
    const double radius_max = extent.real() + extent.imag();
    if (std::abs(center.imag()) > radius_max || center.real() < -radius_max ||
        center.real() - radius_max > nearest_distance || body.id == ray.ignored_body_id) {
      return;
    }
    const auto distance =
        body.shape == view::ShapeKind::kCircle
            ? intersect_circle(center, extent.real())
            : intersect_polygon(center,
                                std::polar(1.0, physics::to_radians(pose.angle) - ray.angle), body);
    if (distance && *distance <= nearest_distance) {
      nearest_distance = *distance;
      nearest_id = body.id;
    }
  });
  if (nearest_id) {
    append_numbers(output, nearest_id->value, nearest_distance);
  }
}

}  // namespace tickarena::binding
