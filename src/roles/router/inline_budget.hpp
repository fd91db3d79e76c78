#pragma once

#include "base/token_bucket.hpp"

namespace tickarena {

/// Limits the work that a router's main loop does in place of idle viewer loops, each of whose
/// wake-ups would cost as much as several writes (journal/router-wake-ups.md).
class InlineBudget {
 public:
  /// Per iteration, which bounds the delay of the last student, of other frames and of commands.
  static constexpr uint32_t kWriteCountMax = 48;
  /// Of the main loop's time. The rest is for verifying, which no other thread can take over.
  static constexpr double kTimeShareMax = 0.4;
  static constexpr Duration kBurstDurationMax = 2ms;

  void start_iteration(Instant now) {
    seconds_.refill(now);
    write_count_ = 0;
  }

  /// Returns false if the loop must make its `write_count` writes on its own thread.
  [[nodiscard]] bool try_add_loop(uint32_t write_count) {
    // The loop's iteration counts as one write.
    const uint32_t total_count = write_count_ + write_count + 1;
    if (total_count > kWriteCountMax || seconds_.get_token_count() <= 0) {
      return false;
    }
    write_count_ = total_count;
    return true;
  }

  /// `duration` includes any time without a CPU, so a starved main loop leaves the writes to
  /// others.
  void consume_time(Duration duration) {
    seconds_.set_token_count(seconds_.get_token_count() - duration / 1.0s);
  }

 private:
  TokenBucket seconds_{kTimeShareMax, kBurstDurationMax / 1.0s};
  uint32_t write_count_ = 0;
};

}  // namespace tickarena
