#pragma once

#include <optional>

#include "simulation/physics/impact_round.hpp"

namespace tickarena::physics {

/// Returns the vector from the pivot to the center of a pendulum: a body whose only joint keeps
/// that center on a fixed circle, without a motor or limits.
[[nodiscard]] std::optional<Vector2> find_pendulum_arm(const State& state, BodyIndex index);

/// Returns true for a pendulum whose path is within 45 degrees of the Q1.30 `normal`. At a flatter
/// impact, the tangent of that path can wedge the body between its joint and the obstacle.
[[nodiscard]] bool is_pendulum_struck_along_path(const State& state, BodyIndex index,
                                                 Vector2 normal);

/// Follows the last round of `substep`. Turns each pendulum that has bounced from the tangent of
/// its path, along which the rounds have displaced it, onto its circle.
void return_pendulums(const State& state, Workspace& workspace, const ImpactTimes& times,
                      int substep);

}  // namespace tickarena::physics
