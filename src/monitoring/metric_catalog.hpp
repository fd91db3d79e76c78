#pragma once

#include <span>

#include "config/node_config.hpp"
#include "metrics/metrics.hpp"
#include "monitoring/metric_writer.hpp"

namespace tickarena {

/// Adds the members of Metrics that a node of `role` records, summed over its event `loops`.
void write_recorded_metrics(NodeRole role, std::span<const Metrics* const> loops,
                            MetricWriter& writer);

}  // namespace tickarena
