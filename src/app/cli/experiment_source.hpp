#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "app/cli/connection.hpp"
#include "client/native/history_download.hpp"
#include "simulation/replay/replayer.hpp"

namespace tickarena::cli {

/// The text "ARENA" or "ARENA:EXPERIMENT".
struct HistoryId {
  ArenaId arena_id;
  std::optional<uint64_t> experiment_id;

  [[nodiscard]] static std::optional<HistoryId> parse(std::string_view text);
  /// Returns the resource's path in the HTTP API.
  [[nodiscard]] std::string get_path() const;
};

/// Passes each page in order to the consumer, and stops at the first error.
using HistorySource = std::function<Result<void>(const HistoryConsumer&)>;

/// The pages of `source` must cover exactly the ticks of `header`. Replaces `path` only if all of
/// them were written.
Result<void> write_experiment_file(const std::string& path, const pb::ExperimentHeader& header,
                                   const HistorySource& source);

/// A range of ticks to replay: an arena's whole history, a saved experiment, or a file.
class ExperimentSource {
 public:
  struct VerificationResult {
    pb::ExperimentHeader header;
    /// An acknowledged command may follow the header's verified_tick.
    bool has_timed_out = false;
  };

  /// `text` is a HistoryId or else a path. A file needs no cluster, and its checksums are verified
  /// here.
  static Result<ExperimentSource> open(const ConnectionOptions& connection,
                                       const std::string& text);

  [[nodiscard]] const pb::ExperimentHeader& get_header() const { return header_; }

  /// Returns the header once a running arena has verified all that it acknowledged before open(),
  /// or after a timeout. An import keeps only the verified ticks of an exported file.
  [[nodiscard]] Result<VerificationResult> wait_for_verification() const;

  /// By participant id. Empty for a file, and for a token without the teacher role.
  [[nodiscard]] Result<std::map<uint32_t, std::string>> fetch_participant_names() const;

  /// Empty for a file.
  [[nodiscard]] const std::string& get_api_path() const { return api_path_; }

  /// Passes on at least one page, from a scene or checkpoint at or before `first_tick` to
  /// `last_tick`. Shows the progress on a terminal.
  Result<void> read_pages(Tick first_tick, Tick last_tick, const HistoryConsumer& consumer) const;
  /// Replays from the source's first tick. Fails, naming the tick, at the first hash that differs.
  Result<void> replay_ticks(Tick last_tick, Replayer& replayer) const;

 private:
  pb::ExperimentHeader header_;
  /// Null for a file.
  std::unique_ptr<ApiClient> client_;
  std::string api_path_;
  std::string path_;
  bool is_running_arena_ = false;
  bool is_hibernated_arena_ = false;
};

}  // namespace tickarena::cli
