#include "simulation/match/zone.hpp"

#include <algorithm>

#include "simulation/formats/definitions.hpp"
#include "simulation/formats/fixed_math.hpp"

namespace tickarena::match {
namespace {

using physics::Int128;
using physics::Vector2;

bool is_near_segment(Vector2 start, Vector2 end, physics::Fixed radius, Vector2 point) {
  if (point.x < std::min(start.x, end.x) - radius || point.x > std::max(start.x, end.x) + radius ||
      point.y < std::min(start.y, end.y) - radius || point.y > std::max(start.y, end.y) + radius) {
    return false;
  }
  const Vector2 direction = end - start;
  const int64_t squared_radius = int64_t{radius} * radius;
  const int64_t squared_length = dot(direction, direction);
  const int64_t projection = dot(point - start, direction);
  if (projection <= 0 || projection >= squared_length) {
    const Vector2 offset = point - (projection <= 0 ? start : end);
    return dot(offset, offset) <= squared_radius;
  }
  const Int128 area = cross(direction, point - start);
  return area * area <= Int128{squared_radius} * squared_length;
}

bool is_in_polygon(std::span<const Vector2> vertices, Vector2 point) {
  Vector2 previous = vertices.back();
  for (const Vector2 vertex : vertices) {
    if (cross(vertex - previous, point - previous) < 0) {
      return false;
    }
    previous = vertex;
  }
  return true;
}

}  // namespace

Result<void> validate_zone(const Zone& zone) {
  const std::vector<Vector2>& points = zone.points;
  for (const Vector2 point : points) {
    TICKARENA_RETURN_IF_ERROR(physics::validate_point(point));
  }
  if (zone.radius < 0 || zone.radius > physics::kCoordinateMax || points.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the zone needs a point, and radius_m={:g} must be within (0, {:g}]",
                      physics::to_double(zone.radius), physics::to_double(physics::kCoordinateMax));
  }
  const auto is_inside = [&](Vector2 point) { return is_in_polygon(points, point); };
  if (zone.radius == 0 &&
      (points.size() < 3 || cross(points[1] - points[0], points[2] - points[0]) <= 0 ||
       !std::ranges::all_of(points, is_inside))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the vertices do not form a convex, counterclockwise polygon");
  }
  return {};
}

bool contains_point(const Zone& zone, Vector2 point) {
  uint32_t segment_hint = 0;
  return contains_point(zone, point, segment_hint);
}

bool contains_point(const Zone& zone, Vector2 point, uint32_t& segment_hint) {
  const std::vector<Vector2>& points = zone.points;
  if (zone.radius == 0) {
    return is_in_polygon(points, point);
  }
  if (points.size() == 1) {
    return is_near_segment(points[0], points[0], zone.radius, point);
  }
  const auto segment_count = static_cast<uint32_t>(points.size() - 1);
  uint32_t index = segment_hint % segment_count;
  for (uint32_t count = 0; count < segment_count; ++count) {
    if (is_near_segment(points[index], points[index + 1], zone.radius, point)) {
      segment_hint = index;
      return true;
    }
    index = index + 1 == segment_count ? 0 : index + 1;
  }
  return false;
}

const Zone* find_visible_zone(std::span<const Zone> zones, Vector2 point) {
  const auto zone = std::find_if(zones.rbegin(), zones.rend(), [&](const Zone& candidate) {
    return candidate.color && contains_point(candidate, point);
  });
  return zone != zones.rend() ? &*zone : nullptr;
}

}  // namespace tickarena::match
