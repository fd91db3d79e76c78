#pragma once

#include "roles/sequencer/offload/pack_proposer.hpp"

namespace tickarena {

/// Moves blobs of one arena into the object store. For each pack it reads the blobs, logs the
/// intent, uploads and reads back. One PackCommit then ends the job. It holds one pack in memory.
class UploadJob {
 public:
  /// `on_finished` may destroy the job, and never runs inline. It gets false if a blob was
  /// unreadable. While the store fails, the job waits.
  UploadJob(LeaderContext& context, PackProposer& proposer, uint32_t origin_index, ArenaId arena_id,
            std::function<void(bool)> on_finished);

  /// For a resident arena. `names` must not be empty.
  void upload_blobs(std::vector<std::string> names);
  /// Uploads all local blobs of an archived arena, and its record.
  void upload_archived_arena(uint64_t archival_count);
  /// Repeats a failed upload once that is due. Call it periodically.
  void retry_upload();

 private:
  /// Only a background task uses it while that runs.
  struct Draft {
    std::vector<std::pair<uint64_t, Bytes>> frames;
    size_t size_bytes = 0;
    pb::PackCommit commit;
    /// Of an archived arena.
    std::optional<pb::ArenaRecord> record;
    /// The sealed pack.
    pb::PackIntent intent;
    std::shared_ptr<const Bytes> content;
  };

  /// Returns `callback` as one that does nothing once the job is destroyed.
  template <typename Callback>
  auto guard_callback(Callback callback) {
    return [token = lifetime_.get_token(), callback = std::move(callback)](auto&&... arguments) {
      if (!token.expired()) {
        callback(std::forward<decltype(arguments)>(arguments)...);
      }
    };
  }

  void read_next_blob();
  void add_blob(const std::string& name, Result<Bytes> frame);
  void seal_pack();
  static void build_object(Draft& draft, bool is_last, uint32_t record_format);
  void upload_pack();
  void commit_packs(bool is_abandoned);

  LeaderContext& context_;
  PackProposer& proposer_;
  uint32_t origin_index_;
  ArenaId arena_id_;
  std::function<void(bool)> on_finished_;
  std::vector<std::string> names_;
  size_t next_name_index_ = 0;
  std::shared_ptr<Draft> draft_ = std::make_shared<Draft>();
  Instant retry_time_ = kNever;
  Duration retry_delay_{};
  Lifetime lifetime_;
};

}  // namespace tickarena
