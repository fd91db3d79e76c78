#include "simulation/match/zone.hpp"

#include <algorithm>
#include <cstdlib>
#include <utility>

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

/// Returns true if each segment has the ends of the other strictly on opposite sides.
bool are_segments_crossing(Vector2 start_a, Vector2 end_a, Vector2 start_b, Vector2 end_b) {
  const auto separates = [](Vector2 origin, Vector2 direction, Vector2 first, Vector2 second) {
    const int64_t first_area = cross(direction, first - origin);
    const int64_t second_area = cross(direction, second - origin);
    return std::min(first_area, second_area) < 0 && std::max(first_area, second_area) > 0;
  };
  return separates(start_a, end_a - start_a, start_b, end_b) &&
         separates(start_b, end_b - start_b, start_a, end_a);
}

bool are_segments_near(Vector2 start_a, Vector2 end_a, Vector2 start_b, Vector2 end_b,
                       physics::Fixed radius) {
  for (const auto axis : {&Vector2::x, &Vector2::y}) {
    if (std::max(start_a.*axis, end_a.*axis) + radius < std::min(start_b.*axis, end_b.*axis) ||
        std::max(start_b.*axis, end_b.*axis) + radius < std::min(start_a.*axis, end_a.*axis)) {
      return false;
    }
  }
  return is_near_segment(start_a, end_a, radius, start_b) ||
         is_near_segment(start_a, end_a, radius, end_b) ||
         is_near_segment(start_b, end_b, radius, start_a) ||
         is_near_segment(start_b, end_b, radius, end_a) ||
         are_segments_crossing(start_a, end_a, start_b, end_b);
}

/// They are disjoint only if the line of an edge or of the path separates them.
bool intersects_polygon(std::span<const Vector2> vertices, Vector2 start, Vector2 end) {
  Vector2 previous = vertices.back();
  for (const Vector2 vertex : vertices) {
    if (cross(vertex - previous, start - previous) < 0 &&
        cross(vertex - previous, end - previous) < 0) {
      return false;
    }
    previous = vertex;
  }
  const auto get_area = [&](Vector2 vertex) { return cross(end - start, vertex - start); };
  const auto [lowest, highest] = std::ranges::minmax(vertices, {}, get_area);
  return get_area(lowest) <= 0 && get_area(highest) >= 0;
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

bool intersects_path(const Zone& zone, Vector2 start, Vector2 end) {
  const std::vector<Vector2>& points = zone.points;
  if (zone.radius == 0) {
    return intersects_polygon(points, start, end);
  }
  for (size_t index = points.size() > 1 ? 1 : 0; index < points.size(); ++index) {
    if (are_segments_near(points[index > 0 ? index - 1 : 0], points[index], start, end,
                          zone.radius)) {
      return true;
    }
  }
  return false;
}

bool reenters_zone(const Zone& zone, Vector2 start, Vector2 end, uint32_t segment_hint) {
  // Bounds the cost. The rest of a path that passes more segments counts as contained.
  constexpr int kSegmentCountMax = 16;
  const std::vector<Vector2>& points = zone.points;
  if (zone.radius == 0 || points.size() <= 2) {
    return false;
  }
  const Vector2 path = end - start;
  const int64_t end_index = std::max(std::abs(path.x), std::abs(path.y));
  const auto get_point = [&](int64_t index) {
    return start + Vector2{physics::narrow(path.x * index / end_index),
                           physics::narrow(path.y * index / end_index)};
  };
  const auto is_near = [&](Vector2 point) {
    return is_near_segment(points[segment_hint], points[segment_hint + 1], zone.radius, point);
  };
  Vector2 point = start;
  int64_t index = 0;
  for (int count = 0; count < kSegmentCountMax; ++count) {
    if (!contains_point(zone, point, segment_hint)) {
      return intersects_path(zone, point, end);
    }
    if (is_near(end)) {
      return false;
    }
    // The surroundings of a segment are convex, so a bisection finds where the path leaves them.
    int64_t inside_index = std::exchange(index, end_index);
    while (index - inside_index > 1) {
      const int64_t middle_index = (inside_index + index) / 2;
      (is_near(get_point(middle_index)) ? inside_index : index) = middle_index;
    }
    point = get_point(index);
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
