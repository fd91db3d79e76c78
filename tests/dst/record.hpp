#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/error.hpp"
#include "client/protocol/command_messages.hpp"
#include "proto/history.pb.h"
#include "simulation/view/frame_header.hpp"

/// Deterministic simulation tests of the whole system. See docs/testing.md.
namespace tickarena::dst {

/// An arena's log.
using History = std::vector<pb::HistoryPage>;

/// One transmission of a command. The client sends another once it learns that this one was not
/// saved.
struct SentCopy {
  uint64_t sequence = 0;
  Instant time;
  Tick expiry_tick;
  uint32_t epoch = 0;
};

/// What one client saw of one command.
struct CommandRecord {
  SessionId session_id;
  Bytes payload;
  Tick target_tick;
  /// False for a client that exceeds the rate limit on purpose.
  bool is_within_rate_limit = true;
  std::vector<SentCopy> copies;
  std::vector<protocol::SavedCommand> acknowledgements;
  std::vector<ErrorCode> refusals;
  Instant outcome_time = kNever;
  Instant submission_time;
};

/// A frame or snapshot as a viewer received it. Times are true simulation times.
struct UpdateRecord {
  Instant time;
  view::FrameHeader header;
  bool is_snapshot = false;
  uint64_t payload_hash = 0;
  LogGeneration generation;
  /// Absent for a snapshot.
  std::optional<uint32_t> command_count;
  /// Of the viewer's decoded scoreboard; 0 without a match.
  uint64_t scoreboard_hash = 0;
};

/// A moment at which a client reported its view as live.
struct LiveSample {
  Instant time;
  view::FrameHeader header;
};

/// What one client instance saw of the arena.
struct ViewerRecord {
  std::string name;
  std::vector<UpdateRecord> updates;
  std::vector<LiveSample> live_samples;
  /// What the client core rejected: ticks out of order, or bytes that miss their view hash.
  std::vector<Error> errors;
};

/// Bounds what a forced recovery may have taken from an arena.
struct Rollback {
  /// The survivor's log has every entry that was committed up to this time.
  Instant complete_time;
  /// The old generation committed nothing after this time, and no tick after `last_tick`.
  Instant loss_time;
  Tick last_tick;
};

struct TimeInterval {
  Instant start_time = kNever;
  Instant end_time;

  [[nodiscard]] bool contains(const TimeInterval& other) const {
    return start_time < other.start_time && other.end_time < end_time;
  }
};

struct ArenaRecord {
  ArenaId arena_id;
  std::vector<CommandRecord> commands;
  std::vector<ViewerRecord> viewers;
  /// The earliest time at which any client learned that the tick was committed.
  std::map<Tick, Instant> commit_times;
  /// The tick of the latest live sample.
  Tick live_tick;
  Instant newest_acknowledged_send_time;
  bool starts_with_old_engine = false;
  bool has_match = false;
  /// False if the run ended before the clients had resolved their commands.
  bool is_complete = false;
  std::optional<Rollback> rollback;
  /// A time without faults, long before which every student's client has stopped.
  std::optional<TimeInterval> student_absence;

  [[nodiscard]] Tick get_newest_tick() const {
    return commit_times.empty() ? Tick{} : commit_times.rbegin()->first;
  }
};

/// A broken promise. `checker` is stable, so that a planted bug can name the one it expects.
struct Violation {
  std::string checker;
  std::string description;
};

}  // namespace tickarena::dst
