#pragma once

#include <optional>
#include <string_view>

#include "client/core/redundancy_policy.hpp"
#include "client/core/router_path.hpp"

namespace tickarena::client {

/// Only kLive promises that the view is within limits::kStaleAge of the arena's newest tick.
enum class ViewStatus : uint8_t {
  /// There is no connection, or it has delivered nothing yet.
  kConnecting,
  /// As kConnecting, after a router refused the viewer because no router has room.
  kFull,
  kLive,
  /// Also replaces kConnecting while there is a view and the last router answered `unavailable`.
  kStale,
  /// See protocol::StreamState for these three.
  kPaused,
  kOverloaded,
  kSuspended,
  /// See Session::get_failure().
  kFailed,
  /// The arena is overloaded and has had no tick for 3 s, or none yet, as while it awaits
  /// admission.
  kWaiting,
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
  /// Keeps a second path to another router.
  bool has_standby = false;
};

/// Follows an arena through any router: ticks in order without gaps, or an explicit snapshot. It
/// judges staleness by its own clock, because a frozen router or a blocked connection cannot say.
///
/// The primary path is always active. The secondary one is a standby unless RedundancyPolicy asks
/// for both, and is open only while the cursor can resume, so both are of one log generation.
class ViewSession final : public CommandTransport, private PathOwner {
 public:
  static constexpr uint64_t kReadingLagTicksMax = 6;

  ViewSession(const std::array<Socket*, kPathCount>& sockets, ViewSessionOptions options,
              ViewObserver& observer);

  [[nodiscard]] Session& get_path(PathIndex path) { return paths_.at(path); }
  /// See Session for these three. A join is also requested, less often, while the routers answer
  /// but deliver no live view or no outcomes.
  Instant poll(Instant now);
  void set_credentials(const std::string& token, const std::vector<std::string>& urls);
  [[nodiscard]] bool take_rejoin_request();

  /// Shares the paths with `observer`. Precedes the first poll().
  void set_path_observer(PathObserver& observer) { path_observer_ = &observer; }
  void send_on_path(PathIndex path, ByteView message) override {
    paths_.at(path).send_bytes(message);
  }
  void report_stalled_path(Instant now, PathIndex path) override;
  void report_late_outcome(Instant now) override;
  [[nodiscard]] Duration get_round_trip_time() const override {
    return get_primary().get_round_trip_time();
  }
  [[nodiscard]] const std::string& get_identity_token() const override {
    return get_primary().get_options().token;
  }
  [[nodiscard]] std::optional<TickBound> find_tick_bound(LogGeneration generation) const override;

  /// Reports that the monotonic clock may have stopped for `duration`, as in a laptop's
  /// sleep. The view is stale until a new probe is answered.
  void on_clock_suspended(Instant now, Duration duration) override;
  /// Changes `decodes_frames` from the next snapshot on.
  void set_decoding(bool decodes_frames) { cursor_.set_decoding(decodes_frames); }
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
  /// When a live view becomes stale, unless another tick arrives.
  [[nodiscard]] Instant get_live_until() const;
  /// Returns the header of the last update, if any.
  [[nodiscard]] const std::optional<view::FrameHeader>& get_header() const {
    return cursor_.get_header();
  }
  /// Returns the log generation of the last update.
  [[nodiscard]] LogGeneration get_generation() const { return cursor_.get_generation(); }
  /// Returns null without `decodes_frames`, before the first snapshot, and from a kCorruptData
  /// error until the next one.
  [[nodiscard]] const view::View* get_view() const { return cursor_.get_view(); }
  /// These three describe the primary path; see Session.
  [[nodiscard]] const std::optional<Error>& get_failure() const {
    return get_primary().get_failure();
  }
  [[nodiscard]] const std::string& get_url() const { return get_primary().get_url(); }
  [[nodiscard]] bool is_connected() const { return get_primary().is_connected(); }
  [[nodiscard]] bool uses_both_paths() const {
    return paths_[0].is_active() && paths_[1].is_active();
  }

 private:
  void on_path_connected(Instant now, RouterPath& path) override;
  void on_path_message(Instant now, RouterPath& path, ByteView message) override;
  void on_path_disconnected(Instant now, RouterPath& path) override;
  [[nodiscard]] std::string_view get_excluded_url(const RouterPath& path) const override;

  [[nodiscard]] RouterPath& get_primary() { return paths_[primary_index_]; }
  [[nodiscard]] const RouterPath& get_primary() const { return paths_[primary_index_]; }
  [[nodiscard]] RouterPath& get_secondary() { return paths_[1 - primary_index_]; }
  [[nodiscard]] bool is_primary(const RouterPath& path) const {
    return path.get_index() == primary_index_;
  }
  void swap_paths();
  /// Follows a new tick on `path`.
  void compare_paths(Instant now, const RouterPath& path);
  void close_secondary(Instant now);
  void schedule_standby(Instant now);
  void update_deliveries(Instant now);
  void handle_activation(Instant now, RouterPath& path);

  Result<void> handle_update(Instant now, RouterPath& path, ViewUpdate update,
                             std::optional<Instant> router_closed_at);
  Result<void> handle_generation(Instant now, RouterPath& path,
                                 const protocol::GenerationNotice& notice);
  Result<void> handle_reading(const protocol::SensorReading& reading);
  void handle_control_message(Instant now, RouterPath& path,
                              const protocol::RouterResponse& response);
  void handle_redirect(Instant now, RouterPath& path, const protocol::Redirect& redirect);
  void report_status(Instant now);
  /// A router that is cut off from the cluster cannot be told from an arena without quorum.
  [[nodiscard]] bool may_be_cut_off() const;
  Instant poll_progress(Instant now);
  Instant poll_rejoin(Instant now);

  ViewObserver& observer_;
  PathObserver* path_observer_ = nullptr;
  Random rejoin_random_;
  std::array<RouterPath, kPathCount> paths_;
  PathIndex primary_index_ = 0;
  bool has_standby_;
  /// An outcome was late on the primary path alone, so the next path to deliver a tick replaces it.
  bool is_primary_suspect_ = false;
  /// The earliest time of the secondary path's next connection; kNever until the view is live.
  Instant standby_at_ = kNever;
  /// While the primary path is opening: when the secondary one starts to race it.
  Instant hedge_at_ = kNever;
  /// Set when a connection ends, which may change the deadlines of both paths.
  bool has_lost_connection_ = false;
  RedundancyPolicy redundancy_;
  ViewCursor cursor_;
  /// Of the frames, snapshots and readings that arrive.
  LogGeneration stream_generation_;
  ViewStatus reported_status_ = ViewStatus::kConnecting;
  /// Connections abandoned for lack of progress since the view was last live.
  uint32_t abandoned_count_ = 0;
  /// The view stays as recent as its previous router left it while it moves to another.
  Instant redirected_live_until_ = Instant::min();
  /// The status without a stream: after the primary connection that ends, and after the last one.
  ViewStatus next_disconnected_status_ = ViewStatus::kConnecting;
  ViewStatus disconnected_status_ = ViewStatus::kConnecting;
  /// Its id is 0 without a sensor.
  protocol::SetSensor sensor_;
  uint32_t last_sensor_id_ = 0;
  std::optional<protocol::RoverState> reading_;
  /// The time at which a view that is not live moves to another router.
  Instant progress_deadline_ = kNever;
  /// From this time on, an overloaded arena counts as waiting.
  Instant overloaded_until_ = Instant::min();
  /// When the router last blamed this viewer's link for the delay.
  Instant slow_snapshot_at_ = Instant::min();
  /// Until this time the link counts as the cause, so another router would not help.
  Instant link_slow_until_ = Instant::min();
  /// When the command session last reported a path without outcomes.
  Instant stalled_at_ = Instant::min();
  /// kNever while the view and the commands work.
  Instant rejoin_at_ = kNever;
  bool needs_rejoin_ = false;
};

}  // namespace tickarena::client
