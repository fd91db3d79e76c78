#pragma once

#include <string>

#include "roles/sequencer/leadership/arena_sessions.hpp"

namespace tickarena {

/// Returns the command to log for `payload`. A `start_round` gets the connected teachers, and the
/// participants who have no responsive connection unless they may be reconnecting after a failure.
/// `sessions` is null if the arena is not live.
[[nodiscard]] std::string add_round_absences(const LeaderContext& context,
                                             const pb::ArenaRecord& arena,
                                             const ArenaSessions* sessions, std::string payload);

}  // namespace tickarena
