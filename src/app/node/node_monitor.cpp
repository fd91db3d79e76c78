#include "app/node/node_monitor.hpp"

#include "app/monitoring/cluster_metrics.hpp"
#include "app/monitoring/metric_catalog.hpp"

namespace tickarena {

NodeMonitor::NodeMonitor(NodeRole role, const std::vector<Environment*>& event_loops,
                         ClusterClient& cluster,
                         std::function<void(MetricWriter&)> write_process_metrics)
    : role_(role),
      cluster_(cluster),
      write_process_metrics_(std::move(write_process_metrics)),
      server_(*event_loops.front(),
              {.write_metrics = [this](MetricWriter& writer) { write_metrics(writer); },
               .check_readiness = [this] { return check_readiness(); }}) {
  cluster.add_observer(*this);
  for (Environment* event_loop : event_loops) {
    loop_metrics_.push_back(&event_loop->get_metrics());
  }
}

void NodeMonitor::write_metrics(MetricWriter& writer) const {
  write_recorded_metrics(role_, loop_metrics_, writer);
  write_cluster_metrics(cluster_, report_, writer);
  writer.add_gauge({"ready", "1 if /readyz succeeds."}, check_readiness().has_value());
  write_process_metrics_(writer);
}

Result<void> NodeMonitor::check_readiness() const {
  return cluster_.check_readiness();
}

}  // namespace tickarena
