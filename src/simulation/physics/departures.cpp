#include "simulation/physics/departures.hpp"

#include <cstdlib>

#include "simulation/physics/bodies.hpp"
#include "simulation/physics/contact_batches.hpp"

namespace tickarena::physics {
namespace {

/// Returns the substeps until the ball's center passes the end of the edge that carries it, or
/// nothing if the ball would stay in contact with the corner there.
std::optional<int64_t> count_carried_substeps(const State& state, ContactGraph::Contact contact,
                                              Vector2 normal) {
  constexpr int32_t kParallelSineMax = to_q<30>(0.0001);
  constexpr Fixed kApproachSpeedMax = to_fixed(0.01);
  const Transform& table = state.bodies[contact.index_a].transform;
  const Body& ball = state.bodies[contact.index_b];
  const int64_t speed = project(ball.motion.velocity, rotate_quarter_turn(normal));
  const int64_t gravity = -project(state.settings.gravity, normal);
  if (gravity <= 0 || project(ball.motion.velocity, normal) < -kApproachSpeedMax ||
      speed * speed < gravity * ball.extent.half_extents.x) {
    return std::nullopt;
  }
  const Vector2 local_normal = rotate_inverse(normal, table.rotation);
  const Vector2 center = rotate_inverse(ball.transform.position - table.position, table.rotation);
  Polygon buffer;
  const std::span<const Polygon::Edge> edges =
      get_polygon(state, contact.index_a, buffer).get_edges();
  for (size_t index = 0; index < edges.size(); ++index) {
    const Vector2 alignment = rotate_inverse(edges[index].get_normal(), local_normal);
    if (alignment.x > 0 && std::abs(alignment.y) < kParallelSineMax) {
      const Vector2 corner = edges[speed > 0 ? (index + 1) % edges.size() : index].get_start();
      const int64_t distance = project(corner - center, rotate_quarter_turn(local_normal));
      return (distance * kSubstepsPerSecond + speed / 2) / speed;
    }
  }
  return 0;
}

}  // namespace

void find_departures(const State& state, Workspace& workspace) {
  ContactGraph& graph = workspace.graph;
  workspace.departing_contacts.clear();
  for (const uint32_t contact_index : workspace.rolling_contacts) {
    const ContactGraph::Contact contact = graph.get_contacts()[contact_index];
    // The other body may continue the surface.
    if (graph.has_two_immovable_contacts(contact.index_b)) {
      continue;
    }
    Manifold& manifold = graph.get_manifolds()[contact_index];
    const int64_t substep =
        count_carried_substeps(state, contact, manifold.frame.normal).value_or(kSubstepCount);
    if (substep <= 0) {
      manifold.first_point.separation = kSeparationMax;
    } else if (substep < kSubstepCount) {
      manifold.first_point.release_substep = narrow(substep);
      workspace.departing_contacts.push_back(contact_index);
    }
  }
  workspace.rolling_contacts.clear();
}

void release_contacts(const State& state, Workspace& workspace, int substep) {
  for (const uint16_t contact_index : workspace.departing_contacts) {
    if (Manifold::Point& point = workspace.graph.get_manifolds()[contact_index].first_point;
        point.release_substep == substep) {
      point.separation = kSeparationMax;
      update_contacts(state, workspace, std::array{contact_index});
    }
  }
}

}  // namespace tickarena::physics
