#pragma once

#include "app/local_cluster/local_cluster.hpp"
#include "base/random.hpp"
#include "bench/run_clock.hpp"

namespace tickarena::bench {

/// Causes the stalls of a workload's `noisy_hosts` until the end of the load.
/// Timers refer to it, so it must live until the event loop stops.
class StallInjector {
 public:
  StallInjector(const Workload& workload, LocalCluster& cluster, RunClock& clock);

 private:
  /// Schedules the next stall of `node_id` after `previous_end`.
  void schedule_stall(NodeId node_id, Duration mean_stall, double stall_share,
                      Duration previous_end, Random random) const;

  Duration load_end_;
  LocalCluster& cluster_;
  RunClock& clock_;
};

}  // namespace tickarena::bench
