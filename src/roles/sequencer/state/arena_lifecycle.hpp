#pragma once

#include <string>
#include <vector>

#include "roles/sequencer/state/arena_table.hpp"
#include "roles/sequencer/storage/partition_blobs.hpp"

namespace tickarena {

/// Applies the control records that create, archive and delete arenas or parts of their history,
/// and keeps the blobs in step with the table. It takes the large fields out of its arguments.
class ArenaLifecycle {
 public:
  ArenaLifecycle(ArenaTable& table, BlobSink& blobs) : table_(table), blobs_(blobs) {}

  /// `record` has a creation or a restored_record. A further copy of a request changes nothing, and
  /// gets the arena of the first one even if that is deleted.
  Result<pb::ArenaDescription> apply_creation(pb::ControlRecord& record);
  Result<pb::ArenaDescription> add_uploaded_blob(pb::UploadBlobRequest& upload);
  void delete_arena(pb::ArenaRecord& arena, bool retains_blob_digests);
  /// Does without the arena's record, which may be lost or too large for a full disk's WAL.
  void delete_archived_arena(ArenaId arena_id);
  void archive_arena(ArenaId arena_id, const pb::ArenaArchival& archival);
  void load_arena(pb::ArenaRecord& arena);
  void trim_history(pb::ArenaRecord& arena, pb::HistoryTrim& trim);
  Result<pb::Experiment> apply_experiment_change(pb::ArenaRecord& arena, pb::ControlRecord& record);

 private:
  /// For a restore, and for entries before version 3.
  pb::ArenaDescription create_without_ticket(pb::ControlRecord& record);
  pb::ArenaDescription insert_new_arena(ArenaId arena_id, pb::ControlRecord& record);
  /// Answers a further copy of `record`, which has created `arena_id`.
  pb::ArenaDescription describe_created_arena(ArenaId arena_id, pb::ControlRecord& record) const;
  pb::ArenaDescription restore_arena(pb::ArenaRecord& arena);
  /// Removes those of `previous_names` that `arena` no longer refers to.
  void remove_unused_blobs(pb::ArenaRecord& arena, const std::vector<std::string>& previous_names);

  ArenaTable& table_;
  BlobSink& blobs_;
};

[[nodiscard]] tl::unexpected<Error> make_arena_not_found_error(ArenaId arena_id);

}  // namespace tickarena
