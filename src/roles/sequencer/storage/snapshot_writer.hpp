#pragma once

#include <map>
#include <memory>
#include <vector>

#include "base/bytes.hpp"
#include "base/ids.hpp"
#include "proto/partition.pb.h"

namespace tickarena {

using ArenaRecords = std::map<ArenaId, pb::ArenaRecord>;

/// Serializes a partition's arenas as they were at its construction, in slices between which
/// entries are applied. A snapshot has tens of megabytes, which would otherwise delay ticks.
///
/// The owner calls preserve_record() before it changes an arena. That copies everything except the
/// tail, which only grows, so that its original prefix can be read later.
class SnapshotWriter {
 public:
  /// `header` is a SequencerSnapshot without arenas, and `catalog_pages` are its archived ones.
  SnapshotWriter(ArenaRecords& arenas, const pb::SequencerSnapshot& header,
                 std::vector<std::shared_ptr<const Bytes>> catalog_pages);

  /// Follows the insertion of an arena that was archived, or did not exist, at the construction.
  void exclude_arena(ArenaId arena_id);
  /// Precedes any change to `arena`.
  void preserve_record(pb::ArenaRecord& arena);
  /// Precedes the deletion of `arena` or the removal of ticks from its tail.
  void preserve_tail(pb::ArenaRecord& arena);

  /// Serializes further arenas. Returns true once none remain.
  [[nodiscard]] bool write_slice();
  /// Returns the pieces whose concatenation is the serialized SequencerSnapshot.
  [[nodiscard]] std::vector<Bytes> take_pieces() { return std::move(pieces_); }

 private:
  struct Capture {
    Bytes record_without_tail;
    uint64_t tick_count = 0;
    int hash_count = 0;
    bool is_written = false;
  };

  /// Returns null if `arena` is not part of the snapshot or its slice has been written.
  Capture* capture_arena(pb::ArenaRecord& arena);

  ArenaRecords& arenas_;
  /// The arenas in (written_arena_id_, last_arena_id_] remain.
  ArenaId written_arena_id_;
  ArenaId last_arena_id_;
  std::map<ArenaId, Capture> captures_;
  std::vector<std::shared_ptr<const Bytes>> catalog_pages_;
  size_t written_page_count_ = 0;
  std::vector<Bytes> pieces_;
};

}  // namespace tickarena
