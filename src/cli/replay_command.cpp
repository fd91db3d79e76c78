#include "cli/replay_command.hpp"

#include "cli/admin_commands.hpp"
#include "cli/experiment_file.hpp"
#include "cli/json_api.hpp"
#include "net/base64.hpp"
#include "replay/logged_ticks.hpp"

namespace tickarena::cli {
namespace {

/// Passes on the pages of the range alone. The ticks before it become the first page's checkpoint.
Result<void> read_range(const ExperimentSource& source, const HistoryConsumer& consumer) {
  const Tick first_tick{source.get_header().first_tick()};
  const Tick last_tick{source.get_header().last_tick()};
  Replayer replayer;
  return source.read_pages(last_tick, [&](const pb::HistoryPage& page) -> Result<void> {
    pb::HistoryPage slice = slice_page(page, first_tick, last_tick);
    if (page.first_tick() < first_tick.value) {
      TICKARENA_RETURN_IF_ERROR(
          replayer.replay_page(slice_page(page, {page.first_tick()}, {first_tick.value - 1})));
      if (slice.tick_count() == 0) {
        return {};
      }
    }
    if (slice.first_tick() == first_tick.value && replayer.find_world() != nullptr) {
      replayer.find_world()->save(*slice.mutable_checkpoint());
    }
    return consumer(slice);
  });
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
  if (tick < header.first_tick() - 1 || tick > header.verified_tick()) {
    return make_error(ErrorCode::kInvalidArgument, "tick={} is outside the verified range [{}, {}]",
                      tick, header.first_tick() - 1, header.verified_tick());
  }
  Replayer replayer;
  TICKARENA_RETURN_IF_ERROR(source.replay_ticks({tick}, replayer));
  Bytes checkpoint;
  replayer.find_world()->save(checkpoint);
  return submit_creation(client,
                         {{"name", options.name.empty() ? header.name() : options.name},
                          {"checkpoint", encode_base64(checkpoint)}},
                         ttl_s, prints_json);
}

Result<void> import_experiment(ApiClient& client, const ExperimentSource& source,
                               const std::string& name, uint32_t ttl_s, bool prints_json) {
  const pb::ExperimentHeader& header = source.get_header();
  Replayer replayer;
  TICKARENA_RETURN_IF_ERROR(source.replay_ticks({header.verified_tick()}, replayer));
  return fork_arena(client, source, {.name = name, .tick = header.first_tick() - 1}, ttl_s,
                    prints_json);
}

}  // namespace tickarena::cli
