#pragma once

#include <map>
#include <set>

#include "roles/sequencer/offload/loss_recorder.hpp"
#include "roles/sequencer/offload/pack_deleter.hpp"
#include "roles/sequencer/offload/upload_job.hpp"

namespace tickarena {

/// A leader's part in using the object store: it selects the blobs to upload, and returns those
/// that a running arena may need to the members' disks. It lives for one term, and only if a store
/// is configured. See docs/object-store.md.
class Offloader {
 public:
  explicit Offloader(LeaderContext& context) : context_(context) {}

  /// Does a bounded part of the periodic work.
  void run_maintenance();
  /// Follows the application of each entry.
  void finish_entry(LogIndex index) { proposer_.finish_entry(index); }

 private:
  /// Returns false until the origin of this leader's packs is logged.
  bool register_origin();
  void sweep_resident_arenas();
  void sweep_archived_arenas();
  [[nodiscard]] bool has_enough_old_segments(const pb::ArenaRecord& arena) const;
  [[nodiscard]] bool is_eviction_due(const pb::ArchivedArena& arena) const;
  void start_uploads();
  void start_upload(ArenaId arena_id);
  /// Recalls the newest stored wake blob of an awake arena, and then the next.
  void recall_wake_blob(ArenaId arena_id);

  LeaderContext& context_;
  PackProposer proposer_{context_};
  PackDeleter deleter_{context_, proposer_};
  LossRecorder loss_recorder_{context_, proposer_};
  bool has_proposed_origin_ = false;
  std::optional<uint32_t> origin_index_;
  /// The sweeps continue after these.
  ArenaId swept_resident_id_;
  ArenaId swept_archived_id_;
  /// The arenas that a sweep found due.
  std::set<ArenaId> queued_arena_ids_;
  std::map<ArenaId, UploadJob> uploads_;
  /// Of the arenas that have an unreadable blob.
  std::map<ArenaId, Instant> retry_times_;
  std::set<ArenaId> recalled_arena_ids_;
  /// The archival_count at which a resident arena was found without a stored wake blob.
  std::map<ArenaId, uint64_t> local_archival_counts_;
  Lifetime lifetime_;
};

}  // namespace tickarena
