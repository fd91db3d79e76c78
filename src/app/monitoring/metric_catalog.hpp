#pragma once

#include <span>

#include "app/monitoring/metric_writer.hpp"
#include "base/metrics.hpp"
#include "base/node_config.hpp"

namespace tickarena {

/// Adds the members of Metrics that a node of `role` records, summed over its event `loops`.
void write_recorded_metrics(NodeRole role, std::span<const Metrics* const> loops,
                            MetricWriter& writer);

}  // namespace tickarena
