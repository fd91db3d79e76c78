#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/text_file.hpp"
#include "bench/workload.hpp"
#include "proto/benchmark.pb.h"

namespace tickarena::bench {

inline constexpr size_t kProtobufFileBytesMax = (size_t{2} << 30) - 1;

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

/// The file holds tokens, so only its owner can read it.
[[nodiscard]] Result<void> save_plan(pb::BenchmarkPlan message, const std::filesystem::path& path);
[[nodiscard]] Result<Plan> load_plan(const std::filesystem::path& path);

[[nodiscard]] std::filesystem::path get_record_path(const std::filesystem::path& directory,
                                                    size_t shard_index);

/// Fails if the file is missing or belongs to another plan.
template <typename Record>
[[nodiscard]] Result<Record> load_record(const Plan& plan, const std::filesystem::path& path) {
  const Result<std::string> bytes = read_text_file(path, kProtobufFileBytesMax);
  TICKARENA_RETURN_IF_ERROR(bytes);
  Record record;
  if (!record.ParseFromString(*bytes) || record.plan_checksum() != plan.checksum) {
    return make_error(ErrorCode::kCorruptData, "{} is not a record of this plan", path.string());
  }
  return record;
}

/// Loads the record of every shard of one host.
[[nodiscard]] Result<std::vector<pb::ShardRecord>> load_records(
    const Plan& plan, uint32_t host_index, const std::filesystem::path& directory);

}  // namespace tickarena::bench
