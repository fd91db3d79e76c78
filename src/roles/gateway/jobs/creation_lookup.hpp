#pragma once

#include "roles/gateway/jobs/arena_requester.hpp"

namespace tickarena {

struct CreationQuery {
  std::string owner;
  /// Matches the end of an arena's key, because a restore adds a prefix.
  std::string idempotency_key;
  /// Searched from the last to the first.
  std::vector<PartitionId> partition_ids;
  /// Where the search continues in the last of them.
  uint64_t after_arena_id = 0;
};

using CreationCallback = std::function<void(const Result<std::optional<pb::ArenaDescription>>&)>;

/// Calls `callback` once, with the complete arena that an earlier request has created, if any.
void find_created_arena(ArenaRequester& requester, CreationQuery query, CreationCallback callback);

}  // namespace tickarena
