#pragma once

#include <map>
#include <string>

#include "base/node_config.hpp"

namespace tickarena::bench {

/// One scraped Prometheus histogram.
struct StageHistogram {
  /// Cumulative counts by upper bound in seconds. The last bound is infinite.
  std::map<double, double> counts;
  double sum_s = 0;

  /// Adds what was recorded between two scrapes of one process.
  void add_difference(const StageHistogram& later, const StageHistogram& earlier);
  [[nodiscard]] double get_count() const { return counts.empty() ? 0 : counts.rbegin()->second; }
  /// Interpolates within a bucket, as PromQL's histogram_quantile(). There must be a sample.
  [[nodiscard]] double get_quantile_s(double fraction) const;
};

/// By name: "tick_age.<stage>", or "<role>.<metric>" for a histogram without a stage.
using StageHistograms = std::map<std::string, StageHistogram>;

/// Returns the histograms in the /metrics response of a node of `role`.
[[nodiscard]] StageHistograms parse_stage_histograms(const std::string& text, NodeRole role);

}  // namespace tickarena::bench
