#include "bench/histogram.hpp"

#include <algorithm>
#include <bit>
#include <cmath>

namespace tickarena::bench {
namespace {

/// Each power of two is divided into 2^kMantissaBits buckets.
constexpr int kMantissaBits = 8;

size_t get_bucket_index(uint64_t value) {
  const int shift = std::max(0, static_cast<int>(std::bit_width(value)) - kMantissaBits - 1);
  return (static_cast<size_t>(shift) << kMantissaBits) + (value >> shift);
}

int64_t get_bucket_maximum(size_t index) {
  const size_t shift = std::max<size_t>(index >> kMantissaBits, 1) - 1;
  return static_cast<int64_t>(((index - (shift << kMantissaBits) + 1) << shift) - 1);
}

}  // namespace

void Histogram::add_sample(int64_t value, uint64_t weight) {
  if (weight == 0) {
    return;
  }
  value = std::max<int64_t>(value, 0);
  const size_t index = get_bucket_index(value);
  if (index >= bucket_counts.size()) {
    bucket_counts.resize(index + 1);
  }
  bucket_counts[index] += weight;
  sample_count += weight;
  maximum = std::max(maximum, value);
  sum += static_cast<double>(value) * static_cast<double>(weight);
}

void Histogram::merge_samples(const Histogram& other) {
  bucket_counts.resize(std::max(bucket_counts.size(), other.bucket_counts.size()));
  for (size_t index = 0; index < other.bucket_counts.size(); ++index) {
    bucket_counts[index] += other.bucket_counts[index];
  }
  sample_count += other.sample_count;
  miss_count += other.miss_count;
  maximum = std::max(maximum, other.maximum);
  sum += other.sum;
}

std::optional<int64_t> Histogram::get_quantile(double fraction) const {
  const auto total = static_cast<double>(sample_count + miss_count);
  const auto rank = std::max<uint64_t>(1, static_cast<uint64_t>(std::ceil(fraction * total)));
  uint64_t count = 0;
  for (size_t index = 0; index < bucket_counts.size(); ++index) {
    count += bucket_counts[index];
    if (count >= rank) {
      return std::min(get_bucket_maximum(index), maximum);
    }
  }
  return std::nullopt;
}

}  // namespace tickarena::bench
