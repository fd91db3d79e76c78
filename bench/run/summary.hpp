#pragma once

#include <filesystem>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "bench/plan.hpp"
#include "bench/process_usage.hpp"
#include "bench/statistics.hpp"

namespace tickarena::bench {

/// The figures and check results of a run, or of a part of its generators and arenas.
struct RunSummary {
  /// Adds a summary of other generators and arenas of the same plan.
  void merge_summary(const RunSummary& other);

  RunStatistics statistics;
  std::vector<FaultEffects> faults;
  CheckResults checks;
  ResourceUse generator_use;
  uint32_t generator_count = 0;
  Histogram generator_timer_lateness;
  /// Why arenas could not be checked.
  std::vector<std::string> failures;
};

/// Returns the figures that belong to no single arena.
[[nodiscard]] RunSummary summarize_shards(const Workload& workload,
                                          std::span<const pb::ShardRecord> shards,
                                          std::span<const InjectedFault> faults);

/// Adds the statistics of the arenas whose index `is_selected`, and checks them against the
/// cluster's logs. `shards` must hold all their blocks. Unless `history_directory` is empty, writes
/// each arena's log and client records there.
void summarize_arenas(const Plan& plan, std::span<const pb::ShardRecord> shards,
                      const std::function<bool(size_t arena_index)>& is_selected,
                      const std::filesystem::path& history_directory, RunSummary& summary);

}  // namespace tickarena::bench
