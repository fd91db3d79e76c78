#pragma once

#include "base/bytes.hpp"
#include "proto/history.pb.h"

namespace tickarena::bench {

/// Returns the log of 300 students who drive at 10 commands/s in the template `team_event`, with
/// its match running or removed. The bodies move identically in both, because the goals are moved
/// to where the balls pass, and return none.
[[nodiscard]] pb::HistoryPage generate_team_event(bool has_match, uint32_t tick_count);

}  // namespace tickarena::bench
