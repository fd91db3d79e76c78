#pragma once

#include <functional>

#include "roles/simulator/tick_task.hpp"

namespace tickarena {

/// The outputs of one replica's newest ticks, without their readings. They are appended to one
/// buffer, so that a tick touches only that buffer's end and does not allocate.
class OutputRing {
 public:
  static constexpr uint64_t kSize = 128;

  /// `output` follows the previous one.
  void append_output(const TickOutput& output);
  void prefetch_end() const { prefetch_bytes(newer_records_.data() + newer_records_.size(), 160); }

  /// Visits the retained outputs from `first_tick` on, in order.
  void visit_outputs(Tick first_tick, const std::function<void(const TickOutput&)>& visit) const;
  [[nodiscard]] bool is_empty() const { return output_count_ == 0; }
  /// The ring must not be empty.
  [[nodiscard]] Tick get_oldest_tick() const {
    return {end_tick_.value - std::min(output_count_, kSize)};
  }

 private:
  /// Ever appended.
  uint64_t output_count_ = 0;
  Tick end_tick_;
  /// Up to kSize records, which follow the kSize or 0 of `older_records_`.
  Bytes newer_records_;
  Bytes older_records_;
};

}  // namespace tickarena
