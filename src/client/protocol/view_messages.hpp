#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <variant>

#include "base/ids.hpp"
#include "client/protocol/common_messages.hpp"
#include "client/protocol/sensor_messages.hpp"

/// The view WebSocket: `/v1/view` on a router. A connection carries the arena that its token names.
namespace tickarena::protocol {

/// The first message. The router continues with the frame after `resume_tick` if it can, and
/// otherwise with a snapshot. The client follows it with a Probe at once.
struct Subscribe {
  /// The newest tick that the client holds.
  std::optional<Tick> resume_tick;
  /// The view hash of `resume_tick`; not sent without it.
  uint64_t resume_view_hash = 0;
  std::string_view token;
  /// The generation of `resume_tick`; not sent without it.
  LogGeneration resume_generation;
  /// SubscribeStandby: the connection starts with Delivery::kStandby.
  bool is_standby = false;
};

/// The ticks at which a router writes the frames that a connection lacks.
enum class Delivery : uint8_t {
  kEveryTick = 1,
  kEvenTicks = 2,
  kOddTicks = 3,
  /// None. The connection also leaves its epoch and loses its sensor.
  kStandby = 4,
};

/// A connection that leaves Delivery::kStandby resumes as after Subscribe, but repeats no tick.
struct SetDelivery {
  Delivery delivery = Delivery::kEveryTick;
  Tick resume_tick;
  uint64_t resume_view_hash = 0;
  LogGeneration resume_generation;
};

enum class SnapshotReason : uint8_t {
  /// Subscribe had no `resume_tick`.
  kJoin = 1,
  /// The router lacks the frames after `resume_tick`.
  kResumeUnavailable = 2,
  /// The viewer read so slowly that its next frame left the ring.
  kSlowViewer = 3,
  /// The router's own stream had a gap, or continues in a newer log generation.
  kRouterResync = 4,
};

/// Replaces the view. Its tick is not less than `resume_tick` or any tick sent before it,
/// unless it is of a newer log generation.
struct Snapshot {
  SnapshotReason reason = SnapshotReason::kJoin;
  /// As in Frame.
  std::optional<Instant> closed_at;
  /// See docs/frames.md.
  ByteView payload;
};

/// Follows the frame or snapshot of the previous tick. The tick number is in `payload`.
struct Frame {
  /// The earliest time at which the tick can have closed, on the clock of ProbeAnswer. Encoding
  /// rounds it down to kClosedAtResolution. Without it, the tick counts as infinitely old.
  std::optional<Instant> closed_at;
  /// See docs/frames.md.
  ByteView payload;
};

inline constexpr Duration kClosedAtResolution = 100us;

enum class StreamState : uint8_t {
  /// The initial state of a connection. A client still checks the age of its newest tick.
  kLive = 1,
  /// The router or this viewer may be more than limits::kStaleAge behind.
  kStale = 2,
  /// No ticks are committed, because the arena has no quorum.
  kPaused = 3,
  /// Ticks are slowed down, because the simulators cannot keep up.
  kOverloaded = 4,
  /// The arena was stopped, because it crashes its replicas.
  kSuspended = 5,
};

/// Sent when the state changes; it holds until the next one.
struct StreamStatus {
  StreamState state = StreamState::kLive;
};

/// The router closes the connection. The client subscribes again after `retry_after_ms` plus
/// jitter: at `url`, or at its next router if that is empty.
struct Redirect {
  uint32_t retry_after_ms = 0;
  /// A complete WebSocket URL, such as "ws://host:port/v1/view".
  std::string_view url;
};

using RouterRequest = std::variant<Subscribe, Probe, SetSensor, SetDelivery>;
using RouterResponse = std::variant<Frame, Snapshot, StreamStatus, Redirect, ProbeAnswer,
                                    ConnectionError, SensorReading, GenerationNotice>;

void encode(const Subscribe& message, Bytes& output);
void encode(const SetDelivery& message, Bytes& output);
void encode(const Snapshot& message, Bytes& output);
void encode(const Frame& message, Bytes& output);
void encode(const StreamStatus& message, Bytes& output);
void encode(const Redirect& message, Bytes& output);

/// Returns kMalformed or kUnsupportedVersion for bad input.
[[nodiscard]] Result<RouterRequest> decode_router_request(ByteView input);
[[nodiscard]] Result<RouterResponse> decode_router_response(ByteView input);

}  // namespace tickarena::protocol
