#pragma once

#include <vector>

#include "app/monitoring/metrics_server.hpp"
#include "base/node_config.hpp"
#include "cluster/cluster_client.hpp"

namespace tickarena {

struct Metrics;

/// Answers a node's scrapes and readiness checks from the state of its parts.
class NodeMonitor final : private ClusterObserver {
 public:
  /// Construct it after the role, whose load reports it reads.
  /// The first of `event_loops` is the node's own.
  NodeMonitor(NodeRole role, const std::vector<Environment*>& event_loops, ClusterClient& cluster,
              std::function<void(MetricWriter&)> write_process_metrics);

  Result<void> listen(const std::string& address) { return server_.listen(address); }

 private:
  void add_load(pb::NodeReport& report) override { report_ = report; }
  void write_metrics(MetricWriter& writer) const;
  [[nodiscard]] Result<void> check_readiness() const;

  NodeRole role_;
  std::vector<const Metrics*> loop_metrics_;
  const ClusterClient& cluster_;
  std::function<void(MetricWriter&)> write_process_metrics_;
  pb::NodeReport report_;
  MetricsServer server_;
};

}  // namespace tickarena
