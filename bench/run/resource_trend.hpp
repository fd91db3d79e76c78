#pragma once

#include "app/local_cluster/local_cluster.hpp"
#include "bench/report.hpp"
#include "bench/run_clock.hpp"

namespace tickarena::bench {

/// Shows whether the resources of a local cluster level off in a long run. Timers refer to it, so
/// it must live until the event loop stops.
class ResourceTrend {
 public:
  /// Each figure is the peak within this period. A run of less than two has no trend.
  static constexpr Duration kPeriod = 5min;

  ResourceTrend(const Workload& workload, const LocalCluster& cluster, RunClock& clock);

  [[nodiscard]] const ResourcePeaks& get_peaks() const { return peaks_; }

 private:
  void sample_nodes(Duration due);

  const Workload& workload_;
  const LocalCluster& cluster_;
  RunClock& clock_;
  ResourcePeaks peaks_;
};

}  // namespace tickarena::bench
