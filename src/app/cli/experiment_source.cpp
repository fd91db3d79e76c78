#include "app/cli/experiment_source.hpp"

#include <charconv>
#include <fstream>
#include <thread>

#include "app/cli/json_api.hpp"
#include "app/cli/output_file.hpp"
#include "app/cli/progress_line.hpp"
#include "base/text_file.hpp"
#include "history/experiment/experiment_file.hpp"
#include "simulation/replay/logged_ticks.hpp"

namespace tickarena::cli {
namespace {

constexpr Duration kVerificationPollInterval = 30ms;
constexpr Duration kVerificationTimeout = 5s;

/// True also while full disks hold the arena's ticks, since they hold the newest hashes too.
bool is_running_arena(const Json& description) {
  const std::string state = description.value("state", "");
  return state == "live" || state == "starting" || state == "overloaded" || state == "waiting" ||
         state == "paused";
}

Result<pb::ExperimentHeader> read_experiment_file(const std::string& path,
                                                  const HistoryConsumer& consumer) {
  std::ifstream file(path, std::ios::binary);
  if (!file) {
    return make_system_error("open", path);
  }
  ExperimentFileReader reader(file, path);
  Result<pb::ExperimentHeader> header = reader.read_header();
  while (header && !reader.is_complete()) {
    TICKARENA_RETURN_IF_ERROR(reader.read_page().and_then(consumer));
  }
  return header;
}

std::optional<uint64_t> parse_id(std::string_view text) {
  uint64_t id = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), id);
  return error == std::errc{} && end == text.end() ? std::optional(id) : std::nullopt;
}

pb::ExperimentHeader make_header(const HistoryId& id, const Json& description) {
  pb::ExperimentHeader header;
  header.set_name(description.at("name").get<std::string>());
  header.set_arena_id(id.arena_id.value);
  header.set_engine_version(description.at("engine_version"));
  header.set_first_tick(description.at("first_tick"));
  if (id.experiment_id) {
    header.set_last_tick(description.at("last_tick"));
    header.set_verified_tick(header.last_tick());
  } else {
    header.set_last_tick(description.at("tick"));
    header.set_verified_tick(description.at("verified_tick"));
  }
  return header;
}

}  // namespace

Result<void> write_experiment_file(const std::string& path, const pb::ExperimentHeader& header,
                                   const HistorySource& source) {
  return write_output_file(path, [&](const ByteConsumer& append_bytes) {
    ExperimentFileEncoder encoder;
    return append_bytes(encoder.encode_header(header)).and_then([&] {
      return source([&](const auto& page) { return append_bytes(encoder.encode_page(page)); });
    });
  });
}

std::optional<HistoryId> HistoryId::parse(std::string_view text) {
  const size_t separator = text.find(':');
  const std::optional<uint64_t> arena_id = parse_id(text.substr(0, separator));
  const bool has_separator = separator != std::string_view::npos;
  const auto experiment_id = has_separator ? parse_id(text.substr(separator + 1)) : std::nullopt;
  if (!arena_id || (has_separator && !experiment_id)) {
    return std::nullopt;
  }
  return HistoryId{{*arena_id}, experiment_id};
}

std::string HistoryId::get_path() const {
  return experiment_id ? fmt::format("/v1/arenas/{}/experiments/{}", arena_id, *experiment_id)
                       : fmt::format("/v1/arenas/{}", arena_id);
}

Result<ExperimentSource> ExperimentSource::open(const ConnectionOptions& connection,
                                                const std::string& text) {
  ExperimentSource source;
  if (const std::optional<HistoryId> id = HistoryId::parse(text)) {
    auto client = connect_to_cluster(connection);
    TICKARENA_RETURN_IF_ERROR(client);
    source.client_ = std::move(*client);
    const Result<Json> description = request_json(*source.client_, "GET", id->get_path());
    TICKARENA_RETURN_IF_ERROR(description);
    source.api_path_ = id->get_path();
    source.header_ = make_header(*id, *description);
    source.is_running_arena_ = is_running_arena(*description);
    source.is_hibernated_arena_ = description->value("state", "") == "hibernated";
  } else {
    const auto header =
        read_experiment_file(text, [](const pb::HistoryPage&) { return Result<void>(); });
    TICKARENA_RETURN_IF_ERROR(header);
    source.header_ = *header;
    source.path_ = text;
  }
  return source;
}

Result<ExperimentSource::VerificationResult> ExperimentSource::wait_for_verification() const {
  if (!is_running_arena_) {
    // Releases 0.1.0 and 0.2.0 archive a restored arena without verifying its last ticks.
    return VerificationResult{
        .header = header_,
        .has_timed_out = is_hibernated_arena_ && header_.verified_tick() < header_.last_tick()};
  }
  const Instant deadline = std::chrono::steady_clock::now() + kVerificationTimeout;
  while (true) {
    std::this_thread::sleep_for(kVerificationPollInterval);
    const Result<Json> description = request_json(*client_, "GET", api_path_);
    TICKARENA_RETURN_IF_ERROR(description);
    pb::ExperimentHeader header = make_header({.arena_id = {header_.arena_id()}}, *description);
    // An action is acknowledged once it is scheduled for the tick after last_tick.
    if (header.verified_tick() > header_.last_tick() || !is_running_arena(*description)) {
      return VerificationResult{.header = std::move(header)};
    }
    if (std::chrono::steady_clock::now() >= deadline) {
      return VerificationResult{.header = std::move(header), .has_timed_out = true};
    }
  }
}

Result<std::map<uint32_t, std::string>> ExperimentSource::fetch_participant_names() const {
  std::map<uint32_t, std::string> names;
  if (!client_) {
    return names;
  }
  const Result<Json> participants = list_all_items(
      *client_, fmt::format("/v1/arenas/{}/participants", header_.arena_id()), "participants");
  if (!participants && participants.error().code == ErrorCode::kPermissionDenied) {
    return names;
  }
  TICKARENA_RETURN_IF_ERROR(participants);
  for (const Json& participant : *participants) {
    names.emplace(participant.at("id"), participant.at("name"));
  }
  return names;
}

Result<void> ExperimentSource::read_pages(Tick first_tick, Tick last_tick,
                                          const HistoryConsumer& consumer) const {
  const ProgressLine progress;
  bool is_first_page = true;
  const auto consume_page = [&](const pb::HistoryPage& page) -> Result<void> {
    if (!std::exchange(is_first_page, false) && page.first_tick() > last_tick.value) {
      return {};
    }
    progress.print_line(fmt::format("tick {} of {}", page.first_tick(), last_tick));
    TICKARENA_RETURN_IF_ERROR(validate_page(page, {page.first_tick()}));
    return consumer(slice_page(page, {page.first_tick()}, last_tick));
  };
  if (client_) {
    return download_range(*client_, api_path_, first_tick, last_tick, consume_page);
  }
  TICKARENA_RETURN_IF_ERROR(read_experiment_file(path_, consume_page));
  return {};
}

Result<void> ExperimentSource::replay_ticks(Tick last_tick, Replayer& replayer) const {
  return read_pages({header_.first_tick()}, last_tick,
                    [&](const pb::HistoryPage& page) { return replayer.replay_page(page); });
}

}  // namespace tickarena::cli
