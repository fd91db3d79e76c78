#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "base/bytes.hpp"
#include "base/ids.hpp"
#include "proto/partition.pb.h"

namespace tickarena {

/// The archived arenas of a partition, in about 150 bytes each.
///
/// The arenas of one shard are kept serialized in one immutable page, so that a snapshot only
/// shares the pages and a search scans one array.
class ArenaCatalog {
 public:
  /// Returns false to end the iteration.
  using Visitor = std::function<bool(const pb::ArchivedArena&)>;

  /// The arena must not be in the catalog.
  void insert_arena(const pb::ArchivedArena& arena);
  /// The arena must be in the catalog.
  void erase_arena(ArenaId arena_id);
  /// Takes the elements of SequencerSnapshot.archived_arenas. Returns nothing if one is malformed.
  [[nodiscard]] static std::optional<ArenaCatalog> load(
      const google::protobuf::RepeatedPtrField<std::string>& arenas);

  [[nodiscard]] bool contains(ArenaId arena_id) const;
  [[nodiscard]] std::optional<pb::ArchivedArena> find_arena(ArenaId arena_id) const;
  [[nodiscard]] std::optional<pb::ArchivedArena> find_creation(std::string_view owner,
                                                               std::string_view key) const;
  /// Visits the arenas after `after_arena_id` in ascending order; those of `owner` unless empty.
  void visit_arenas(ArenaId after_arena_id, std::string_view owner, const Visitor& visit) const;
  /// Visits the arenas after `scan.after_arena_id()` whose owners are in `scan.range()`, among the
  /// next `examined_count_max`. Returns the last examined id, or nothing if it reached the end.
  std::optional<ArenaId> scan_arenas(const pb::HomeScan& scan, int examined_count_max,
                                     const Visitor& visit) const;

  [[nodiscard]] size_t get_size() const { return size_; }
  /// Returns the number of arenas for which is_suspended_by_fault() holds.
  [[nodiscard]] size_t get_suspended_count() const { return suspended_count_; }
  [[nodiscard]] std::vector<uint64_t> get_shards() const;
  /// Returns the wire encoding of SequencerSnapshot.archived_arenas, in pieces.
  [[nodiscard]] std::vector<std::shared_ptr<const Bytes>> share_pages() const;

 private:
  struct Entry {
    ArenaId arena_id;
    uint32_t owner_hash = 0;
    uint32_t key_hash = 0;
    /// The field within Page::encoded.
    uint32_t offset = 0;
    uint32_t size = 0;
  };
  struct Page {
    std::vector<Entry> entries;
    std::shared_ptr<const Bytes> encoded = std::make_shared<const Bytes>();
  };

  [[nodiscard]] static Entry make_entry(const pb::ArchivedArena& arena, size_t offset, size_t size);
  [[nodiscard]] static pb::ArchivedArena decode_entry(const Page& page, const Entry& entry);
  [[nodiscard]] std::pair<const Page*, const Entry*> find_entry(ArenaId arena_id) const;

  std::map<uint64_t, Page> pages_;
  size_t size_ = 0;
  size_t suspended_count_ = 0;
};

/// Returns the fields that do not depend on the leader, with the state that it has when stopped.
[[nodiscard]] pb::ArenaDescription summarize_arena(const pb::ArenaRecord& arena);

/// Returns false for an imported arena, which is stored as suspended because it never ticks.
[[nodiscard]] bool is_suspended_by_fault(const pb::ArenaDescription& arena);

}  // namespace tickarena
