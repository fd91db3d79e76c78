#pragma once

#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/error.hpp"
#include "base/log_generation.hpp"
#include "base/release.hpp"
#include "history/records/arena_blobs.hpp"
#include "history/records/participant_index.hpp"
#include "history/records/program_eviction.hpp"
#include "roles/sequencer/state/arena_catalog.hpp"
#include "roles/sequencer/state/arena_id_allocator.hpp"
#include "roles/sequencer/state/deleted_restores.hpp"
#include "roles/sequencer/state/directory_state.hpp"
#include "roles/sequencer/state/log_lineage.hpp"
#include "roles/sequencer/state/pack_registry.hpp"
#include "roles/sequencer/state/recent_creations.hpp"
#include "roles/sequencer/storage/entry_prefetcher.hpp"
#include "roles/sequencer/storage/snapshot_writer.hpp"

namespace tickarena {

/// The generation of a forced recovery is its Unix time, in release 0.3.0 plus less than this.
inline constexpr uint64_t kForcedGenerationSpread = 5;

/// A partition's resident and archived arenas, their indexes and their snapshots. It knows neither
/// log entries nor blobs.
class ArenaTable {
 public:
  explicit ArenaTable(PartitionId partition_id,
                      uint32_t format_version_max = kPartitionFormatVersion)
      : partition_id_(partition_id), format_version_max_(format_version_max) {}
  ArenaTable(const ArenaTable&) = delete;
  ArenaTable& operator=(const ArenaTable&) = delete;

  /// Returns null if the arena does not exist, is archived, or waits for the blobs of a restore.
  /// The address is stable until the arena is deleted or archived, or a snapshot is loaded.
  [[nodiscard]] const pb::ArenaRecord* find_arena(ArenaId arena_id) const;
  /// Returns nothing if find_arena() does not find the arena, or `subject` never opened a session.
  [[nodiscard]] std::optional<ParticipantId> find_participant(ArenaId arena_id,
                                                              const std::string& subject) const;
  /// Returns the arena that has the owner and idempotency key of `properties`.
  [[nodiscard]] std::optional<pb::ArenaDescription> find_creation(
      const pb::ArenaProperties& properties) const;
  /// Also describes an archived arena, and an unfinished import or restore.
  [[nodiscard]] std::optional<pb::ArenaDescription> find_summary(ArenaId arena_id) const;
  /// Returns the arenas that are not archived.
  [[nodiscard]] const ArenaRecords& get_arenas() const { return arenas_; }
  [[nodiscard]] const ArenaRecordIndex& get_record_index() const { return record_index_; }
  [[nodiscard]] const ArenaCatalog& get_catalog() const { return catalog_; }
  [[nodiscard]] const DirectoryState& get_directory() const { return directory_; }
  [[nodiscard]] const PackRegistry& get_pack_registry() const { return pack_registry_; }

  [[nodiscard]] ArenaCatalog& get_catalog() { return catalog_; }
  [[nodiscard]] DirectoryState& get_directory() { return directory_; }
  [[nodiscard]] PackRegistry& get_pack_registry() { return pack_registry_; }
  Result<pb::DirectoryChangeResult> change_directory(const pb::DirectoryChange& change) {
    return directory_.apply_change(change, id_allocator_, entry_version_);
  }
  [[nodiscard]] RecentCreations& get_recent_creations() { return recent_creations_; }
  [[nodiscard]] DeletedRestores& get_deleted_restores() { return deleted_restores_; }
  [[nodiscard]] ParticipantIndex& get_participant_index(ArenaId arena_id) {
    return participant_indexes_[arena_id];
  }
  [[nodiscard]] ProgramEvictor& get_program_evictor(ArenaId arena_id) {
    return program_evictors_[arena_id];
  }
  /// The only way to a mutable record. Returns null if the arena does not exist or is archived.
  pb::ArenaRecord* find_arena_to_change(ArenaId arena_id);
  /// Precedes the removal of ticks from the tail of `arena`.
  void prepare_tail_removal(pb::ArenaRecord& arena);

  /// The format version of the entry that is being applied, which selects the rules for it.
  void set_entry_version(uint32_t version) {
    entry_version_ = version;
    format_version_ = std::max(format_version_, version);
  }
  /// Returns the highest format of any applied entry, which snapshots and later entries keep.
  [[nodiscard]] uint32_t get_format_version() const { return format_version_; }
  [[nodiscard]] bool supports_format(uint32_t version) const {
    return version >= 1 && version <= format_version_max_;
  }
  [[nodiscard]] uint32_t get_entry_version() const { return entry_version_; }

  /// Applies the fields of `entry` that concern the whole partition. Precedes its records. Removes
  /// a RecordPart from `entry`, or replaces a last one with its whole record.
  void begin_entry(LogIndex index, pb::SequencerEntry& entry);
  [[nodiscard]] const LogLineage& get_lineage() const { return lineage_; }
  /// The highest generation of an applied entry's term.
  [[nodiscard]] LogGeneration get_log_generation() const { return log_generation_; }
  /// Returns the generation that a leader with `term_generation` tells simulators, routers and
  /// clients. A restore reuses tick numbers, as a forced recovery does, so either raises it.
  [[nodiscard]] LogGeneration get_served_generation(LogGeneration term_generation) const;

  /// Returns `preferred_id` if it belongs to this partition, which has never used it.
  ArenaId allocate_arena_id(ArenaId preferred_id);
  [[nodiscard]] bool has_used_id(ArenaId arena_id) const { return id_allocator_.is_used(arena_id); }
  /// Follows the last blob of a restored arena. Until then, its deletion frees its id.
  void mark_id_used(ArenaId arena_id) { id_allocator_.mark_used(arena_id); }
  /// Precedes the deletion of `arena`. If that frees its id, adds its digests to DeletedRestores,
  /// or marks the id as used if they exceed the limit.
  void retain_blob_digests(const pb::ArenaRecord& arena);
  /// Keeps the ids through `last_number` for arenas that prefer them.
  void reserve_serial_numbers(uint64_t last_number) {
    id_allocator_.reserve_serial_numbers(last_number);
  }
  pb::ArenaRecord& insert_arena(pb::ArenaRecord arena);
  void erase_arena(pb::ArenaRecord& arena);

  /// Starts a snapshot of the current state, which may change until it is complete.
  void begin_snapshot();
  /// Does a bounded amount of work. Returns the pieces of the snapshot once it is complete.
  [[nodiscard]] std::optional<std::vector<Bytes>> continue_snapshot();
  /// Abandons a snapshot in progress. Changes nothing on failure.
  Result<void> load_snapshot(ByteView snapshot);

 private:
  /// Owner and idempotency key.
  using CreationKey = std::pair<std::string, std::string>;

  [[nodiscard]] static CreationKey get_creation_key(const pb::ArenaProperties& properties) {
    return {properties.owner(), properties.idempotency_key()};
  }

  void add_record_part(pb::SequencerEntry& entry);

  PartitionId partition_id_;
  uint32_t format_version_max_;
  uint32_t format_version_ = kFirstFormats.partition_format;
  uint32_t entry_version_ = kPartitionFormatVersion;
  ArenaIdAllocator id_allocator_{partition_id_};
  LogLineage lineage_;
  RecentCreations recent_creations_;
  DeletedRestores deleted_restores_;
  PackRegistry pack_registry_;
  Bytes partial_record_;
  LogGeneration log_generation_;
  /// 0 until a restore.
  LogGeneration restore_generation_;
  DirectoryState directory_{partition_id_};
  ArenaRecords arenas_;
  ArenaRecordIndex record_index_;
  ArenaCatalog catalog_;
  /// Of the arenas that are not archived.
  std::map<CreationKey, ArenaId> created_arenas_;
  /// Caches, for arenas in `arenas_`.
  mutable std::map<ArenaId, ParticipantIndex> participant_indexes_;
  std::map<ArenaId, ProgramEvictor> program_evictors_;
  std::optional<SnapshotWriter> snapshot_writer_;
};

}  // namespace tickarena
