#include "roles/router/arena_feed.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/coverage.hpp"
#include "base/limits.hpp"
#include "base/metrics.hpp"
#include "cluster/router_affinity.hpp"

namespace tickarena {
namespace {

/// Leaves time for the next advance() and for the write, within limits::kStaleAge.
constexpr Duration kLiveAgeMax = limits::kStaleAge - kTickPeriod - ArenaFeed::kAdvanceInterval;
/// Without a usable snapshot after this time, the feed asks another replica.
constexpr Duration kSourceSnapshotTimeout = 400ms;
/// A second-tier router whose newest tick is this old turns to the replicas, for kBypassDuration.
constexpr Duration kRelayedAgeMax = 150ms;
constexpr Duration kBypassDuration = 10s;
/// A feed without a leader misses revocations, so it takes no more frames after this time.
constexpr Duration kLeaderlessTimeMax = 1s;
/// After this time without a frame, other routers substitute for unlinked replicas. They have
/// kSubstitutionInterval to deliver one.
constexpr Duration kSubstitutionDelay = 1s;
constexpr Duration kSubstitutionInterval = 2s;
constexpr int kSourceQuorumSize = 2;

/// Returns the id under which the verifier counts a source. A router's replica id is its node id,
/// which a replica may have too.
ReplicaId get_vote_id(NodeId node_id, ReplicaId replica_id) {
  return replica_id.value == node_id.value ? ReplicaId{~replica_id.value} : replica_id;
}

/// Returns true if a forced recovery may have happened beyond a network partition.
bool may_miss_newer_generation(const ClusterClient& cluster) {
  return !cluster.find_leader(kControllerPartitionId) ||
         std::ranges::any_of(cluster.get_map().nodes(), [](const pb::NodeEntry& node) {
           return node.description().role() == pb::NODE_ROLE_SEQUENCER && !node.is_alive() &&
                  !node.is_drain_requested();
         });
}

}  // namespace

ArenaFeed::ArenaFeed(FeedContext& context, ArenaId arena_id)
    : context_(context),
      arena_id_(arena_id),
      closed_at_(context.environment.get_time()),
      subscriptions_(arena_id, context.network, context.outbox),
      relay_(arena_id, context.network, context.outbox),
      revocations_outdated_at_(context.environment.get_time()),
      advanced_at_(revocations_outdated_at_) {}

void ArenaFeed::add_loop(size_t loop_index) {
  loops_.push_back({static_cast<uint16_t>(loop_index)});
  repeat_stream(loop_index);
}

void ArenaFeed::repeat_stream(size_t loop_index) {
  if (std::ranges::count(loops_, loop_index, &LoopEntry::index) == 0) {
    return;
  }
  PendingUpdates& updates = context_.pending_updates[loop_index];
  updates.add_update(arena_id_, StreamStart{generation_});
  if (revocations_) {
    updates.add_update(arena_id_, revocations_);
  }
  if (generation_confirmation_) {
    updates.add_update(arena_id_, *generation_confirmation_);
  }
  for (Tick tick = ring_.get_first_tick(); tick < ring_.get_end_tick(); tick = tick.next()) {
    updates.add_update(arena_id_, ring_.get_frame(tick));
  }
  updates.add_update(arena_id_, published_state_);
  if (arena_state_ == pb::ARENA_STATE_NOT_FOUND) {
    // A leader forgets a watch that failed, and the arena may have been restored since.
    arena_state_ = pb::ARENA_STATE_STARTING;
    watch();
  }
}

void ArenaFeed::remove_loop(size_t loop_index) {
  loops_.erase(std::ranges::remove(loops_, loop_index, &LoopEntry::index).begin(), loops_.end());
}

void ArenaFeed::set_frames_deferred(size_t loop_index, bool defers_frames) {
  for (LoopEntry& loop : loops_) {
    if (loop.index == loop_index) {
      loop.defers_frames = defers_frames;
    }
  }
  if (!defers_frames) {
    context_.pending_updates[loop_index].expedite_updates();
  }
}

void ArenaFeed::add_student() {
  has_had_student_ = true;
  select_sources();
}

void ArenaFeed::request_snapshot_for_router(NodeId router_id) {
  relay_.add_snapshot_request(router_id);
  const uint64_t end_tick = ring_.get_end_tick().value;
  request_snapshot({end_tick - std::min(end_tick, SnapshotSource::kBatchTickCount)});
}

void ArenaFeed::select_sources() {
  std::vector<CountedReplica> sources = find_first_tier();
  if (sources.empty()) {
    sources = logged_replicas_;
    if (!sources.empty()) {
      sources.insert(sources.end(), substitutes_.begin(), substitutes_.end());
    }
    relayed_since_ = kNever;
  } else {
    record_coverage("router.second_tier");
    relayed_since_ = std::min(relayed_since_, context_.environment.get_time());
  }
  subscriptions_.set_replicas(sources);
  subscriptions_.use_links(context_.cluster);
  sensors_.set_replicas(sources);
  for (CountedReplica& source : sources) {
    source.id = get_vote_id(source.node_id, source.id);
  }
  verifier_.set_replicas(sources);
}

void ArenaFeed::request_snapshot(Tick tick) {
  if (snapshot_ && snapshot_->tick >= tick) {
    publish_snapshot();
  } else {
    snapshot_source_.request_snapshot(tick);
    advance_view(context_.environment.get_time());
  }
}

void ArenaFeed::mark_revocations_outdated() {
  if (std::exchange(are_revocations_current_, false)) {
    revocations_outdated_at_ = context_.environment.get_time();
  }
}

void ArenaFeed::watch() {
  mark_revocations_outdated();
  leader_id_ = context_.cluster.find_leader(get_partition_id(arena_id_));
  send_watch();
}

void ArenaFeed::use_links() {
  context_.cluster.use_partition(get_partition_id(arena_id_));
  subscriptions_.use_links(context_.cluster);
}

void ArenaFeed::send_watch() {
  if (leader_id_) {
    pb::WatchRequest& request = context_.outbox.get_watch_request(*leader_id_);
    request.add_watched_arena_ids(arena_id_.value);
    request.set_watched_at_ns(to_nanoseconds(context_.environment.get_time()));
  }
}

void ArenaFeed::stop() {
  // The leader processes cancellations first, so the watch must be in an earlier message.
  context_.outbox.flush(context_.network);
  if (leader_id_) {
    context_.outbox.get_watch_request(*leader_id_).add_unwatched_arena_ids(arena_id_.value);
  }
  subscriptions_.set_replicas({});
}

void ArenaFeed::start_generation(LogGeneration generation) {
  if (!ring_.is_empty()) {
    record_coverage("router.generation_ended");
    closed_at_ = Instant::min();
  }
  generation_ = generation;
  replica_set_version_ = 0;
  generation_confirmation_.reset();
  subscriptions_.start_generation(generation);
  relay_.start_generation(generation);
  sensors_.start_generation();
  discard_frames();
  if (revocations_ && !are_revocations_current_) {
    revocations_ = nullptr;
    publish(revocations_);
  }
}

void ArenaFeed::close_abandoned_stream() {
  publish(std::make_shared<const Error>(
      Error{ErrorCode::kUnavailable, "the cluster's data was rolled back"}));
  start_generation(generation_);
}

void ArenaFeed::discard_frames() {
  ++stream_version_;
  verifier_ = {};
  backlog_reporter_ = {};
  ring_.clear();
  snapshot_source_ = {};
  snapshot_ = nullptr;
  publish(StreamStart{generation_});
}

void ArenaFeed::fail_watch(const pb::WatchedArena& status) {
  const bool expects_restore =
      status.log_generation() != 0 ||
      context_.environment.get_time() < context_.restore_deadline.value_or(kNever);
  if (status.is_unknown_id() && expects_restore) {
    publish(UnknownArena{});
  } else {
    publish(std::make_shared<const Error>(
        status.loss_message().empty()
            ? Error{ErrorCode::kNotFound, fmt::format("arena_id={} does not exist", arena_id_)}
            : Error{ErrorCode::kCorruptData, status.loss_message()}));
  }
  arena_state_ = pb::ARENA_STATE_NOT_FOUND;
  mark_revocations_outdated();
  logged_replicas_.clear();
  start_generation({status.log_generation()});
}

void ArenaFeed::handle_status(const pb::WatchedArena& status) {
  const LogGeneration generation{status.log_generation()};
  if (status.state() == pb::ARENA_STATE_NOT_FOUND) {
    fail_watch(status);
    return;
  }
  if (generation < generation_ || !are_revocations_current_) {
    return;
  }
  if (generation > generation_) {
    start_generation(generation);
  } else if (!ring_.is_empty() && released_at_ < confirmed_at_ &&
             status.committed_tick() < ring_.get_newest_frame().get_header().tick.value) {
    // A confirmed leader lacks a tick from before the watch, so its later ticks continue no view.
    spdlog::warn("arena {}: the log was rolled back to tick={}", arena_id_,
                 status.committed_tick());
    close_abandoned_stream();
  }
  committed_tick_ = {status.committed_tick()};
  leader_started_at_ = context_.cluster.get_leader_start_time(get_partition_id(arena_id_));
  if (!may_miss_newer_generation(context_.cluster)) {
    generation_confirmation_ = GenerationConfirmation{confirmed_at_, committed_tick_};
    publish(*generation_confirmation_);
  }
  if (status.replica_set_version() < replica_set_version_) {
    return;
  }
  arena_state_ = status.state();
  replica_set_version_ = status.replica_set_version();
  logged_replicas_.clear();
  for (const pb::ReplicaPlacement& placement : status.replicas()) {
    logged_replicas_.push_back(
        {{placement.replica_id()}, {placement.first_tick()}, {placement.node_id()}});
  }
  select_sources();
  advance(context_.environment.get_time());
}

void ArenaFeed::handle_revocations(const pb::ArenaRevocations& message) {
  const Instant watched_at =
      message.has_watched_at_ns() ? make_instant(message.watched_at_ns()) : Instant::min();
  if (!are_revocations_current_ && watched_at < revocations_outdated_at_) {
    return;
  }
  confirmed_at_ = std::max(confirmed_at_, watched_at);
  revocations_ = std::make_shared<const ArenaAccess>(message, confirmed_at_);
  are_revocations_current_ = true;
  publish(revocations_);
}

void ArenaFeed::prefetch(PrefetchStage stage) const {
  if (stage == PrefetchStage::kObject) {
    prefetch_object(this);
  } else if (stage == PrefetchStage::kHeaders) {
    verifier_.prefetch_votes();
  }
  ring_.prefetch_oldest_frame(stage);
}

void ArenaFeed::handle_frame(NodeId node_id, const SourceFrame& frame,
                             std::optional<Instant> closed_at, Instant now) {
  if (!subscriptions_.record_frame(node_id, frame.replica_id) ||
      is_abandoned(frame.frame, closed_at)) {
    return;
  }
  // First, so that a client holds the reading of a tick when it gets the frame.
  if (frame.readings != nullptr && !awaits_revocations(now)) {
    match_readings(node_id, frame.replica_id, *frame.readings);
  }
  verifier_.add_frame(get_vote_id(node_id, frame.replica_id), frame.frame, closed_at, now,
                      frame.previous_state_hash);
  if (verifier_.has_conflict()) {
    spdlog::warn("arena {}: two sources have replaced the frame of tick={}", arena_id_,
                 verifier_.get_released_tick());
    close_abandoned_stream();
    send_watch();
  } else if (verifier_.has_matched_frames()) {
    advance(now);
  }
}

bool ArenaFeed::is_abandoned(ByteView frame, std::optional<Instant> closed_at) const {
  if (!closed_at || *closed_at >= leader_started_at_) {
    return false;
  }
  const Result<view::FrameHeader> header = view::parse_frame_header(frame);
  return header && header->tick > committed_tick_;
}

void ArenaFeed::match_readings(NodeId node_id, ReplicaId replica_id,
                               const SourceReadings& readings) {
  for (const pb::ReplicaReading& reading : readings) {
    if (!verifier_.is_counted(get_vote_id(node_id, replica_id), {reading.tick()})) {
      continue;
    }
    if (std::optional<SensorFeed::Match> match = sensors_.add_reading(replica_id, reading)) {
      context_.pending_updates[match->loop_index].add_update(arena_id_, std::move(match->reading));
    }
  }
}

void ArenaFeed::handle_snapshot(const pb::ReplicaSnapshot& snapshot) {
  snapshot_source_.add_source_snapshot(snapshot.snapshot());
  advance_view(context_.environment.get_time());
}

bool ArenaFeed::awaits_revocations(Instant now) const {
  if (are_revocations_current_) {
    // A silent link stays open for 2 s. The reply to its probe follows all earlier revocations.
    return leader_id_ && !context_.network.is_responsive(*leader_id_);
  }
  // A router that was cut off notices the loss of the leader later than the end of the frames.
  return now > std::min(revocations_outdated_at_, closed_at_) + kLeaderlessTimeMax;
}

void ArenaFeed::release_frames(Instant now) {
  while (SharedFrame frame = verifier_.take_frame(now)) {
    released_at_ = now;
    record_tick_age(context_.environment.get_metrics().tick_verified, frame->get_closed_at(), now);
    closed_at_ = frame->get_closed_at().value_or(Instant::min());
    report_backlog(*frame, now);
    for (const LoopEntry& loop : loops_) {
      context_.pending_updates[loop.index].add_update(arena_id_, frame, loop.defers_frames);
    }
    relay_.publish_frame(*frame);
    ring_.add_frame(std::move(frame));
  }
}

void ArenaFeed::advance(Instant now) {
  if (now > std::exchange(advanced_at_, now) + kLeaderlessTimeMax) {
    // The process was paused, so the link to the leader may have ended unnoticed.
    watch();
  }
  if (!awaits_revocations(now)) {
    release_frames(now);
  } else if (!are_revocations_current_ && verifier_.has_matched_frames() &&
             !logged_replicas_.empty()) {
    logged_replicas_.clear();
    select_sources();
  }
  check_relayed_stream(now);
  check_replica_links(now);
  if (const protocol::StreamState state = compute_state(now); state != published_state_) {
    published_state_ = state;
    publish(state);
  }
  // The repeated frame shows whether a source has the history of the released ones.
  subscriptions_.subscribe(verifier_.get_released_tick(), now);
  subscriptions_.send_sensors(sensors_);
  if (leader_id_) {
    sensors_.request_participants(arena_id_, *leader_id_, context_.outbox, now);
  }
  advance_view(now);
}

void ArenaFeed::report_backlog(const VerifiedFrame& frame, Instant now) {
  const std::optional<Tick> tick = backlog_reporter_.add_released_frame(frame, now);
  if (tick && leader_id_) {
    record_coverage("router.backlog_reported");
    pb::RouterBacklog& backlog = *context_.outbox.get_watch_request(*leader_id_).add_backlogs();
    backlog.set_arena_id(arena_id_.value);
    backlog.set_released_tick(tick->value);
  }
}

void ArenaFeed::corrupt_view() {
  snapshot_source_.inject_corruption(context_.environment.generate_random());
}

void ArenaFeed::publish(const FeedUpdate::Event& event) {
  for (const LoopEntry& loop : loops_) {
    context_.pending_updates[loop.index].add_update(arena_id_, event);
  }
}

void ArenaFeed::publish_snapshot() {
  publish(snapshot_);
  relay_.publish_snapshot(*snapshot_);
}

void ArenaFeed::advance_view(Instant now) {
  if (const std::shared_ptr<ViewJob> job = snapshot_source_.start_job(ring_)) {
    // Not kBackground: viewer loops may use every core, and joiners wait for this work.
    context_.environment.run_task(
        TaskQueue::kLive, job->builds_snapshot ? now : now + 1s, [job] { job->run(); },
        [job, stream_version = stream_version_, weak_feed = weak_from_this()] {
          if (const std::shared_ptr<ArenaFeed> feed = weak_feed.lock();
              feed && feed->stream_version_ == stream_version) {
            feed->finish_view_job(*job);
          }
        });
  } else if (snapshot_source_.needs_source_snapshot() && !ring_.is_empty() &&
             now >= next_source_request_at_ && subscriptions_.request_snapshot()) {
    next_source_request_at_ = now + kSourceSnapshotTimeout;
  }
}

void ArenaFeed::finish_view_job(ViewJob& job) {
  snapshot_source_.finish_job(job);
  if (job.error) {
    spdlog::warn("arena {}: rebuilding the router's view: {}", arena_id_, job.error->message);
  }
  if (job.snapshot) {
    snapshot_ = job.snapshot;
    publish_snapshot();
  }
  advance_view(context_.environment.get_time());
}

/// Returns nothing if this router takes frames from the replicas. A router only ever uses routers
/// with lower keys. Maps with differing neighborhoods can form a cycle. The bypass ends it if no
/// frames enter it, and a router without viewers leaves it, so that it keeps no arena awake.
std::vector<CountedReplica> ArenaFeed::find_first_tier() const {
  if (has_had_student_ || loops_.empty() || direct_until_ != kNever || logged_replicas_.empty()) {
    return {};
  }
  const auto get_key = [this](NodeId router_id) {
    return get_affinity_key(context_.cluster.get_neighborhoods(pb::NODE_ROLE_ROUTER), arena_id_,
                            router_id);
  };
  std::vector<NodeId> router_ids = context_.router_ids;
  std::erase_if(router_ids, [&](NodeId router_id) {
    return get_key(router_id) >= get_key(context_.network.get_node_id());
  });
  if (router_ids.size() < kFirstTierRouterCount) {
    return {};
  }
  std::ranges::sort(router_ids, {}, get_key);
  std::vector<CountedReplica> sources;
  for (const NodeId router_id : std::span(router_ids).first(kFirstTierRouterCount)) {
    sources.push_back({.id = {router_id.value}, .node_id = router_id});
  }
  return sources;
}

void ArenaFeed::check_relayed_stream(Instant now) {
  if (now >= direct_until_) {
    direct_until_ = kNever;
    select_sources();
  } else if (relayed_since_ != kNever && loops_.empty() && relay_.has_subscribers()) {
    select_sources();
  } else if (relayed_since_ < now - kRelayedAgeMax &&
             (ring_.is_empty() || ring_.get_newest_frame().is_older_than(kRelayedAgeMax, now))) {
    record_coverage("router.first_tier_bypassed");
    direct_until_ = now + kBypassDuration;
    select_sources();
  }
}

void ArenaFeed::check_replica_links(Instant now) {
  const bool is_late = closed_at_ < now - kSubstitutionDelay;
  if (!is_late && substitutes_.empty()) {
    return;
  }
  const auto linked_count = std::ranges::count_if(logged_replicas_, [this](const auto& replica) {
    return context_.network.is_connected(replica.node_id);
  });
  // Routers without viewers must not keep each other's feeds open.
  if (linked_count >= kSourceQuorumSize || loops_.empty()) {
    if (!std::exchange(substitutes_, {}).empty()) {
      select_sources();
    }
  } else if (is_late && now >= next_substitution_at_) {
    next_substitution_at_ = now + kSubstitutionInterval;
    substitutes_ = find_substitutes(now);
    select_sources();
  }
}

std::vector<CountedReplica> ArenaFeed::find_substitutes(Instant now) const {
  const auto reaches_replicas = [this](NodeId router_id) {
    const pb::NodeEntry* router = context_.cluster.find_node(router_id);
    return router != nullptr &&
           std::ranges::count_if(logged_replicas_, [&](const CountedReplica& replica) {
             const pb::NodeEntry* simulator = context_.cluster.find_node(replica.node_id);
             return simulator != nullptr && simulator->is_alive() &&
                    std::ranges::count(router->load().unlinked_node_ids(), replica.node_id.value) ==
                        0;
           }) >= kSourceQuorumSize;
  };
  std::vector<NodeId> router_ids;
  std::ranges::copy_if(context_.router_ids, std::back_inserter(router_ids), reaches_replicas);
  // The map may not show a cut, so each attempt begins at another router.
  const uint64_t offset = arena_id_.value + (now.time_since_epoch() / kSubstitutionInterval);
  std::vector<CountedReplica> substitutes;
  for (size_t index = 0; index < std::min<size_t>(router_ids.size(), kSourceQuorumSize); ++index) {
    record_coverage("router.replica_substituted");
    const NodeId router_id = router_ids[(offset + index) % router_ids.size()];
    substitutes.push_back({.id = {router_id.value}, .node_id = router_id});
  }
  return substitutes;
}

protocol::StreamState ArenaFeed::compute_state(Instant now) const {
  using protocol::StreamState;
  const bool is_late = closed_at_ + kLiveAgeMax < now;
  if (is_late && (!leader_id_ || arena_state_ == pb::ARENA_STATE_PAUSED)) {
    return StreamState::kPaused;
  }
  if (arena_state_ == pb::ARENA_STATE_SUSPENDED) {
    return StreamState::kSuspended;
  }
  // Without a leader, nothing would report the end of an overload.
  if (arena_state_ == pb::ARENA_STATE_OVERLOADED && leader_id_) {
    return StreamState::kOverloaded;
  }
  return is_late ? StreamState::kStale : StreamState::kLive;
}

}  // namespace tickarena
