#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/ids.hpp"
#include "client/native/api_client.hpp"
#include "proto/arena.pb.h"

/// What a backup and a restore share: an admin's requests, and the threads that send them.
namespace tickarena {

/// Called from any thread, one call at a time.
using ProgressObserver = std::function<void(size_t finished_count, size_t arena_count)>;

/// Repeats the request for some time while the cluster is electing a leader or is overloaded. Every
/// request of a backup or restore is idempotent.
Result<Bytes> send_with_retries(ApiClient& client, const std::string& method,
                                const std::string& target, const Bytes& body = {});

/// Returns the partitions that hold arenas; at least one.
Result<std::vector<PartitionId>> list_partitions(ApiClient& client);
Result<std::vector<pb::ArenaDescription>> list_stored_arenas(ApiClient& client);

/// Calls `run_item` for each index below `item_count`, on several threads with a client each.
/// Starts no further item after the first error, and returns that.
Result<void> run_in_parallel(const ApiEndpoint& endpoint, size_t item_count,
                             const std::function<Result<void>(ApiClient&, size_t)>& run_item);

}  // namespace tickarena
