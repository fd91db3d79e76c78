#pragma once

#include <cstdint>
#include <optional>
#include <vector>

namespace tickarena::bench {

/// Weighted samples with a relative error below 0.4%, and misses, which rank above every sample.
struct Histogram {
  /// A negative `value` counts as 0.
  void add_sample(int64_t value, uint64_t weight = 1);
  void add_miss(uint64_t weight = 1) { miss_count += weight; }
  void merge_samples(const Histogram& other);

  [[nodiscard]] bool is_empty() const { return sample_count + miss_count == 0; }
  /// Returns the nearest-rank quantile, rounded up, or nothing if a miss has that rank. A
  /// `fraction` of 1 gives the exact maximum.
  [[nodiscard]] std::optional<int64_t> get_quantile(double fraction) const;
  /// Of the samples.
  [[nodiscard]] double get_mean() const { return sum / static_cast<double>(sample_count); }

  std::vector<uint64_t> bucket_counts;
  uint64_t sample_count = 0;
  uint64_t miss_count = 0;
  int64_t maximum = 0;
  double sum = 0;
};

}  // namespace tickarena::bench
