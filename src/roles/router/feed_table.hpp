#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "roles/router/arena_feed.hpp"

namespace tickarena {

/// The arena feeds of a router, which viewer loops and other routers open.
class FeedTable {
 public:
  explicit FeedTable(FeedContext& context) : context_(context) {}

  /// Returns null without a feed.
  [[nodiscard]] ArenaFeed* find_feed(ArenaId arena_id) const {
    const auto found = feeds_.find(arena_id);
    return found == feeds_.end() ? nullptr : found->second.get();
  }
  /// advance_feeds() closes the feed once it is unused.
  ArenaFeed& open_feed(ArenaId arena_id);
  void handle_request(size_t loop_index, const FeedRequest& request);
  /// Call it every ArenaFeed::kAdvanceInterval.
  void advance_feeds(Instant now);
  /// Tells neither the feeds' leaders nor their sources.
  void discard_feeds() { feeds_.clear(); }

  [[nodiscard]] bool is_empty() const { return feeds_.empty(); }
  /// Iterate over pairs of an arena id and a pointer to its feed.
  [[nodiscard]] auto begin() const { return feeds_.begin(); }
  [[nodiscard]] auto end() const { return feeds_.end(); }

 private:
  FeedContext& context_;
  boost::unordered_flat_map<ArenaId, std::shared_ptr<ArenaFeed>, std::hash<ArenaId>> feeds_;
};

}  // namespace tickarena
