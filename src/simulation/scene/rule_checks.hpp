#pragma once

#include "simulation/world/scene.hpp"

/// Finds rules that can never act. Only scene documents are checked, since a stored scene with such
/// a rule must still load. `scene` has a match, with all fields other than its rules.
namespace tickarena::scene {

/// Returns kInvalidArgument if `rule` can never fire.
[[nodiscard]] Result<void> check_trigger(const world::Scene& scene, const match::Rule& rule);

/// Returns kInvalidArgument if `action` of `rule` never has the player that it needs.
[[nodiscard]] Result<void> check_action(const world::Scene& scene, const match::Rule& rule,
                                        const match::Action& action);

}  // namespace tickarena::scene
