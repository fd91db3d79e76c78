#pragma once

#include <boost/container/small_vector.hpp>
#include <memory>
#include <vector>

#include "cluster/cluster_client.hpp"
#include "roles/router/backlog_reporter.hpp"
#include "roles/router/frame_message_reader.hpp"
#include "roles/router/frame_relay.hpp"
#include "roles/router/pending_updates.hpp"
#include "roles/router/snapshot_source.hpp"
#include "roles/router/source_subscriptions.hpp"

namespace tickarena {

/// What the feeds of a router share.
struct FeedContext {
  Environment& environment;
  PeerNetwork& network;
  ClusterClient& cluster;
  PeerOutbox outbox;
  /// The other routers that are alive and linked to this one.
  std::vector<NodeId> router_ids;
  /// By viewer loop.
  std::vector<PendingUpdates> pending_updates;
  /// Until then, and once a restore has begun, an arena that the cluster never had is published as
  /// UnknownArena. kNever once the router has outlived a sequencer, and so perhaps the cluster's
  /// data.
  std::optional<Instant> restore_deadline;
};

/// The router's verified stream of one arena. Watches the arena at its leader, matches the frames
/// of its sources, and publishes frames, snapshots and the stream state to the viewer loops.
///
/// The sources are the arena's replicas, or, on a second-tier router, its three first-tier routers.
/// Other routers substitute for replicas that this one does not reach. Two sources must agree.
class ArenaFeed : public std::enable_shared_from_this<ArenaFeed> {
 public:
  /// advance_if_idle() must be called this often.
  static constexpr Duration kAdvanceInterval = 10ms;

  ArenaFeed(FeedContext& context, ArenaId arena_id);

  /// Publishes the current state and ring to the viewer loop `loop_index`, then every change.
  void add_loop(size_t loop_index);
  /// Publishes the current state and ring again, if the loop `loop_index` was added.
  void repeat_stream(size_t loop_index);
  void remove_loop(size_t loop_index);
  /// See FeedRequest::Kind::kDeferFrames.
  void set_frames_deferred(size_t loop_index, bool defers_frames);
  /// Students get frames straight from the replicas, which saves them a hop.
  void add_student();
  [[nodiscard]] bool is_in_state(protocol::StreamState state) const {
    return published_state_ == state;
  }
  [[nodiscard]] bool is_unused() const { return loops_.empty() && !relay_.has_subscribers(); }
  /// Publishes a snapshot whose tick is at least `tick`, as soon as there is one.
  void request_snapshot(Tick tick);

  void add_router(NodeId router_id, LogGeneration generation, Tick next_tick) {
    relay_.subscribe(router_id, generation, next_tick, ring_);
  }
  void remove_router(NodeId router_id) { relay_.unsubscribe(router_id); }
  void request_snapshot_for_router(NodeId router_id);

  /// Chooses between the replicas and the first tier. Call it when `router_ids` changes.
  void select_sources();
  /// Watches the arena at the current leader of its partition, if there is one.
  void watch();
  /// Opens or keeps the links to the arena's partition and to the sources of its frames.
  void use_links();
  /// Has the known leader, if any, send the arena's revocations and status.
  void send_watch();
  /// Ends the watch and the subscriptions.
  void stop();

  void handle_status(const pb::WatchedArena& status);
  void handle_revocations(const pb::ArenaRevocations& message);
  /// Precedes handle_frame().
  void prefetch(PrefetchStage stage) const;
  /// `closed_at` is `frame.closed_at` on the local clock.
  void handle_frame(NodeId node_id, const SourceFrame& frame, std::optional<Instant> closed_at,
                    Instant now);
  void handle_snapshot(const pb::ReplicaSnapshot& snapshot);
  SourceSubscriptions& get_subscriptions() { return subscriptions_; }
  [[nodiscard]] LogGeneration get_generation() const { return generation_; }
  SensorFeed& get_sensors() { return sensors_; }

  /// Runs the timers of a feed that has released no frame for a tick period.
  void advance_if_idle(Instant now) {
    if (now > released_at_ + kTickPeriod) {
      advance(now);
    }
  }

  void corrupt_view();

 private:
  struct LoopEntry {
    uint16_t index = 0;
    bool defers_frames = false;
  };

  /// Discards all that stems from the previous generation, whose newest ticks may be abandoned.
  void start_generation(LogGeneration generation);
  /// Closes the views and discards the frames after a rollback within a generation.
  void close_abandoned_stream();
  void discard_frames();
  /// Returns true if the tick of `frame` closed before the leader started, and the leader lacks it.
  /// Its source has yet to detect a rollback.
  [[nodiscard]] bool is_abandoned(ByteView frame, std::optional<Instant> closed_at) const;
  void mark_revocations_outdated();
  /// Ends the stream with the error that `status` describes.
  void fail_watch(const pb::WatchedArena& status);
  /// Returns true if a new frame or reading could be from after a revocation that the feed lacks.
  [[nodiscard]] bool awaits_revocations(Instant now) const;
  void release_frames(Instant now);
  /// Releases matched frames and starts whatever else is due.
  void advance(Instant now);
  void report_backlog(const VerifiedFrame& frame, Instant now);
  void publish(const FeedUpdate::Event& event);
  void publish_snapshot();
  void match_readings(NodeId node_id, ReplicaId replica_id, const SourceReadings& readings);
  void advance_view(Instant now);
  void finish_view_job(ViewJob& job);
  [[nodiscard]] std::vector<CountedReplica> find_first_tier() const;
  void check_relayed_stream(Instant now);
  /// Updates `substitutes_`.
  void check_replica_links(Instant now);
  [[nodiscard]] std::vector<CountedReplica> find_substitutes(Instant now) const;
  [[nodiscard]] protocol::StreamState compute_state(Instant now) const;

  FeedContext& context_;
  ArenaId arena_id_;
  LogGeneration generation_;
  /// Changes whenever the frames are discarded.
  uint64_t stream_version_ = 0;
  Instant released_at_ = Instant::min();
  /// Of the newest frame, whose own memory has left the cache; Instant::min() if it has none.
  /// Before the first frame, the time at which the feed was created.
  Instant closed_at_;
  boost::container::small_vector<LoopEntry, 8> loops_;
  std::optional<NodeId> leader_id_;
  /// From the newest status, and of the process that sent it.
  Tick committed_tick_;
  Instant leader_started_at_ = Instant::min();
  pb::ArenaState arena_state_ = pb::ARENA_STATE_STARTING;
  uint64_t replica_set_version_ = 0;
  std::vector<CountedReplica> logged_replicas_;
  bool has_had_student_ = false;
  /// kNever while the sources are the replicas.
  Instant relayed_since_ = kNever;
  /// Set while the first tier is bypassed because it did not deliver in time.
  Instant direct_until_ = kNever;
  /// Routers that are sources while fewer than two of `logged_replicas_` are linked.
  std::vector<CountedReplica> substitutes_;
  Instant next_substitution_at_ = Instant::min();
  SourceSubscriptions subscriptions_;
  FrameRelay relay_;
  FrameVerifier verifier_;
  BacklogReporter backlog_reporter_;
  SensorFeed sensors_;
  /// Longer than the rings of the viewer loops, so that the thread that allocated a frame frees it.
  FrameRing ring_{FrameRing::kDefaultCapacity + 8};
  SnapshotSource snapshot_source_;
  Instant next_source_request_at_ = Instant::min();
  SharedSnapshot snapshot_;
  SharedRevocations revocations_;
  /// True if the current leader sent `revocations_`.
  bool are_revocations_current_ = false;
  /// While they are not current: since when. The answer to an earlier watch could be outdated.
  Instant revocations_outdated_at_;
  Instant advanced_at_;
  /// When the newest answered watch was sent.
  Instant confirmed_at_ = Instant::min();
  std::optional<GenerationConfirmation> generation_confirmation_;
  protocol::StreamState published_state_ = protocol::StreamState::kLive;
};

}  // namespace tickarena
