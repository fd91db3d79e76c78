#pragma once

#include "simulation/world/world_state.hpp"

/// Records which zones contain the centers of rovers and tagged bodies. `state` must have a match.
namespace tickarena::world {

/// Bit i of each mask stands for zone i. A body that crossed a zone both entered and left it.
struct ZoneCrossing {
  BodyId body_id;
  uint32_t entered_zones = 0;
  uint32_t left_zones = 0;
};

void track_body(BodyId body_id, match::BodySelector selector, WorldState& state);
void untrack_body(BodyId body_id, MatchState& state);
/// Records the body's present zones without a crossing. Ignores a body that is not tracked.
void reset_zones(BodyId body_id, WorldState& state);

/// Follows each tracked body along its last step. Returns the crossings in ascending order of id.
[[nodiscard]] std::vector<ZoneCrossing> update_zones(WorldState& state);

}  // namespace tickarena::world
