#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "bench/stage_histograms.hpp"
#include "bench/summary.hpp"

namespace tickarena::bench {

/// By name of the figure, its peak in each period of the run.
using ResourcePeaks = std::map<std::string, std::vector<uint64_t>>;

/// What is known of a cluster that the benchmark ran itself.
struct ClusterObservations {
  std::vector<InjectedFault> faults;
  /// By role name.
  std::map<std::string, ResourceUse> resource_use;
  std::map<std::string, uint32_t> process_counts;
  ResourcePeaks resource_peaks;
  StageHistograms stages;
  /// Events that fail a run without being violations, such as a node that crashed.
  std::vector<std::string> failures;
};

struct ReportOptions {
  std::filesystem::path report_file;
  /// Empty: no history is written.
  std::filesystem::path history_directory;
};

/// Writes the report and prints its figures. Returns whether the run passed.
[[nodiscard]] Result<bool> write_report(const Workload& workload, const RunSummary& summary,
                                        ClusterObservations observations,
                                        const std::filesystem::path& report_file);

}  // namespace tickarena::bench
