#pragma once

#include <cstdint>
#include <optional>
#include <vector>

namespace tickarena::bench {

/// Weighted samples with a relative error below 0.4%, and misses, which rank above every sample.
class Histogram {
 public:
  /// A negative `value` counts as 0.
  void add_sample(int64_t value, uint64_t weight = 1);
  void add_miss(uint64_t weight = 1) { miss_count_ += weight; }

  [[nodiscard]] bool is_empty() const { return sample_count_ + miss_count_ == 0; }
  /// Returns the nearest-rank quantile, rounded up, or nothing if a miss has that rank. A
  /// `fraction` of 1 gives the exact maximum.
  [[nodiscard]] std::optional<int64_t> get_quantile(double fraction) const;
  /// Of the samples.
  [[nodiscard]] double get_mean() const { return sum_ / static_cast<double>(sample_count_); }

 private:
  std::vector<uint64_t> bucket_counts_;
  uint64_t sample_count_ = 0;
  uint64_t miss_count_ = 0;
  int64_t maximum_ = 0;
  double sum_ = 0;
};

}  // namespace tickarena::bench
