#include "roles/simulator/tick_queue.hpp"

#include "base/coverage.hpp"

namespace tickarena {

void TickQueue::start_after(Tick base_tick) {
  next_tick_ = base_tick.next();
  raise_committed_tick(base_tick);
  page_.reset();
  while (!pushed_ticks_.empty() && get_front_tick() <= base_tick) {
    pop_pushed_tick();
  }
}

void TickQueue::add_pushed_tick(TickInput input) {
  raise_committed_tick(input.tick);
  if ((next_tick_ && input.tick < *next_tick_) || (page_ && input.tick <= page_last_tick_) ||
      (!pushed_ticks_.empty() && input.tick <= pushed_ticks_.back().tick)) {
    record_coverage("simulator.duplicate_tick");
    return;
  }
  if (!pushed_ticks_.empty() && input.tick != pushed_ticks_.back().tick.next()) {
    pushed_ticks_.clear();
    front_index_ = 0;
  } else if (get_pushed_count() == kPushedTickCountMax) {
    pop_pushed_tick();
  }
  pushed_ticks_.push_back(std::move(input));
}

void TickQueue::add_page(const std::shared_ptr<const pb::HistoryPage>& page) {
  const std::optional<TickRange> range = find_missing_range();
  if (range && range->first.value - page->first_tick() < page->tick_count()) {
    page_ = page;
    page_last_tick_ = std::min(range->last, Tick{page->first_tick() + page->tick_count() - 1});
  }
}

bool TickQueue::has_ready_tick() const {
  return page_ || (!pushed_ticks_.empty() && get_front_tick() == next_tick_);
}

TickInput TickQueue::pop_tick() {
  const Tick tick = *next_tick_;
  next_tick_ = tick.next();
  if (!page_) {
    return pop_pushed_tick();
  }
  TickInput input{.tick = tick,
                  .commands = {page_, &get_logged_commands(*page_, tick)},
                  .logged_hash = find_logged_hash(*page_, tick)};
  if (tick == page_last_tick_) {
    page_.reset();
  }
  return input;
}

TickInput TickQueue::pop_pushed_tick() {
  TickInput input = std::move(pushed_ticks_[front_index_++]);
  if (front_index_ == pushed_ticks_.size()) {
    pushed_ticks_.clear();
    front_index_ = 0;
    if (pushed_ticks_.capacity() > pushed_ticks_.static_capacity) {
      // A small_vector never returns to its inline storage.
      std::destroy_at(&pushed_ticks_);
      std::construct_at(&pushed_ticks_);
    }
  } else if (front_index_ == kPushedTickCountMax) {
    pushed_ticks_.erase(pushed_ticks_.begin(), pushed_ticks_.begin() + kPushedTickCountMax);
    front_index_ = 0;
  }
  return input;
}

std::optional<TickRange> TickQueue::find_missing_range() const {
  if (!next_tick_ || *next_tick_ > committed_tick_ || has_ready_tick()) {
    return std::nullopt;
  }
  return TickRange{*next_tick_,
                   pushed_ticks_.empty() ? committed_tick_ : Tick{get_front_tick().value - 1}};
}

uint64_t TickQueue::get_lag() const {
  return committed_tick_.value + 1 - next_tick_.value_or(Tick{1}).value;
}

}  // namespace tickarena
