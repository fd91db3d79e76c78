#pragma once

#include <vector>

#include "roles/router/feed_messages.hpp"

namespace tickarena {

/// The updates that the main loop has yet to post to one viewer loop, in order.
class PendingUpdates {
 public:
  /// An update that `may_wait` does not justify waking the loop.
  void add_update(ArenaId arena_id, FeedUpdate::Event event, bool may_wait = false) {
    updates_.push_back({arena_id, std::move(event)});
    is_urgent_ |= !may_wait;
  }
  void expedite_updates() { is_urgent_ = !updates_.empty(); }

  [[nodiscard]] bool is_urgent() const { return is_urgent_; }
  std::vector<FeedUpdate> take_updates() {
    std::vector<FeedUpdate> batch(std::move_iterator(updates_.begin()),
                                  std::move_iterator(updates_.end()));
    updates_.clear();
    is_urgent_ = false;
    return batch;
  }

 private:
  std::vector<FeedUpdate> updates_;
  bool is_urgent_ = false;
};

}  // namespace tickarena
