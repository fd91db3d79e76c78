#pragma once

#include "base/random.hpp"
#include "proto/history.pb.h"
#include "simulation/world/world.hpp"

namespace tickarena {

/// Returns draw_owned_command() as the log holds it.
pb::LoggedCommand draw_command(const world::World& world, Random& random);

}  // namespace tickarena
