#pragma once

#include <memory>
#include <variant>

#include "protocol/view_messages.hpp"
#include "router/frame_verifier.hpp"

/// What the router's main loop, which owns the arena feeds, and its viewer loops post to each
/// other.
namespace tickarena {

/// A snapshot whose contents match the view hash of a verified frame.
struct VerifiedSnapshot {
  Tick tick;
  Bytes payload;
};

using SharedSnapshot = std::shared_ptr<const VerifiedSnapshot>;

struct ArenaNotFound {};

/// Main loop to viewer loop. A snapshot follows the frame of its tick.
struct FeedUpdate {
  using Event = std::variant<SharedFrame, SharedSnapshot, protocol::StreamState, ArenaNotFound>;

  ArenaId arena_id;
  Event event;
};

/// Viewer loop to main loop.
struct FeedRequest {
  enum class Kind : uint8_t {
    /// Asks for the arena's ring and state, and for all later updates.
    kOpen,
    kClose,
    /// Reports that a student has joined.
    kAddStudent,
    /// Asks for a snapshot whose tick is at least `tick`.
    kSnapshot,
  };

  Kind kind = Kind::kOpen;
  ArenaId arena_id;
  Tick tick;
};

}  // namespace tickarena
