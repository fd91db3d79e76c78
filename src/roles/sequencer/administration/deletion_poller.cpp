#include "roles/sequencer/administration/deletion_poller.hpp"

#include <algorithm>
#include <set>

namespace tickarena {
namespace {

/// A query covers no further shard once it has listed this many files and directories.
constexpr size_t kListedNameCountMax = 256;

struct ArenaListing {
  std::set<uint64_t> arena_ids;
  /// 0 after the last shard.
  uint64_t next_shard = 0;
};

/// Omits the directories that cannot be read. Blocks.
ArenaListing list_stored_arena_ids(FileSystem& file_system, PartitionId partition_id,
                                   uint64_t first_shard) {
  ArenaListing listing;
  auto directories = list_blob_shards(file_system, partition_id);
  if (!directories) {
    return listing;
  }
  std::ranges::sort(*directories);
  size_t name_count = 0;
  for (const auto& directory : *directories) {
    const uint64_t shard = directory.second;
    if (shard < first_shard) {
      continue;
    }
    if (name_count >= kListedNameCountMax) {
      listing.next_shard = shard;
      break;
    }
    const std::vector<std::string> names =
        list_blob_files(file_system, partition_id, shard).value_or(std::vector<std::string>());
    name_count += 1 + names.size();
    for (const std::string& name : names) {
      listing.arena_ids.insert(get_blob_arena_id(name).value);
    }
  }
  return listing;
}

}  // namespace

void DeletionPoller::query_next_shards() {
  const std::optional<PartitionStatus> status = node_.log_host.get_status(partition_id_);
  if (is_listing_ || !status || !status->is_blocked_by_disk) {
    return;
  }
  is_listing_ = true;
  store_.run_operation(
      [partition_id = partition_id_, first_shard = next_shard_](FileSystem& file_system) {
        return list_stored_arena_ids(file_system, partition_id, first_shard);
      },
      [this, token = lifetime_.get_token()](const ArenaListing& listing) {
        if (token.expired()) {
          return;
        }
        is_listing_ = false;
        next_shard_ = listing.next_shard;
        if (const std::optional<NodeId> leader_id = node_.cluster.find_leader(partition_id_)) {
          pb::ArenaRequest request;
          request.set_partition_id(partition_id_.value);
          request.mutable_deletion_query()->mutable_arena_ids()->Assign(listing.arena_ids.begin(),
                                                                        listing.arena_ids.end());
          node_.network.send(*leader_id, Channel::kArena, request);
        }
      });
}

}  // namespace tickarena
