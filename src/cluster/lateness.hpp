#pragma once

#include "base/metrics.hpp"
#include "proto/cluster.pb.h"

namespace tickarena {

/// A command waits up to one tick period for its deadline, so an older tick misses 33 ms. Both
/// limits are bucket bounds of DurationHistogram.
inline constexpr Duration kTickAgeMax = 16'384us;
inline constexpr Duration kSyncDurationMax = 8'192us;

/// Tracks the share of a histogram's recent samples that exceed a limit.
class LatenessMeter {
 public:
  explicit LatenessMeter(Duration limit) : limit_(limit) {}

  /// Adds the samples that `histogram` gained in the `elapsed` time since the previous call.
  void add_samples(const DurationHistogram& histogram, Duration elapsed);
  /// Falls to 0 while there are no samples.
  [[nodiscard]] float get_late_share() const;

 private:
  Duration limit_;
  uint64_t sample_count_ = 0;
  uint64_t late_count_ = 0;
  /// Exponentially decayed.
  double recent_sample_count_ = 0;
  double recent_late_count_ = 0;
};

/// Returns the tick ages at the last stage that the main event loop of `role` handles.
[[nodiscard]] const DurationHistogram& get_tick_ages(const Metrics& metrics, pb::NodeRole role);

}  // namespace tickarena
