#include "app/cli/storage_commands.hpp"

#include <google/protobuf/util/json_util.h>

#include <filesystem>

#include "app/cli/output_file.hpp"
#include "app/cli/progress_line.hpp"
#include "app/cli/table.hpp"
#include "app/cli/termination_guard.hpp"
#include "base/compression.hpp"
#include "base/text_file.hpp"
#include "history/backup/backup.hpp"
#include "history/backup/restore.hpp"
#include "history/experiment/experiment_file.hpp"
#include "log/consensus/log_store.hpp"
#include "net/base64.hpp"
#include "proto/controller.pb.h"
#include "proto/partition.pb.h"
#include "runtime/posix_file_system.hpp"
#include "simulation/formats/engine_upgrade.hpp"
#include "simulation/formats/replica_checkpoint.hpp"
#include "simulation/replay/logged_ticks.hpp"

namespace tickarena::cli {
namespace {

constexpr size_t kCheckpointFileBytesMax = size_t{64} << 20;
/// In the order of world::Command.
constexpr auto kCommandNames = std::to_array<std::string_view>({"claim_rover",
                                                                "force",
                                                                "drive",
                                                                "spawn",
                                                                "joint",
                                                                "remove_body",
                                                                "remove_joint",
                                                                "set_paused",
                                                                "single_step",
                                                                "reset",
                                                                "set_spawn_locked",
                                                                "remove_participant",
                                                                "set_permissions",
                                                                "fitted_joint",
                                                                "return_rover",
                                                                "set_motor",
                                                                "change_permissions",
                                                                "drag",
                                                                "set_gripper",
                                                                "claim_team_rover",
                                                                "start_round",
                                                                "end_round",
                                                                "adjust_score",
                                                                "set_team",
                                                                "announce_names"});
static_assert(kCommandNames.size() == std::variant_size_v<world::Command>);

ProgressObserver make_observer(const ProgressLine& progress) {
  return [&](size_t finished_count, size_t arena_count) {
    progress.print_line(fmt::format("arena {} of {}", finished_count, arena_count));
  };
}

std::string format_message(const google::protobuf::Message& message) {
  google::protobuf::util::JsonPrintOptions options;
  options.preserve_proto_field_names = true;
  std::string text;
  return MessageToJsonString(message, &text, options).ok() ? text : "null";
}

template <typename Message>
std::string format_payload(ByteView payload) {
  Message message;
  return message.ParseFromArray(payload.data(), static_cast<int>(payload.size()))
             ? format_message(message)
             : "null";
}

void dump_partition(PartitionId partition_id, const raft::RaftLog& log) {
  const bool is_controller = partition_id == kControllerPartitionId;
  const auto print_line = [&](LogIndex index, std::string_view kind, const std::string& content) {
    fmt::print(R"({{"partition_id":{},"index":{},"term":{},"is_committed":{},"{}":{}}})"
               "\n",
               partition_id, index, log.get_position(index).term, index <= log.get_commit_index(),
               kind, content);
  };
  if (const raft::SharedSnapshot& snapshot = log.get_snapshot()) {
    print_line(log.get_snapshot_index(), "snapshot",
               is_controller ? format_payload<pb::ControllerUpdate>(snapshot->state)
                             : format_payload<pb::SequencerSnapshot>(snapshot->state));
  }
  for (LogIndex index = log.get_snapshot_index().next(); index <= log.get_last_index();
       index = index.next()) {
    const pb::LogEntry& entry = log.get_entry(index);
    if (entry.has_configuration()) {
      print_line(index, "configuration", format_message(entry.configuration()));
    } else {
      print_line(index, "entry",
                 is_controller ? format_payload<pb::ControllerUpdate>(entry.payload())
                               : format_payload<pb::SequencerEntry>(entry.payload()));
    }
  }
}

std::string_view get_command_name(const pb::LoggedCommand& command) {
  if (world::decode_engine_upgrade({command.participant_id()}, command.data())) {
    return "engine_upgrade";
  }
  const Result<world::Command> decoded = world::decode_command(command.data());
  return decoded ? kCommandNames.at(decoded->index()) : "invalid";
}

Json format_tick(const pb::HistoryPage& page, Tick tick) {
  Json commands = Json::array();
  for (const pb::LoggedCommand& command : get_logged_commands(page, tick)) {
    commands.push_back({{"participant_id", command.participant_id()},
                        {"is_teacher", command.is_teacher()},
                        {"sequence", command.sequence()},
                        {"kind", get_command_name(command)},
                        {"data", encode_base64(command.data())}});
  }
  const std::optional<uint64_t> hash = find_logged_hash(page, tick);
  return {{"tick", tick.value},
          {"state_hash", hash ? Json(fmt::format("{:016x}", *hash)) : Json()},
          {"commands", commands}};
}

/// Accepts the output of save_checkpoint(), or a blob file of a data directory or backup.
Result<world::World> load_checkpoint(const std::string& path) {
  Result<Bytes> content = read_text_file(path, kCheckpointFileBytesMax);
  TICKARENA_RETURN_IF_ERROR(content);
  constexpr ByteView kZstdMagic = "\x28\xB5\x2F\xFD";
  constexpr size_t kFramingBytes = sizeof(uint32_t) + sizeof(uint64_t);
  if (content->size() > kFramingBytes && content->find(kZstdMagic) == sizeof(uint32_t)) {
    content = decompress_blob(content->substr(sizeof(uint32_t), content->size() - kFramingBytes));
  }
  return content
      .and_then(
          [](ByteView bytes) { return world::World::load(world::get_world_checkpoint(bytes)); })
      .map_error([&](const Error& error) {
        return Error{error.code, fmt::format("{}: {}", path, error.message)};
      });
}

Json describe_world(const world::World& world) {
  return {{"tick", world.get_tick().value},
          {"state_hash", fmt::format("{:016x}", world.get_hash())}};
}

}  // namespace

Result<void> run_backup(ApiClient& client, const StorageOptions& options, bool prints_json) {
  const TerminationGuard termination_guard;
  const Result<BackupSummary> summary = back_up_cluster(
      client, options.directory, options.verifies, std::chrono::days(options.keep_deleted_days),
      make_observer(ProgressLine()), termination_guard.get_stop_token());
  TICKARENA_RETURN_IF_ERROR(summary);
  return print_object(Json{{"arena_count", summary->arena_count},
                           {"experiment_count", summary->experiment_count},
                           {"copied_arena_count", summary->copied_arena_count},
                           {"copied_bytes", summary->copied_bytes},
                           {"deleted_arena_count", summary->deleted_arena_count},
                           {"pruned_arena_count", summary->pruned_arena_count}},
                      prints_json);
}

Result<void> run_restore(ApiClient& client, const StorageOptions& options, bool prints_json) {
  RestoreOptions restore_options{.merges = options.merges,
                                 .arena_ids = options.arena_ids,
                                 .is_attested_complete = options.is_attested_complete};
  if (!options.origin.empty()) {
    restore_options.origin =
        options.origin == "this-cluster" ? BackupOrigin::kThisCluster : BackupOrigin::kOtherCluster;
  }
  const Result<RestoreSummary> summary =
      restore_cluster(client, options.directory, restore_options, make_observer(ProgressLine()));
  TICKARENA_RETURN_IF_ERROR(summary);
  Json result = {{"arena_count", summary->arena_count},
                 {"experiment_count", summary->experiment_count},
                 {"skipped_arena_count", summary->skipped_arena_count},
                 {"is_backup_complete", summary->is_backup_complete}};
  if (!summary->is_copy_verified) {
    result["is_backup_complete"] = summary->is_backup_complete ? Json() : Json(false);
  }
  Json changed_ids = Json::array();
  for (const auto& [old_id, new_id] : summary->changed_ids) {
    changed_ids.push_back({{"old_id", old_id.value}, {"new_id", new_id.value}});
  }
  if (prints_json) {
    result["changed_ids"] = changed_ids;
  } else if (!changed_ids.empty()) {
    print_table(changed_ids, {"old_id", "new_id"});
  }
  return print_object(result, prints_json);
}

Result<void> dump_data_directory(const StorageOptions& options) {
  if (std::error_code error; !std::filesystem::is_directory(options.directory + "/log", error)) {
    return make_error(ErrorCode::kNotFound, "{} is not a sequencer's data directory",
                      options.directory);
  }
  const auto partitions = open_data_directory(options.directory).and_then([](const auto& files) {
    return raft::read_stored_partitions(*files);
  });
  TICKARENA_RETURN_IF_ERROR(partitions);
  for (const auto& [partition_id, partition] : *partitions) {
    if (partition.log && options.partition_id.value_or(partition_id.value) == partition_id.value) {
      dump_partition(partition_id, partition.log->log);
    }
  }
  return {};
}

Result<void> dump_ticks(const ExperimentSource& source, const StorageOptions& options) {
  const pb::ExperimentHeader& header = source.get_header();
  // 0 precedes every history, and means its start.
  if (const uint64_t tick = options.first_tick.value_or(options.last_tick.value_or(0));
      tick != 0 && tick < header.first_tick()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "tick={} is not in the history, which begins at tick {}", tick,
                      header.first_tick());
  }
  const Tick first_tick{std::max(options.first_tick.value_or(0), header.first_tick())};
  const Tick last_tick{std::min(options.last_tick.value_or(UINT64_MAX), header.last_tick())};
  return source.read_pages(first_tick, last_tick, [&](const pb::HistoryPage& page) {
    for (Tick tick = std::max(first_tick, Tick{page.first_tick()});
         tick.value < page.first_tick() + page.tick_count(); tick = tick.next()) {
      fmt::print("{}\n", format_tick(page, tick).dump());
    }
    return Result<void>();
  });
}

Result<void> save_checkpoint(const ExperimentSource& source, const StorageOptions& options,
                             bool prints_json) {
  const Tick tick{options.last_tick.value_or(source.get_header().verified_tick())};
  TICKARENA_RETURN_IF_ERROR(check_fork_tick(source.get_header(), tick));
  Replayer replayer;
  TICKARENA_RETURN_IF_ERROR(source.read_pages(
      tick.next(), tick, [&](const pb::HistoryPage& page) { return replayer.replay_page(page); }));
  Bytes checkpoint;
  replayer.find_world()->save(checkpoint);
  TICKARENA_RETURN_IF_ERROR(write_output_file(
      options.first_file,
      [&](const ByteConsumer& append_bytes) { return append_bytes(checkpoint); }));
  return print_object(describe_world(*replayer.find_world()), prints_json);
}

Result<void> compare_checkpoints(const StorageOptions& options, bool prints_json) {
  const Result<world::World> first_world = load_checkpoint(options.first_file);
  TICKARENA_RETURN_IF_ERROR(first_world);
  const Result<world::World> second_world = load_checkpoint(options.second_file);
  TICKARENA_RETURN_IF_ERROR(second_world);
  if (const std::optional<std::string> difference = first_world->find_difference(*second_world)) {
    return make_error(ErrorCode::kConflict, "the checkpoints of tick={} and tick={} differ: {}",
                      first_world->get_tick(), second_world->get_tick(), *difference);
  }
  return print_object(describe_world(*first_world), prints_json);
}

}  // namespace tickarena::cli
