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

/// The widest gap that the view's errors open between two touching static bodies, in meters.
constexpr double kStaticSeamWidth = 0.004;
/// The same for bodies that can move, whose coordinates have view::kPositionTolerance.
constexpr double kMovingSeamWidth = 0.013;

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

struct NearestHit {
  double distance = 0;
  std::optional<BodyId> body_id;

  void add_hit(BodyId hit_id, std::optional<double> hit_distance) {
    if (hit_distance && *hit_distance <= distance) {
      *this = {*hit_distance, hit_id};
    }
  }
};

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
  NearestHit nearest{ray.length, std::nullopt};
  // Of the parallel rays at a seam's width on either side.
  NearestHit left = nearest;
  NearestHit right = nearest;
  view.visit_bodies([&](const view::Body& body, const view::Pose& pose) {
    // Nearly all bodies fail this test, so it avoids the checks of a complex multiplication.
    const double offset_x = to_meters(pose.x) - ray.x;
    const double offset_y = to_meters(pose.y) - ray.y;
    const Point center(offset_x * to_ray_frame.real() - offset_y * to_ray_frame.imag(),
                       offset_x * to_ray_frame.imag() + offset_y * to_ray_frame.real());
    const Point extent = to_point(get_half_extent(body));
    const double seam_width =
        body.kind == view::BodyKind::kStatic ? kStaticSeamWidth : kMovingSeamWidth;
    const double radius_max = extent.real() + extent.imag() + seam_width;
    if (std::abs(center.imag()) > radius_max || center.real() < -radius_max ||
        center.real() - radius_max > nearest.distance || body.id == ray.ignored_body_id) {
      return;
    }
    const Point rotation = std::polar(1.0, physics::to_radians(pose.angle) - ray.angle);
    const auto intersect_body = [&](double ray_offset) {
      const Point shifted_center = center - Point(0, ray_offset);
      return body.shape == view::ShapeKind::kCircle
                 ? intersect_circle(shifted_center, extent.real())
                 : intersect_polygon(shifted_center, rotation, body);
    };
    nearest.add_hit(body.id, intersect_body(0));
    left.add_hit(body.id, intersect_body(seam_width));
    right.add_hit(body.id, intersect_body(-seam_width));
  });
  if (left.body_id && right.body_id && left.body_id != right.body_id) {
    const NearestHit& seam = left.distance > right.distance ? left : right;
    nearest = seam.distance < nearest.distance || !nearest.body_id ? seam : nearest;
  }
  if (nearest.body_id) {
    append_numbers(output, nearest.body_id->value, nearest.distance);
  }
}

}  // namespace tickarena::binding
