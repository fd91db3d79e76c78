#include "physics/polygon_collision.hpp"

#include <cstdlib>

namespace tickarena::physics {
namespace {

constexpr Manifold kNoContact{.frame = {.normal = {kUnitOne, 0}},
                              .first_point = {.separation = kCoordinateMax},
                              .second_point = {.separation = kCoordinateMax}};

struct EdgeSeparation {
  uint32_t edge_index = 0;
  Fixed separation = INT32_MIN;
};

Vector2 get_edge_end(const Polygon& polygon, uint32_t edge_index) {
  return polygon.vertices[edge_index + 1 == polygon.vertex_count ? 0 : edge_index + 1];
}

/// Returns the edge of `polygon` that is farthest from all `points`.
EdgeSeparation find_separating_edge(const Polygon& polygon, std::span<const Vector2> points) {
  EdgeSeparation best;
  for (uint32_t index = 0; index < polygon.vertex_count; ++index) {
    const Vector2 normal = polygon.normals[index];
    int64_t nearest = INT64_MAX;
    for (const Vector2 point : points) {
      nearest = std::min(nearest, dot(point, normal));
    }
    const Fixed separation =
        narrow(shift_rounded(nearest - dot(polygon.vertices[index], normal), kUnitFractionBits));
    if (separation > best.separation) {
      best = {index, separation};
    }
  }
  return best;
}

/// Returns an upper bound on the separation at which the bodies may touch during this step.
Fixed compute_contact_range(const Body& a, const Body& b) {
  const Vector2 velocity = a.motion.velocity - b.motion.velocity;
  const Fixed speed = std::abs(velocity.x) + std::abs(velocity.y) +
                      3 * (std::abs(a.motion.spin) + std::abs(b.motion.spin));
  return kContactDistance + speed / kStepsPerSecond;
}

Manifold collide_with_circle(const Polygon& polygon, Vector2 center, Fixed radius, Fixed range) {
  const EdgeSeparation edge = find_separating_edge(polygon, std::span(&center, 1));
  if (edge.separation - radius > range) {
    return kNoContact;
  }
  Vector2 vertex = polygon.vertices[edge.edge_index];
  Vector2 normal = polygon.normals[edge.edge_index];
  if (edge.separation > 0) {
    const Vector2 end = get_edge_end(polygon, edge.edge_index);
    if (dot(center - end, end - vertex) > 0) {
      vertex = end;
      normal = normalize(center - end);
    } else if (dot(center - vertex, end - vertex) < 0) {
      normal = normalize(center - vertex);
    }
  }
  const Manifold::Point point{.separation = project(center - vertex, normal) - radius,
                              .arm_a = -project(center, rotate_quarter_turn(normal))};
  return {{normal, project(vertex, normal), -radius}, point, point};
}

/// Clips the most opposed edge of `incident` to edge `edge_index` of `reference`. Body A of the
/// result is the reference body; `offset` leads from its center to the other body's center.
Manifold clip_edges(const Polygon& reference, uint32_t edge_index, Vector2 reference_center,
                    const Polygon& incident, Vector2 offset) {
  const Vector2 normal = reference.normals[edge_index];
  uint32_t incident_index = 0;
  for (uint32_t index = 1; index < incident.vertex_count; ++index) {
    if (dot(incident.normals[index], normal) < dot(incident.normals[incident_index], normal)) {
      incident_index = index;
    }
  }
  // In the edge's frame, x runs along the normal and y along the tangent.
  const auto to_edge_frame = [&](Vector2 point) {
    return rotate_inverse(point - reference_center, normal);
  };
  const Vector2 start = to_edge_frame(reference.vertices[edge_index]);
  const Vector2 end = to_edge_frame(get_edge_end(reference, edge_index));
  const Vector2 incident_low = to_edge_frame(get_edge_end(incident, incident_index));
  const Vector2 incident_high = to_edge_frame(incident.vertices[incident_index]);
  const Vector2 incident_edge = incident_high - incident_low;
  const Vector2 incident_center = rotate_inverse(offset, normal);
  const auto make_point = [&](Vector2 vertex) {
    const Fixed tangent_offset = std::clamp(vertex.y, start.y, end.y);
    int64_t height = vertex.x;
    if (tangent_offset != vertex.y && incident_edge.y > 0) {
      const Fixed run = std::clamp(tangent_offset - incident_low.y, 0, incident_edge.y);
      height = incident_low.x + int64_t{incident_edge.x} * run / incident_edge.y;
    }
    return Manifold::Point{narrow(height - start.x), -tangent_offset,
                           incident_center.y - tangent_offset};
  };
  const Manifold::Point first = make_point(incident_low);
  const Manifold::Point second = make_point(incident_high);
  const Fixed separation = std::min(first.separation, second.separation);
  if (first.arm_a - second.arm_a < kEdgeOverlapMin && separation > -kEdgeOverlapMin) {
    return kNoContact;
  }
  return {{normal, start.x, start.x + separation - incident_center.x}, first, second};
}

Manifold swap_bodies(const Manifold& manifold) {
  const auto swap_arms = [](const Manifold::Point& point) {
    return Manifold::Point{point.separation, -point.arm_b, -point.arm_a};
  };
  return {{-manifold.frame.normal, -manifold.frame.tangent_arm_b, -manifold.frame.tangent_arm_a},
          swap_arms(manifold.second_point),
          swap_arms(manifold.first_point)};
}

/// `center_b` and `rotation_b` place `b` in the frame of `a`.
Manifold collide_outlines(const Polygon& a, Polygon b, Vector2 center_b, Vector2 rotation_b,
                          Fixed range) {
  for (uint32_t index = 0; index < b.vertex_count; ++index) {
    b.vertices[index] = center_b + rotate(b.vertices[index], rotation_b);
  }
  const EdgeSeparation edge_a =
      find_separating_edge(a, std::span(b.vertices).first(b.vertex_count));
  if (edge_a.separation > range) {
    return kNoContact;
  }
  for (uint32_t index = 0; index < b.vertex_count; ++index) {
    b.normals[index] = rotate(b.normals[index], rotation_b);
  }
  const EdgeSeparation edge_b =
      find_separating_edge(b, std::span(a.vertices).first(a.vertex_count));
  if (edge_b.separation > range) {
    return kNoContact;
  }
  if (edge_b.separation > edge_a.separation + kReferenceEdgeTolerance) {
    return swap_bodies(clip_edges(b, edge_b.edge_index, center_b, a, -center_b));
  }
  return clip_edges(a, edge_a.edge_index, {}, b, center_b);
}

}  // namespace

Polygon get_polygon(const State& state, BodyIndex index) {
  const BodyProperties& properties = state.properties[index];
  if (properties.shape_type == ShapeType::kPolygon) {
    return state.polygons[properties.polygon_index];
  }
  const auto [x, y] = state.bodies[index].extent.half_extents;
  return {.vertex_count = 4,
          .vertices = {{{x, -y}, {x, y}, {-x, y}, {-x, -y}}},
          .normals = {{{kUnitOne, 0}, {0, kUnitOne}, {-kUnitOne, 0}, {0, -kUnitOne}}}};
}

Manifold collide_polygon(const State& state, BodyIndex index_a, BodyIndex index_b) {
  const Body& a = state.bodies[index_a];
  const Body& b = state.bodies[index_b];
  const Polygon& polygon = state.polygons[state.properties[index_a].polygon_index];
  const Vector2 rotation = a.transform.rotation;
  const Vector2 center_b = rotate_inverse(b.transform.position - a.transform.position, rotation);
  const Fixed range = compute_contact_range(a, b);
  Manifold manifold = state.properties[index_b].shape_type == ShapeType::kCircle
                          ? collide_with_circle(polygon, center_b, b.extent.half_extents.x, range)
                          : collide_outlines(polygon, get_polygon(state, index_b), center_b,
                                             rotate_inverse(b.transform.rotation, rotation), range);
  manifold.frame.normal = rotate(manifold.frame.normal, rotation);
  return manifold;
}

}  // namespace tickarena::physics
