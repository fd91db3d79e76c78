#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

namespace tickarena::dst {

struct SweepOptions {
  std::vector<uint64_t> seeds;
  /// Empty: each seed selects its schedule.
  std::string schedule_name;
  unsigned job_count = 1;
  /// The sweep stops after this many seeds have failed.
  uint64_t failure_count_max = 10;
};

struct SweepResult {
  uint64_t passed_count = 0;
  uint64_t failed_count = 0;
  uint64_t acknowledged_count = 0;
  uint64_t frame_count = 0;
  /// The number of runs that reached each branch.
  std::map<std::string, uint64_t> branch_counts;
};

/// Runs each seed in a process of its own, so that a failed assertion is reported with its seed,
/// and prints each violation. Every 20th seed runs twice and must give the same trace.
[[nodiscard]] SweepResult run_sweep(const SweepOptions& options);

}  // namespace tickarena::dst
