#pragma once

#include "app/monitoring/metric_writer.hpp"
#include "cluster/cluster_client.hpp"

namespace tickarena {

/// Adds the node's identity, its load according to `report`, and its view of the cluster.
void write_cluster_metrics(const ClusterClient& cluster, const pb::NodeReport& report,
                           MetricWriter& writer);

}  // namespace tickarena
