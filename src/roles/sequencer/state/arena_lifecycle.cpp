#include "roles/sequencer/state/arena_lifecycle.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/compression.hpp"
#include "base/coverage.hpp"
#include "base/hash.hpp"
#include "history/records/creation_keys.hpp"
#include "history/records/experiment_records.hpp"
#include "history/records/history_chunk.hpp"
#include "history/records/stored_blobs.hpp"
#include "roles/sequencer/state/arena_packs.hpp"

namespace tickarena {
namespace {

/// See RestoreArenaRequest.record.
std::string_view get_restore_source(const pb::ArenaRecord& arena) {
  const std::string_view key = arena.properties().idempotency_key();
  return key.substr(0, key.find(':'));
}

/// Returns true if the restored records `left` and `right`, of one id, descend from one creation.
bool is_copy_of_same_arena(const pb::ArenaRecord& left, const pb::ArenaRecord& right,
                           uint32_t entry_version) {
  // A restore or a forced recovery between two backups changes the source, but none of these.
  const auto get_origin = [](const pb::ArenaProperties& properties) {
    return std::tuple(properties.idempotency_key().starts_with("restore-"), properties.owner(),
                      properties.created_at_unix_s(),
                      get_original_creation_key(properties.idempotency_key()));
  };
  return get_restore_source(left) == get_restore_source(right) ||
         (entry_version >= 4 && get_origin(left.properties()) == get_origin(right.properties()));
}

/// A member that misses the removal of an earlier copy and installs a snapshot keeps its files, so
/// no name may get other content. Returns false if one could; otherwise replaces the backup's
/// digests in `arena` with the `digests` of the blobs uploaded under this id. An upload without
/// a history_id has no digest, so that stored entries apply as they did.
bool inherit_uploaded_digests(DeletedRestores::Digests digests, pb::ArenaRecord& arena) {
  for (const auto& [name, digest] : digests) {
    const auto expected = arena.blob_digests().find(name);
    if (expected != arena.blob_digests().end() ? expected->second != digest
                                               : !is_obsolete_blob(name, arena)) {
      return false;
    }
  }
  arena.mutable_blob_digests()->swap(digests);
  return true;
}

/// See ArchivedArena.next_trim_tick.
Tick find_next_trim_tick(const pb::ArenaRecord& arena) {
  for (const pb::CheckpointRecord& checkpoint : arena.kept_checkpoints()) {
    if (can_trim_at(arena, {checkpoint.tick()})) {
      return {checkpoint.tick()};
    }
  }
  return get_verified_tick(arena);
}

Result<void> add_uploaded_participants(pb::ArenaRecord& arena, ByteView frame) {
  Result<pb::ArenaRecord> part = decompress_blob(frame).and_then(parse_arena_record);
  TICKARENA_RETURN_IF_ERROR(part);
  const int count = part->participants_size();
  if (std::cmp_greater(count, arena.missing_participant_count())) {
    return make_error(ErrorCode::kMalformed, "participant_count={} exceeds the missing {}", count,
                      arena.missing_participant_count());
  }
  // Nested unknown fields could exceed Protobuf's recursion limit once they are in a snapshot.
  part->DiscardUnknownFields();
  arena.mutable_participants()->MergeFrom(part->participants());
  arena.set_missing_participant_count(arena.missing_participant_count() - count);
  arena.set_change_count(arena.change_count() + 1);
  return {};
}

void prepare_restored_record(pb::ArenaRecord& arena) {
  arena.set_is_awake(false);
  arena.clear_replicas();
  arena.clear_fences();
  arena.clear_packs();
  arena.set_missing_blob_count(0);
  arena.set_missing_blob_count(list_arena_blobs(arena).size());
}

pb::ArenaRecord make_new_record(ArenaId arena_id, pb::ControlRecord& record) {
  pb::ArenaRecord arena;
  if (record.has_creation()) {
    *arena.mutable_properties() = record.creation().properties();
    arena.set_first_tick(1);
    arena.mutable_tail()->set_first_tick(1);
    arena.set_used_at_unix_s(arena.properties().created_at_unix_s());
  } else {
    arena = std::move(*record.mutable_restored_record());
  }
  arena.set_arena_id(arena_id.value);
  if (!record.has_creation()) {
    prepare_restored_record(arena);
  }
  return arena;
}

}  // namespace

tl::unexpected<Error> make_arena_not_found_error(ArenaId arena_id) {
  return make_error(ErrorCode::kNotFound, "arena_id={} does not exist", arena_id);
}

Result<pb::ArenaDescription> ArenaLifecycle::apply_creation(pb::ControlRecord& record) {
  if (record.ticket_id() == 0) {
    return create_without_ticket(record);
  }
  DirectoryState& directory = table_.get_directory();
  return directory.find_ticket(record.ticket_id()).map([&](const pb::Ticket& ticket) {
    if (ticket.result_id() != 0) {
      record_coverage("sequencer.duplicate_creation");
      return describe_created_arena({ticket.arena_id()}, record);
    }
    directory.use_ticket(ticket.ticket_id(), ticket.arena_id());
    table_.mark_id_used({ticket.arena_id()});
    return insert_new_arena({ticket.arena_id()}, record);
  });
}

pb::ArenaDescription ArenaLifecycle::create_without_ticket(pb::ControlRecord& record) {
  RecentCreations& creations = table_.get_recent_creations();
  if (const std::optional<uint64_t> created_id = creations.find_id(record.creation_nonce())) {
    return describe_created_arena({*created_id}, record);
  }
  std::optional<pb::ArenaDescription> arena =
      table_.find_creation(record.has_creation() ? record.creation().properties()
                                                 : record.restored_record().properties());
  if (!arena) {
    arena = record.has_creation() ? insert_new_arena(table_.allocate_arena_id({}), record)
                                  : restore_arena(*record.mutable_restored_record());
  }
  creations.add_creation(record.creation_nonce(), arena->arena_id());
  return *arena;
}

pb::ArenaDescription ArenaLifecycle::insert_new_arena(ArenaId arena_id, pb::ControlRecord& record) {
  if (record.has_creation()) {
    blobs_.write(get_start_name(arena_id, {1}),
                 std::move(*record.mutable_creation()->mutable_scene()));
  }
  return summarize_arena(table_.insert_arena(make_new_record(arena_id, record)));
}

pb::ArenaDescription ArenaLifecycle::describe_created_arena(ArenaId arena_id,
                                                            pb::ControlRecord& record) const {
  const std::optional<pb::ArenaDescription> existing = table_.find_summary(arena_id);
  return existing ? *existing : summarize_arena(make_new_record(arena_id, record));
}

pb::ArenaDescription ArenaLifecycle::restore_arena(pb::ArenaRecord& arena) {
  const ArenaId preferred_id{arena.arena_id()};
  DeletedRestores& deleted_restores = table_.get_deleted_restores();
  // An interrupted restore of an earlier backup must not keep the arena from its id.
  pb::ArenaRecord* previous = table_.find_arena_to_change(preferred_id);
  if (table_.get_entry_version() >= 2 && previous != nullptr &&
      previous->missing_blob_count() != 0 &&
      is_copy_of_same_arena(*previous, arena, table_.get_entry_version()) &&
      inherit_uploaded_digests(previous->blob_digests(), arena)) {
    delete_arena(*previous, /*retains_blob_digests=*/false);
  } else {
    const bool can_reuse_id =
        inherit_uploaded_digests(deleted_restores.get_digests(preferred_id), arena);
    const ArenaId arena_id = table_.allocate_arena_id(can_reuse_id ? preferred_id : ArenaId{});
    if (arena_id == preferred_id) {
      deleted_restores.erase_digests(arena_id);
      table_.get_directory().fence_creation(arena_id);
    } else {
      arena.clear_blob_digests();
      arena.set_arena_id(arena_id.value);
    }
  }
  prepare_restored_record(arena);
  return summarize_arena(table_.insert_arena(std::move(arena)));
}

Result<pb::ArenaDescription> ArenaLifecycle::add_uploaded_blob(pb::UploadBlobRequest& upload) {
  const ArenaId arena_id{upload.arena_id()};
  if (const std::optional<pb::ArchivedArena> archived = table_.get_catalog().find_arena(arena_id)) {
    return archived->description();
  }
  pb::ArenaRecord* arena = table_.find_arena_to_change(arena_id);
  if (arena == nullptr) {
    return make_arena_not_found_error(arena_id);
  }
  if (upload.history_id() != 0 && upload.history_id() != arena->properties().history_id()) {
    return make_error(ErrorCode::kConflict, "another restore has replaced arena_id={}", arena_id);
  }
  if (arena->missing_blob_count() != 0 && upload.name() == get_next_blob_name(*arena)) {
    if (arena->missing_participant_count() != 0) {
      return add_uploaded_participants(*arena, upload.frame()).map([&] {
        return summarize_arena(*arena);
      });
    }
    if (upload.previous_state_hash() != arena->uploaded_state_hash()) {
      return make_error(ErrorCode::kConflict,
                        "arena_id={} is an interrupted import of a file with the same beginning "
                        "and other ticks; it is deleted after a day",
                        arena_id);
    }
    if (upload.history_id() != 0) {
      (*arena->mutable_blob_digests())[upload.name()] = hash_bytes(upload.frame());
    }
    blobs_.write_frame(upload.name(), std::move(*upload.mutable_frame()));
    if (upload.checkpoint_tick() != 0) {
      blobs_.write_frame(get_checkpoint_name(arena_id, {upload.checkpoint_tick()}),
                         std::move(*upload.mutable_checkpoint_frame()));
    }
    record_uploaded_blob(*arena, upload);
    arena->set_change_count(arena->change_count() + 1);
    if (arena->missing_blob_count() == 0) {
      arena->clear_blob_digests();
      table_.mark_id_used(arena_id);
    }
  }
  return summarize_arena(*arena);
}

void ArenaLifecycle::delete_arena(pb::ArenaRecord& arena, bool retains_blob_digests) {
  if (retains_blob_digests) {
    table_.retain_blob_digests(arena);
  }
  for (const std::string& name : list_arena_blobs(arena)) {
    blobs_.remove(name);
  }
  release_all_packs(table_.get_pack_registry(), arena);
  table_.erase_arena(arena);
}

void ArenaLifecycle::delete_archived_arena(ArenaId arena_id) {
  release_archived_packs(table_.get_pack_registry(),
                         table_.get_catalog().find_arena(arena_id).value(), /*is_loaded=*/false);
  table_.get_catalog().erase_arena(arena_id);
  blobs_.remove_arena(arena_id);
}

void ArenaLifecycle::archive_arena(ArenaId arena_id, const pb::ArenaArchival& archival) {
  if (archival.expired_archival_count() != 0) {
    if (const auto archived = table_.get_catalog().find_arena(arena_id);
        archived && archived->archival_count() == archival.expired_archival_count()) {
      record_coverage("sequencer.arena_expired");
      delete_archived_arena(arena_id);
    }
    return;
  }
  pb::ArenaRecord* arena = table_.find_arena_to_change(arena_id);
  if (arena == nullptr || arena->is_awake() ||
      (!arena->is_suspended() && !arena->scheduled_ticks().empty()) ||
      get_revision(*arena) != archival.revision()) {
    return;
  }
  if (archival.is_expired()) {
    record_coverage("sequencer.arena_expired");
    delete_arena(*arena, archival.retains_blob_digests());
    return;
  }
  // Until its first archival, an arena has the time of the one host that created it.
  const bool is_version_1 = table_.get_entry_version() == 1;
  if (arena->used_revision() != archival.revision() ||
      (!is_version_1 && arena->archival_count() == 0)) {
    arena->set_used_revision(archival.revision());
    arena->set_used_at_unix_s(archival.unix_s());
  }
  arena->set_archival_count(arena->archival_count() + 1);
  const std::string record_name = get_record_name(arena_id, arena->archival_count());
  uint64_t digest = hash_bytes(record_name);
  for (const std::string& name : list_local_blobs(*arena)) {
    digest += hash_bytes(name);
  }
  pb::ArchivedArena archived;
  *archived.mutable_description() = summarize_arena(*arena);
  archived.set_archival_count(arena->archival_count());
  archived.set_blob_name_digest(digest);
  add_pack_ids(arena->packs(), archived);
  archived.set_used_at_unix_s(arena->used_at_unix_s());
  if (!is_version_1) {
    archived.set_next_trim_tick(find_next_trim_tick(*arena).value);
  }
  table_.get_catalog().insert_arena(archived);
  // The entry's version, so that a replay of the WAL writes the bytes that other members hold.
  blobs_.write(record_name, serialize_arena_record(*arena, table_.get_entry_version()));
  table_.erase_arena(*arena);
}

void ArenaLifecycle::load_arena(pb::ArenaRecord& arena) {
  const ArenaId arena_id{arena.arena_id()};
  const std::optional<pb::ArchivedArena> archived = table_.get_catalog().find_arena(arena_id);
  if (archived && archived->archival_count() == arena.archival_count()) {
    release_archived_packs(table_.get_pack_registry(), *archived, /*is_loaded=*/true);
    table_.get_catalog().erase_arena(arena_id);
    blobs_.remove(get_record_name(arena_id, arena.archival_count()));
    table_.insert_arena(std::move(arena));
  }
}

void ArenaLifecycle::trim_history(pb::ArenaRecord& arena, pb::HistoryTrim& trim) {
  auto& checkpoints = *arena.mutable_kept_checkpoints();
  const auto position = std::find_if(checkpoints.begin(), checkpoints.end(), [&](const auto& kept) {
    return kept.tick() == trim.checkpoint().tick();
  });
  if (position == checkpoints.end() || !can_trim_at(arena, {position->tick()})) {
    return;
  }
  record_coverage("sequencer.history_trimmed");
  const std::vector<std::string> previous_names = list_arena_blobs(arena);
  const bool is_version_1 = table_.get_entry_version() == 1;
  // The trim has raised the revision, but is no use of the arena.
  if (!is_version_1 && arena.used_revision() + 1 == get_revision(arena)) {
    arena.set_used_revision(get_revision(arena));
  }
  if (is_version_1) {
    checkpoints.erase(checkpoints.begin(), position + 1);
  }
  arena.set_first_tick(trim.checkpoint().tick() + 1);
  arena.set_start_digest(trim.checkpoint().digest());
  drop_unused_segments(arena);
  drop_unused_checkpoints(arena);
  blobs_.write_frame(get_start_name({arena.arena_id()}, {arena.first_tick()}),
                     std::move(*trim.mutable_frame()));
  remove_unused_blobs(arena, previous_names);
}

Result<pb::Experiment> ArenaLifecycle::apply_experiment_change(pb::ArenaRecord& arena,
                                                               pb::ControlRecord& record) {
  if (record.has_deleted_experiment_id()) {
    const std::vector<std::string> previous_names = list_arena_blobs(arena);
    Result<pb::Experiment> experiment = change_experiments(arena, record);
    drop_unused_segments(arena);
    drop_unused_checkpoints(arena);
    remove_unused_blobs(arena, previous_names);
    return experiment;
  }
  RecentCreations& creations = table_.get_recent_creations();
  std::optional<uint64_t> saved_id = creations.find_id(record.creation_nonce());
  if (record.ticket_id() != 0) {
    const Result<pb::Ticket> ticket = table_.get_directory().find_ticket(record.ticket_id());
    TICKARENA_RETURN_IF_ERROR(ticket);
    if (ticket->result_id() != 0) {
      saved_id = ticket->result_id();
    }
  }
  if (saved_id) {
    const pb::Experiment* existing = find_experiment(arena, *saved_id);
    pb::Experiment saved = existing != nullptr ? *existing : record.saved_experiment().experiment();
    saved.set_experiment_id(*saved_id);
    return saved;
  }
  const std::vector<Tick> start_ticks = get_start_ticks(arena);
  Result<pb::Experiment> experiment = change_experiments(arena, record);
  if (experiment && record.ticket_id() != 0) {
    table_.get_directory().use_ticket(record.ticket_id(), experiment->experiment_id());
  } else if (experiment) {
    creations.add_creation(record.creation_nonce(), experiment->experiment_id());
  }
  if (experiment && !std::ranges::binary_search(start_ticks, Tick{experiment->first_tick()})) {
    blobs_.write_frame(get_start_name({arena.arena_id()}, {experiment->first_tick()}),
                       std::move(*record.mutable_saved_experiment()->mutable_start_frame()));
  }
  return experiment;
}

void ArenaLifecycle::remove_unused_blobs(pb::ArenaRecord& arena,
                                         const std::vector<std::string>& previous_names) {
  std::vector<std::string> names = list_arena_blobs(arena);
  std::ranges::sort(names);
  for (const std::string& name : previous_names) {
    if (!std::ranges::binary_search(names, name)) {
      blobs_.remove(name);
    }
  }
  release_unused_packs(table_.get_pack_registry(), arena);
}

}  // namespace tickarena
