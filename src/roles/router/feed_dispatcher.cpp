#include "roles/router/feed_dispatcher.hpp"

#include "base/prefetch.hpp"

namespace tickarena {

template <typename Message>
ArenaFeed* FeedDispatcher::find_feed_of_generation(const Message& message) const {
  ArenaFeed* feed = feeds_.find_feed({message.arena_id()});
  return feed != nullptr && feed->get_generation().value == message.log_generation() ? feed
                                                                                     : nullptr;
}

ArenaFeed* FeedDispatcher::find_feed_of_leader(ArenaId arena_id, NodeId node_id) const {
  ArenaFeed* feed = feeds_.find_feed(arena_id);
  return feed != nullptr && context_.cluster.find_leader(get_partition_id(arena_id)) == node_id
             ? feed
             : nullptr;
}

bool FeedDispatcher::handle_watch_message(NodeId node_id, ByteView bytes) {
  pb::WatchUpdate update;
  if (!update.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return false;
  }
  for (const pb::ArenaRevocations& revocations : update.revocations()) {
    if (ArenaFeed* feed = find_feed_of_leader({revocations.arena_id()}, node_id)) {
      feed->handle_revocations(revocations);
    }
  }
  for (const pb::Presence& query : update.presence_queries()) {
    on_presence_query_(node_id, query);
  }
  for (const pb::WatchedArena& status : update.arenas()) {
    if (ArenaFeed* feed = find_feed_of_leader({status.arena_id()}, node_id)) {
      feed->handle_status(status);
    }
  }
  for (const pb::ParticipantLookup& answer : update.participants()) {
    if (ArenaFeed* feed = find_feed_of_generation(answer)) {
      feed->get_sensors().set_participant(answer.subject(), {answer.participant_id()});
    }
  }
  return true;
}

bool FeedDispatcher::handle_frame_message(NodeId node_id, ByteView bytes) {
  if (!frame_reader_.read_message(bytes)) {
    return false;
  }
  const Instant now = context_.environment.get_time();
  handle_router_requests(node_id, frame_reader_.get_remainder().requests());
  handle_frames(node_id, frame_reader_.get_frames(), now);
  handle_deliveries(node_id, frame_reader_.get_remainder().deliveries(), now);
  return true;
}

void FeedDispatcher::handle_router_requests(NodeId router_id, const pb::FrameRequests& requests) {
  for (const pb::FrameSource& source : requests.unsubscribes()) {
    if (ArenaFeed* feed = feeds_.find_feed({source.arena_id()})) {
      feed->remove_router(router_id);
    }
  }
  for (const pb::FrameSubscribe& subscribe : requests.subscribes()) {
    feeds_.open_feed({subscribe.arena_id()})
        .add_router(router_id, {subscribe.log_generation()}, {subscribe.next_tick()});
  }
  for (const pb::FrameSource& source : requests.snapshot_requests()) {
    if (ArenaFeed* feed = feeds_.find_feed({source.arena_id()})) {
      feed->request_snapshot_for_router(router_id);
    }
  }
}

void FeedDispatcher::handle_frames(NodeId node_id, const std::vector<SourceFrame>& frames,
                                   Instant now) {
  frame_feeds_.clear();
  for (const SourceFrame& frame : frames) {
    frame_feeds_.push_back(feeds_.find_feed(frame.arena_id));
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

void FeedDispatcher::handle_deliveries(NodeId node_id, const pb::FrameDeliveries& deliveries,
                                       Instant now) {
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

}  // namespace tickarena
