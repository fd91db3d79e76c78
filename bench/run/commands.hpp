#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "bench/generator.hpp"
#include "bench/report.hpp"
#include "bench/shard_assignment.hpp"

namespace tickarena::bench {

/// A cluster that is already running.
struct ExistingCluster {
  std::vector<std::string> gateway_urls;
  std::string admin_token;
  std::string trusted_certificate_file;
};

struct RunOptions {
  std::filesystem::path workload_file;
  ReportOptions report;
  /// Without gateway URLs, a local cluster is started.
  ExistingCluster existing_cluster;
  bool uses_tls = false;
  bool uses_peer_tls = false;
  /// 0: the routers are not confined.
  uint32_t router_core_count = 0;
  /// Gets a new subdirectory for the nodes' data and the generators' records.
  std::filesystem::path work_directory = "/var/tmp";
  /// That subdirectory is otherwise removed after a run that passes.
  bool keeps_files = false;
};

/// Runs a workload from this host. Returns whether it passed.
[[nodiscard]] Result<bool> run_workload(const RunOptions& options);

/// Creates the arenas of a workload on `cluster`, and writes a plan for generators with `capacity`.
[[nodiscard]] Result<void> prepare_plan(const std::filesystem::path& workload_file,
                                        const ExistingCluster& cluster,
                                        const GeneratorCapacity& capacity,
                                        const std::filesystem::path& plan_file);

/// Runs one host's share of a plan, and writes the host's record.
[[nodiscard]] Result<void> generate_load(const GeneratorOptions& options, uint32_t host_index,
                                         const std::filesystem::path& history_directory);

/// Reports on the records of all hosts. Returns whether the run passed.
[[nodiscard]] Result<bool> report_hosts(const GeneratorOptions& options,
                                        const ReportOptions& report_options);

}  // namespace tickarena::bench
