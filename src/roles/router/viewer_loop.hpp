#pragma once

#include <functional>
#include <map>
#include <set>

#include "cluster/auth/token.hpp"
#include "cluster/relay/command_relay.hpp"
#include "net/http_server.hpp"
#include "roles/router/fan_out.hpp"
#include "roles/router/handover.hpp"
#include "roles/router/router_options.hpp"
#include "roles/router/viewer_access.hpp"
#include "roles/router/viewer_quota.hpp"
#include "roles/router/viewer_sensors.hpp"

namespace tickarena {

/// One event loop's share of a router's viewers: admission, timeouts, delivery and commands. Every
/// member function runs on that loop.
class ViewerLoop final : private HttpHandler,
                         private WebSocketHandler,
                         private RelayHost,
                         private Poller {
 public:
  /// Both pass their argument to the router's main loop.
  struct Callbacks {
    std::function<void(const FeedRequest&)> send_request;
    std::function<void(std::map<ArenaId, uint32_t>)> report_viewer_counts;
  };

  /// A connection without a Subscribe message is closed after this time.
  static constexpr Duration kSubscribeTimeout = 10s;
  /// A viewer whose socket takes nothing for this time is closed.
  static constexpr Duration kBlockedTimeout = 60s;
  /// A viewer that is ahead of this router for this time is sent to another one.
  static constexpr Duration kResumeTimeout = 3s;
  /// A resuming spectator waits this long for the end of an overload. A refusal would cost another
  /// handshake, and the handshakes of a surge are often the cause of the overload.
  static constexpr Duration kAdmissionTimeout = 2s;
  /// An arena's stream stays open for this time after its last viewer left.
  static constexpr Duration kAudienceLingerTime = 5s;

  ViewerLoop(Environment& environment, const TokenAuthority& token_authority, ViewerQuota& quota,
             SessionLinks& session_links, uint32_t loop_count, Callbacks callbacks);

  /// See StreamOptions::joins_listener.
  Result<void> listen(const RouterOptions& options, bool joins_listener);
  /// Moves the frames out of `updates`.
  void apply_updates(std::vector<FeedUpdate>& updates, Instant posted_at);
  /// Called with every cluster map. The first call makes the router ready.
  void set_handover_plan(HandoverPlan plan);
  /// Closes every viewer with `error`, and discards all frames and snapshots.
  void fail_all_audiences(const Error& error);
  /// Returns who watched `arena_id` on this loop at the last sweep.
  [[nodiscard]] ViewerPresence get_presence(ArenaId arena_id) const;

 private:
  static constexpr Duration kSweepInterval = 500ms;

  void on_http_request(StreamId stream_id, HttpRequest request) override;
  void on_websocket_opened(StreamId stream_id) override;
  void prefetch_messages(std::span<const StreamId> stream_ids) override;
  void on_websocket_message(StreamId stream_id, ByteView message) override;
  void on_websocket_writable(StreamId stream_id) override;
  void on_websocket_closed(StreamId stream_id, uint16_t code) override;
  void fail_session(StreamId stream_id, const Error& error) override;
  void send_generation(StreamId stream_id, LogGeneration generation) override;
  [[nodiscard]] bool awaits_tick(StreamId stream_id, Tick tick) const override;
  [[nodiscard]] bool skips_tick(StreamId stream_id, Tick tick) const override;
  [[nodiscard]] bool supports_joins() const override { return true; }
  Instant poll() override;

  // Defined in viewer_loop_requests.cpp.
  Result<void> handle_request(Viewer& viewer, ByteView message);
  Result<void> handle_session_request(Viewer& viewer, ByteView message);
  Result<void> subscribe_viewer(Viewer& viewer, const protocol::Subscribe& subscribe);
  /// Admits or refuses the first of `waiting_spectators_`, if it is due. Returns the next deadline.
  Instant poll_waiting_spectators(Instant now);
  /// Sends the viewer to a router with room or gives it a retry time, and destroys it.
  void refuse_viewer(const Viewer& viewer, ArenaId arena_id);
  Result<void> set_delivery(Viewer& viewer, const protocol::SetDelivery& message);
  /// Call it when `audience` has got a viewer that is no standby.
  void expedite_frames(Audience& audience);
  /// Closes the oldest standby connections.
  void close_standbys(int count_max);
  /// Adds `count` to the standby connections, and subtracts it from the viewers.
  void count_standby(Audience& audience, int count);

  // Defined in viewer_loop_updates.cpp.
  void prefetch_audiences(std::span<const FeedUpdate> updates) const;
  void apply_update(FeedUpdate& update);
  void refuse_sensor(const SensorRefusal& refusal);
  /// These three destroy the audience.
  void fail_audience(const Audience& audience, const Error& error);
  void fail_unknown_audience(const Audience& audience);
  void close_audience(ArenaId arena_id);

  // Defined in viewer_loop_sweeps.cpp.
  void sweep_viewers(Instant now);
  void sweep_audiences(Instant now);
  void count_spectator(const Viewer& viewer);
  [[nodiscard]] static Result<void> check_timeouts(const Viewer& viewer, Instant now);

  void measure_lateness(Instant now);
  void move_due_viewers(Instant now);
  /// These three destroy the viewer.
  void redirect_viewer(StreamId stream_id, const protocol::Redirect& redirect);
  void fail_viewer(StreamId stream_id, const Error& error);
  void remove_viewer(StreamId stream_id);

  Environment& environment_;
  const TokenAuthority& token_authority_;
  ViewerQuota& quota_;
  Callbacks callbacks_;
  WebSocketTransport transport_;
  HttpServer http_server_;
  WriteScheduler scheduler_;
  FanOut fan_out_;
  ViewerSensors sensors_;
  CommandRelay relay_;
  Handover handover_;
  AudienceMap audiences_;
  ViewerList standby_viewers_;
  /// In order of arrival; see kAdmissionTimeout. They count toward the router's capacity.
  ViewerList waiting_spectators_;
  ViewerMap viewers_;
  ViewerAccess access_;
  /// By time of connection. Beyond half of the free open files, the oldest is closed.
  std::set<std::pair<Instant, StreamId>> unsubscribed_viewers_;
  uint32_t loop_count_;
  uint32_t open_file_limit_;
  bool is_ready_ = false;
  /// In the future while the newest updates were late.
  Instant updates_late_until_ = Instant::min();
  /// Since when students have waited for a write, or updates were late, without interruption.
  Instant late_since_ = kNever;
  Instant next_sweep_at_ = Instant::min();
};

}  // namespace tickarena
