// The members of PartitionState that create, restore, archive, load, trim and delete arenas.
#include <algorithm>

#include "base/coverage.hpp"
#include "base/hash.hpp"
#include "history/records/experiment_records.hpp"
#include "history/records/history_chunk.hpp"
#include "roles/sequencer/partition_state.hpp"

namespace tickarena {

bool PartitionState::apply_lifecycle_record(pb::ControlRecord& record, StateObserver* observer) {
  const ArenaId arena_id{record.arena_id()};
  Result<pb::ArenaDescription> description;
  if (record.has_creation()) {
    description = create_arena(*record.mutable_creation());
  } else if (record.has_restored_record()) {
    description = restore_arena(*record.mutable_restored_record());
  } else if (record.has_uploaded_blob()) {
    description = add_uploaded_blob(*record.mutable_uploaded_blob());
  } else if (record.has_reserved_serial_number()) {
    reserved_serial_number_ = std::max(reserved_serial_number_, record.reserved_serial_number());
  } else if (record.has_archival()) {
    archive_arena(arena_id, record.archival());
  } else if (record.has_loaded_record()) {
    load_arena(*record.mutable_loaded_record());
  } else {
    return false;
  }
  if (observer != nullptr && (record.has_archival() || record.has_loaded_record())) {
    observer->on_archival_change(arena_id);
  } else if (observer != nullptr) {
    observer->on_arena_created(description);
  }
  return true;
}

std::optional<pb::ArenaDescription> PartitionState::find_creation(
    const pb::ArenaProperties& properties) const {
  if (const auto created = created_arenas_.find(get_creation_key(properties));
      created != created_arenas_.end()) {
    record_coverage("sequencer.duplicate_creation");
    return summarize_arena(arenas_.at(created->second));
  }
  const auto archived = catalog_.find_creation(properties.owner(), properties.idempotency_key());
  return archived ? std::optional(archived->description()) : std::nullopt;
}

ArenaId PartitionState::allocate_arena_id(ArenaId preferred_id) {
  const uint64_t serial_number = preferred_id.value / kPartitionIdLimit;
  const bool is_available =
      get_partition_id(preferred_id) == partition_id_ && serial_number > last_serial_number_;
  last_serial_number_ =
      is_available ? serial_number : std::max(last_serial_number_, reserved_serial_number_) + 1;
  return make_arena_id(partition_id_, last_serial_number_);
}

pb::ArenaRecord& PartitionState::insert_arena(pb::ArenaRecord arena) {
  const ArenaId arena_id{arena.arena_id()};
  if (snapshot_writer_) {
    snapshot_writer_->exclude_arena(arena_id);
  }
  created_arenas_.emplace(get_creation_key(arena.properties()), arena_id);
  return arenas_.emplace(arena_id, std::move(arena)).first->second;
}

void PartitionState::erase_arena(pb::ArenaRecord& arena) {
  if (snapshot_writer_) {
    snapshot_writer_->preserve_tail(arena);
  }
  created_arenas_.erase(get_creation_key(arena.properties()));
  participant_indexes_.erase(ArenaId{arena.arena_id()});
  arenas_.erase(ArenaId{arena.arena_id()});
}

pb::ArenaDescription PartitionState::create_arena(pb::ArenaCreation& creation) {
  if (std::optional<pb::ArenaDescription> existing = find_creation(creation.properties())) {
    return std::move(*existing);
  }
  const ArenaId arena_id = allocate_arena_id({});
  pb::ArenaRecord arena;
  arena.set_arena_id(arena_id.value);
  *arena.mutable_properties() = creation.properties();
  arena.set_first_tick(1);
  arena.mutable_tail()->set_first_tick(1);
  arena.set_used_at_unix_s(creation.properties().created_at_unix_s());
  blobs_.write(get_start_name(arena_id, {1}), std::move(*creation.mutable_scene()));
  return summarize_arena(insert_arena(std::move(arena)));
}

pb::ArenaDescription PartitionState::restore_arena(pb::ArenaRecord& arena) {
  if (std::optional<pb::ArenaDescription> existing = find_creation(arena.properties())) {
    return std::move(*existing);
  }
  arena.set_arena_id(allocate_arena_id({arena.arena_id()}).value);
  arena.set_is_awake(false);
  arena.clear_replicas();
  arena.clear_fences();
  arena.set_missing_blob_count(0);
  arena.set_missing_blob_count(list_arena_blobs(arena).size());
  return summarize_arena(insert_arena(std::move(arena)));
}

Result<pb::ArenaDescription> PartitionState::add_uploaded_blob(pb::UploadBlobRequest& upload) {
  const ArenaId arena_id{upload.arena_id()};
  if (const std::optional<pb::ArchivedArena> archived = catalog_.find_arena(arena_id)) {
    return archived->description();
  }
  pb::ArenaRecord* arena = find_arena_to_change(arena_id);
  if (arena == nullptr) {
    return make_arena_not_found_error(arena_id);
  }
  if (arena->missing_blob_count() != 0 && upload.name() == get_next_blob_name(*arena)) {
    blobs_.write_frame(upload.name(), std::move(*upload.mutable_frame()));
    record_uploaded_blob(*arena, upload);
    arena->set_change_count(arena->change_count() + 1);
  }
  return summarize_arena(*arena);
}

void PartitionState::delete_arena(pb::ArenaRecord& arena) {
  for (const std::string& name : list_arena_blobs(arena)) {
    blobs_.remove(name);
  }
  erase_arena(arena);
}

void PartitionState::archive_arena(ArenaId arena_id, const pb::ArenaArchival& archival) {
  pb::ArenaRecord* arena = find_arena_to_change(arena_id);
  if (arena == nullptr || arena->is_awake() ||
      (!arena->is_suspended() && !arena->scheduled_ticks().empty()) ||
      get_revision(*arena) != archival.revision()) {
    return;
  }
  if (archival.is_expired()) {
    record_coverage("sequencer.arena_expired");
    delete_arena(*arena);
    return;
  }
  if (arena->used_revision() != archival.revision()) {
    arena->set_used_revision(archival.revision());
    arena->set_used_at_unix_s(archival.unix_s());
  }
  arena->set_archival_count(arena->archival_count() + 1);
  const std::string record_name = get_record_name(arena_id, arena->archival_count());
  uint64_t digest = hash_bytes(record_name);
  for (const std::string& name : list_arena_blobs(*arena)) {
    digest += hash_bytes(name);
  }
  pb::ArchivedArena archived;
  *archived.mutable_description() = summarize_arena(*arena);
  archived.set_archival_count(arena->archival_count());
  archived.set_blob_name_digest(digest);
  archived.set_used_at_unix_s(arena->used_at_unix_s());
  catalog_.insert_arena(archived);
  blobs_.write(record_name, serialize_arena_record(*arena));
  erase_arena(*arena);
}

void PartitionState::load_arena(pb::ArenaRecord& arena) {
  const ArenaId arena_id{arena.arena_id()};
  const std::optional<pb::ArchivedArena> archived = catalog_.find_arena(arena_id);
  if (archived && archived->archival_count() == arena.archival_count()) {
    catalog_.erase_arena(arena_id);
    blobs_.remove(get_record_name(arena_id, arena.archival_count()));
    insert_arena(std::move(arena));
  }
}

void PartitionState::trim_history(pb::ArenaRecord& arena, pb::HistoryTrim& trim) {
  auto& checkpoints = *arena.mutable_kept_checkpoints();
  const auto position = std::find_if(checkpoints.begin(), checkpoints.end(), [&](const auto& kept) {
    return kept.tick() == trim.checkpoint().tick();
  });
  if (position == checkpoints.end() || !can_trim_at(arena, {position->tick()})) {
    return;
  }
  record_coverage("sequencer.history_trimmed");
  const std::vector<std::string> previous_names = list_arena_blobs(arena);
  checkpoints.erase(checkpoints.begin(), position + 1);
  arena.set_first_tick(trim.checkpoint().tick() + 1);
  arena.set_start_digest(trim.checkpoint().digest());
  drop_unused_segments(arena);
  blobs_.write_frame(get_start_name({arena.arena_id()}, {arena.first_tick()}),
                     std::move(*trim.mutable_frame()));
  remove_unused_blobs(arena, previous_names);
}

void PartitionState::remove_unused_blobs(const pb::ArenaRecord& arena,
                                         const std::vector<std::string>& previous_names) {
  std::vector<std::string> names = list_arena_blobs(arena);
  std::ranges::sort(names);
  for (const std::string& name : previous_names) {
    if (!std::ranges::binary_search(names, name)) {
      blobs_.remove(name);
    }
  }
}

}  // namespace tickarena
