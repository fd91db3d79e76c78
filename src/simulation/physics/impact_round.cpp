#include "simulation/physics/impact_round.hpp"

#include "simulation/physics/workspace.hpp"

namespace tickarena::physics {

Fixed compute_row_velocity(const ConstraintRow& row, const Workspace& workspace) {
  const auto [index_a, index_b] = row.body_indices;
  return clamp_magnitude(row.project_twists(workspace.impact_bodies[index_a].velocity,
                                            workspace.impact_bodies[index_b].velocity),
                         kImpactValueMax);
}

}  // namespace tickarena::physics
