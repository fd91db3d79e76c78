#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/error.hpp"
#include "base/ids.hpp"
#include "history/records/participant_index.hpp"
#include "proto/partition.pb.h"
#include "roles/sequencer/arena_catalog.hpp"
#include "roles/sequencer/entry_prefetcher.hpp"
#include "roles/sequencer/partition_blobs.hpp"
#include "roles/sequencer/snapshot_writer.hpp"

namespace tickarena {

using ProposedCommands = google::protobuf::RepeatedPtrField<pb::ProposedCommand>;
using ReplicaRecords = google::protobuf::RepeatedPtrField<pb::ReplicaRecord>;

/// Learns the effects of an entry while it is applied. Only the leader has one.
class StateObserver {
 public:
  virtual ~StateObserver() = default;

  /// The arena was created, restored or given a blob, or existed with the same idempotency key.
  /// The description is empty for a reservation of ids.
  virtual void on_arena_created(const Result<pb::ArenaDescription>& arena) = 0;
  /// Follows an archival or a load, whether or not it had an effect.
  virtual void on_archival_change(ArenaId arena_id) = 0;
  /// Precedes the deletion. `arena` is null if it does not exist.
  virtual void on_arena_deleting(ArenaId arena_id, const pb::ArenaRecord* arena) = 0;
  /// Follows the saving or deletion of an experiment. Also reports, as an error, an arena deletion
  /// that experiments prevented.
  virtual void on_experiment_changed(const Result<pb::Experiment>& experiment) = 0;
  virtual void on_access_changed(ArenaId arena_id, const pb::AccessChange& change,
                                 const Result<pb::AccessChangeResult>& result) = 0;
  virtual void on_session_opened(ArenaId arena_id, const pb::SessionOpening& opening,
                                 const Result<ParticipantId>& participant_id) = 0;
  /// Follows a `record` with a replica change, a hibernation or a suspension.
  virtual void on_replicas_changed(const pb::ArenaRecord& arena, const pb::ControlRecord& record,
                                   const ReplicaRecords& previous_replicas) = 0;
  virtual void on_command_saved(ArenaId arena_id, const pb::ProposedCommand& command, Tick tick,
                                uint32_t index) = 0;
  /// `command` is not saved, because its epoch is not the current one of a known session.
  virtual void on_command_fenced(ArenaId arena_id, const pb::ProposedCommand& command) = 0;
  virtual void on_tick_committed(const pb::ArenaRecord& arena, const pb::LoggedTick& tick) = 0;
};

/// The replicated state of an arena partition: a function of the applied entries alone.
class PartitionState {
 public:
  PartitionState(PartitionId partition_id, PartitionBlobs& blobs);

  /// Takes the scenes out of `entry`. `observer` may be null.
  void apply_entry(pb::SequencerEntry& entry, StateObserver* observer);

  /// Starts a snapshot of the current state. Entries may be applied until it is complete.
  void begin_snapshot();
  /// Does a bounded amount of work. Returns the pieces of the snapshot once it is complete.
  [[nodiscard]] std::optional<std::vector<Bytes>> continue_snapshot();
  /// Abandons a snapshot in progress. Changes nothing on failure.
  Result<void> load_snapshot(ByteView snapshot);

  /// Returns null if the arena does not exist, is archived, or waits for the blobs of a restore.
  /// The address is stable until the arena is deleted or archived, or a snapshot is loaded.
  [[nodiscard]] const pb::ArenaRecord* find_arena(ArenaId arena_id) const;
  /// Returns nothing if find_arena() does not find the arena, or `subject` never opened a session.
  [[nodiscard]] std::optional<ParticipantId> find_participant(ArenaId arena_id,
                                                              const std::string& subject) const;
  /// Returns the name of an archived arena's record blob if that is lost.
  [[nodiscard]] std::optional<std::string> find_lost_record(ArenaId arena_id) const;
  /// Returns the error for an arena that find_arena() does not find.
  [[nodiscard]] tl::unexpected<Error> make_lookup_error(ArenaId arena_id) const;
  /// Returns the arenas that are not archived.
  [[nodiscard]] const ArenaRecords& get_arenas() const { return arenas_; }
  [[nodiscard]] const ArenaCatalog& get_catalog() const { return catalog_; }

 private:
  /// Owner and idempotency key.
  using CreationKey = std::pair<std::string, std::string>;

  [[nodiscard]] static CreationKey get_creation_key(const pb::ArenaProperties& properties) {
    return {properties.owner(), properties.idempotency_key()};
  }
  /// The only way to a mutable record. Returns null if the arena does not exist or is archived.
  pb::ArenaRecord* find_arena_to_change(ArenaId arena_id);
  void apply_record(pb::ControlRecord& record, StateObserver* observer);
  void apply_deletion(pb::ArenaRecord* arena, const pb::ControlRecord& record,
                      StateObserver* observer);
  Result<pb::Experiment> apply_experiment_change(pb::ArenaRecord& arena, pb::ControlRecord& record);
  void add_checkpoint(pb::ArenaRecord& arena, const pb::CheckpointRecord& checkpoint);
  void stop_arena(pb::ArenaRecord& arena);

  void apply_update(pb::ArenaRecord& arena, const pb::ArenaUpdate& update,
                    std::span<const pb::ProposedCommand* const> commands, StateObserver* observer);
  void save_command(pb::ArenaRecord& arena, const pb::ProposedCommand& command,
                    StateObserver* observer);
  void write_segment(pb::ArenaRecord& arena);

  /// These are in arena_lifecycle.cpp. The first returns false for a record of another kind.
  bool apply_lifecycle_record(pb::ControlRecord& record, StateObserver* observer);
  pb::ArenaDescription create_arena(pb::ArenaCreation& creation);
  pb::ArenaDescription restore_arena(pb::ArenaRecord& arena);
  Result<pb::ArenaDescription> add_uploaded_blob(pb::UploadBlobRequest& upload);
  [[nodiscard]] std::optional<pb::ArenaDescription> find_creation(
      const pb::ArenaProperties& properties) const;
  ArenaId allocate_arena_id(ArenaId preferred_id);
  pb::ArenaRecord& insert_arena(pb::ArenaRecord arena);
  void erase_arena(pb::ArenaRecord& arena);
  void delete_arena(pb::ArenaRecord& arena);
  void archive_arena(ArenaId arena_id, const pb::ArenaArchival& archival);
  void load_arena(pb::ArenaRecord& arena);
  void trim_history(pb::ArenaRecord& arena, pb::HistoryTrim& trim);
  /// Removes those of `previous_names` that `arena` no longer refers to.
  void remove_unused_blobs(const pb::ArenaRecord& arena,
                           const std::vector<std::string>& previous_names);

  PartitionId partition_id_;
  PartitionBlobs& blobs_;
  uint64_t last_serial_number_ = 0;
  uint64_t reserved_serial_number_ = 0;
  ArenaRecords arenas_;
  ArenaCatalog catalog_;
  /// Of the arenas that are not archived.
  std::map<CreationKey, ArenaId> created_arenas_;
  /// A cache, for arenas in `arenas_`.
  mutable std::map<ArenaId, ParticipantIndex> participant_indexes_;
  std::optional<SnapshotWriter> snapshot_writer_;
  /// The tick that apply_update() is building. A member, so that its memory is reused.
  pb::LoggedTick closing_tick_;
  EntryPrefetcher prefetcher_;
};

[[nodiscard]] tl::unexpected<Error> make_arena_not_found_error(ArenaId arena_id);

}  // namespace tickarena
