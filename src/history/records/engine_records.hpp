#pragma once

#include "base/ids.hpp"
#include "proto/partition.pb.h"
#include "simulation/formats/engine_version.hpp"

namespace tickarena {

/// If `version` is above that of `arena`, records the change and appends its command to `tick`,
/// which must have all its other commands.
void upgrade_engine(pb::ArenaRecord& arena, physics::EngineVersion version, pb::LoggedTick& tick);

/// Returns the newest engine version that a replay up to `tick` needs.
[[nodiscard]] physics::EngineVersion get_engine_version(const pb::ArenaDescription& arena,
                                                        Tick tick);

}  // namespace tickarena
