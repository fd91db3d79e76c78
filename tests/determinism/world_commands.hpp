#pragma once

#include "base/random.hpp"
#include "simulation/world/world.hpp"

namespace tickarena {

/// A world::TickCommand that owns its bytes.
struct OwnedCommand {
  ParticipantId sender;
  bool is_teacher = false;
  Bytes data;
};

/// Draws a command from one of a few participants; participant 1 is the teacher. Most are plausible
/// in `world`, some name missing objects, and some are damaged. The hashes of world_runs.hpp depend
/// on the draws for a world of a frozen version.
OwnedCommand draw_owned_command(const world::World& world, Random& random);

}  // namespace tickarena
