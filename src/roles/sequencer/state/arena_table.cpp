#include "roles/sequencer/state/arena_table.hpp"

#include <algorithm>

#include "base/assert.hpp"
#include "history/records/arena_blobs.hpp"
#include "history/records/serial_numbers.hpp"

namespace tickarena {

const pb::ArenaRecord* ArenaTable::find_arena(ArenaId arena_id) const {
  const auto arena = arenas_.find(arena_id);
  return arena == arenas_.end() || arena->second.missing_blob_count() != 0 ? nullptr
                                                                           : &arena->second;
}

std::optional<ParticipantId> ArenaTable::find_participant(ArenaId arena_id,
                                                          const std::string& subject) const {
  const pb::ArenaRecord* arena = find_arena(arena_id);
  return arena == nullptr ? std::nullopt
                          : participant_indexes_[arena_id].find_participant(*arena, subject);
}

std::optional<pb::ArenaDescription> ArenaTable::find_creation(
    const pb::ArenaProperties& properties) const {
  if (const auto created = created_arenas_.find(get_creation_key(properties));
      created != created_arenas_.end()) {
    return summarize_arena(arenas_.at(created->second));
  }
  const auto archived = catalog_.find_creation(properties.owner(), properties.idempotency_key());
  return archived ? std::optional(archived->description()) : std::nullopt;
}

std::optional<pb::ArenaDescription> ArenaTable::find_summary(ArenaId arena_id) const {
  if (const auto arena = arenas_.find(arena_id); arena != arenas_.end()) {
    return summarize_arena(arena->second);
  }
  const auto archived = catalog_.find_arena(arena_id);
  return archived ? std::optional(archived->description()) : std::nullopt;
}

pb::ArenaRecord* ArenaTable::find_arena_to_change(ArenaId arena_id) {
  const auto arena = record_index_.find(arena_id);
  if (arena == record_index_.end()) {
    return nullptr;
  }
  if (snapshot_writer_) {
    snapshot_writer_->preserve_record(*arena->second);
  }
  return arena->second;
}

void ArenaTable::add_record_part(pb::SequencerEntry& entry) {
  const pb::RecordPart& part = entry.records(0).part();
  TICKARENA_ASSERT(part.offset() == 0 || part.offset() == partial_record_.size());
  partial_record_.resize(part.offset());
  partial_record_ += part.data();
  if (part.is_last()) {
    const Bytes record = std::exchange(partial_record_, {});
    TICKARENA_ASSERT(entry.mutable_records(0)->ParseFromString(record));
  } else {
    entry.clear_records();
  }
}

void ArenaTable::begin_entry(LogIndex index, pb::SequencerEntry& entry) {
  if (lineage_.add_entry(index, entry.leadership_id())) {
    id_allocator_.begin_leadership(entry.gap_seed());
    pack_registry_.release_intents();
    Bytes().swap(partial_record_);
    if (entry.format_version() >= 3) {
      recent_creations_ = {};
    }
  }
  if (entry.records_size() == 1 && entry.records(0).has_part()) {
    add_record_part(entry);
  }
  if (const LogGeneration generation{entry.log_generation()}; generation > log_generation_) {
    if (restore_generation_ != LogGeneration{}) {
      restore_generation_ = get_served_generation(generation);
    }
    log_generation_ = generation;
    id_allocator_.reserve_lost_serial_numbers();
    directory_.begin_generation();
  }
  for (const pb::ControlRecord& record : entry.records()) {
    if (record.restore_generation() != 0) {
      restore_generation_ = std::max(LogGeneration{record.restore_generation()},
                                     get_served_generation(log_generation_).next());
    }
  }
}

LogGeneration ArenaTable::get_served_generation(LogGeneration term_generation) const {
  if (term_generation <= log_generation_ || term_generation > restore_generation_) {
    return std::max(term_generation, restore_generation_);
  }
  // The remainder keeps the generations of two forced survivors distinct.
  return {restore_generation_.value + 1 + term_generation.value % kForcedGenerationSpread};
}

ArenaId ArenaTable::allocate_arena_id(ArenaId preferred_id) {
  if (entry_version_ < 2) {
    return id_allocator_.allocate_sequential_id(preferred_id);
  }
  if (get_partition_id(preferred_id) != partition_id_ || has_used_id(preferred_id) ||
      arenas_.contains(preferred_id)) {
    return id_allocator_.allocate_id();
  }
  reserve_serial_numbers(get_serial_number(preferred_id));
  return preferred_id;
}

void ArenaTable::retain_blob_digests(const pb::ArenaRecord& arena) {
  const ArenaId arena_id{arena.arena_id()};
  if (has_used_id(arena_id) || arena.blob_digests().empty()) {
    return;
  }
  if (!deleted_restores_.add_digests(arena_id, arena.blob_digests())) {
    mark_id_used(arena_id);
  }
}

pb::ArenaRecord& ArenaTable::insert_arena(pb::ArenaRecord arena) {
  const ArenaId arena_id{arena.arena_id()};
  if (snapshot_writer_) {
    snapshot_writer_->exclude_arena(arena_id);
  }
  created_arenas_.emplace(get_creation_key(arena.properties()), arena_id);
  return *(record_index_[arena_id] = &arenas_.emplace(arena_id, std::move(arena)).first->second);
}

void ArenaTable::erase_arena(pb::ArenaRecord& arena) {
  prepare_tail_removal(arena);
  created_arenas_.erase(get_creation_key(arena.properties()));
  participant_indexes_.erase(ArenaId{arena.arena_id()});
  program_evictors_.erase(ArenaId{arena.arena_id()});
  record_index_.erase(ArenaId{arena.arena_id()});
  arenas_.erase(ArenaId{arena.arena_id()});
}

void ArenaTable::prepare_tail_removal(pb::ArenaRecord& arena) {
  if (snapshot_writer_) {
    snapshot_writer_->preserve_tail(arena);
  }
}

void ArenaTable::begin_snapshot() {
  pb::SequencerSnapshot header;
  header.set_format_version(format_version_);
  id_allocator_.save_state(header);
  lineage_.save_state(header);
  recent_creations_.save_state(header);
  directory_.save_state(header);
  deleted_restores_.save_state(header);
  if (!pack_registry_.get_origins().empty()) {
    pack_registry_.save_state(*header.mutable_pack_registry());
  }
  header.set_partial_record(partial_record_);
  header.set_restore_generation(restore_generation_.value);
  header.set_log_generation(log_generation_.value);
  std::vector<std::shared_ptr<const Bytes>> pages = catalog_.share_pages();
  directory_.get_index().share_pages(pages);
  snapshot_writer_.emplace(arenas_, header, std::move(pages));
}

std::optional<std::vector<Bytes>> ArenaTable::continue_snapshot() {
  if (!snapshot_writer_->write_slice()) {
    return std::nullopt;
  }
  std::vector<Bytes> pieces = snapshot_writer_->take_pieces();
  snapshot_writer_.reset();
  return pieces;
}

Result<void> ArenaTable::load_snapshot(ByteView snapshot) {
  pb::SequencerSnapshot parsed;
  if (!parsed.ParseFromArray(snapshot.data(), static_cast<int>(snapshot.size()))) {
    return make_error(ErrorCode::kCorruptData, "snapshot of partition_id={} does not parse",
                      partition_id_);
  }
  if (!supports_format(parsed.format_version())) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "snapshot of partition_id={} has format_version={}, expected 1 to {}",
                      partition_id_, parsed.format_version(), format_version_max_);
  }
  std::optional<ArenaCatalog> catalog = ArenaCatalog::load(parsed.archived_arenas());
  if (!catalog) {
    return make_error(ErrorCode::kCorruptData,
                      "an archived arena of partition_id={} does not parse", partition_id_);
  }
  std::optional<OwnerIndex> owner_index = OwnerIndex::load(parsed.owner_pages());
  if (!owner_index) {
    return make_error(ErrorCode::kCorruptData, "the owner index of partition_id={} does not parse",
                      partition_id_);
  }
  format_version_ = std::max(kFirstFormats.partition_format, parsed.format_version());
  catalog_ = std::move(*catalog);
  directory_.load_state(parsed, std::move(*owner_index));
  id_allocator_.load_state(parsed);
  lineage_.load_state(parsed);
  recent_creations_.load_state(parsed);
  deleted_restores_.load_state(parsed);
  pack_registry_.load_state(parsed.pack_registry());
  partial_record_ = std::move(*parsed.mutable_partial_record());
  restore_generation_ = {parsed.restore_generation()};
  log_generation_ = {parsed.log_generation()};
  snapshot_writer_.reset();
  arenas_.clear();
  record_index_.clear();
  created_arenas_.clear();
  participant_indexes_.clear();
  program_evictors_.clear();
  for (pb::ArenaRecord& arena : *parsed.mutable_arenas()) {
    insert_arena(std::move(arena));
  }
  return {};
}

}  // namespace tickarena
