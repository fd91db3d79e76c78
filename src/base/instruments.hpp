#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstdint>

#include "base/error.hpp"
#include "base/time.hpp"

namespace tickarena {

/// A monotonic count. One thread writes it, without a locked instruction; any thread may read it.
class Counter {
 public:
  void add(uint64_t count = 1) { value_.store(get_value() + count, std::memory_order_relaxed); }
  [[nodiscard]] uint64_t get_value() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<uint64_t> value_ = 0;
};

/// One Counter for each value of ErrorCode.
class ErrorCounters {
 public:
  void add(ErrorCode code) { counters_[static_cast<uint8_t>(code)].add(); }
  [[nodiscard]] uint64_t get_value(ErrorCode code) const {
    return counters_[static_cast<uint8_t>(code)].get_value();
  }

 private:
  std::array<Counter, 256> counters_;
};

/// The distribution of a duration. One thread writes it; any thread may read it.
///
/// Buckets are log-linear: 16, 20, 24, 28, 32, 40 us and so on up to about 2 s, and one for the
/// rest. The index is computed from the bits of the value, with no search.
class DurationHistogram {
 public:
  static constexpr size_t kBucketCount = 70;

  /// A negative `duration` counts as zero.
  void record(Duration duration) {
    const auto nanoseconds = static_cast<uint64_t>(std::max<int64_t>(duration.count(), 0));
    buckets_[get_bucket_index(nanoseconds)].add();
    sum_ns_.add(nanoseconds);
  }

  /// Returns the inclusive upper bound of bucket `index`, which must not be the last.
  [[nodiscard]] static constexpr Duration get_upper_bound(size_t index) {
    return std::chrono::microseconds((kBucketsPerOctave + index % kBucketsPerOctave)
                                     << (index / kBucketsPerOctave + 2));
  }
  /// Not cumulative.
  [[nodiscard]] uint64_t get_count(size_t index) const { return buckets_[index].get_value(); }
  [[nodiscard]] Duration get_sum() const { return Duration(sum_ns_.get_value()); }

 private:
  static constexpr size_t kBucketsPerOctave = 4;
  static constexpr uint64_t kFirstBoundNs = 16'000;

  static constexpr size_t get_bucket_index(uint64_t nanoseconds) {
    if (nanoseconds <= kFirstBoundNs) {
      return 0;
    }
    const uint64_t microseconds = (nanoseconds - 1) / 1000;
    // Leaves the three leading bits, a value from 4 to 7.
    const size_t shift = std::bit_width(microseconds) - 3;
    const size_t index = (shift - 3) * kBucketsPerOctave + (microseconds >> shift) + 1;
    return std::min(index, kBucketCount - 1);
  }

  std::array<Counter, kBucketCount> buckets_;
  Counter sum_ns_;
};

}  // namespace tickarena
