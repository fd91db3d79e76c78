#pragma once

#include "cluster/cluster_client.hpp"
#include "monitoring/metric_writer.hpp"

namespace tickarena {

/// Adds the node's identity, its load according to `report`, and its view of the cluster.
void write_cluster_metrics(const ClusterClient& cluster, const pb::NodeReport& report,
                           MetricWriter& writer);

}  // namespace tickarena
