#include "roles/router/router.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>

#include "base/prefetch.hpp"
#include "roles/router/arena_feed.hpp"
#include "roles/router/viewer_loop.hpp"
#include "roles/router/viewer_loop_queue.hpp"

namespace tickarena {
namespace {

/// The number of arenas whose audience is reported to the controller.
constexpr size_t kReportedAudienceCountMax = 16;
/// From the first cluster map to FeedContext::restore_deadline.
constexpr Duration kRestoreTimeout = 10s;

/// Leaves descriptors for peer links and for connections that have not subscribed yet.
uint32_t compute_viewer_capacity(const RouterOptions& options, const Environment& environment) {
  const uint32_t file_limit = environment.get_process_usage().open_file_limit;
  const uint32_t capacity = file_limit - std::min(file_limit / 4, 1'000U);
  return options.viewer_capacity == 0 ? capacity : std::min(options.viewer_capacity, capacity);
}

}  // namespace

/// The router's main loop: routes peer messages to the arena feeds, and their updates to the
/// viewer loops.
class Router::Implementation final : private PeerHandler, private ClusterObserver, private Poller {
 public:
  Implementation(Environment& environment, PeerNetwork& network, ClusterClient& cluster,
                 TokenAuthority token_authority, RouterOptions options,
                 const std::vector<Environment*>& extra_event_loops)
      : context_{environment, network, cluster},
        token_authority_(std::move(token_authority)),
        options_(std::move(options)),
        quota_(compute_viewer_capacity(options_, environment)),
        session_links_(environment, network, cluster, quota_.get_capacity(kStudentPriority)) {
    for (Environment* event_loop : extra_event_loops) {
      add_viewer_loop(*event_loop, extra_event_loops.size());
    }
    if (loops_.empty()) {
      add_viewer_loop(environment, 1);
    }
    context_.pending_updates.resize(loops_.size());
    network.add_handler(Channel::kWatch, *this);
    network.add_handler(Channel::kFrame, *this);
    cluster.add_observer(*this);
    environment.add_poller(*this);
  }

  Result<void> listen() {
    for (Loop& loop : loops_) {
      TICKARENA_RETURN_IF_ERROR(loop.viewers->listen(options_, &loop != &loops_.front()));
    }
    return {};
  }

  void set_draining(bool is_draining) {
    if (std::exchange(is_draining_, is_draining) != is_draining) {
      publish_handover_plan();
    }
  }

  ArenaFeed* find_feed(ArenaId arena_id) {
    const auto found = feeds_.find(arena_id);
    return found == feeds_.end() ? nullptr : found->second.get();
  }

 private:
  struct Loop {
    std::unique_ptr<ViewerLoopQueue> queue;
    /// Used only in the tasks of `queue`.
    std::unique_ptr<ViewerLoop> viewers;
    std::map<ArenaId, uint32_t> viewer_counts;
  };

  /// Returns the feed of the arena that `message` names, unless it is in another log generation.
  template <typename Message>
  ArenaFeed* find_feed_of_generation(const Message& message) {
    ArenaFeed* feed = find_feed({message.arena_id()});
    return feed != nullptr && feed->get_generation().value == message.log_generation() ? feed
                                                                                       : nullptr;
  }

  void add_viewer_loop(Environment& event_loop, uint32_t loop_count) {
    const size_t index = loops_.size();
    ViewerLoop::Callbacks callbacks{
        .send_request =
            [this, index](const FeedRequest& request) {
              context_.environment.post([this, index, request] { handle_request(index, request); });
            },
        .report_viewer_counts =
            [this, index](std::map<ArenaId, uint32_t> counts) {
              context_.environment.post([this, index, counts = std::move(counts)]() mutable {
                loops_[index].viewer_counts = std::move(counts);
              });
            }};
    loops_.push_back(
        {std::make_unique<ViewerLoopQueue>(event_loop),
         std::make_unique<ViewerLoop>(event_loop, token_authority_, quota_, session_links_,
                                      loop_count, std::move(callbacks))});
  }

  /// poll() closes the feed once it is unused.
  ArenaFeed& open_feed(ArenaId arena_id) {
    std::shared_ptr<ArenaFeed>& feed = feeds_[arena_id];
    if (!feed) {
      feed = std::make_shared<ArenaFeed>(context_, arena_id);
      feed->use_links();
      feed->watch();
    }
    return *feed;
  }

  void handle_request(size_t loop_index, const FeedRequest& request) {
    ArenaFeed& feed = open_feed(request.arena_id);
    switch (request.kind) {
      case FeedRequest::Kind::kOpen:
        feed.add_loop(loop_index);
        break;
      case FeedRequest::Kind::kClose:
        feed.remove_loop(loop_index);
        break;
      case FeedRequest::Kind::kDeferFrames:
      case FeedRequest::Kind::kExpediteFrames:
        feed.set_frames_deferred(loop_index, request.kind == FeedRequest::Kind::kDeferFrames);
        break;
      case FeedRequest::Kind::kAddStudent:
        feed.add_student();
        break;
      case FeedRequest::Kind::kSnapshot:
        feed.request_snapshot(request.tick);
        break;
      case FeedRequest::Kind::kRevocations:
        feed.send_watch();
        break;
      case FeedRequest::Kind::kAddSensor:
        if (!feed.get_sensors().add_sensor(context_.environment.generate_random(), loop_index,
                                           request.sensor_serial_number, *request.sensor)) {
          context_.pending_updates[loop_index].add_update(
              request.arena_id, SensorRefusal{request.sensor_serial_number});
        }
        break;
      case FeedRequest::Kind::kRemoveSensor:
        feed.get_sensors().remove_sensor(loop_index, request.sensor_serial_number);
        break;
    }
  }

  void handle_router_requests(NodeId router_id, const pb::FrameRequests& requests) {
    for (const pb::FrameSource& source : requests.unsubscribes()) {
      if (ArenaFeed* feed = find_feed({source.arena_id()})) {
        feed->remove_router(router_id);
      }
    }
    for (const pb::FrameSubscribe& subscribe : requests.subscribes()) {
      open_feed({subscribe.arena_id()})
          .add_router(router_id, {subscribe.log_generation()}, {subscribe.next_tick()});
    }
    for (const pb::FrameSource& source : requests.snapshot_requests()) {
      if (ArenaFeed* feed = find_feed({source.arena_id()})) {
        feed->request_snapshot_for_router(router_id);
      }
    }
  }

  void handle_access_update(NodeId node_id, const pb::WatchUpdate& update) {
    for (const pb::ArenaRevocations& revocations : update.revocations()) {
      ArenaFeed* feed = find_feed({revocations.arena_id()});
      if (feed != nullptr &&
          context_.cluster.find_leader(get_partition_id({revocations.arena_id()})) == node_id) {
        feed->handle_revocations(revocations);
      }
    }
    for (const pb::Presence& query : update.presence_queries()) {
      collect_presence(node_id, query, 0);
    }
  }

  /// Adds the viewers of each loop from `loop_index` on to `answer`, and then sends it.
  void collect_presence(NodeId leader_id, const pb::Presence& answer, size_t loop_index) {
    if (loop_index == loops_.size()) {
      *context_.outbox.get_watch_request(leader_id).add_presence_answers() = answer;
      return;
    }
    if (loops_[loop_index].queue->is_stalled()) {
      collect_presence(leader_id, answer, loop_index + 1);
      return;
    }
    loops_[loop_index].queue->post([this, leader_id, answer = answer, loop_index]() mutable {
      const ViewerPresence presence = loops_[loop_index].viewers->get_presence({answer.arena_id()});
      answer.mutable_live_subject_hashes()->Add(presence.live_subject_hashes.begin(),
                                                presence.live_subject_hashes.end());
      answer.mutable_stale_subject_hashes()->Add(presence.stale_subject_hashes.begin(),
                                                 presence.stale_subject_hashes.end());
      answer.set_spectator_count(answer.spectator_count() + presence.spectator_count);
      context_.environment.post([=, this] { collect_presence(leader_id, answer, loop_index + 1); });
    });
  }

  void on_peer_message(NodeId node_id, Channel channel, ByteView message) override {
    const auto size = static_cast<int>(message.size());
    if (pb::WatchUpdate update;
        channel == Channel::kWatch && update.ParseFromArray(message.data(), size)) {
      handle_access_update(node_id, update);
      for (const pb::WatchedArena& status : update.arenas()) {
        // A deposed leader's status may arrive after its successor's.
        ArenaFeed* feed = find_feed({status.arena_id()});
        if (feed != nullptr &&
            context_.cluster.find_leader(get_partition_id({status.arena_id()})) == node_id) {
          feed->handle_status(status);
        }
      }
      for (const pb::ParticipantLookup& answer : update.participants()) {
        if (ArenaFeed* feed = find_feed_of_generation(answer)) {
          feed->get_sensors().set_participant(answer.subject(), {answer.participant_id()});
        }
      }
    } else if (channel != Channel::kFrame || !handle_frame_message(node_id, message)) {
      spdlog::warn("node {} sent a malformed message on channel {}", node_id,
                   static_cast<int>(channel));
      context_.network.reset_link(node_id);
    }
  }

  /// Returns false for a malformed message.
  bool handle_frame_message(NodeId node_id, ByteView bytes) {
    if (!frame_reader_.read_message(bytes)) {
      return false;
    }
    const Instant now = context_.environment.get_time();
    handle_router_requests(node_id, frame_reader_.get_remainder().requests());
    handle_frames(node_id, frame_reader_.get_frames(), now);
    handle_deliveries(node_id, frame_reader_.get_remainder().deliveries(), now);
    return true;
  }

  void handle_frames(NodeId node_id, const std::vector<SourceFrame>& frames, Instant now) {
    frame_feeds_.clear();
    for (const SourceFrame& frame : frames) {
      frame_feeds_.push_back(find_feed(frame.arena_id));
    }
    // The frames of a phase have the same time.
    std::optional<Instant> peer_closed_at;
    std::optional<Instant> closed_at;
    visit_with_prefetch(
        frames.size(),
        [this](size_t index, PrefetchStage stage) {
          if (const ArenaFeed* feed = frame_feeds_[index]) {
            feed->prefetch(stage);
          }
        },
        [&](size_t index) {
          const SourceFrame& frame = frames[index];
          if (std::exchange(peer_closed_at, frame.closed_at) != frame.closed_at) {
            closed_at = frame.closed_at
                            ? context_.network.convert_peer_time(node_id, *frame.closed_at)
                            : std::nullopt;
          }
          if (ArenaFeed* feed = frame_feeds_[index];
              feed != nullptr && feed->get_generation() == frame.generation) {
            feed->handle_frame(node_id, frame, closed_at, now);
          }
        });
  }

  void handle_deliveries(NodeId node_id, const pb::FrameDeliveries& deliveries, Instant now) {
    for (const pb::ReplicaSnapshot& snapshot : deliveries.snapshots()) {
      if (ArenaFeed* feed = find_feed_of_generation(snapshot)) {
        feed->handle_snapshot(snapshot);
      }
    }
    for (const pb::FrameSource& source : deliveries.ended_subscriptions()) {
      if (ArenaFeed* feed = find_feed_of_generation(source)) {
        feed->get_subscriptions().record_ended_subscription(node_id, {source.replica_id()}, now);
      }
    }
  }

  void on_peer_connected(NodeId node_id) override { handle_link_change(node_id); }

  void on_peer_disconnected(NodeId node_id, CloseReason /*reason*/) override {
    if (const pb::NodeEntry* node = context_.cluster.find_node(node_id);
        node != nullptr && node->description().role() == pb::NODE_ROLE_SEQUENCER) {
      context_.restore_deadline = kNever;
    }
    for (const auto& [arena_id, feed] : feeds_) {
      feed->get_subscriptions().record_disconnection(node_id);
      feed->remove_router(node_id);
    }
    handle_link_change(node_id);
  }

  void handle_link_change(NodeId node_id) {
    if (const pb::NodeEntry* node = context_.cluster.find_node(node_id);
        node != nullptr && node->description().role() == pb::NODE_ROLE_ROUTER) {
      update_router_ids();
    }
  }

  void update_router_ids() {
    std::vector<NodeId> router_ids;
    for (const pb::NodeEntry& node : context_.cluster.get_map().nodes()) {
      if (const NodeId node_id{node.description().node_id()};
          node.description().role() == pb::NODE_ROLE_ROUTER && node.is_alive() &&
          !node.is_draining() && node_id != context_.network.get_node_id() &&
          context_.cluster.is_reachable(node_id)) {
        router_ids.push_back(node_id);
      }
    }
    if (std::exchange(context_.router_ids, router_ids) != router_ids) {
      for (const auto& [arena_id, feed] : feeds_) {
        feed->select_sources();
      }
      publish_handover_plan();
    }
  }

  void on_leader_changed(PartitionId partition_id) override {
    for (const auto& [arena_id, feed] : feeds_) {
      if (get_partition_id(arena_id) == partition_id) {
        feed->watch();
      }
    }
  }

  void on_history_changed() override {
    feeds_.clear();
    for (size_t index = 0; index < loops_.size(); ++index) {
      context_.pending_updates[index].take_updates();
      loops_[index].queue->post([&viewers = *loops_[index].viewers] {
        viewers.fail_all_audiences({ErrorCode::kUnavailable, "the cluster's data was replaced"});
      });
    }
  }

  void on_map_changed() override {
    context_.restore_deadline =
        context_.restore_deadline.value_or(context_.environment.get_time() + kRestoreTimeout);
    update_router_ids();
    publish_handover_plan();
  }

  void publish_handover_plan() {
    const HandoverPlan plan =
        make_handover_plan(context_.cluster.get_map(), context_.network.get_node_id(),
                           context_.router_ids, is_draining_);
    for (Loop& loop : loops_) {
      loop.queue->post([&viewers = *loop.viewers, plan] { viewers.set_handover_plan(plan); });
    }
  }

  void add_load(pb::NodeReport& report) override {
    for (const auto& [arena_id, feed] : feeds_) {
      feed->use_links();
    }
    pb::NodeLoad& load = *report.mutable_load();
    quota_.set_main_loop_utilization(load.main_loop_utilization());
    load.set_viewer_count(quota_.get_viewer_count());
    load.set_viewer_capacity(quota_.get_capacity(kSpectatorPriority));
    load.set_viewer_loop_count(loops_.size());
    load.set_is_overloaded(quota_.is_overloaded(context_.environment.get_time()));
    std::map<ArenaId, uint32_t> total_counts;
    for (const Loop& loop : loops_) {
      for (const auto& [arena_id, count] : loop.viewer_counts) {
        total_counts[arena_id] += count;
      }
    }
    std::vector<std::pair<ArenaId, uint32_t>> audiences(total_counts.begin(), total_counts.end());
    std::ranges::sort(audiences, std::greater{}, [](const auto& audience) {
      return std::pair(audience.second, audience.first);
    });
    audiences.resize(std::min(audiences.size(), kReportedAudienceCountMax));
    for (const auto& [arena_id, count] : audiences) {
      pb::ArenaAudience& audience = *load.add_audiences();
      audience.set_arena_id(arena_id.value);
      audience.set_viewer_count(count);
      const ArenaFeed* feed = find_feed(arena_id);
      audience.set_is_stale(feed != nullptr && feed->is_in_state(protocol::StreamState::kStale));
    }
    const auto count_feeds = [&](protocol::StreamState state) {
      // A valid token may name an arena in a partition that the cluster lacks.
      return std::ranges::count_if(feeds_, [&](const auto& feed) {
        return feed.second->is_in_state(state) &&
               context_.cluster.find_partition(get_partition_id(feed.first)) != nullptr;
      });
    };
    load.set_paused_arena_count(count_feeds(protocol::StreamState::kPaused));
    load.set_stale_arena_count(count_feeds(protocol::StreamState::kStale));
  }

  void advance_feeds(Instant now) {
    for (auto entry = feeds_.begin(); entry != feeds_.end();) {
      if (ArenaFeed& feed = *entry->second; feed.is_unused()) {
        feed.stop();
        feeds_.erase(entry++);
      } else {
        feed.advance_if_idle(now);
        ++entry;
      }
    }
  }

  /// Replaces all that the loop `loop_index` missed while it was stalled.
  void repeat_streams(size_t loop_index) {
    context_.pending_updates[loop_index].take_updates();
    for (const auto& [arena_id, feed] : feeds_) {
      feed->repeat_stream(loop_index);
    }
    publish_handover_plan();
  }

  Instant poll() override {
    const Instant now = context_.environment.get_time();
    if (now >= next_advance_at_) {
      advance_feeds(now);
      std::ranges::for_each(context_.pending_updates, &PendingUpdates::expedite_updates);
      next_advance_at_ = now + ArenaFeed::kAdvanceInterval;
    }
    for (size_t index = 0; index < loops_.size(); ++index) {
      if (loops_[index].queue->check_progress(now) == ViewerLoopQueue::Progress::kResumed) {
        repeat_streams(index);
      }
      if (PendingUpdates& updates = context_.pending_updates[index]; updates.is_urgent()) {
        session_links_.post_acknowledgements(index);
        loops_[index].queue->post([&viewers = *loops_[index].viewers,
                                   batch = updates.take_updates(),
                                   now]() mutable { viewers.apply_updates(batch, now); });
      }
    }
    context_.outbox.flush(context_.network);
    return feeds_.empty() ? kNever : next_advance_at_;
  }

  FeedContext context_;
  TokenAuthority token_authority_;
  RouterOptions options_;
  ViewerQuota quota_;
  SessionLinks session_links_;
  std::vector<Loop> loops_;
  boost::unordered_flat_map<ArenaId, std::shared_ptr<ArenaFeed>, std::hash<ArenaId>> feeds_;
  FrameMessageReader frame_reader_;
  /// For each frame of `frame_reader_`, its feed or null.
  std::vector<ArenaFeed*> frame_feeds_;
  bool is_draining_ = false;
  Instant next_advance_at_ = Instant::min();
};

Router::Router(Environment& environment, PeerNetwork& network, ClusterClient& cluster,
               TokenAuthority token_authority, RouterOptions options,
               const std::vector<Environment*>& extra_event_loops)
    : implementation_(std::make_unique<Implementation>(environment, network, cluster,
                                                       std::move(token_authority),
                                                       std::move(options), extra_event_loops)) {}

Router::~Router() = default;

Result<void> Router::listen() {
  return implementation_->listen();
}

void Router::set_draining(bool is_draining) {
  implementation_->set_draining(is_draining);
}

void Router::corrupt_view(ArenaId arena_id) {
  if (ArenaFeed* feed = implementation_->find_feed(arena_id)) {
    feed->corrupt_view();
  }
}

}  // namespace tickarena
