#include "app/cli/replay_command.hpp"

#include <filesystem>
#include <fstream>

#include "app/cli/admin_commands.hpp"
#include "app/cli/experiment_commands.hpp"
#include "app/cli/json_api.hpp"
#include "app/cli/match_commands.hpp"
#include "app/cli/progress_line.hpp"
#include "app/cli/table.hpp"
#include "base/text_file.hpp"
#include "history/experiment/experiment_importer.hpp"
#include "net/api_message.hpp"
#include "net/base64.hpp"

namespace tickarena::cli {
namespace {

constexpr uint64_t kUploadPartBytes = 256 << 10;
/// Longer than the gateway's own limit.
constexpr Duration kImportTimeout = std::chrono::hours(3);

ByteView get_last_line(ByteView text) {
  text = text.substr(0, text.rfind('\n'));
  return text.substr(text.rfind('\n') + 1);
}

Result<void> read_range(const ExperimentSource& source, const HistoryConsumer& consumer) {
  return source.read_pages({source.get_header().first_tick()}, {source.get_header().last_tick()},
                           consumer);
}

}  // namespace

Result<void> verify_experiment(const ExperimentSource& source, bool prints_json) {
  const pb::ExperimentHeader& header = source.get_header();
  ResultCollector collector;
  Replayer replayer([&](const world::World& world) { collector.observe_tick(world); });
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
  const Json results = collector.format_results(*replayer.find_world());
  if (prints_json) {
    Json summary{{"name", header.name()},
                 {"engine_version", header.engine_version()},
                 {"first_tick", header.first_tick()},
                 {"last_tick", header.last_tick()},
                 {"tick_count", tick_count},
                 {"command_count", command_count},
                 {"matched_hash_count", replayer.get_matched_hash_count()},
                 {"state_hash", state_hash}};
    if (!results.is_null()) {
      summary["results"] = results;
    }
    fmt::print("{}\n", summary.dump());
  } else {
    fmt::print(
        "Replayed ticks {} to {} with {} commands. All {} hashes verified live match.\n"
        "Final state hash: {}\n",
        header.first_tick(), header.last_tick(), command_count, replayer.get_matched_hash_count(),
        state_hash);
    if (!results.is_null()) {
      print_results(results);
    }
  }
  return {};
}

Result<void> export_experiment(const ExperimentSource& source, const std::string& output_file,
                               bool prints_json) {
  const auto verification = source.wait_for_verification();
  TICKARENA_RETURN_IF_ERROR(verification);
  const pb::ExperimentHeader& header = verification->header;
  // The file is also written after a timeout, since the log must be exportable without simulators.
  TICKARENA_RETURN_IF_ERROR(
      write_experiment_file(output_file, header, [&](const HistoryConsumer& consumer) {
        return source.read_pages({header.first_tick()}, {header.last_tick()}, consumer);
      }));
  if (verification->has_timed_out) {
    return make_error(ErrorCode::kUnavailable,
                      "no two simulators have verified tick={} of arena_id={} yet; {} was written, "
                      "but its import ends at verified_tick={} and may lack acknowledged commands; "
                      "repeat the export once the arena is live",
                      source.get_header().last_tick() + 1, header.arena_id(), output_file,
                      header.verified_tick());
  }
  const uint64_t tick_count = header.last_tick() + 1 - header.first_tick();
  if (prints_json) {
    fmt::print("{}\n", Json{{"file", output_file}, {"tick_count", tick_count}}.dump());
  } else {
    fmt::print("Saved {} ticks in {}\n", tick_count, output_file);
  }
  return {};
}

Result<void> fork_arena(ApiClient& client, const ExperimentSource& source,
                        const ForkOptions& options, const LinkOptions& link_options,
                        bool prints_json) {
  if (!source.get_api_path().empty()) {
    // The gateway's defaults wait for all acknowledged actions, and keep any stored name.
    Json body = Json::object();
    if (!options.name.empty()) {
      body["name"] = options.name;
    }
    if (options.tick) {
      body["tick"] = *options.tick;
    }
    return submit_creation(client, body, link_options, prints_json,
                           source.get_api_path() + "/fork");
  }
  const pb::ExperimentHeader& header = source.get_header();
  const uint64_t tick = options.tick.value_or(header.verified_tick());
  const std::string& name = options.name.empty() ? header.name() : options.name;
  TICKARENA_RETURN_IF_ERROR(check_fork_tick(header, {tick}));
  Replayer replayer;
  TICKARENA_RETURN_IF_ERROR(source.replay_ticks({tick}, replayer));
  Bytes checkpoint;
  replayer.find_world()->save(checkpoint);
  return submit_creation(client, {{"name", name}, {"checkpoint", encode_base64(checkpoint)}},
                         link_options, prints_json);
}

Result<void> import_experiment(ApiClient& client, const std::string& path, bool prints_json) {
  std::ifstream file(path, std::ios::binary);
  std::error_code error;
  const uint64_t size = std::filesystem::file_size(path, error);
  if (!file || error) {
    return file ? make_error(ErrorCode::kInvalidArgument, "{} is not a regular file", path)
                : make_system_error("open", path);
  }
  const ProgressLine progress;
  HttpRequest request =
      make_api_request("POST", "/v1/experiments?progress=true", client.get_endpoint().token, {});
  request.headers.push_back({"Content-Length", std::to_string(size)});
  uint64_t sent_size = 0;
  request.read_body = [&](const auto& callback) {
    Bytes part(std::min(kUploadPartBytes, size - sent_size), '\0');
    sent_size += part.size();
    progress.print_line(fmt::format("uploaded {} of {} MiB", sent_size >> 20, size >> 20));
    file.read(part.data(), std::ssize(part)) ? callback(std::move(part))
                                             : callback(make_system_error("read", path));
  };
  const Result<Bytes> lines = client.send_request(request, kImportTimeout, [&](ByteView body) {
    if (const Json line = Json::parse(get_last_line(body), nullptr, false);
        line.contains("progress")) {
      progress.print_line(fmt::format("verified {:.0f}%", 100 * line.at("progress").get<double>()));
    }
  });
  TICKARENA_RETURN_IF_ERROR(lines);
  progress.print_line("");
  const Bytes last_line(get_last_line(*lines));
  const Json result = Json::parse(last_line, nullptr, false);
  // The status was sent before the import ended.
  TICKARENA_RETURN_IF_ERROR(
      take_response_body({.status = result.contains("id") ? 201U : 502U, .body = last_line}));
  return print_object(add_source(result), prints_json);
}

}  // namespace tickarena::cli
