#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "roles/sequencer/leader_context.hpp"

namespace tickarena {

/// Compares a member's blob files with its replicated state, once after a start or a snapshot,
/// either of which may skip the entries that wrote or deleted a blob. It works in the background,
/// one directory at a time, while the member serves.
class BlobAuditor {
 public:
  BlobAuditor(const PartitionState& state, PartitionBlobs& blobs, BlobStore& store,
              PartitionId partition_id);

  /// Call periodically. Files that the state does not refer to are deleted only if `is_current`:
  /// an old state lacks the blobs of newer entries.
  void continue_audit(bool is_current);

  /// True once every absent blob has been required from the store.
  [[nodiscard]] bool is_complete() const { return has_listed_shards_ && unchecked_shards_.empty(); }

 private:
  /// One directory's files, and the archived arenas whose records must be read to judge them.
  struct Listing {
    uint64_t shard = 0;
    std::map<ArenaId, std::set<std::string>> names;
    std::vector<ArenaId> arena_ids;
    bool has_failed = false;
  };

  void list_shards();
  void check_next_shard();
  void check_listing(const std::vector<std::string>& names);
  void check_next_arenas();
  /// Returns true if it has to read the arena's record first.
  bool check_arena(ArenaId arena_id);
  void compare_blobs(ArenaId arena_id, const std::vector<std::string>& expected_names);

  const PartitionState& state_;
  PartitionBlobs& blobs_;
  BlobStore& store_;
  PartitionId partition_id_;
  bool is_current_ = false;
  bool is_busy_ = false;
  bool has_listed_shards_ = false;
  std::set<uint64_t> unchecked_shards_;
  /// These had unreferenced files while the state was not known to be current.
  std::set<uint64_t> unswept_shards_;
  /// What remains until the next call of continue_audit() may start over.
  std::deque<uint64_t> queue_;
  Listing listing_;
  Lifetime lifetime_;
};

}  // namespace tickarena
