#pragma once

#include <algorithm>
#include <deque>

#include "base/ids.hpp"
#include "base/time.hpp"
#include "history/records/experiment_records.hpp"

namespace tickarena {

/// The experiments that a leader has saved within kSaveRetryWindow, by its monotonic clock.
class RecentSaves {
 public:
  explicit RecentSaves(Instant leadership_start_time) : start_time_(leadership_start_time) {}

  void add_save(ArenaId arena_id, uint64_t experiment_id, Instant now) {
    while (!saves_.empty() && saves_.front().expiry_time < now) {
      saves_.pop_front();
    }
    saves_.push_back({arena_id, experiment_id, now + kSaveRetryWindow});
  }

  /// Returns false if this leader, or possibly an earlier one, saved it within the window.
  [[nodiscard]] bool is_retry_expired(ArenaId arena_id, uint64_t experiment_id, Instant now) const {
    return now > start_time_ + kSaveRetryWindow &&
           std::ranges::none_of(saves_, [&](const Save& save) {
             return save.arena_id == arena_id && save.experiment_id == experiment_id &&
                    now <= save.expiry_time;
           });
  }

 private:
  struct Save {
    ArenaId arena_id;
    uint64_t experiment_id = 0;
    Instant expiry_time;
  };

  Instant start_time_;
  std::deque<Save> saves_;
};

}  // namespace tickarena
