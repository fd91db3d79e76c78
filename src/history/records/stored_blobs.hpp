#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "history/records/arena_blobs.hpp"

/// Which of an arena's blobs are in the object store, according to ArenaRecord.packs.
namespace tickarena {

enum class BlobKind : uint8_t { kStart, kSegment, kCheckpoint, kRecord };

/// Identifies a blob within its arena. `number` is the tick or archival count in its name. Stored.
[[nodiscard]] constexpr uint64_t make_blob_id(BlobKind kind, uint64_t number) {
  return number << 2 | static_cast<uint64_t>(kind);
}
[[nodiscard]] constexpr BlobKind get_blob_kind(uint64_t blob_id) {
  return static_cast<BlobKind>(blob_id & 3);
}
[[nodiscard]] constexpr uint64_t get_blob_number(uint64_t blob_id) {
  return blob_id >> 2;
}
/// Returns 0, which no blob has, if `name` is not that of a blob.
[[nodiscard]] uint64_t get_blob_id(std::string_view name);
[[nodiscard]] std::string get_blob_name(ArenaId arena_id, uint64_t blob_id);

/// An element of the columns of a pack.
struct PackEntry {
  const pb::Pack* pack = nullptr;
  int index = 0;
};

[[nodiscard]] std::optional<PackEntry> find_pack_entry(const pb::ArenaRecord& arena,
                                                       uint64_t blob_id);
/// Appends the entry of `frame`, which begins at `offset` in the object.
void add_pack_entry(pb::Pack& pack, uint64_t blob_id, size_t offset, ByteView frame);
void erase_pack_entries(pb::Pack& pack, const std::function<bool(uint64_t blob_id)>& is_erased);

/// As list_arena_blobs(), without those that are in a pack.
[[nodiscard]] std::vector<std::string> list_local_blobs(const pb::ArenaRecord& arena);

/// Selects the blobs from which an arena's replicas are built: its recent checkpoints, or else its
/// start, and the segments that follow.
class WakeBlobs {
 public:
  explicit WakeBlobs(const pb::ArenaRecord& arena);

  [[nodiscard]] bool contains(uint64_t blob_id) const;
  /// The segments before this index of ArenaRecord.segment_first_ticks are not among them.
  [[nodiscard]] int get_first_segment_index() const { return first_segment_index_; }

 private:
  const pb::ArenaRecord& arena_;
  int first_segment_index_ = 0;
};

}  // namespace tickarena
