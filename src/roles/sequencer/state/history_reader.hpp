#pragma once

#include <functional>
#include <vector>

#include "proto/partition.pb.h"
#include "proto/replica.pb.h"
#include "proto/session.pb.h"
#include "roles/sequencer/storage/partition_blobs.hpp"

/// Reads of an arena's stored data. Each function uses `arena` during the call only, so the arena
/// may change or be deleted meanwhile. A callback may run inline.
namespace tickarena {

/// An outcome search stops once it has found more. A client has at most
/// limits::kUnresolvedCommandCountMax commands without an outcome.
inline constexpr size_t kSearchedOutcomeCountMax = 4'096;

struct PageRequest {
  /// At least 1.
  Tick first_tick;
  /// The page may end earlier.
  Tick last_tick;
  /// The blob with the state before first_tick, to be included in the page; empty for none.
  std::string state_name;
};

/// Produces a serialized HistoryPage. A page within the tail is produced inline; all other work
/// runs in the background. Fails with kOverloaded if too many reads are in progress. If the
/// state is a lost checkpoint, a non-empty `on_checkpoint_missing` runs instead of `on_read`.
void read_history_page(PartitionBlobs& blobs, const pb::ArenaRecord& arena, PageRequest request,
                       std::function<void(Result<Bytes>)> on_read, Task on_checkpoint_missing = {});

/// Produces the newest readable checkpoint at or before `last_tick`, or else the state with
/// which the history begins.
void read_base_state(PartitionBlobs& blobs, const pb::ArenaRecord& arena, Tick last_tick,
                     std::function<void(Result<pb::BaseState>)> on_read);

struct OutcomeQuery {
  ParticipantId participant_id;
  SessionId session_id;
  uint64_t first_sequence = 0;
  /// Lower bound for the ticks of the commands from `first_sequence` on.
  Tick first_tick;
  /// Upper bound for the ticks of the session's commands.
  Tick last_tick;
};

/// Searches scheduled commands and history, newest first, for the session's saved commands from
/// `query.first_sequence` on. Produces them in ascending order. Fails with kOutcomeUnknown if one
/// of them may be in ticks that retention has deleted.
void search_outcomes(PartitionBlobs& blobs, const pb::ArenaRecord& arena, const OutcomeQuery& query,
                     std::function<void(Result<std::vector<pb::SavedCommand>>)> on_finished);

}  // namespace tickarena
