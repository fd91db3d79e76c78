#pragma once

#include <optional>

#include "client/core/view_session.hpp"

namespace tickarena::client {

/// Counts the ticks in which the world stepped since a view's first update: simulated time.
///
/// Frames carry no step count. So the ticks that a snapshot skips count if the world runs before
/// and after them, and a single step of a paused world counts if a body is awake.
class StepCounter {
 public:
  void add_update(const ViewUpdate& update, bool is_paused, bool has_motion) {
    if (!update.snapshot_reason) {
      step_count_ += !is_paused || has_motion ? 1 : 0;
    } else if (!is_paused && running_tick_ && update.generation == generation_) {
      step_count_ += update.header.tick.value - running_tick_->value;
    }
    generation_ = update.generation;
    running_tick_ = is_paused ? std::nullopt : std::optional(update.header.tick);
  }

  [[nodiscard]] uint64_t get_step_count() const { return step_count_; }

 private:
  uint64_t step_count_ = 0;
  LogGeneration generation_;
  /// Of the last update, unless the world was paused.
  std::optional<Tick> running_tick_;
};

}  // namespace tickarena::client
