#include "history/records/stored_blobs.hpp"

#include <algorithm>
#include <charconv>
#include <unordered_set>

#include "base/hash.hpp"
#include "history/records/blob_names.hpp"

namespace tickarena {

uint64_t get_blob_id(std::string_view name) {
  // The scene's name has no number.
  uint64_t number = 1;
  std::from_chars(name.data() + (name.rfind('.') + 1), name.data() + name.size(), number);
  for (const auto& [kind, infix] : {std::pair(BlobKind::kSegment, ".history."),
                                    {BlobKind::kCheckpoint, ".checkpoint."},
                                    {BlobKind::kRecord, ".record."},
                                    {BlobKind::kStart, ".s"}}) {
    if (name.find(infix) != std::string_view::npos) {
      const uint64_t blob_id = make_blob_id(kind, number);
      return get_blob_name(get_blob_arena_id(name), blob_id) == name ? blob_id : 0;
    }
  }
  return 0;
}

std::string get_blob_name(ArenaId arena_id, uint64_t blob_id) {
  const uint64_t number = get_blob_number(blob_id);
  switch (get_blob_kind(blob_id)) {
    case BlobKind::kStart:
      return get_start_name(arena_id, {number});
    case BlobKind::kSegment:
      return get_segment_name(arena_id, {number});
    case BlobKind::kCheckpoint:
      return get_checkpoint_name(arena_id, {number});
    default:
      return get_record_name(arena_id, number);
  }
}

std::optional<PackEntry> find_pack_entry(const pb::ArenaRecord& arena, uint64_t blob_id) {
  for (const pb::Pack& pack : arena.packs()) {
    if (const auto position = std::ranges::find(pack.blob_ids(), blob_id);
        position != pack.blob_ids().end()) {
      return PackEntry{&pack, static_cast<int>(position - pack.blob_ids().begin())};
    }
  }
  return std::nullopt;
}

void add_pack_entry(pb::Pack& pack, uint64_t blob_id, size_t offset, ByteView frame) {
  pack.add_blob_ids(blob_id);
  pack.add_offsets(offset);
  pack.add_sizes(frame.size());
  pack.add_digests(hash_bytes(frame));
}

void erase_pack_entries(pb::Pack& pack, const std::function<bool(uint64_t blob_id)>& is_erased) {
  for (int index = pack.blob_ids_size() - 1; index >= 0; --index) {
    if (is_erased(pack.blob_ids(index))) {
      const auto erase_element = [&](auto* column) { column->erase(column->begin() + index); };
      erase_element(pack.mutable_blob_ids());
      erase_element(pack.mutable_offsets());
      erase_element(pack.mutable_sizes());
      erase_element(pack.mutable_digests());
    }
  }
}

std::vector<std::string> list_local_blobs(const pb::ArenaRecord& arena) {
  std::vector<std::string> names = list_arena_blobs(arena);
  if (!arena.packs().empty()) {
    std::unordered_set<uint64_t> stored_ids;
    for (const pb::Pack& pack : arena.packs()) {
      stored_ids.insert(pack.blob_ids().begin(), pack.blob_ids().end());
    }
    std::erase_if(names,
                  [&](const std::string& name) { return stored_ids.contains(get_blob_id(name)); });
  }
  return names;
}

WakeBlobs::WakeBlobs(const pb::ArenaRecord& arena) : arena_(arena) {
  const uint64_t first_tick =
      arena.checkpoints().empty() ? arena.first_tick() : arena.checkpoints(0).tick() + 1;
  const auto& ticks = arena.segment_first_ticks();
  const auto earlier_count =
      static_cast<int>(std::upper_bound(ticks.begin(), ticks.end(), first_tick) - ticks.begin());
  first_segment_index_ =
      first_tick >= arena.tail().first_tick() ? ticks.size() : std::max(earlier_count - 1, 0);
}

bool WakeBlobs::contains(uint64_t blob_id) const {
  const uint64_t tick = get_blob_number(blob_id);
  switch (get_blob_kind(blob_id)) {
    case BlobKind::kStart:
      return arena_.checkpoints().empty() && tick == arena_.first_tick();
    case BlobKind::kSegment:
      return first_segment_index_ < arena_.segment_first_ticks_size() &&
             tick >= arena_.segment_first_ticks(first_segment_index_);
    default:
      return !arena_.checkpoints().empty() && tick >= arena_.checkpoints(0).tick();
  }
}

}  // namespace tickarena
