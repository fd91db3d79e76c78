#pragma once

#include <deque>

#include "cluster/auth/usage_limiter.hpp"
#include "history/experiment/experiment_importer.hpp"
#include "net/http_message.hpp"
#include "roles/gateway/jobs/history_origin.hpp"

namespace tickarena {

/// Verifies an experiment file while it arrives, and stores each verified segment. The arena
/// appears with its last segment. A repetition for the same owner and file finds that arena, and
/// stores only what it lacks (journal/streamed-experiments.md).
class ImportJob : public std::enable_shared_from_this<ImportJob> {
 public:
  struct Request {
    std::string owner;
    BodyReader read_file;
    UsageLease lease;
    /// That of the cluster version.
    uint32_t engine_version_max = UINT32_MAX;
    /// Precedes every step, so that a revocation of the owner's token ends the import.
    std::function<Result<void>()> check_credential;
    /// Creates the arena for `record`, or finds that of an earlier import.
    std::function<void(const pb::ArenaRecord& record, const ResultCallback<pb::ArenaDescription>&)>
        create_arena;
    /// Called about once a second after the whole file has arrived, or the replay has throttled
    /// its upload.
    std::function<void(double fraction)> on_progress;
    /// Called once. `experiment` is valid if `arena` is.
    std::function<void(const Result<pb::ArenaDescription>& arena, const pb::Experiment& experiment)>
        on_finished;
  };

  ImportJob(Environment& environment, ArenaRequester& requester, Request request);

  /// The job keeps itself alive until it has finished.
  void start() { read_ahead(); }

 private:
  void read_ahead();
  /// Starts the next step, unless one is in progress or needs input.
  void advance();
  /// Of what the next step would store.
  [[nodiscard]] Result<void> check_engine_versions() const;
  void finish_step(const Result<void>& result);
  void find_or_create_arena();
  void update_arena(const Result<pb::ArenaDescription>& arena);
  /// An earlier import of a file with the same beginning may have stored another end.
  void check_stored_end();
  void finish(const Result<void>& result);

  Environment& environment_;
  ArenaRequester& requester_;
  Request request_;
  /// Belongs to a background thread during a step.
  ExperimentImporter importer_;
  /// What has arrived of the file and is not in `importer_` yet.
  std::deque<Bytes> parts_;
  size_t buffered_bytes_ = 0;
  std::optional<pb::UploadBlobRequest> next_blob_;
  /// As of the leader's last answer.
  std::optional<pb::ArenaDescription> arena_;
  Instant deadline_;
  Instant next_progress_time_;
  /// The interval in which `importer_` has consumed `window_bytes_`.
  Instant window_end_time_;
  size_t window_bytes_ = 0;
  /// The limit of `buffered_bytes_`.
  size_t read_ahead_bytes_;
  bool is_upload_throttled_ = false;
  bool is_reading_ = false;
  bool has_whole_file_ = false;
  bool is_step_running_ = false;
  bool is_finished_ = false;
};

}  // namespace tickarena
