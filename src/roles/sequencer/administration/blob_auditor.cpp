#include "roles/sequencer/administration/blob_auditor.hpp"

#include "base/coverage.hpp"
#include "base/hash.hpp"
#include "history/records/stored_blobs.hpp"

namespace tickarena {
namespace {

/// The audit pauses while this many blobs of the partition are missing.
constexpr size_t kMissingBlobCountMax = 4096;

}  // namespace

BlobAuditor::BlobAuditor(const ArenaTable& state, PartitionBlobs& blobs, BlobStore& store,
                         const RepairCounts& repair_counts, PartitionId partition_id,
                         Task on_paused)
    : state_(state),
      blobs_(blobs),
      store_(store),
      repair_counts_(repair_counts),
      partition_id_(partition_id),
      on_paused_(std::move(on_paused)) {}

void BlobAuditor::continue_audit(bool is_current) {
  is_current_ = is_current;
  if (is_busy_) {
    return;
  }
  if (!has_listed_shards_) {
    list_shards();
    return;
  }
  if (queue_.empty()) {
    queue_.assign(unchecked_shards_.begin(), unchecked_shards_.end());
    if (is_current) {
      queue_.insert(queue_.end(), unswept_shards_.begin(), unswept_shards_.end());
    }
  }
  check_next_shard();
}

void BlobAuditor::list_shards() {
  is_busy_ = true;
  store_.run_operation(
      [partition_id = partition_id_](FileSystem& file_system) {
        return list_blob_shards(file_system, partition_id);
      },
      [this, token = lifetime_.get_token()](const auto& shards) {
        if (token.expired()) {
          return;
        }
        is_busy_ = false;
        if (!shards) {
          return;
        }
        has_listed_shards_ = true;
        const std::vector<uint64_t> archived_shards = state_.get_catalog().get_shards();
        for (const auto& directory : *shards) {
          unchecked_shards_.insert(directory.second);
        }
        unchecked_shards_.insert(archived_shards.begin(), archived_shards.end());
        for (const auto& [arena_id, arena] : state_.get_arenas()) {
          unchecked_shards_.insert(get_shard(arena_id));
        }
        continue_audit(is_current_);
        if (!is_busy_) {
          on_paused_();
        }
      });
}

void BlobAuditor::check_next_shard() {
  is_busy_ = !queue_.empty() && repair_counts_.required_count < kMissingBlobCountMax;
  if (!is_busy_) {
    return;
  }
  listing_ = {.shard = queue_.front()};
  queue_.pop_front();
  store_.run_operation(
      [partition_id = partition_id_, shard = listing_.shard](FileSystem& file_system) {
        return sync_blob_files(file_system, partition_id, shard);
      },
      [this, token = lifetime_.get_token()](const auto& names) {
        if (token.expired()) {
          return;
        }
        if (names) {
          check_listing(*names);
        } else {
          finish_shard();
        }
      });
}

void BlobAuditor::check_listing(const std::vector<std::string>& names) {
  unswept_shards_.erase(listing_.shard);
  for (const std::string& name : names) {
    listing_.names[get_blob_arena_id(name)].insert(name);
  }
  for (uint64_t index = 0; index < kShardArenaCount; ++index) {
    listing_.arena_ids.push_back(
        make_arena_id(partition_id_, listing_.shard * kShardArenaCount + index));
  }
  check_next_arenas();
}

void BlobAuditor::check_next_arenas() {
  while (!listing_.arena_ids.empty()) {
    if (check_arena(listing_.arena_ids.back())) {
      return;
    }
    listing_.arena_ids.pop_back();
  }
  if (!listing_.has_failed) {
    unchecked_shards_.erase(listing_.shard);
  }
  finish_shard();
}

void BlobAuditor::finish_shard() {
  check_next_shard();
  if (!is_busy_) {
    on_paused_();
  }
}

bool BlobAuditor::check_arena(ArenaId arena_id) {
  const std::optional<pb::ArchivedArena> archived = state_.get_catalog().find_arena(arena_id);
  if (!archived) {
    const auto arena = state_.get_arenas().find(arena_id);
    compare_blobs(arena_id, arena == state_.get_arenas().end() ? std::vector<std::string>()
                                                               : list_local_blobs(arena->second));
    return false;
  }
  if (archived->has_stored_record()) {
    compare_blobs(arena_id, {});
    return false;
  }
  uint64_t digest = 0;
  for (const std::string& name : listing_.names[arena_id]) {
    digest += hash_bytes(name);
  }
  if (digest == archived->blob_name_digest()) {
    return false;
  }
  record_coverage("sequencer.archived_arena_audited");
  blobs_.read_record(
      arena_id, archived->archival_count(),
      [this, token = lifetime_.get_token(), arena_id,
       archival_count = archived->archival_count()](const Result<pb::ArenaRecord>& arena) {
        if (token.expired()) {
          return;
        }
        // Otherwise the arena was loaded meanwhile, and is checked again.
        if (const auto current = state_.get_catalog().find_arena(arena_id);
            current && current->archival_count() == archival_count) {
          check_record(arena_id, get_record_name(arena_id, archival_count), arena);
          listing_.arena_ids.pop_back();
        }
        check_next_arenas();
      });
  return true;
}

void BlobAuditor::check_record(ArenaId arena_id, const std::string& record_name,
                               const Result<pb::ArenaRecord>& arena) {
  if (arena) {
    std::vector<std::string> names = list_local_blobs(*arena);
    names.push_back(record_name);
    compare_blobs(arena_id, names);
  } else {
    // The arena's other files stay, in case a lost record returns.
    blobs_.require(record_name);
    listing_.has_failed |= !blobs_.get_lost_names().contains(record_name);
  }
}

void BlobAuditor::compare_blobs(ArenaId arena_id, const std::vector<std::string>& expected_names) {
  std::set<std::string>& names = listing_.names[arena_id];
  for (const std::string& name : expected_names) {
    if (names.erase(name) == 0) {
      blobs_.require(name);
    }
  }
  for (const std::string& name : names) {
    if (is_current_) {
      blobs_.remove_orphan(name);
    } else {
      unswept_shards_.insert(listing_.shard);
    }
  }
}

}  // namespace tickarena
