#pragma once

#include <cstdint>
#include <optional>

#include "base/log_generation.hpp"

namespace tickarena::client {

/// Counts the world's steps since a view's first update: simulated time. A new log generation can
/// take the world back, so its first update adds no step, and the count never decreases.
class StepCounter {
 public:
  void add_update(LogGeneration generation, uint64_t world_step_count) {
    if (generation == generation_) {
      step_count_ += world_step_count - world_step_count_;
    }
    generation_ = generation;
    world_step_count_ = world_step_count;
  }

  [[nodiscard]] uint64_t get_step_count() const { return step_count_; }

 private:
  uint64_t step_count_ = 0;
  /// These two are of the last update.
  std::optional<LogGeneration> generation_;
  uint64_t world_step_count_ = 0;
};

}  // namespace tickarena::client
