#include "cli/replay_command.hpp"

#include <unistd.h>

#include <charconv>

#include "api_client/history_download.hpp"
#include "cli/history_file.hpp"
#include "cli/json_api.hpp"
#include "replay/replayer.hpp"

namespace tickarena::cli {
namespace {

/// Shows the position within a long history on a terminal, and erases it afterwards.
class ProgressLine {
 public:
  ~ProgressLine() { print_line(""); }

  void show_page(const pb::HistoryPage& page) const {
    print_line(fmt::format("tick {} of {}", page.first_tick(), page.committed_tick()));
  }

 private:
  void print_line(const std::string& text) const {
    if (is_terminal_) {
      fmt::print(stderr, "\r\x1b[K{}", text);
    }
  }

  bool is_terminal_ = isatty(STDERR_FILENO) != 0;
};

Result<void> read_source(const ConnectionOptions& connection, const std::string& source,
                         const HistoryConsumer& consumer) {
  uint64_t arena_id = 0;
  const char* source_end = source.data() + source.size();
  if (const auto [end, error] = std::from_chars(source.data(), source_end, arena_id);
      error != std::errc{} || end != source_end) {
    return read_history_file(source, consumer);
  }
  const auto client = connect_to_cluster(connection);
  TICKARENA_RETURN_IF_ERROR(client);
  return download_history(**client, ArenaId{arena_id}, consumer);
}

}  // namespace

Result<void> replay_history(const ConnectionOptions& connection, const std::string& source,
                            bool prints_json) {
  Replayer replayer;
  uint64_t command_count = 0;
  {
    const ProgressLine progress;
    TICKARENA_RETURN_IF_ERROR(read_source(connection, source, [&](const pb::HistoryPage& page) {
      progress.show_page(page);
      for (const pb::LoggedTick& tick : page.ticks()) {
        command_count += tick.commands_size();
      }
      return replayer.replay_page(page);
    }));
  }
  if (replayer.find_world() == nullptr) {
    return make_error(ErrorCode::kCorruptData, "{} holds no history", source);
  }
  const std::string state_hash = fmt::format("{:016x}", replayer.find_world()->get_hash());
  if (prints_json) {
    fmt::print("{}\n", Json{{"tick_count", replayer.get_tick().value},
                            {"command_count", command_count},
                            {"matched_hash_count", replayer.get_matched_hash_count()},
                            {"state_hash", state_hash}}
                           .dump());
  } else {
    fmt::print(
        "Replayed {} ticks and {} commands. All {} hashes verified live match.\n"
        "Final state hash: {}\n",
        replayer.get_tick(), command_count, replayer.get_matched_hash_count(), state_hash);
  }
  return {};
}

Result<void> export_history(ApiClient& client, uint64_t arena_id, const std::string& output_file,
                            bool prints_json) {
  uint64_t tick_count = 0;
  TICKARENA_RETURN_IF_ERROR(write_history_file(output_file, [&](const HistoryConsumer& consumer) {
    const ProgressLine progress;
    return download_history(client, ArenaId{arena_id}, [&](const pb::HistoryPage& page) {
      progress.show_page(page);
      tick_count += page.tick_count();
      return consumer(page);
    });
  }));
  if (prints_json) {
    fmt::print("{}\n", Json{{"file", output_file}, {"tick_count", tick_count}}.dump());
  } else {
    fmt::print("Saved {} ticks in {}\n", tick_count, output_file);
  }
  return {};
}

}  // namespace tickarena::cli
