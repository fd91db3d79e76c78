#include "roles/sequencer/arena_table.hpp"

#include "base/coverage.hpp"
#include "history/records/arena_blobs.hpp"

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
    record_coverage("sequencer.duplicate_creation");
    return summarize_arena(arenas_.at(created->second));
  }
  const auto archived = catalog_.find_creation(properties.owner(), properties.idempotency_key());
  return archived ? std::optional(archived->description()) : std::nullopt;
}

pb::ArenaRecord* ArenaTable::find_arena_to_change(ArenaId arena_id) {
  const auto arena = arenas_.find(arena_id);
  if (arena == arenas_.end()) {
    return nullptr;
  }
  if (snapshot_writer_) {
    snapshot_writer_->preserve_record(arena->second);
  }
  return &arena->second;
}

ArenaId ArenaTable::allocate_arena_id(ArenaId preferred_id) {
  const uint64_t serial_number = preferred_id.value / kPartitionIdLimit;
  const bool is_available =
      get_partition_id(preferred_id) == partition_id_ && serial_number > last_serial_number_;
  last_serial_number_ =
      is_available ? serial_number : std::max(last_serial_number_, reserved_serial_number_) + 1;
  return make_arena_id(partition_id_, last_serial_number_);
}

void ArenaTable::raise_log_generation(LogGeneration generation) {
  constexpr uint64_t kLostArenaCountMax = 100'000;
  if (generation > log_generation_) {
    log_generation_ = generation;
    reserved_serial_number_ =
        std::max(last_serial_number_, reserved_serial_number_) + kLostArenaCountMax;
  }
}

pb::ArenaRecord& ArenaTable::insert_arena(pb::ArenaRecord arena) {
  const ArenaId arena_id{arena.arena_id()};
  if (snapshot_writer_) {
    snapshot_writer_->exclude_arena(arena_id);
  }
  created_arenas_.emplace(get_creation_key(arena.properties()), arena_id);
  return arenas_.emplace(arena_id, std::move(arena)).first->second;
}

void ArenaTable::erase_arena(pb::ArenaRecord& arena) {
  prepare_tail_removal(arena);
  created_arenas_.erase(get_creation_key(arena.properties()));
  participant_indexes_.erase(ArenaId{arena.arena_id()});
  arenas_.erase(ArenaId{arena.arena_id()});
}

void ArenaTable::prepare_tail_removal(pb::ArenaRecord& arena) {
  if (snapshot_writer_) {
    snapshot_writer_->preserve_tail(arena);
  }
}

void ArenaTable::begin_snapshot() {
  pb::SequencerSnapshot header;
  header.set_format_version(kPartitionFormatVersion);
  header.set_last_serial_number(last_serial_number_);
  header.set_reserved_serial_number(reserved_serial_number_);
  header.set_log_generation(log_generation_.value);
  snapshot_writer_.emplace(arenas_, header, catalog_.share_pages());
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
  if (!is_supported_partition_format(parsed.format_version())) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "snapshot of partition_id={} has format_version={}, expected 1 to {}",
                      partition_id_, parsed.format_version(), kPartitionFormatVersion);
  }
  std::optional<ArenaCatalog> catalog = ArenaCatalog::load(parsed.archived_arenas());
  if (!catalog) {
    return make_error(ErrorCode::kCorruptData,
                      "an archived arena of partition_id={} does not parse", partition_id_);
  }
  catalog_ = std::move(*catalog);
  last_serial_number_ = parsed.last_serial_number();
  reserved_serial_number_ = parsed.reserved_serial_number();
  log_generation_ = {parsed.log_generation()};
  snapshot_writer_.reset();
  arenas_.clear();
  created_arenas_.clear();
  participant_indexes_.clear();
  for (pb::ArenaRecord& arena : *parsed.mutable_arenas()) {
    insert_arena(std::move(arena));
  }
  return {};
}

}  // namespace tickarena
