#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "bench/workload.hpp"
#include "proto/benchmark.pb.h"

namespace tickarena::bench {

/// A workload whose arenas exist, and the division of its clients among generator processes.
struct Plan {
  Workload workload;
  pb::BenchmarkPlan message;
  /// Ties the generators' records to this plan.
  uint64_t checksum = 0;

  [[nodiscard]] ArenaId get_arena_id(size_t arena_index) const {
    return {message.arenas(static_cast<int>(arena_index)).arena_id()};
  }
};

/// The resources of the load generator.
struct GeneratorCapacity {
  uint32_t host_count = 1;
  /// Of all hosts together.
  uint32_t core_count = 1;
  /// Per process.
  uint32_t open_file_limit = 0;
};

/// Divides the clients of `workload` among single-threaded processes. Students and spectators never
/// share one, so that a large audience does not delay the measurement of students.
[[nodiscard]] std::vector<pb::PlannedShard> assign_shards(const Workload& workload,
                                                          const GeneratorCapacity& capacity);

/// The file holds tokens, so only its owner can read it.
[[nodiscard]] Result<void> save_plan(pb::BenchmarkPlan message, const std::filesystem::path& path);
[[nodiscard]] Result<Plan> load_plan(const std::filesystem::path& path);

[[nodiscard]] std::filesystem::path get_record_path(const std::filesystem::path& directory,
                                                    size_t shard_index);
/// Loads the record of every shard. Fails if one is missing or belongs to another plan.
[[nodiscard]] Result<std::vector<pb::ShardRecord>> load_records(
    const Plan& plan, const std::filesystem::path& directory);

}  // namespace tickarena::bench
