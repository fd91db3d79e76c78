#include "client/native/deadline_queue.hpp"

#include <algorithm>
#include <span>
#include <utility>

namespace tickarena {
namespace {

constexpr size_t kChildCount = 16;

}  // namespace

DeadlineQueue::TimerIndex DeadlineQueue::add_timer() {
  if (!free_indexes_.empty()) {
    const TimerIndex index = free_indexes_.back();
    free_indexes_.pop_back();
    return index;
  }
  levels_[0].push_back(kNever);
  for (size_t level = 1; levels_[level - 1].size() > 1; ++level) {
    if (level == levels_.size()) {
      levels_.push_back({Instant::min()});
    }
    levels_[level].resize((levels_[level - 1].size() - 1) / kChildCount + 1, kNever);
  }
  return static_cast<TimerIndex>(levels_[0].size() - 1);
}

void DeadlineQueue::remove_timer(TimerIndex index) {
  levels_[0][index] = kNever;
  free_indexes_.push_back(index);
}

void DeadlineQueue::set_deadline(TimerIndex index, Instant deadline) {
  levels_[0][index] = deadline;
  for (size_t level = 1; level < levels_.size(); ++level) {
    index /= kChildCount;
    if (levels_[level][index] <= deadline) {
      break;
    }
    levels_[level][index] = deadline;
  }
}

DeadlineQueue::TimerIndex DeadlineQueue::find_earliest_timer() {
  const size_t root_level = levels_.size() - 1;
  size_t index = 0;
  for (size_t level = root_level; level > 0;) {
    const std::vector<Instant>& children = levels_[level - 1];
    const std::span siblings = std::span(children).subspan(index * kChildCount);
    const auto child =
        std::ranges::min_element(siblings.first(std::min(kChildCount, siblings.size())));
    if (std::exchange(levels_[level][index], *child) != *child && level < root_level) {
      // The bound has risen, so another subtree may now be earlier.
      index /= kChildCount;
      ++level;
    } else {
      index = &*child - children.data();
      --level;
    }
  }
  return static_cast<TimerIndex>(index);
}

Instant DeadlineQueue::find_next_deadline() {
  return levels_[0].empty() ? kNever : get_deadline(find_earliest_timer());
}

std::optional<DeadlineQueue::TimerIndex> DeadlineQueue::take_expired_timer(Instant now) {
  if (levels_[0].empty() || levels_.back()[0] > now) {
    return std::nullopt;
  }
  const TimerIndex index = find_earliest_timer();
  if (get_deadline(index) > now) {
    return std::nullopt;
  }
  levels_[0][index] = kNever;
  return index;
}

}  // namespace tickarena
