#include "roles/sequencer/blob_auditor.hpp"

#include "base/coverage.hpp"
#include "base/hash.hpp"
#include "log/storage/blob_file.hpp"

namespace tickarena {
namespace {

/// The audit pauses while the store has this many blobs of the partition to fetch.
constexpr size_t kMissingBlobCountMax = 4096;

}  // namespace

BlobAuditor::BlobAuditor(const PartitionState& state, PartitionBlobs& blobs, BlobStore& store,
                         PartitionId partition_id)
    : state_(state), blobs_(blobs), store_(store), partition_id_(partition_id) {}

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
  store_.list_shards(partition_id_, [this, token = lifetime_.get_token()](const auto& shards) {
    if (token.expired()) {
      return;
    }
    is_busy_ = false;
    if (!shards) {
      return;
    }
    has_listed_shards_ = true;
    const std::vector<uint64_t> archived_shards = state_.get_catalog().get_shards();
    unchecked_shards_.insert(shards->begin(), shards->end());
    unchecked_shards_.insert(archived_shards.begin(), archived_shards.end());
    for (const auto& [arena_id, arena] : state_.get_arenas()) {
      unchecked_shards_.insert(get_shard(arena_id));
    }
    continue_audit(is_current_);
  });
}

void BlobAuditor::check_next_shard() {
  is_busy_ = !queue_.empty() && store_.get_missing_count(partition_id_) < kMissingBlobCountMax;
  if (!is_busy_) {
    return;
  }
  listing_ = {.shard = queue_.front()};
  queue_.pop_front();
  store_.list_blobs(partition_id_, listing_.shard,
                    [this, token = lifetime_.get_token()](const auto& names) {
                      if (token.expired()) {
                        return;
                      }
                      if (names) {
                        check_listing(*names);
                      } else {
                        check_next_shard();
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
  check_next_shard();
}

bool BlobAuditor::check_arena(ArenaId arena_id) {
  const std::optional<pb::ArchivedArena> archived = state_.get_catalog().find_arena(arena_id);
  if (!archived) {
    const auto arena = state_.get_arenas().find(arena_id);
    compare_blobs(arena_id, arena == state_.get_arenas().end() ? std::vector<std::string>()
                                                               : list_arena_blobs(arena->second));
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
          if (arena) {
            std::vector<std::string> names = list_arena_blobs(*arena);
            names.push_back(get_record_name(arena_id, archival_count));
            compare_blobs(arena_id, names);
          }
          listing_.has_failed |= !arena;
          listing_.arena_ids.pop_back();
        }
        check_next_arenas();
      });
  return true;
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
