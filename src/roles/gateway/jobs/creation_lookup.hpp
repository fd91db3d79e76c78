#pragma once

#include "roles/gateway/jobs/arena_requester.hpp"

namespace tickarena {

struct CreationQuery {
  std::string owner;
  /// Matches the end of an arena's key, because a restore adds a prefix.
  std::string idempotency_key;
  /// Searched from the last to the first.
  std::vector<PartitionId> partition_ids;
  /// See pb::ArenaRequest.
  uint32_t partition_count = 0;
  /// Where the search continues in the last of `partition_ids`.
  uint64_t after_arena_id = 0;
  /// The result unless a complete arena is found.
  std::optional<pb::ArenaDescription> unfinished_import = std::nullopt;
};

using CreationCallback = std::function<void(const Result<std::optional<pb::ArenaDescription>>&)>;

/// Calls `callback` once, with the arena that an earlier request has created, if any.
void find_created_arena(ArenaRequester& requester, CreationQuery query, CreationCallback callback);

}  // namespace tickarena
