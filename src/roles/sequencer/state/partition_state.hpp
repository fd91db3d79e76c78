#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/error.hpp"
#include "base/ids.hpp"
#include "proto/partition.pb.h"
#include "roles/sequencer/state/arena_lifecycle.hpp"
#include "roles/sequencer/storage/entry_prefetcher.hpp"
#include "roles/sequencer/storage/partition_blobs.hpp"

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
  virtual void on_directory_changed(const Result<pb::DirectoryChangeResult>& result) = 0;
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
  PartitionState(PartitionId partition_id, BlobSink& blobs,
                 uint32_t format_version_max = kPartitionFormatVersion);

  /// Takes the scenes out of `entry`. `observer` may be null.
  void apply_entry(pb::SequencerEntry& entry, StateObserver* observer);

  /// These are described in ArenaTable.
  void begin_entry(LogIndex index, pb::SequencerEntry& entry) { table_.begin_entry(index, entry); }
  void begin_snapshot() { table_.begin_snapshot(); }
  [[nodiscard]] std::optional<std::vector<Bytes>> continue_snapshot() {
    return table_.continue_snapshot();
  }
  Result<void> load_snapshot(ByteView snapshot) { return table_.load_snapshot(snapshot); }
  [[nodiscard]] const pb::ArenaRecord* find_arena(ArenaId arena_id) const {
    return table_.find_arena(arena_id);
  }
  [[nodiscard]] std::optional<ParticipantId> find_participant(ArenaId arena_id,
                                                              const std::string& subject) const {
    return table_.find_participant(arena_id, subject);
  }
  [[nodiscard]] const ArenaRecords& get_arenas() const { return table_.get_arenas(); }
  [[nodiscard]] const ArenaCatalog& get_catalog() const { return table_.get_catalog(); }
  [[nodiscard]] const DirectoryState& get_directory() const { return table_.get_directory(); }

  [[nodiscard]] const ArenaTable& get_table() const { return table_; }
  /// Returns the name of an archived arena's record blob if that is lost.
  [[nodiscard]] std::optional<std::string> find_lost_record(ArenaId arena_id) const;
  /// Returns the error for an arena that find_arena() does not find.
  [[nodiscard]] tl::unexpected<Error> make_lookup_error(ArenaId arena_id) const;

 private:
  void apply_record(pb::ControlRecord& record, StateObserver* observer);
  void apply_deletion(pb::ArenaRecord* arena, const pb::ControlRecord& record,
                      StateObserver* observer);
  Result<pb::AccessChangeResult> apply_access_change(pb::ArenaRecord& arena,
                                                     const pb::ControlRecord& record);
  /// Returns false for a record of another kind.
  bool apply_lifecycle_record(pb::ControlRecord& record, StateObserver* observer);
  void add_checkpoint(pb::ArenaRecord& arena, const pb::CheckpointRecord& checkpoint);
  void stop_arena(pb::ArenaRecord& arena);

  void apply_update(pb::ArenaRecord& arena, const pb::ArenaUpdate& update,
                    std::span<const pb::ProposedCommand* const> commands, StateObserver* observer);
  /// Adds the commands that are not fenced to `closing_tick_` or to their scheduled ticks.
  void save_commands(pb::ArenaRecord& arena, std::span<const pb::ProposedCommand* const> commands,
                     StateObserver* observer);
  void write_segment(pb::ArenaRecord& arena);

  BlobSink& blobs_;
  ArenaTable table_;
  ArenaLifecycle lifecycle_{table_, blobs_};
  /// The tick that apply_update() is building. A member, so that its memory is reused.
  pb::LoggedTick closing_tick_;
  /// The commands that save_commands() has not fenced. A member, so that its memory is reused.
  std::vector<std::pair<const pb::ProposedCommand*, pb::SessionRecord*>> accepted_commands_;
  EntryPrefetcher prefetcher_;
};

}  // namespace tickarena
