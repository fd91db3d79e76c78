#include "simulation/physics/queries.hpp"

#include <cstdlib>
#include <utility>

#include "simulation/physics/bodies.hpp"
#include "simulation/physics/workspace.hpp"

namespace tickarena::physics {
namespace {

/// The farthest that a point of a body moves along one axis in a step, by translation and rotation.
constexpr Fixed kStepTravelMax = 2 * kSpeedMax / kStepsPerSecond;

/// A ray hits a body that it misses by at most this, which covers the gap that rounding leaves
/// between touching bodies.
constexpr Fixed kRayMargin = to_fixed(0.00005);

struct Ray {
  Vector2 origin;
  /// Q1.30.
  Vector2 direction;
  Fixed length = 0;
};

struct Intersection {
  Fixed distance = 0;
  /// Q1.30.
  Vector2 normal;
};

/// The circle's center is the origin of the ray's frame.
std::optional<Intersection> intersect_circle(const Ray& ray, Fixed radius) {
  const Vector2 center = rotate_inverse(-ray.origin, ray.direction);
  if (std::abs(center.y) >= radius + kRayMargin) {
    return std::nullopt;
  }
  const Fixed half_chord = narrow(compute_square_root(
      std::max<int64_t>(int64_t{radius} * radius - int64_t{center.y} * center.y, 0)));
  const Fixed distance = center.x - half_chord;
  if (distance < 0 || distance > ray.length) {
    return std::nullopt;
  }
  return Intersection{distance, rotate(normalize({-half_chord, -center.y}), ray.direction)};
}

std::optional<Intersection> intersect_edges(const Ray& ray, const Polygon& polygon) {
  std::optional<Intersection> entry;
  int64_t exit_distance = ray.length;
  for (const Polygon::Edge& edge : polygon.get_edges()) {
    const Vector2 normal = edge.get_normal();
    const int64_t height = dot(ray.origin - edge.get_start(), normal);
    const int32_t descent = -project(ray.direction, normal);
    if (height < 0) {
      exit_distance = descent < 0 ? std::min(exit_distance, height / descent) : exit_distance;
    } else if (descent <= 0 || height / descent > exit_distance) {
      return std::nullopt;
    } else if (!entry || height / descent > entry->distance) {
      entry = {narrow(height / descent), normal};
    }
  }
  return entry && entry->distance <= exit_distance ? entry : std::nullopt;
}

std::optional<Intersection> intersect_polygon(const Ray& ray, const Polygon& polygon) {
  // The distance of a hit must not depend on the ray's length.
  const Ray long_ray{ray.origin, ray.direction, kRayLengthMax};
  const std::optional<Intersection> exact_hit = intersect_edges(long_ray, polygon);
  std::optional<Intersection> hit = exact_hit;
  // A ray that enters a seam misses the polygon or hits an inner edge, unlike a parallel ray.
  for (const Fixed offset : {-kRayMargin, kRayMargin}) {
    const std::optional<Intersection> grazing = intersect_edges(
        {ray.origin + rotate({0, offset}, ray.direction), ray.direction, kRayLengthMax}, polygon);
    if (grazing && (!exact_hit || exact_hit->normal != grazing->normal) &&
        (!hit || grazing->distance < hit->distance)) {
      hit = grazing;
    }
  }
  return hit && hit->distance <= ray.length ? hit : std::nullopt;
}

std::optional<Intersection> intersect_body(const State& state, BodyIndex index, const Ray& ray) {
  const Body& body = state.bodies[index];
  const Vector2 origin = ray.origin - body.transform.position;
  const Vector2 half_extents = body.extent.half_extents;
  if (std::abs(project(origin, rotate_quarter_turn(ray.direction))) >
      half_extents.x + half_extents.y + kRayMargin) {
    return std::nullopt;
  }
  if (state.properties[index].shape_type == ShapeType::kCircle) {
    return intersect_circle({origin, ray.direction, ray.length}, half_extents.x);
  }
  const Vector2 rotation = body.transform.rotation;
  Polygon buffer;
  std::optional<Intersection> intersection = intersect_polygon(
      {rotate_inverse(origin, rotation), rotate_inverse(ray.direction, rotation), ray.length},
      get_polygon(state, index, buffer));
  if (intersection) {
    intersection->normal = rotate(intersection->normal, rotation);
  }
  return intersection;
}

/// Ties go to the lowest id, because the order of `candidates` is not defined.
std::optional<RayHit> find_nearest_hit(const State& state, std::span<const uint16_t> candidates,
                                       const Ray& ray) {
  std::optional<RayHit> nearest;
  for (const BodyIndex index : candidates) {
    const std::optional<Intersection> hit = intersect_body(state, index, ray);
    const BodyId id = state.properties[index].id;
    if (hit && (!nearest ||
                std::pair(hit->distance, id) < std::pair(nearest->distance, nearest->body_id))) {
      nearest = {id, hit->distance,
                 scale({kFixedOne, 0}, hit->normal.x) + scale({0, kFixedOne}, hit->normal.y)};
    }
  }
  return nearest;
}

Vector2 compute_point(const Ray& ray, Fixed distance) {
  return ray.origin + rotate({distance, 0}, ray.direction);
}

bool overlaps_body(const State& state, BodyIndex index, Vector2 center, Fixed radius) {
  const Body& body = state.bodies[index];
  const Vector2 offset = rotate_inverse(center - body.transform.position, body.transform.rotation);
  if (state.properties[index].shape_type == ShapeType::kCircle) {
    return compute_length(offset) < radius + body.extent.half_extents.x;
  }
  Polygon buffer;
  return std::ranges::all_of(
      get_polygon(state, index, buffer).get_edges(), [&](const Polygon::Edge& edge) {
        return project(offset - edge.get_start(), edge.get_normal()) < radius;
      });
}

}  // namespace

bool is_point_covered(const State& state, Vector2 point, uint32_t count) {
  const std::span<const uint16_t> candidates = query_bodies(state, make_bounding_box(point, point));
  return candidates.size() >= count && std::ranges::count_if(candidates, [&](BodyIndex index) {
                                         return overlaps_body(state, index, point, 0);
                                       }) >= static_cast<ptrdiff_t>(count);
}

std::optional<RayHit> Engine::cast_ray(Vector2 origin, Angle direction, Fixed length) const {
  const Ray ray{origin, compute_rotation(direction), std::clamp(length, 0, kRayLengthMax)};
  // A body's box is refitted at the start of a step, so the body may since have left it.
  const Vector2 margin{kStepTravelMax, kStepTravelMax};
  const Vector2 end = compute_point(ray, ray.length);
  const Box box =
      make_bounding_box(Vector2{std::min(origin.x, end.x), std::min(origin.y, end.y)} - margin,
                        Vector2{std::max(origin.x, end.x), std::max(origin.y, end.y)} + margin);
  return find_nearest_hit(*state_, query_bodies(*state_, box), ray);
}

void Engine::cast_rays(Vector2 origin, std::span<const Angle> directions, Fixed length,
                       std::span<std::optional<RayHit>> hits) const {
  // In a crowd most rays end nearby, so the first meters share one query.
  const Fixed shared_length = std::clamp(length, 0, to_fixed(2));
  const Vector2 margin{shared_length + kStepTravelMax, shared_length + kStepTravelMax};
  std::vector<uint16_t> neighbors;
  const auto candidates =
      query_bodies(*state_, make_bounding_box(origin - margin, origin + margin));
  neighbors.reserve(candidates.size());
  for (const uint16_t index : candidates) {
    const Body& body = state_->bodies[index];
    const Vector2 offset = body.transform.position - origin;
    const int64_t reach =
        int64_t{shared_length} + body.extent.half_extents.x + body.extent.half_extents.y;
    if (dot(offset, offset) <= reach * reach) {
      neighbors.push_back(index);
    }
  }
  for (size_t index = 0; index < directions.size(); ++index) {
    hits[index] = find_nearest_hit(*state_, neighbors,
                                   {origin, compute_rotation(directions[index]), shared_length});
    // cast_ray() tests every body in the ray's bounding box, so shorter rays go first.
    for (Fixed tested_length = shared_length;
         !hits[index] && tested_length < std::min(length, kRayLengthMax); tested_length *= 2) {
      hits[index] = cast_ray(origin, directions[index], std::min(2 * tested_length, length));
    }
  }
}

bool Engine::overlaps_circle(Vector2 center, Fixed radius, BodyId ignored_id) const {
  const Vector2 margin{radius + kStepTravelMax, radius + kStepTravelMax};
  return std::ranges::any_of(
      query_bodies(*state_, make_bounding_box(center - margin, center + margin)),
      [&](BodyIndex index) {
        return state_->properties[index].id != ignored_id &&
               overlaps_body(*state_, index, center, radius);
      });
}

bool Engine::is_position_full(Vector2 position) const {
  return is_point_covered(*state_, position, kStackedBodyCountMax);
}

}  // namespace tickarena::physics
