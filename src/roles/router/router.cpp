#include "roles/router/router.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/student_networks.hpp"
#include "roles/router/feed_dispatcher.hpp"
#include "roles/router/feed_load.hpp"
#include "roles/router/viewer_loop.hpp"
#include "roles/router/viewer_loop_queue.hpp"

namespace tickarena {
namespace {

/// From the first cluster map to FeedContext::restore_deadline.
constexpr Duration kRestoreTimeout = 10s;

/// Leaves descriptors for peer links and for connections that have not subscribed yet.
uint32_t compute_viewer_capacity(const RouterOptions& options, const Environment& environment) {
  const uint32_t file_limit = environment.get_process_usage().open_file_limit;
  const uint32_t capacity = file_limit - std::min(file_limit / 4, 1'000U);
  return options.viewer_capacity == 0 ? capacity : std::min(options.viewer_capacity, capacity);
}

}  // namespace

/// The router's main loop: connects the arena feeds to the cluster and to the viewer loops.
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

  [[nodiscard]] const FeedTable& get_feeds() const { return feeds_; }

 private:
  struct Loop {
    std::unique_ptr<ViewerLoopQueue> queue;
    /// Used only in the tasks of `queue`.
    std::unique_ptr<ViewerLoop> viewers;
    std::map<ArenaId, uint32_t> viewer_counts;
  };

  void add_viewer_loop(Environment& event_loop, uint32_t loop_count) {
    const size_t index = loops_.size();
    ViewerLoop::Callbacks callbacks{
        .send_request =
            [this, index](const FeedRequest& request) {
              context_.environment.post(
                  [this, index, request] { feeds_.handle_request(index, request); });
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
    if (!(channel == Channel::kWatch ? dispatcher_.handle_watch_message(node_id, message)
                                     : dispatcher_.handle_frame_message(node_id, message))) {
      spdlog::warn("node {} sent a malformed message on channel {}", node_id,
                   static_cast<int>(channel));
      context_.network.reset_link(node_id);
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
    feeds_.discard_feeds();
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

  /// Lets the leaders move replicas off simulators that no router reaches, without the controller.
  void report_links(const pb::NodeLoad& load) {
    for (const auto& [arena_id, feed] : feeds_) {
      if (const auto leader_id = context_.cluster.find_leader(get_partition_id(arena_id))) {
        pb::RouterLinks& links = *context_.outbox.get_watch_request(*leader_id).mutable_links();
        *links.mutable_unlinked_node_ids() = load.unlinked_node_ids();
      }
    }
  }

  void add_load(pb::NodeReport& report) override {
    for (const auto& [arena_id, feed] : feeds_) {
      feed->use_links();
    }
    pb::NodeLoad& load = *report.mutable_load();
    if (!context_.cluster.is_map_current()) {
      report_links(load);
    }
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
    add_feed_load(feeds_, total_counts, context_.cluster, load);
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
      feeds_.advance_feeds(now);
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
    return feeds_.is_empty() ? kNever : next_advance_at_;
  }

  FeedContext context_;
  TokenAuthority token_authority_;
  RouterOptions options_;
  ViewerQuota quota_;
  SessionLinks session_links_;
  StudentNetworks student_networks_{context_.environment, context_.network};
  std::vector<Loop> loops_;
  FeedTable feeds_{context_};
  FeedDispatcher dispatcher_{context_, feeds_, [this](NodeId leader_id, const pb::Presence& query) {
                               collect_presence(leader_id, query, 0);
                             }};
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
  if (ArenaFeed* feed = implementation_->get_feeds().find_feed(arena_id)) {
    feed->corrupt_view();
  }
}

}  // namespace tickarena
