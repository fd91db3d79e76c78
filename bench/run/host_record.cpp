#include "bench/host_record.hpp"

#include <nlohmann/json.hpp>

#include <set>

#include "base/text_file.hpp"
#include "bench/parallel_tasks.hpp"

namespace nlohmann {

template <>
struct adl_serializer<tickarena::Duration> {
  static void to_json(json& output, tickarena::Duration value) { output = value.count(); }
  static void from_json(const json& input, tickarena::Duration& value) {
    value = tickarena::Duration(input.get<int64_t>());
  }
};

}  // namespace nlohmann

namespace tickarena::bench {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Histogram, bucket_counts, sample_count, miss_count, maximum, sum)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GroupStatistics, student_latency, student_steady_latency,
                                   spectator_latency, ack_latency, join_latency,
                                   warmup_join_latency, replay_latency, wait_and_transit, commit,
                                   ack_to_view, frame_bytes, offered_count, acknowledged_count,
                                   unresolved_count, resync_count, steady_refusal_count,
                                   refusal_counts, result_counts, tick_rates_hz)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunStatistics, groups, tick_commit, generator_lateness,
                                   stalled_arena_ids)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FaultEffects, recovered_at, student_gap_max, spectator_gap_max,
                                   displaced_viewer_count, unaffected_student_latency_us)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CheckResults, counts, details, command_count, frame_count,
                                   view_hash_count, replayed_tick_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ResourceUse, cpu_cores, rss_mib)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunSummary, statistics, faults, checks, generator_use,
                                   generator_count, generator_timer_lateness, failures)

namespace {

namespace fs = std::filesystem;

fs::path get_host_record_path(const fs::path& directory, uint32_t host_index) {
  return directory / fmt::format("host-{}.record", host_index);
}

/// Returns, by arena index, the host that runs all its clients, or nothing if there is no such one.
std::vector<std::optional<uint32_t>> find_sole_hosts(const Plan& plan) {
  std::vector<std::set<uint32_t>> host_sets(plan.workload.arenas.size());
  for (const pb::PlannedShard& shard : plan.message.shards()) {
    for (const pb::PlannedBlock& block : shard.blocks()) {
      host_sets.at(block.arena_index()).insert(shard.host_index());
    }
    for (size_t index = 0; shard.runs_replays() && index < host_sets.size(); ++index) {
      if (plan.workload.get_group(index).replays_per_s > 0) {
        host_sets[index].insert(shard.host_index());
      }
    }
  }
  std::vector<std::optional<uint32_t>> sole_hosts;
  sole_hosts.reserve(host_sets.size());
  for (const std::set<uint32_t>& hosts : host_sets) {
    sole_hosts.push_back(hosts.size() == 1 ? std::optional(*hosts.begin()) : std::nullopt);
  }
  return sole_hosts;
}

}  // namespace

Result<void> write_host_record(const Plan& plan, uint32_t host_index,
                               const fs::path& record_directory,
                               const fs::path& history_directory) {
  Result<std::vector<pb::ShardRecord>> shards = load_records(plan, host_index, record_directory);
  TICKARENA_RETURN_IF_ERROR(shards);
  const auto sole_hosts = find_sole_hosts(plan);
  RunSummary summary = summarize_shards(plan.workload, *shards, get_planned_faults(plan.workload));
  summarize_arenas(
      plan, *shards, [&](size_t index) { return sole_hosts[index] == host_index; },
      history_directory, summary);

  pb::HostRecord record;
  record.set_plan_checksum(plan.checksum);
  record.set_summary(
      nlohmann::json(summary).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  for (pb::ShardRecord& shard : *shards) {
    for (pb::BlockRecord& block : *shard.mutable_blocks()) {
      if (!sole_hosts[block.arena_index()]) {
        *record.mutable_shared()->add_blocks() = std::move(block);
      }
    }
    record.mutable_shared()->mutable_replays()->MergeFrom(shard.replays());
  }
  return write_private_file(get_host_record_path(record_directory, host_index),
                            record.SerializeAsString());
}

Result<RunSummary> merge_host_records(const Plan& plan, const fs::path& record_directory,
                                      const fs::path& history_directory) {
  RunSummary summary = summarize_shards(plan.workload, {}, get_planned_faults(plan.workload));
  std::vector<pb::ShardRecord> shared_records;
  const auto load_host_record = [&](size_t host_index) {
    return load_record<pb::HostRecord>(plan, get_host_record_path(record_directory, host_index));
  };
  for (auto& record : compute_in_parallel(plan.message.host_count(), load_host_record)) {
    TICKARENA_RETURN_IF_ERROR(record);
    summary.merge_summary(nlohmann::json::parse(record->summary()).get<RunSummary>());
    shared_records.push_back(std::move(*record->mutable_shared()));
  }
  const auto sole_hosts = find_sole_hosts(plan);
  summarize_arenas(
      plan, shared_records, [&](size_t index) { return !sole_hosts[index]; }, history_directory,
      summary);
  return summary;
}

}  // namespace tickarena::bench
