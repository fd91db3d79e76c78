#include "bench/resource_monitor.hpp"

namespace tickarena::bench {
namespace {

constexpr Duration kSampleInterval = 250ms;

}  // namespace

ResourceMonitor::ResourceMonitor(const Workload& workload, const LocalCluster& cluster,
                                 RunClock& clock)
    : workload_(workload), cluster_(cluster), clock_(clock) {
  // One sample falls on the end of warm-up.
  const Duration first_due = workload.warmup % kSampleInterval;
  clock.schedule_task(first_due, [this, first_due] { sample_nodes(first_due); });
}

double ResourceMonitor::get_recent_cpu_cores(NodeId node_id) const {
  const auto node = nodes_.find(node_id);
  return node != nodes_.end() ? node->second.recent_cpu_cores : 0;
}

void ResourceMonitor::add_observations(ClusterObservations& observations) const {
  for (const auto& [role, use] : roles_) {
    const std::string name(get_role_name(role));
    observations.resource_use[name] = use;
    observations.process_counts[name] = cluster_.get_node_ids(role).size();
  }
}

void ResourceMonitor::sample_nodes(Duration due) {
  const double measured_s = to_seconds(workload_.duration - workload_.warmup);
  std::map<NodeRole, double> rss_mib;
  for (const LocalNode& node : cluster_.get_nodes()) {
    const std::optional<pid_t> process_id = cluster_.get_process_id(node.config.node_id);
    const std::optional<ProcessSample> sample =
        process_id ? sample_process(*process_id) : std::nullopt;
    if (!sample) {
      continue;
    }
    NodeUse& use = nodes_[node.config.node_id];
    const double added_cpu_s = sample->cpu_s - (use.process_id == process_id ? use.cpu_s : 0);
    use = {*process_id, sample->cpu_s, added_cpu_s / to_seconds(kSampleInterval)};
    if (due > workload_.warmup) {
      ResourceUse& role_use = roles_[node.config.role];
      role_use.cpu_cores += added_cpu_s / measured_s;
      role_use.rss_mib = std::max(role_use.rss_mib, rss_mib[node.config.role] += sample->rss_mib);
    }
  }
  if (due < workload_.duration) {
    const Duration next_due = std::min(due + kSampleInterval, workload_.duration);
    clock_.schedule_task(next_due, [this, next_due] { sample_nodes(next_due); });
  }
}

}  // namespace tickarena::bench
