#include "roles/router/write_scheduler.hpp"

namespace tickarena {
namespace {

/// While spectators are overdue, one write in this many still goes to a joining spectator.
constexpr uint32_t kOverdueWritesPerCatchUp = 16;
/// Once a spectator's next frame has waited this long, which still leaves its view live, students
/// yield one write in kWritesPerStarvedWrite.
constexpr Duration kStarvationDelay = 10 * kTickPeriod;
constexpr uint32_t kWritesPerStarvedWrite = 4;

}  // namespace

void WriteScheduler::count_spectator(Audience& audience) {
  small_audience_spectator_count_ -= audience.is_large ? 0 : audience.reading_spectator_count;
  // Viewers are spread evenly over the loops.
  audience.is_large = ++audience.reading_spectator_count * loop_count_ >= kLargeAudienceSizeMin;
  small_audience_spectator_count_ += audience.is_large ? 0 : audience.reading_spectator_count;
  small_audiences_.set_ticks_per_write(
      compute_small_audience_ticks_per_write(small_audience_spectator_count_ * loop_count_));
}

void WriteScheduler::reset_spectator_counts(AudienceMap& audiences) {
  for (auto& [arena_id, audience] : audiences) {
    audience.reading_spectator_count = 0;
    audience.is_large = false;
  }
  small_audience_spectator_count_ = 0;
}

void WriteScheduler::add_frame(Audience& audience) {
  live_students_.splice(live_students_.end(), audience.current_viewers[kStudentPriority]);
  (audience.is_large ? large_audiences_ : small_audiences_).add_frame(audience);
}

void WriteScheduler::add_state(Audience& audience) {
  live_students_.splice(live_students_.end(), audience.current_viewers[kStudentPriority]);
  ViewerList& spectators = small_audiences_.get_viewers();
  spectators.splice(spectators.end(), audience.current_viewers[kSpectatorPriority]);
}

void WriteScheduler::append_catch_up_viewers(ViewerLists& viewers) {
  for (size_t priority = 0; priority < kPriorityCount; ++priority) {
    catch_up_queues_[priority].splice(catch_up_queues_[priority].end(), viewers[priority]);
  }
}

void WriteScheduler::prepend_catch_up_viewers(ViewerLists& viewers) {
  for (size_t priority = 0; priority < kPriorityCount; ++priority) {
    catch_up_queues_[priority].splice(catch_up_queues_[priority].begin(), viewers[priority]);
  }
}

void WriteScheduler::start_slice(Instant now) {
  selection_count_ = 0;
  has_served_catch_up_ = {};
  if (!has_waiting_spectator(kOverloadDelay, now)) {
    kept_up_at_ = now;
  }
}

WriteScheduler::Selection WriteScheduler::select_queue(Instant now) {
  ++selection_count_;
  if (!has_waiting_student()) {
    return select_spectator_queue(now);
  }
  if (selection_count_ % kWritesPerStarvedWrite == 0 &&
      has_waiting_spectator(kStarvationDelay, now)) {
    return select_spectator_queue(now);
  }
  return live_students_.empty() ? select_catch_up_queue(kStudentPriority)
                                : Selection{.queue = &live_students_, .is_live = true};
}

Viewer* WriteScheduler::take_starved_viewer(Priority priority) {
  ViewerList& queue = catch_up_queues_[priority];
  if (has_served_catch_up_[priority] || queue.empty()) {
    return nullptr;
  }
  Viewer& viewer = queue.front();
  queue.pop_front();
  return &viewer;
}

WriteScheduler::Selection WriteScheduler::select_catch_up_queue(Priority priority) {
  has_served_catch_up_[priority] = true;
  return {.queue = &catch_up_queues_[priority]};
}

WriteScheduler::Selection WriteScheduler::select_spectator_queue(Instant now) {
  SpectatorQueue* const queue = find_due_spectator_queue(now);
  if (!catch_up_queues_[kSpectatorPriority].empty() &&
      (queue == nullptr || !queue->has_waited(kSpectatorDelayMax, now) ||
       ++overdue_write_count_ % kOverdueWritesPerCatchUp == 0)) {
    return select_catch_up_queue(kSpectatorPriority);
  }
  if (queue == nullptr) {
    return {};
  }
  queue->record_write();
  return {.queue = &queue->get_viewers(), .is_live = true};
}

SpectatorQueue* WriteScheduler::find_due_spectator_queue(Instant now) {
  if (!large_audiences_.is_due(now)) {
    return small_audiences_.is_due(now) ? &small_audiences_ : nullptr;
  }
  if (!small_audiences_.is_due(now)) {
    return &large_audiences_;
  }
  const bool is_large_starved =
      large_audiences_.has_waited(kStarvationDelay, now) &&
      large_audiences_.get_oldest_wait_start() < small_audiences_.get_oldest_wait_start();
  const bool is_only_large_late = large_audiences_.has_waited(SpectatorQueue::kWaitMax, now) &&
                                  !small_audiences_.has_waited(SpectatorQueue::kWaitMax, now);
  return is_large_starved || is_only_large_late ? &large_audiences_ : &small_audiences_;
}

}  // namespace tickarena
