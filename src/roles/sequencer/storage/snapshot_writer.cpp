#include "roles/sequencer/storage/snapshot_writer.hpp"

#include "base/wire_fields.hpp"
#include "history/records/history_chunk.hpp"

namespace tickarena {
namespace {

/// A slice ends at either limit, after about 0.1 ms.
constexpr size_t kSliceBytes = size_t{64} << 10;
constexpr int kSliceArenaCountMax = 32;

}  // namespace

SnapshotWriter::SnapshotWriter(ArenaRecords& arenas, const pb::SequencerSnapshot& header,
                               std::vector<std::shared_ptr<const Bytes>> catalog_pages)
    : arenas_(arenas),
      last_arena_id_(arenas.empty() ? ArenaId{} : arenas.rbegin()->first),
      catalog_pages_(std::move(catalog_pages)),
      pieces_{header.SerializeAsString()} {}

void SnapshotWriter::exclude_arena(ArenaId arena_id) {
  captures_[arena_id].is_written = true;
}

SnapshotWriter::Capture* SnapshotWriter::capture_arena(pb::ArenaRecord& arena) {
  const ArenaId arena_id{arena.arena_id()};
  if (arena_id <= written_arena_id_ || arena_id > last_arena_id_) {
    return nullptr;
  }
  const auto [position, is_new] = captures_.try_emplace(arena_id);
  if (is_new) {
    pb::HistoryChunk* tail = arena.release_tail();
    position->second = {arena.SerializeAsString(), tail->tick_count(), tail->state_hashes_size()};
    arena.set_allocated_tail(tail);
  }
  return &position->second;
}

void SnapshotWriter::preserve_record(pb::ArenaRecord& arena) {
  capture_arena(arena);
}

void SnapshotWriter::preserve_tail(pb::ArenaRecord& arena) {
  Capture* capture = capture_arena(arena);
  if (capture == nullptr || capture->is_written) {
    return;
  }
  capture->is_written = true;
  Bytes record = std::move(capture->record_without_tail);
  append_wire_field(
      record, pb::ArenaRecord::kTailFieldNumber,
      copy_prefix(arena.tail(), capture->tick_count, capture->hash_count).SerializeAsString());
  append_wire_field(pieces_.back(), pb::SequencerSnapshot::kArenasFieldNumber, record);
}

bool SnapshotWriter::write_slice() {
  pieces_.emplace_back();
  while (written_page_count_ < catalog_pages_.size() && pieces_.back().size() < kSliceBytes) {
    pieces_.back() += *catalog_pages_[written_page_count_++];
  }
  auto position = arenas_.upper_bound(written_arena_id_);
  for (int count = 0; count < kSliceArenaCountMax && pieces_.back().size() < kSliceBytes;
       ++count, ++position) {
    if (position == arenas_.end() || position->first > last_arena_id_) {
      return true;
    }
    preserve_tail(position->second);
    written_arena_id_ = position->first;
    captures_.erase(written_arena_id_);
  }
  // Arenas that are preserved before the next slice must not reallocate this one.
  pieces_.emplace_back();
  return false;
}

}  // namespace tickarena
