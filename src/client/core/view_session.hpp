#pragma once

#include <optional>
#include <string_view>

#include "base/clock_offset.hpp"
#include "client/core/path_interfaces.hpp"
#include "client/core/session.hpp"
#include "client/protocol/view_messages.hpp"
#include "simulation/view/view.hpp"

namespace tickarena::client {

/// Only kLive promises that the view is within limits::kStaleAge of the arena's newest tick.
enum class ViewStatus : uint8_t {
  /// There is no connection, or it has delivered nothing yet.
  kConnecting,
  /// As kConnecting, after a router refused the viewer because no router has room.
  kFull,
  kLive,
  kStale,
  /// See protocol::StreamState for these three.
  kPaused,
  kOverloaded,
  kSuspended,
  /// See Session::get_failure().
  kFailed,
};

/// Returns the snake_case name of `status`.
[[nodiscard]] std::string_view get_status_name(ViewStatus status);

/// A frame of the tick after the previous update, or a snapshot that is not older than it. Updates
/// are ordered by `generation`, then by tick.
struct ViewUpdate {
  view::FrameHeader header;
  /// Set for a snapshot.
  std::optional<protocol::SnapshotReason> snapshot_reason;
  /// The encoded frame or snapshot, valid during the call only.
  ByteView payload;
  /// The size of the WebSocket message, without its header.
  size_t message_size = 0;
  LogGeneration generation;
};

class ViewObserver {
 public:
  virtual ~ViewObserver() = default;

  /// A decoding session has applied the update and checked its view hash.
  virtual void on_view_update(const ViewUpdate& /*update*/) {}
  virtual void on_view_status(ViewStatus /*status*/) {}
  /// A router sent a tick out of order (kProtocolViolation) or bytes that fail to decode or to
  /// match their view hash (kCorruptData). The session discards them and changes router.
  virtual void on_view_error(const Error& /*error*/) {}
};

struct ViewSessionOptions {
  SessionOptions session;
  /// Maintains get_view(). Without it, only the order and age of ticks are checked.
  bool decodes_frames = true;
};

/// Follows an arena through any router: ticks in order without gaps, or an explicit snapshot. It
/// judges staleness by its own clock, because a frozen router or a blocked connection cannot say.
class ViewSession final : public Session, public CommandTransport {
 public:
  static constexpr uint64_t kReadingLagTicksMax = 6;

  ViewSession(Socket& socket, ViewSessionOptions options, ViewObserver& observer);

  /// Shares the paths with `observer`. Precedes the first poll().
  void set_path_observer(PathObserver& observer) { path_observer_ = &observer; }
  void send_on_path(PathIndex /*path*/, ByteView message) override { send_bytes(message); }
  void report_stalled_path(Instant now, PathIndex path) override;
  [[nodiscard]] const std::string& get_identity_token() const override {
    return get_options().token;
  }

  /// Reports that the monotonic clock may have stopped while real time passed, as in a laptop's
  /// sleep. The view is stale until a new probe is answered.
  void on_clock_suspended(Instant now);
  /// Changes `decodes_frames` from the next snapshot on.
  void set_decoding(bool decodes_frames) { decodes_frames_ = decodes_frames; }
  /// Reconnects and continues from a current snapshot, skipping any backlog.
  void request_snapshot(Instant now);
  /// Asks for readings of the participant's rover, on this and every later connection, or ends
  /// them. `settings` must be valid. A router refuses a spectator, which fails the session.
  void set_sensor(std::optional<protocol::SensorSettings> settings);
  /// Returns the newest reading for the current settings. Returns null if there is none, if the
  /// participant has no rover, or if the reading is over kReadingLagTicksMax older than the view.
  [[nodiscard]] const protocol::RoverState* find_reading() const;

  /// Exact at `now`, even if poll() is overdue.
  [[nodiscard]] ViewStatus get_status(Instant now) const;
  /// Returns the header of the last update, if any.
  [[nodiscard]] const std::optional<view::FrameHeader>& get_header() const { return header_; }
  /// Returns the log generation of the last update.
  [[nodiscard]] LogGeneration get_generation() const { return generation_; }
  /// Returns null without `decodes_frames`, before the first snapshot, and from a kCorruptData
  /// error until the next one.
  [[nodiscard]] const view::View* get_view() const { return view_ ? &*view_ : nullptr; }

 private:
  void handle_connected(Instant now) override;
  void handle_message(Instant now, ByteView message) override;
  void handle_disconnected(Instant now) override;
  Instant handle_timers(Instant now) override;
  [[nodiscard]] Instant get_input_expected_since() const override { return connected_at_; }

  Result<void> handle_frame(Instant now, const protocol::Frame& frame, size_t message_size);
  Result<void> handle_snapshot(Instant now, const protocol::Snapshot& snapshot,
                               size_t message_size);
  Result<void> handle_generation(const protocol::GenerationNotice& notice);
  Result<void> handle_reading(const protocol::SensorReading& reading);
  void handle_control_message(Instant now, const protocol::RouterResponse& response);
  void deliver_update(Instant now, const ViewUpdate& update,
                      std::optional<Instant> router_closed_at);
  void send_clock_probe(Instant now);
  void convert_closed_at(Instant now);
  void handle_redirect(Instant now, const protocol::Redirect& redirect);
  [[nodiscard]] Instant get_live_until() const;
  void report_status(Instant now);
  Instant poll_progress(Instant now);

  ViewObserver& observer_;
  PathObserver* path_observer_ = nullptr;
  bool decodes_frames_;
  std::optional<view::View> view_;
  std::optional<view::FrameHeader> header_;
  /// Of `header_`.
  LogGeneration generation_;
  /// True if frames may follow `header_` without a snapshot.
  bool can_resume_ = false;
  ViewStatus reported_status_ = ViewStatus::kConnecting;
  /// Connections abandoned for lack of progress since the view was last live.
  uint32_t abandoned_count_ = 0;
  /// The view stays as recent as its previous router left it while it moves to another.
  Instant redirected_live_until_ = Instant::min();
  /// Set while the current connection ends with a refusal, and if the previous one did.
  bool is_being_refused_ = false;
  bool was_refused_ = false;
  /// Its id is 0 without a sensor.
  protocol::SetSensor sensor_;
  uint32_t last_sensor_id_ = 0;
  std::optional<protocol::RoverState> reading_;

  // The remaining members describe the current connection.
  Instant connected_at_;
  /// Of the frames, snapshots and readings that arrive.
  LogGeneration stream_generation_;
  /// Absent until the router sends an update or a status.
  std::optional<protocol::StreamState> stream_state_;
  ClockOffset clock_offset_;
  Instant clock_probe_sent_at_;
  /// When the tick of `header_` closed, on the router's clock and on the local one.
  std::optional<Instant> router_closed_at_;
  std::optional<Instant> closed_at_;
  /// The time at which a view that is not live moves to another router.
  Instant progress_deadline_ = kNever;
  /// The router blames this viewer's link for the delay, so another router would not help.
  bool is_link_slow_ = false;
};

}  // namespace tickarena::client
