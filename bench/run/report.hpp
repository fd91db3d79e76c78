#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "bench/fault_analysis.hpp"
#include "bench/plan.hpp"
#include "bench/process_usage.hpp"

namespace tickarena::bench {

/// What is known of a cluster that the benchmark ran itself.
struct ClusterObservations {
  std::vector<InjectedFault> faults;
  /// By role name.
  std::map<std::string, ResourceUse> resource_use;
  std::map<std::string, uint32_t> process_counts;
  /// Events that fail a run without being violations, such as a node that crashed.
  std::vector<std::string> failures;
};

struct ReportOptions {
  std::filesystem::path report_file;
  /// Empty: no history is written.
  std::filesystem::path history_directory;
};

/// Merges the records in `record_directory`, checks them against the cluster's logs, writes the
/// report, and prints a summary. Returns whether the run passed.
[[nodiscard]] Result<bool> write_report(const Plan& plan,
                                        const std::filesystem::path& record_directory,
                                        ClusterObservations observations,
                                        const ReportOptions& options);

}  // namespace tickarena::bench
