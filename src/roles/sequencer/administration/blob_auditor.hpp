#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "roles/sequencer/leadership/leader_context.hpp"

namespace tickarena {

/// Compares a member's blob files with a replicated state, after a start or for a snapshot, either
/// of which may skip the entries that wrote or deleted a blob. It works in the background, one
/// directory at a time.
class BlobAuditor {
 public:
  /// `on_paused` runs, never inline, when the audit is complete or waits for continue_audit().
  BlobAuditor(const ArenaTable& state, PartitionBlobs& blobs, BlobStore& store,
              const RepairCounts& repair_counts, PartitionId partition_id, Task on_paused);

  /// Call periodically. Files that the state does not refer to are deleted only if `is_current`:
  /// an old state lacks the blobs of newer entries.
  void continue_audit(bool is_current);

  /// Audits `shard` again, without affecting is_complete().
  void recheck_shard(uint64_t shard) { unswept_shards_.insert(shard); }

  [[nodiscard]] bool is_busy() const { return is_busy_; }
  /// True once every absent blob has been required.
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
  void finish_shard();
  void check_listing(const std::vector<std::string>& names);
  void check_next_arenas();
  /// Returns true if it has to read the arena's record first.
  bool check_arena(ArenaId arena_id);
  void check_record(ArenaId arena_id, const std::string& record_name,
                    const Result<pb::ArenaRecord>& arena);
  void compare_blobs(ArenaId arena_id, const std::vector<std::string>& expected_names);

  const ArenaTable& state_;
  PartitionBlobs& blobs_;
  BlobStore& store_;
  const RepairCounts& repair_counts_;
  PartitionId partition_id_;
  Task on_paused_;
  bool is_current_ = false;
  bool is_busy_ = false;
  bool has_listed_shards_ = false;
  std::set<uint64_t> unchecked_shards_;
  /// These are checked again once the state is known to be current.
  std::set<uint64_t> unswept_shards_;
  /// What remains until the next call of continue_audit() may start over.
  std::deque<uint64_t> queue_;
  Listing listing_;
  Lifetime lifetime_;
};

}  // namespace tickarena
