#pragma once

#include <functional>

#include "roles/router/feed_table.hpp"

namespace tickarena {

/// Passes the messages of leaders, simulators and other routers to the feeds that they name.
class FeedDispatcher {
 public:
  using PresenceHandler = std::function<void(NodeId leader_id, const pb::Presence& query)>;

  FeedDispatcher(FeedContext& context, FeedTable& feeds, PresenceHandler on_presence_query)
      : context_(context), feeds_(feeds), on_presence_query_(std::move(on_presence_query)) {}

  /// For Channel::kWatch and Channel::kFrame. Both return false for a malformed message.
  [[nodiscard]] bool handle_watch_message(NodeId node_id, ByteView bytes);
  [[nodiscard]] bool handle_frame_message(NodeId node_id, ByteView bytes);

 private:
  /// Returns the feed of the arena that `message` names, unless it is in another log generation.
  template <typename Message>
  ArenaFeed* find_feed_of_generation(const Message& message) const;
  /// Returns the feed of `arena_id` if `node_id` is its leader. A deposed leader's message may
  /// arrive after its successor's.
  [[nodiscard]] ArenaFeed* find_feed_of_leader(ArenaId arena_id, NodeId node_id) const;
  void handle_router_requests(NodeId router_id, const pb::FrameRequests& requests);
  void handle_frames(NodeId node_id, const std::vector<SourceFrame>& frames, Instant now);
  void handle_deliveries(NodeId node_id, const pb::FrameDeliveries& deliveries, Instant now);

  FeedContext& context_;
  FeedTable& feeds_;
  PresenceHandler on_presence_query_;
  FrameMessageReader frame_reader_;
  /// For each frame of `frame_reader_`, its feed or null.
  std::vector<ArenaFeed*> frame_feeds_;
};

}  // namespace tickarena
