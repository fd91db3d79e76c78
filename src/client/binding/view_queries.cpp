#include "client/binding/view_queries.hpp"

#include <algorithm>
#include <cmath>
#include <complex>
#include <optional>
#include <utility>
#include <vector>

#include "simulation/formats/units.hpp"
#include "simulation/view/motor_list.hpp"

namespace tickarena::binding {
namespace {

/// Multiplication by a unit number is a rotation.
using Point = std::complex<double>;

/// The widest gap that the view's errors open between two touching static bodies, in meters.
constexpr double kStaticSeamWidth = 0.004;
/// The same for bodies that can move, whose coordinates have view::kPositionTolerance.
constexpr double kMovingSeamWidth = 0.013;
/// A slit is closed if it is narrower than the sum of its two bodies' seam widths.
constexpr double kSlitWidthMax = 2 * kMovingSeamWidth;
/// A ray hits a body that it misses by at most this, as a sensor's ray does.
constexpr double kRayMargin = 0.00005;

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

/// A body in the frame of a ray, which is the positive x axis. A circle has one vertex.
struct Outline {
  BodyId body_id;
  std::vector<Point> vertices;
  double radius = 0;
  double seam_width = 0;
  double x_min = INFINITY;
  double x_max = -INFINITY;
  double y_min = INFINITY;
  double y_max = -INFINITY;
};

Outline make_outline(const view::Body& body, Point center, Point rotation) {
  Outline outline;
  outline.body_id = body.id;
  outline.seam_width = body.kind == view::BodyKind::kStatic ? kStaticSeamWidth : kMovingSeamWidth;
  const auto [x, y] = body.half_extent;
  if (body.shape == view::ShapeKind::kCircle) {
    outline.vertices.push_back(center);
    outline.radius = to_meters(x);
  } else {
    const std::vector<view::Vector> box = {{x, y}, {-x, y}, {-x, -y}, {x, -y}};
    for (const view::Vector& vertex : body.shape == view::ShapeKind::kBox ? box : body.vertices) {
      outline.vertices.push_back(center + rotation * to_point(vertex));
    }
  }
  for (const Point vertex : outline.vertices) {
    outline.x_min = std::min(outline.x_min, vertex.real() - outline.radius);
    outline.x_max = std::max(outline.x_max, vertex.real() + outline.radius);
    outline.y_min = std::min(outline.y_min, vertex.imag() - outline.radius);
    outline.y_max = std::max(outline.y_max, vertex.imag() + outline.radius);
  }
  return outline;
}

/// Returns where a segment crosses the x axis.
std::optional<double> find_crossing(Point start, Point end) {
  if ((start.imag() > 0) == (end.imag() > 0)) {
    return std::nullopt;
  }
  return std::lerp(start.real(), end.real(), start.imag() / (start.imag() - end.imag()));
}

Point find_closest_point(Point point, Point start, Point end) {
  const Point edge = end - start;
  return start == end ? start
                      : start + edge * std::clamp(((point - start) / edge).real(), 0.0, 1.0);
}

// The three functions below intersect the positive x axis with a shape.

std::optional<double> intersect_circle(Point center, double radius) {
  const double half_chord =
      std::sqrt(std::max(0.0, radius * radius - center.imag() * center.imag()));
  if (std::abs(center.imag()) > radius + kRayMargin || center.real() + half_chord < 0) {
    return std::nullopt;
  }
  return std::max(0.0, center.real() - half_chord);
}

std::optional<double> intersect_polygon(const std::vector<Point>& vertices) {
  double entry = INFINITY;
  double exit = -INFINITY;
  const auto add_point = [&](double x) {
    entry = std::min(entry, x);
    exit = std::max(exit, x);
  };
  for (size_t index = 0; index < vertices.size(); ++index) {
    const Point vertex = vertices[index];
    if (std::abs(vertex.imag()) <= kRayMargin) {
      add_point(vertex.real());
    }
    if (const auto crossing = find_crossing(vertex, vertices[(index + 1) % vertices.size()])) {
      add_point(*crossing);
    }
  }
  return exit < 0 ? std::nullopt : std::optional(std::max(0.0, entry));
}

/// A slit is closed by the shortest segments from the vertices of `source` to the edges of
/// `target`. Returns infinity for a miss.
double intersect_slit(const Outline& source, const Outline& target) {
  const double length_max = source.radius + source.seam_width + target.radius + target.seam_width;
  double distance = INFINITY;
  for (const Point vertex : source.vertices) {
    Point start = target.vertices.back();
    for (const Point end : target.vertices) {
      const Point closest = find_closest_point(vertex, std::exchange(start, end), end);
      const auto crossing = find_crossing(vertex, closest);
      if (crossing && *crossing >= 0 && std::abs(closest - vertex) < length_max) {
        distance = std::min(distance, *crossing);
      }
    }
  }
  return distance;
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

/// Returns the first closed slit before `direct_hit`, or else that hit. A slit has the id of
/// `direct_hit` if that body bounds it, and otherwise the higher id. `outlines` ascend by id.
NearestHit find_slit_hit(const std::vector<Outline>& outlines, const NearestHit& direct_hit) {
  NearestHit nearest = direct_hit;
  for (auto first = outlines.begin(); first != outlines.end(); ++first) {
    if (first->x_min - kSlitWidthMax > nearest.distance) {
      continue;
    }
    for (auto second = first + 1; second != outlines.end(); ++second) {
      if (std::max(first->x_min - second->x_max, second->x_min - first->x_max) > kSlitWidthMax) {
        continue;
      }
      const double distance =
          std::min(intersect_slit(*first, *second), intersect_slit(*second, *first));
      if (distance < nearest.distance) {
        nearest = {distance,
                   first->body_id == direct_hit.body_id ? first->body_id : second->body_id};
      }
    }
  }
  return nearest;
}

}  // namespace

std::optional<BodyId> to_body_id(double number) {
  if (number >= 0 && number <= UINT32_MAX && number == std::trunc(number)) {
    return BodyId{static_cast<uint32_t>(number)};
  }
  return std::nullopt;
}

void append_properties(const view::View& view, Numbers& output) {
  const view::ArenaProperties& properties = view.get_properties();
  append_numbers(output, properties.is_paused, properties.is_spawn_locked);
  append_vector(properties.gravity, output);
  append_vector(properties.bounds_min, output);
  append_vector(properties.bounds_max, output);
  append_numbers(output, !view.get_extension(view::ExtensionId::kDriveOnly).empty());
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

void append_joints(const view::View& view, Numbers& output) {
  const std::vector<JointId> motor_ids =
      view::decode_motor_list(view.get_extension(view::ExtensionId::kMotors));
  for (const view::Joint& joint : view.get_joints()) {
    append_numbers(output, joint.id.value, joint.kind, joint.owner.value, joint.body_a.value,
                   joint.body_b.value);
    append_vector(joint.anchor_a, output);
    append_vector(joint.anchor_b, output);
    append_numbers(output, std::ranges::binary_search(motor_ids, joint.id));
  }
}

void append_ray_hit(const view::View& view, const Ray& ray, Numbers& output) {
  const Point to_ray_frame = std::polar(1.0, -ray.angle);
  NearestHit nearest{ray.length, std::nullopt};
  std::vector<Outline> outlines;
  view.visit_bodies([&](const view::Body& body, const view::Pose& pose) {
    // Nearly all bodies fail this test, so it avoids the checks of a complex multiplication.
    const double offset_x = to_meters(pose.x) - ray.x;
    const double offset_y = to_meters(pose.y) - ray.y;
    const Point center(offset_x * to_ray_frame.real() - offset_y * to_ray_frame.imag(),
                       offset_x * to_ray_frame.imag() + offset_y * to_ray_frame.real());
    const Point extent = to_point(get_half_extent(body));
    const double radius_max = extent.real() + extent.imag() + kSlitWidthMax;
    if (std::abs(center.imag()) > radius_max || center.real() < -radius_max ||
        center.real() - radius_max > nearest.distance || body.id == ray.ignored_body_id) {
      return;
    }
    const Point rotation = std::polar(1.0, physics::to_radians(pose.angle) - ray.angle);
    Outline outline = make_outline(body, center, rotation);
    if (outline.y_min < kSlitWidthMax && outline.y_max > -kSlitWidthMax) {
      nearest.add_hit(body.id, body.shape == view::ShapeKind::kCircle
                                   ? intersect_circle(center, outline.radius)
                                   : intersect_polygon(outline.vertices));
      outlines.push_back(std::move(outline));
    }
  });
  if (nearest.distance > 0) {
    nearest = find_slit_hit(outlines, nearest);
  }
  if (nearest.body_id) {
    append_numbers(output, nearest.body_id->value, nearest.distance);
  }
}

}  // namespace tickarena::binding
