#pragma once

#include <array>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/ids.hpp"
#include "proto/benchmark.pb.h"
#include "proto/history.pb.h"
#include "simulation/replay/replayer.hpp"

namespace tickarena::bench {

/// docs/benchmark.md defines each.
enum class Violation : uint8_t {
  kLostCommand,
  kDuplicateCommand,
  kWrongTick,
  kRefusedButApplied,
  kUnresolvedCommand,
  kViewMismatch,
  kTickOrder,
  kMissedStale,
  kReplayMismatch,
  kConflictingOutcome,
};

/// Indexed by Violation.
inline constexpr std::array<const char*, 10> kViolationNames = {
    "lost_command",       "duplicate_command",  "wrong_tick", "refused_but_applied",
    "unresolved_command", "view_mismatch",      "tick_order", "missed_stale",
    "replay_mismatch",    "conflicting_outcome"};

/// What the checks examined and found.
struct CheckResults {
  /// Descriptions that are kept per kind of violation.
  static constexpr size_t kDetailCountMax = 5;

  void add_violation(Violation violation, ArenaId arena_id, std::string_view detail,
                     uint64_t count = 1);
  void merge_results(const CheckResults& other);
  [[nodiscard]] uint64_t get_count(Violation violation) const {
    return counts[static_cast<size_t>(violation)];
  }

  std::array<uint64_t, kViolationNames.size()> counts{};
  std::array<std::vector<std::string>, kViolationNames.size()> details;
  uint64_t command_count = 0;
  uint64_t frame_count = 0;
  uint64_t view_hash_count = 0;
  uint64_t replayed_tick_count = 0;
};

/// Everything that the generators recorded about one arena.
struct ArenaRecords {
  size_t arena_index = 0;
  ArenaId arena_id;
  std::vector<const pb::BlockRecord*> blocks;
  std::vector<const pb::ReplayRecord*> replays;
};

/// What the checks need of an arena's exported log.
struct ArenaLog {
  struct Command {
    Tick tick;
    uint32_t index = 0;
    uint32_t checksum = 0;
  };

  /// By session and sequence.
  std::multimap<std::pair<uint64_t, uint64_t>, Command> commands;
  /// The replayed state hash of each tick, from 1.
  std::vector<uint64_t> state_hashes;
  /// Why the replay stopped early; empty if it did not.
  std::string replay_error;
};

/// Builds an ArenaLog by replaying history pages.
class ArenaLogBuilder {
 public:
  ArenaLogBuilder();
  ArenaLogBuilder(const ArenaLogBuilder&) = delete;
  ArenaLogBuilder& operator=(const ArenaLogBuilder&) = delete;

  void add_page(const pb::HistoryPage& page);
  [[nodiscard]] const ArenaLog& get_log() const { return log_; }

 private:
  ArenaLog log_;
  Replayer replayer_;
};

/// Compares every command's outcome with the log.
void check_commands(const ArenaRecords& records, const ArenaLog& log, CheckResults& results);
/// Compares the blocks' frames with each other, and adds what the blocks found themselves.
void check_views(const ArenaRecords& records, CheckResults& results);
/// Finds viewers that were `live` although they lacked a tick and their own was older than
/// limits::kStaleAge. Ages come from when any client first learned of a tick, through a frame or
/// an acknowledgement, and not from the timestamps that the viewers rely on.
void check_staleness(const ArenaRecords& records, CheckResults& results);
/// Compares the hashes that viewers saw, and those of replays during the run, with the log's
/// replay.
void check_replay(const ArenaRecords& records, const ArenaLog& log, CheckResults& results);

}  // namespace tickarena::bench
