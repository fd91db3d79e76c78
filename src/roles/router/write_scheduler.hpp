#pragma once

#include "roles/router/spectator_queue.hpp"

namespace tickarena {

/// Decides which viewer of a loop is written next, and tells whether the loop keeps up.
///
/// A write costs the same whatever its size, and each one carries all the ticks that its viewer
/// lacks. So a large audience gets as few writes as its latency target allows. Other spectators
/// share a budget of writes, which gives a few of them one per tick.
class WriteScheduler {
 public:
  /// With this many spectators on one router, an audience is large.
  static constexpr uint32_t kLargeAudienceSizeMin = 128;
  /// A spectator whose next frame has waited this long goes before joining spectators, which
  /// therefore cannot push the others beyond four ticks per write.
  static constexpr Duration kSpectatorDelayMax = 3 * kTickPeriod;
  /// A loop is overloaded once every spectator that it wrote for this time had waited this long.
  /// Their views are still live then, with a margin for those who are being admitted.
  static constexpr Duration kOverloadDelay = 7 * kTickPeriod;

  /// The queue whose first viewer is written next.
  struct Selection {
    /// Null if no write is due.
    ViewerList* queue = nullptr;
    /// False for viewers who join or catch up.
    bool is_live = false;
  };

  explicit WriteScheduler(uint32_t loop_count) : loop_count_(loop_count) {}

  /// Adds a reading spectator of `audience` to the counts that set the pace.
  void count_spectator(Audience& audience);
  /// Starts a recount of all spectators of `audiences`.
  void reset_spectator_counts(AudienceMap& audiences);

  /// Queues the current viewers of `audience`, which has got a frame.
  void add_frame(Audience& audience);
  /// Queues the current viewers of `audience`, which has a new state.
  void add_state(Audience& audience);
  void add_catch_up_viewer(Viewer& viewer) { catch_up_queues_[viewer.priority].push_back(viewer); }
  /// These two empty `viewers`.
  void append_catch_up_viewers(ViewerLists& viewers);
  void prepend_catch_up_viewers(ViewerLists& viewers);

  /// Precedes the selections of a slice.
  void start_slice(Instant now);
  /// The caller removes the first viewer of the result.
  [[nodiscard]] Selection select_queue(Instant now);
  /// Removes and returns a catching-up viewer of `priority` if the slice has served none, or null.
  [[nodiscard]] Viewer* take_starved_viewer(Priority priority);
  /// Returns when select_queue(), having found nothing, will find a viewer without further input.
  [[nodiscard]] Instant get_deadline() const {
    return std::min(small_audiences_.get_deadline(), large_audiences_.get_deadline());
  }

  /// Returns true if a spectator has waited longer than pacing explains.
  [[nodiscard]] bool is_behind(Instant now) const {
    return has_waiting_spectator(SpectatorQueue::kWaitMax + kTickPeriod, now);
  }
  [[nodiscard]] bool has_waiting_student() const {
    return !live_students_.empty() || !catch_up_queues_[kStudentPriority].empty();
  }
  /// Returns true if a further spectator would make the others late.
  [[nodiscard]] bool is_overloaded(Instant now) const {
    return now >= kept_up_at_ + kOverloadDelay && has_waiting_spectator(kOverloadDelay, now);
  }

 private:
  [[nodiscard]] bool has_waiting_spectator(Duration delay, Instant now) const {
    return small_audiences_.has_waited(delay, now) || large_audiences_.has_waited(delay, now);
  }
  Selection select_catch_up_queue(Priority priority);
  Selection select_spectator_queue(Instant now);
  /// Returns the queue of the live spectator who is due next, or null.
  SpectatorQueue* find_due_spectator_queue(Instant now);

  uint32_t loop_count_;
  /// Students that were current when a frame or state arrived, in order of waiting time.
  ViewerList live_students_;
  SpectatorQueue small_audiences_{1};
  SpectatorQueue large_audiences_{SpectatorQueue::kTicksPerWriteMax};
  uint32_t small_audience_spectator_count_ = 0;
  ViewerLists catch_up_queues_;
  /// Of the current slice.
  uint32_t selection_count_ = 0;
  std::array<bool, kPriorityCount> has_served_catch_up_{};
  uint32_t overdue_write_count_ = 0;
  /// When a spectator was last written within kOverloadDelay, or none was waiting.
  Instant kept_up_at_{};
};

}  // namespace tickarena
