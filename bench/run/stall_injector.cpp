#include "bench/stall_injector.hpp"

#include <cmath>

namespace tickarena::bench {

StallInjector::StallInjector(const Workload& workload, LocalCluster& cluster, RunClock& clock)
    : load_end_(workload.duration), cluster_(cluster), clock_(clock) {
  const std::optional<NoisyHosts>& hosts = workload.noisy_hosts;
  if (!hosts || hosts->stall_share_max == 0) {
    return;
  }
  Random random(workload.seed);
  for (const NodeRole role : {NodeRole::kSequencer, NodeRole::kSimulator, NodeRole::kRouter}) {
    double position = 1;
    for (const NodeId node_id : cluster.get_node_ids(role)) {
      schedule_stall(node_id, hosts->mean_stall, hosts->stall_share_max / position++, {},
                     Random(random.draw()));
    }
  }
}

void StallInjector::schedule_stall(NodeId node_id, Duration mean_stall, double stall_share,
                                   Duration previous_end, Random random) const {
  const auto draw_length = [&](double scale) {
    return to_duration(-std::log1p(-random.draw_fraction()) * to_seconds(mean_stall) * scale);
  };
  const Duration start = previous_end + draw_length((1 - stall_share) / stall_share);
  const Duration end = start + draw_length(1);
  if (end >= load_end_) {
    return;
  }
  clock_.schedule_task(start, [this, node_id] { cluster_.pause_node(node_id); });
  clock_.schedule_task(end, [=, this] {
    cluster_.resume_node(node_id);
    schedule_stall(node_id, mean_stall, stall_share, end, random);
  });
}

}  // namespace tickarena::bench
