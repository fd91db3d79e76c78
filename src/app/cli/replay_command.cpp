#include "app/cli/replay_command.hpp"

#include "app/cli/admin_commands.hpp"
#include "app/cli/experiment_commands.hpp"
#include "app/cli/json_api.hpp"
#include "app/cli/table.hpp"
#include "base/text_file.hpp"
#include "history/experiment/experiment_importer.hpp"
#include "net/base64.hpp"

namespace tickarena::cli {
namespace {

Result<void> read_range(const ExperimentSource& source, const HistoryConsumer& consumer) {
  return source.read_pages({source.get_header().first_tick()}, {source.get_header().last_tick()},
                           consumer);
}

}  // namespace

Result<void> verify_experiment(const ExperimentSource& source, bool prints_json) {
  const pb::ExperimentHeader& header = source.get_header();
  Replayer replayer;
  uint64_t command_count = 0;
  TICKARENA_RETURN_IF_ERROR(read_range(source, [&](const pb::HistoryPage& page) {
    for (const pb::LoggedTick& tick : page.ticks()) {
      command_count += tick.commands_size();
    }
    return replayer.replay_page(page);
  }));
  if (replayer.find_world() == nullptr) {
    return make_error(ErrorCode::kMalformed, "the history ends before first_tick={}",
                      header.first_tick());
  }
  const uint64_t tick_count = replayer.get_tick().value + 1 - header.first_tick();
  const std::string state_hash = fmt::format("{:016x}", replayer.find_world()->get_hash());
  if (prints_json) {
    fmt::print("{}\n", Json{{"name", header.name()},
                            {"engine_version", header.engine_version()},
                            {"first_tick", header.first_tick()},
                            {"last_tick", header.last_tick()},
                            {"tick_count", tick_count},
                            {"command_count", command_count},
                            {"matched_hash_count", replayer.get_matched_hash_count()},
                            {"state_hash", state_hash}}
                           .dump());
  } else {
    fmt::print(
        "Replayed ticks {} to {} with {} commands. All {} hashes verified live match.\n"
        "Final state hash: {}\n",
        header.first_tick(), header.last_tick(), command_count, replayer.get_matched_hash_count(),
        state_hash);
  }
  return {};
}

Result<void> export_experiment(const ExperimentSource& source, const std::string& output_file,
                               bool prints_json) {
  const pb::ExperimentHeader& header = source.get_header();
  TICKARENA_RETURN_IF_ERROR(write_experiment_file(
      output_file, header,
      [&](const HistoryConsumer& consumer) { return read_range(source, consumer); }));
  const uint64_t tick_count = header.last_tick() + 1 - header.first_tick();
  if (prints_json) {
    fmt::print("{}\n", Json{{"file", output_file}, {"tick_count", tick_count}}.dump());
  } else {
    fmt::print("Saved {} ticks in {}\n", tick_count, output_file);
  }
  return {};
}

Result<void> fork_arena(ApiClient& client, const ExperimentSource& source,
                        const ForkOptions& options, uint32_t ttl_s, bool prints_json) {
  const pb::ExperimentHeader& header = source.get_header();
  const uint64_t tick = options.tick.value_or(header.verified_tick());
  const std::string& name = options.name.empty() ? header.name() : options.name;
  if (!source.get_api_path().empty()) {
    return submit_creation(client, {{"name", name}, {"tick", tick}}, ttl_s, prints_json,
                           source.get_api_path() + "/fork");
  }
  TICKARENA_RETURN_IF_ERROR(check_fork_tick(header, {tick}));
  Replayer replayer;
  TICKARENA_RETURN_IF_ERROR(source.replay_ticks({tick}, replayer));
  Bytes checkpoint;
  replayer.find_world()->save(checkpoint);
  return submit_creation(client, {{"name", name}, {"checkpoint", encode_base64(checkpoint)}}, ttl_s,
                         prints_json);
}

Result<void> import_experiment(ApiClient& client, const std::string& path, bool prints_json) {
  Result<Bytes> file = read_text_file(path, kExperimentFileBytesMax);
  TICKARENA_RETURN_IF_ERROR(file);
  const Result<Bytes> response =
      client.send_request("POST", "/v1/experiments", std::move(*file), kRequestTimeout);
  TICKARENA_RETURN_IF_ERROR(response);
  return print_object(add_source(Json::parse(*response)), prints_json);
}

}  // namespace tickarena::cli
