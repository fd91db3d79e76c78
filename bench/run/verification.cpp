#include "bench/verification.hpp"

#include <google/protobuf/util/json_util.h>

#include <fstream>
#include <mutex>

#include "base/text_file.hpp"
#include "bench/cluster_access.hpp"
#include "bench/process_usage.hpp"

namespace tickarena::bench {
namespace {

/// A file with one Protobuf message per line, in JSON. Does nothing without a directory.
class JsonLinesFile {
 public:
  JsonLinesFile(const std::filesystem::path& directory, const std::string& name) {
    if (!directory.empty()) {
      path_ = directory / name;
      stream_.open(path_);
    }
  }

  void write_message(const google::protobuf::Message& message) {
    if (path_.empty()) {
      return;
    }
    google::protobuf::util::JsonPrintOptions options;
    options.preserve_proto_field_names = true;
    std::string line;
    if (!google::protobuf::util::MessageToJsonString(message, &line, options).ok()) {
      stream_.setstate(std::ios::failbit);
    }
    stream_ << line << '\n';
  }

  Result<void> flush_file() {
    if (!path_.empty() && !stream_.flush()) {
      return make_error(ErrorCode::kIoError, "cannot write {}", path_.string());
    }
    return {};
  }

 private:
  std::filesystem::path path_;
  std::ofstream stream_;
};

Result<CheckResults> verify_arena(ClusterAccess& access, const pb::PlannedArena& arena,
                                  const ArenaRecords& records,
                                  const std::filesystem::path& history_directory) {
  JsonLinesFile clients_file(history_directory, fmt::format("{}.clients.jsonl", records.arena_id));
  for (const pb::BlockRecord* block : records.blocks) {
    clients_file.write_message(*block);
  }
  TICKARENA_RETURN_IF_ERROR(clients_file.flush_file());

  JsonLinesFile log_file(history_directory, fmt::format("{}.log.jsonl", records.arena_id));
  ArenaLogBuilder builder;
  TICKARENA_RETURN_IF_ERROR(access.read_history(arena, [&](const pb::HistoryPage& page) {
    log_file.write_message(page);
    builder.add_page(page);
  }));
  TICKARENA_RETURN_IF_ERROR(log_file.flush_file());

  CheckResults results;
  check_commands(records, builder.get_log(), results);
  check_views(records, results);
  check_staleness(records, results);
  check_replay(records, builder.get_log(), results);
  return results;
}

}  // namespace

std::vector<ArenaRecords> group_records_by_arena(const Plan& plan,
                                                 std::span<const pb::ShardRecord> shards) {
  std::vector<ArenaRecords> arenas;
  for (const pb::PlannedArena& arena : plan.message.arenas()) {
    arenas.push_back({.arena_index = arenas.size(), .arena_id = {arena.arena_id()}});
  }
  for (const pb::ShardRecord& shard : shards) {
    for (const pb::BlockRecord& block : shard.blocks()) {
      arenas.at(block.arena_index()).blocks.push_back(&block);
    }
    for (const pb::ReplayRecord& replay : shard.replays()) {
      arenas.at(replay.arena_index()).replays.push_back(&replay);
    }
  }
  return arenas;
}

Result<CheckResults> verify_arenas(const Plan& plan, std::span<const ArenaRecords> arenas,
                                   const std::filesystem::path& history_directory) {
  if (!history_directory.empty()) {
    TICKARENA_RETURN_IF_ERROR(make_directory(history_directory));
  }
  std::mutex mutex;
  CheckResults total;
  const auto verify = [&](ClusterAccess& access, size_t index) -> Result<void> {
    const Result<CheckResults> results =
        verify_arena(access, plan.message.arenas(static_cast<int>(arenas[index].arena_index)),
                     arenas[index], history_directory);
    TICKARENA_RETURN_IF_ERROR(results);
    const std::scoped_lock lock(mutex);
    total.merge_results(*results);
    return {};
  };
  TICKARENA_RETURN_IF_ERROR(
      run_cluster_tasks(plan.message, arenas.size(), get_available_cpus().size(), verify));
  return total;
}

}  // namespace tickarena::bench
