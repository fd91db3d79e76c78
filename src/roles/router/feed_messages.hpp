#pragma once

#include <memory>
#include <string>
#include <variant>

#include "client/protocol/view_messages.hpp"
#include "roles/router/arena_access.hpp"
#include "roles/router/verified_frame.hpp"

/// What the router's main loop, which owns the arena feeds, and its viewer loops post to each
/// other.
namespace tickarena {

/// A snapshot whose contents match the view hash of a verified frame.
struct VerifiedSnapshot {
  Tick tick;
  Bytes payload;
};

using SharedSnapshot = std::shared_ptr<const VerifiedSnapshot>;

/// Why the arena cannot be watched. It closes the present viewers, and says nothing about later
/// ones.
using SharedError = std::shared_ptr<const Error>;

/// As a SharedError, for an arena that the cluster never had. A viewer that holds one of its ticks
/// has outlived the cluster's data, and retries until a restore.
struct UnknownArena {};

/// Precedes the frames of `generation`. It also starts each repetition of the stream for a loop
/// that may have missed updates.
struct StreamStart {
  LogGeneration generation;
};

/// The leader was in the stream's generation at a time after `confirmed_at`.
struct GenerationConfirmation {
  Instant confirmed_at;
  /// At that time.
  Tick committed_tick;
};

using SharedRevocations = std::shared_ptr<const ArenaAccess>;

/// A sensor reading that two counted replicas produced identically.
struct VerifiedReading {
  /// See FeedRequest::sensor_serial_number.
  uint64_t sensor_serial_number = 0;
  Tick tick;
  /// A protocol::SensorReading.
  Bytes message;
};

using SharedReading = std::shared_ptr<const VerifiedReading>;

/// The arena has its maximum of sensors.
struct SensorRefusal {
  uint64_t sensor_serial_number = 0;
};

struct SensorRequest {
  /// From the viewer's verified token. It alone selects the rover.
  std::string subject;
  protocol::SetSensor message;
};

/// Main loop to viewer loop. A snapshot follows the frame of its tick.
struct FeedUpdate {
  using Event = std::variant<SharedFrame, SharedSnapshot, protocol::StreamState, SharedReading,
                             SharedRevocations, SharedError, StreamStart, SensorRefusal,
                             UnknownArena, GenerationConfirmation>;

  ArenaId arena_id;
  Event event;
};

/// Viewer loop to main loop.
struct FeedRequest {
  enum class Kind : uint8_t {
    /// Asks for the arena's ring and state, and for all later updates.
    kOpen,
    kClose,
    /// The loop has no viewer of the arena, apart from standby connections, so frames may wait.
    kDeferFrames,
    /// Ends kDeferFrames.
    kExpediteFrames,
    /// Reports that a student has joined.
    kAddStudent,
    /// Asks for a snapshot whose tick is at least `tick`.
    kSnapshot,
    /// Asks for revocations that the leader has confirmed after this request.
    kRevocations,
    kAddSensor,
    kRemoveSensor,
  };

  Kind kind = Kind::kOpen;
  ArenaId arena_id;
  Tick tick;
  /// Names a sensor within its viewer loop. Never reused.
  uint64_t sensor_serial_number = 0;
  /// Set for kAddSensor.
  std::shared_ptr<const SensorRequest> sensor;
};

}  // namespace tickarena
