#pragma once

#include <vector>

#include "proto/history.pb.h"
#include "simulation/world/world.hpp"

namespace tickarena {

using LoggedCommands = google::protobuf::RepeatedPtrField<pb::LoggedCommand>;

/// Replaces the contents of `commands` with views of `logged_commands`.
void convert_commands(const LoggedCommands& logged_commands,
                      std::vector<world::TickCommand>& commands);

/// Checks that `page` starts at `first_tick`, and that its ticks and hashes lie within its range.
[[nodiscard]] Result<void> validate_page(const pb::HistoryPage& page, Tick first_tick);

/// Returns kUnsupportedVersion if a tick of `page` changes to an engine version above
/// `version_max`.
[[nodiscard]] Result<void> check_engine_upgrades(const pb::HistoryPage& page,
                                                 physics::EngineVersion version_max);

/// Returns the ticks of a valid page that lie in [first_tick, last_tick], which may be none. The
/// result keeps the scene or checkpoint if it starts where `page` does.
[[nodiscard]] pb::HistoryPage slice_page(const pb::HistoryPage& page, Tick first_tick,
                                         Tick last_tick);

/// Returns the commands of `tick` in a valid page; none if the page does not list the tick.
[[nodiscard]] const LoggedCommands& get_logged_commands(const pb::HistoryPage& page, Tick tick);

/// Returns the verified state hash of `tick`, if a valid page has it.
[[nodiscard]] std::optional<uint64_t> find_logged_hash(const pb::HistoryPage& page, Tick tick);

}  // namespace tickarena
