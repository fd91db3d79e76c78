#include "app/cli/log_export_command.hpp"

#include <map>
#include <thread>

#include "app/cli/table.hpp"
#include "app/offline/log_export.hpp"
#include "base/config_file.hpp"
#include "base/store_ids.hpp"
#include "runtime/s3/s3_client.hpp"

namespace tickarena::cli {
namespace {

/// The delay doubles, so the attempts span 6 s.
constexpr int kReadAttemptCountMax = 6;
constexpr Duration kFirstReadRetryDelay = 200ms;

Result<Bytes> read_with_retries(const std::shared_ptr<S3Client>& client, const ObjectRange& range) {
  Duration delay = kFirstReadRetryDelay;
  for (int attempt = 1;; ++attempt, delay *= 2) {
    Result<Bytes> content = client->read_range(range, /*is_urgent=*/false);
    if (content || content.error().code != ErrorCode::kUnavailable ||
        attempt == kReadAttemptCountMax) {
      return content;
    }
    std::this_thread::sleep_for(delay);
  }
}

}  // namespace

Result<void> run_log_export(const StorageOptions& options, const std::string& backup_path,
                            const std::string& config_file, bool prints_json) {
  ReplayedPartition::RangeReader read_range;
  StoreIds store_ids("");
  // The error message for each key that the store lacks.
  std::map<std::string, std::string> absences;
  if (!config_file.empty()) {
    const Result<NodeConfig> config = load_node_config(config_file);
    TICKARENA_RETURN_IF_ERROR(config);
    if (config->object_store.endpoint.empty()) {
      return make_error(ErrorCode::kInvalidArgument, "{} has no [object_store] table", config_file);
    }
    auto client = S3Client::create(config->object_store);
    TICKARENA_RETURN_IF_ERROR(client);
    store_ids =
        StoreIds(compute_store_id(config->object_store.endpoint, config->object_store.bucket));
    read_range = [&,
                  shared_client = std::shared_ptr(std::move(*client))](const ObjectRange& range) {
      Result<Bytes> content = read_with_retries(shared_client, range);
      if (content) {
        store_ids.record_read(range.key);
      } else if (content.error().code == ErrorCode::kNotFound) {
        absences[range.key] = content.error().message;
      }
      return content;
    };
  }
  Result<LogExport> result = export_logs(
      options.directory, backup_path,
      options.partition_id ? std::optional(PartitionId{*options.partition_id}) : std::nullopt,
      read_range);
  TICKARENA_RETURN_IF_ERROR(result);
  // Decided last, because any read may confirm the store, and one loss must not stop the export.
  Result<void> availability;
  for (const auto& absence : absences) {
    if (Result<void> loss = store_ids.confirm_loss(absence.first); !loss) {
      availability = std::move(loss);
      std::erase_if(result->losses,
                    [&](const std::string& text) { return text.ends_with(absence.second); });
    }
  }
  Json arenas = Json::array();
  for (const ExportedArena& arena : result->arenas) {
    arenas.push_back({{"id", arena.arena_id.value},
                      {"owner", arena.owner},
                      {"name", arena.name},
                      {"committed_tick", arena.committed_tick.value},
                      {"last_tick", arena.last_tick.value}});
  }
  if (prints_json) {
    fmt::print("{}\n", Json{{"arenas", arenas}, {"losses", result->losses}}.dump());
  } else {
    print_table(arenas, {"id", "owner", "committed_tick", "last_tick", "name"});
    fmt::print(
        "\nA command after committed_tick may have been acknowledged, or reported as not saved.\n");
  }
  if (!availability) {
    return make_error(ErrorCode::kUnavailable, "only the listed arenas were exported: {}",
                      availability.error().message);
  }
  if (result->losses.empty()) {
    return {};
  }
  return make_error(
      ErrorCode::kCorruptData,
      "the listed arenas were exported, but data is missing; the first of {} errors: {}",
      result->losses.size(), result->losses[0]);
}

}  // namespace tickarena::cli
