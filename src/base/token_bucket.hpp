#pragma once

#include <algorithm>
#include <optional>

#include "base/time.hpp"

namespace tickarena {

/// A token bucket that starts full.
class TokenBucket {
 public:
  TokenBucket(double tokens_per_s, double capacity)
      : tokens_per_s_(tokens_per_s), capacity_(capacity), token_count_(capacity) {}

  /// Returns false, and takes nothing, if fewer than `token_count` tokens are left at `now`.
  [[nodiscard]] bool try_consume(Instant now, double token_count = 1) {
    refill(now);
    if (token_count_ < token_count) {
      return false;
    }
    token_count_ -= token_count;
    return true;
  }

  /// Adds the tokens that accrued until `now`, up to the capacity.
  void refill(Instant now) {
    const std::chrono::duration<double> elapsed = now - refilled_at_.value_or(now);
    token_count_ =
        std::max(token_count_, std::min(token_count_ + elapsed.count() * tokens_per_s_, capacity_));
    refilled_at_ = now;
  }

  [[nodiscard]] double get_token_count() const { return token_count_; }
  /// `token_count` may exceed the capacity; the excess stays until it is consumed.
  void set_token_count(double token_count) { token_count_ = token_count; }

 private:
  double tokens_per_s_;
  double capacity_;
  double token_count_;
  std::optional<Instant> refilled_at_;
};

}  // namespace tickarena
