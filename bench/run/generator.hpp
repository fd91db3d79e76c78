#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "app/local_cluster/child_process.hpp"
#include "bench/plan.hpp"

namespace tickarena::bench {

/// Names one run of a plan.
struct GeneratorOptions {
  std::filesystem::path plan_file;
  /// Receives the record and the log of each shard.
  std::filesystem::path record_directory;
  /// The start of the run, in seconds since 1970.
  double start_unix_time_s = 0;
  /// Unless empty, the nodes that this host's clients use, whatever the cluster proposes.
  std::vector<std::string> router_urls;
};

/// Runs one shard in this process and writes its record.
[[nodiscard]] Result<void> run_shard(const GeneratorOptions& options, size_t shard_index);

/// The generator processes of one host. They are killed when this object is destroyed or the
/// calling process ends in any way.
class GeneratorProcesses {
 public:
  /// An empty `cpu_affinity` stands for the caller's CPUs.
  static Result<GeneratorProcesses> start(const Plan& plan, const GeneratorOptions& options,
                                          uint32_t host_index,
                                          const std::vector<int>& cpu_affinity);

  /// Returns whether all have finished, or an error if one failed.
  [[nodiscard]] Result<bool> poll_completion();

 private:
  struct Process {
    std::unique_ptr<ChildProcess> child;
    std::filesystem::path log_file;
  };

  std::vector<Process> processes_;
};

}  // namespace tickarena::bench
