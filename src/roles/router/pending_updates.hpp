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
  void add_write_count(uint32_t write_count) { write_count_ += write_count; }
  void expedite_updates() { is_urgent_ = !updates_.empty(); }

  [[nodiscard]] bool is_urgent() const { return is_urgent_; }
  /// Estimates the writes that the updates cause.
  [[nodiscard]] uint32_t get_write_count() const { return write_count_; }
  std::vector<FeedUpdate> take_updates() {
    std::vector<FeedUpdate> batch(std::move_iterator(updates_.begin()),
                                  std::move_iterator(updates_.end()));
    updates_.clear();
    is_urgent_ = false;
    write_count_ = 0;
    return batch;
  }

 private:
  std::vector<FeedUpdate> updates_;
  bool is_urgent_ = false;
  uint32_t write_count_ = 0;
};

}  // namespace tickarena
