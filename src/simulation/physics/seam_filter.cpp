#include "simulation/physics/seam_filter.hpp"

#include <array>
#include <cstdlib>

namespace tickarena::physics {
namespace {

/// Surfaces whose heights differ by less than this are flush.
constexpr Fixed kFlushTolerance = to_fixed(0.001);
/// A body counts as a fixed surface for one that is this many times as fast.
constexpr int64_t kSurfaceSpeedRatio = 8;
/// The least speed at which a dynamic body counts as a surface.
constexpr Fixed kDynamicSurfaceSpeedMin = to_fixed(0.5);
/// Bounds the work per candidate.
constexpr uint32_t kCoverCountMax = 48;
/// A contact of a box or polygon carries weight if its normal is within 0.1 rad of the surface's.
constexpr int32_t kSupportCosineMin = to_q<30>(0.995);

int64_t sum_speeds(const Body& body) {
  const Motion& motion = body.motion;
  return std::abs(motion.velocity.x) + std::abs(motion.velocity.y) + std::abs(motion.spin);
}

/// Returns the greatest coordinate of the body along the Q1.30 `direction`.
int64_t compute_support(const State& state, BodyIndex index, Vector2 direction) {
  const Body& body = state.bodies[index];
  const BodyProperties& properties = state.properties[index];
  const Vector2 local = rotate_inverse(direction, body.transform.rotation);
  Fixed extent = 0;
  if (properties.shape_type == ShapeType::kCircle) {
    extent = body.extent.half_extents.x;
  } else if (properties.shape_type == ShapeType::kBox) {
    extent = project(body.extent.half_extents, {std::abs(local.x), std::abs(local.y)});
  } else {
    for (const Polygon::Edge& edge : state.polygons[properties.polygon_index].get_edges()) {
      extent = std::max(extent, project(edge.get_start(), local));
    }
  }
  return int64_t{project(body.transform.position, direction)} + extent;
}

/// The other body of a moving body's contact.
struct Obstacle {
  Obstacle(ContactGraph& graph, uint32_t contact_index, BodyIndex moving_index) {
    const ContactGraph::Contact contact = graph.get_contacts()[contact_index];
    const Manifold& manifold = graph.get_manifolds()[contact_index];
    const bool is_a = contact.index_b == moving_index;
    index = is_a ? contact.index_a : contact.index_b;
    normal = is_a ? manifold.frame.normal : -manifold.frame.normal;
    is_enabled = manifold.first_point.separation < kSeparationMax;
  }

  BodyIndex index;
  /// Points toward the moving body.
  Vector2 normal;
  bool is_enabled;
};

/// Returns how far `obstacle` extends in front of the contact plane of `surface`.
int64_t measure_protrusion(const State& state, const Obstacle& obstacle, const Obstacle& surface) {
  return compute_support(state, obstacle.index, surface.normal) -
         compute_support(state, surface.index, surface.normal);
}

/// Returns false if `surface` moves, or if `moving_body` is about to push it away.
bool is_plane_fixed(const State& state, const Obstacle& surface, const Body& moving_body) {
  const int64_t speed = sum_speeds(state.bodies[surface.index]) +
                        std::abs(project(moving_body.motion.velocity, surface.normal));
  return kSurfaceSpeedRatio * speed < sum_speeds(moving_body) ||
         state.properties[surface.index].type == BodyType::kStatic;
}

bool is_covered(const State& state, const Obstacle& obstacle, const Obstacle& surface,
                BodyIndex moving_index) {
  const bool has_edges = state.properties[moving_index].shape_type != ShapeType::kCircle;
  const int32_t cosine = project(obstacle.normal, surface.normal);
  if (!surface.is_enabled || obstacle.normal == surface.normal || cosine < -kUnitOne / 2 ||
      (has_edges && cosine > kSupportCosineMin) ||
      !is_plane_fixed(state, surface, state.bodies[moving_index])) {
    return false;
  }
  // If each lies behind the other's plane, the plane that fits both better is the surface.
  const int64_t protrusion = measure_protrusion(state, obstacle, surface);
  // NOLINTNEXTLINE(readability-suspicious-call-argument)
  return protrusion < kFlushTolerance && protrusion < measure_protrusion(state, surface, obstacle);
}

}  // namespace

SeamFilter::SeamFilter() {
  candidates_.reserve(kContactListCapacity);
  covered_contacts_.reserve(kContactListCapacity);
}

void SeamFilter::select_candidates(const State& state, const IslandTable& islands,
                                   const ContactGraph& graph) {
  size_t selected_count = 0;
  for (const Candidate candidate : candidates_) {
    const ContactGraph::Contact contact = graph.get_contacts()[candidate.contact_index];
    const int64_t speed_a = sum_speeds(state.bodies[contact.index_a]);
    const int64_t speed_b = sum_speeds(state.bodies[contact.index_b]);
    // A conditional expression compiles to a branch, which would be mispredicted.
    const BodyIndex moving_index =
        std::array{contact.index_b, contact.index_a}[speed_a > speed_b ? 1 : 0];
    // A body that is not dynamic has no colors.
    const uint32_t colors = graph.get_used_colors(moving_index);
    const Fixed surface_speed_min =
        islands.get_contact_island(candidate.contact_index).method.is_refined
            ? 0
            : kDynamicSurfaceSpeedMin;
    const int64_t speed_min =
        std::max<int64_t>(kSurfaceSpeedRatio * std::min(speed_a, speed_b),
                          graph.has_two_immovable_contacts(moving_index) ? 0 : surface_speed_min);
    candidates_[selected_count] = {candidate.contact_index, moving_index};
    selected_count +=
        std::min<int64_t>(colors & (colors - 1), std::max(speed_a, speed_b) - speed_min) > 0 ? 1
                                                                                             : 0;
  }
  candidates_.resize(selected_count);
}

void SeamFilter::disable_covered_contacts(const State& state, const IslandTable& islands,
                                          ContactGraph& graph) {
  select_candidates(state, islands, graph);
  for (const Candidate candidate : candidates_) {
    const Obstacle obstacle(graph, candidate.contact_index, candidate.moving_index);
    uint32_t cover_count = 0;
    bool has_cover = false;
    graph.for_each_contact(candidate.moving_index, [&](uint32_t contact_index) {
      has_cover =
          has_cover || (cover_count++ < kCoverCountMax &&
                        is_covered(state, obstacle, {graph, contact_index, candidate.moving_index},
                                   candidate.moving_index));
    });
    if (has_cover) {
      covered_contacts_.push_back(candidate.contact_index);
    }
  }
  // Only now, because a covered tile still covers the one behind it.
  for (const uint32_t contact_index : covered_contacts_) {
    Manifold& manifold = graph.get_manifolds()[contact_index];
    manifold.first_point.separation = manifold.second_point.separation = kSeparationMax;
  }
  covered_contacts_.clear();
  candidates_.clear();
}

}  // namespace tickarena::physics
