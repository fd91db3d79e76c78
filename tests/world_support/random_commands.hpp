#pragma once

#include "base/random.hpp"
#include "proto/history.pb.h"
#include "simulation/world/world.hpp"

namespace tickarena {

/// Draws a command of any type from one of a few participants; participant 1 is the teacher. Most
/// are plausible in `world`, some name missing objects, and some are damaged.
pb::LoggedCommand draw_command(const world::World& world, Random& random);

}  // namespace tickarena
