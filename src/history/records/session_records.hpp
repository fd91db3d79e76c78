#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/error.hpp"
#include "base/ids.hpp"
#include "history/records/participant_index.hpp"
#include "proto/partition.pb.h"
#include "proto/session.pb.h"

namespace tickarena {

/// Further subjects are refused with kLimitExceeded.
inline constexpr int kParticipantCountMax = 65'536;
/// The last of them are for teachers, so that the holder of a student link cannot lock them out.
inline constexpr int kReservedParticipantCount = 1'024;
/// Per participant, or twice their connected sessions if that is more. A further session discards
/// the one that was opened longest ago.
inline constexpr int kSessionCountMax = 16;
/// Per session. Older outcomes are looked up in history.
inline constexpr int kRecentOutcomeCountMax = 32;

/// Makes `opening.epoch` the session's current epoch, creating participant and session if needed.
/// Fails with kUnavailable if the session has reached that epoch already.
Result<ParticipantId> open_session(pb::ArenaRecord& arena, ParticipantIndex& participants,
                                   const pb::SessionOpening& opening);

/// `participant_id` must exist. Returns null if the session is unknown or was discarded.
[[nodiscard]] pb::SessionRecord* find_session(pb::ArenaRecord& arena, ParticipantId participant_id,
                                              SessionId session_id);
[[nodiscard]] const pb::SessionRecord* find_session(const pb::ArenaRecord& arena,
                                                    ParticipantId participant_id,
                                                    SessionId session_id);

/// Returns the address that record_outcome() writes next, for prefetching only.
[[nodiscard]] const uint64_t* find_next_outcome(const pb::SessionRecord& session);
/// Records a saved command, whose `sequence` must exceed those that were recorded before.
void record_outcome(pb::SessionRecord& session, uint64_t sequence, Tick tick, uint32_t index);

/// Returns the saved commands from `first_sequence` on, in ascending order, or nothing if some of
/// them may be in history only.
[[nodiscard]] std::optional<std::vector<pb::SavedCommand>> find_recent_outcomes(
    const pb::SessionRecord& session, uint64_t first_sequence);

/// Returns an upper bound for the ticks of the session's saved commands; 0 if there are none.
[[nodiscard]] Tick get_saved_tick_max(const pb::SessionRecord& session);

/// Discards every session. Their outcomes remain available from history.
void discard_sessions(pb::ArenaRecord& arena);

}  // namespace tickarena
