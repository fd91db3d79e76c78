#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/error.hpp"
#include "client/protocol/command_messages.hpp"
#include "simulation/view/frame_header.hpp"

/// Deterministic simulation tests of the whole system. See docs/testing.md.
namespace tickarena::dst {

/// What one client saw of one command.
struct CommandRecord {
  SessionId session_id;
  Bytes payload;
  Tick target_tick;
  /// False for a client that exceeds the rate limit on purpose.
  bool is_within_rate_limit = true;
  /// The sequence number of each copy that was sent.
  std::vector<uint64_t> sequences;
  std::vector<protocol::SavedCommand> acknowledgements;
  std::vector<ErrorCode> refusals;
};

/// A frame or snapshot as a viewer received it. Times are true simulation times.
struct UpdateRecord {
  Instant time;
  view::FrameHeader header;
  bool is_snapshot = false;
  uint64_t payload_hash = 0;
};

/// A moment at which a client reported its view as live.
struct LiveSample {
  Instant time;
  Tick tick;
};

/// What one client instance saw of the arena.
struct ViewerRecord {
  std::string name;
  std::vector<UpdateRecord> updates;
  std::vector<LiveSample> live_samples;
  /// What the client core rejected: ticks out of order, or bytes that miss their view hash.
  std::vector<Error> errors;
};

struct ArenaRecord {
  ArenaId arena_id;
  std::vector<CommandRecord> commands;
  std::vector<ViewerRecord> viewers;
  /// The earliest time at which any client learned that the tick was committed.
  std::map<Tick, Instant> commit_times;
};

/// A broken promise. `checker` is stable, so that a planted bug can name the one it expects.
struct Violation {
  std::string checker;
  std::string description;
};

}  // namespace tickarena::dst
