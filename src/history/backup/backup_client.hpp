#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/ids.hpp"
#include "client/native/api_client.hpp"
#include "history/backup/backup_manifest.hpp"
#include "proto/arena.pb.h"

/// What a backup and a restore share: an admin's requests, and the threads that send them.
namespace tickarena {

/// Called from any thread, one call at a time.
using ProgressObserver = std::function<void(size_t finished_count, size_t arena_count)>;

/// Covers the creation of partitions.
inline constexpr int kPartitionAttemptCountMax = 60;

/// Repeats the request for some time while the cluster is electing a leader or is overloaded. Every
/// request of a backup or restore is idempotent.
Result<Bytes> send_with_retries(ApiClient& client, const std::string& method,
                                const std::string& target, const Bytes& body = {},
                                int attempt_count_max = 10);

inline constexpr std::string_view kNewDirectoryAdvice =
    "after a forced recovery, a rollback or a restore, the cluster needs a new directory";

using LineagePositions = std::map<PartitionId, pb::LineagePosition>;

struct ClusterListing {
  /// At least 1. Partition ids are consecutive from 1.
  uint32_t partition_count = 0;
  std::vector<pb::ArenaDescription> arenas;
  /// The highest ArenaList.served_generation.
  uint64_t served_generation = 0;
  /// The lowest that a leader has stated.
  uint64_t disk_available_bytes = UINT64_MAX;
};

/// Waits for the first partition of a new cluster. Fails with kConflict if the history of a
/// partition lacks its element of `positions`.
Result<ClusterListing> list_stored_arenas(ApiClient& client, LineagePositions positions = {});
/// Includes every revocation that was confirmed before the call.
Result<RevocationTimes> list_revocations(ApiClient& client);
/// Returns the request target for the blob `name`, or for the record if `name` is empty.
[[nodiscard]] std::string make_data_target(ArenaId arena_id, const std::string& name,
                                           uint64_t log_generation,
                                           const pb::LineagePosition& position);

/// Calls `run_item` for each index below `item_count`, on several threads with a client each.
/// Starts no further item after the first error, and returns that. An item has `arenas_per_item`.
Result<void> run_in_parallel(const ApiEndpoint& endpoint, size_t item_count,
                             const std::function<Result<void>(ApiClient&, size_t)>& run_item,
                             size_t arenas_per_item = 1);

}  // namespace tickarena
