#include "bench/summary.hpp"

#include "bench/verification.hpp"

namespace tickarena::bench {

void RunSummary::merge_summary(const RunSummary& other) {
  statistics.merge_statistics(other.statistics);
  for (size_t index = 0; index < faults.size(); ++index) {
    faults[index].merge_effects(other.faults.at(index));
  }
  checks.merge_results(other.checks);
  generator_use.cpu_cores += other.generator_use.cpu_cores;
  generator_use.rss_mib += other.generator_use.rss_mib;
  generator_count += other.generator_count;
  generator_timer_lateness.merge_samples(other.generator_timer_lateness);
  failures.insert(failures.end(), other.failures.begin(), other.failures.end());
}

RunSummary summarize_shards(const Workload& workload, std::span<const pb::ShardRecord> shards,
                            std::span<const InjectedFault> faults) {
  RunSummary summary{.statistics = {.groups = std::vector<GroupStatistics>(workload.groups.size())},
                     .faults = analyze_faults(faults, shards),
                     .generator_count = static_cast<uint32_t>(shards.size())};
  for (const pb::ShardRecord& shard : shards) {
    summary.generator_use.cpu_cores += shard.cpu_cores();
    summary.generator_use.rss_mib += shard.rss_mib();
    for (const int64_t lateness_us : shard.timer_lateness_us()) {
      summary.generator_timer_lateness.add_sample(lateness_us);
    }
  }
  return summary;
}

void summarize_arenas(const Plan& plan, std::span<const pb::ShardRecord> shards,
                      const std::function<bool(size_t arena_index)>& is_selected,
                      const std::filesystem::path& history_directory, RunSummary& summary) {
  std::vector<ArenaRecords> arenas = group_records_by_arena(plan, shards);
  std::erase_if(arenas, [&](const ArenaRecords& arena) { return !is_selected(arena.arena_index); });
  summary.statistics.merge_statistics(compute_statistics(plan.workload, arenas, summary.faults));
  if (const Result<CheckResults> results = verify_arenas(plan, arenas, history_directory)) {
    summary.checks.merge_results(*results);
  } else {
    summary.failures.push_back("the promises were not checked: " + results.error().message);
  }
}

}  // namespace tickarena::bench
