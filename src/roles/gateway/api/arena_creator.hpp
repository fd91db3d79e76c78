#pragma once

#include "cluster/resource_limits.hpp"
#include "roles/gateway/api/arena_quota.hpp"
#include "roles/gateway/api/placement.hpp"
#include "roles/gateway/jobs/creation_lookup.hpp"

namespace tickarena {

/// Returns the highest pb::ClusterMap::initial_partition_count with which a creation with `key`
/// searches `partition_id`, or UINT32_MAX if that count makes no difference.
[[nodiscard]] uint32_t compute_partition_count_max(const pb::ClusterMap& map, std::string_view key,
                                                   PartitionId partition_id);

/// Places new arenas on partitions, within their owners' quota.
class ArenaCreator {
 public:
  ArenaCreator(Environment& environment, ClusterClient& cluster, ArenaRequester& requester)
      : environment_(environment), cluster_(cluster), requester_(requester) {}

  /// Responds with the error, or sets ApiCall::quota_result and calls `on_passed`.
  void check_arena_quota(const CallPointer& call, const std::function<void()>& on_passed) {
    quota_.check_quota(call, on_passed);
  }
  /// Fails with kOverloaded if the cluster lacks the memory for a new arena.
  [[nodiscard]] Result<void> check_capacity() const {
    return check_memory_capacity(cluster_.get_map());
  }
  /// Returns the partition for a new arena.
  Result<PartitionId> select_partition();
  /// Responds with the new arena, or with that of the same idempotency key, unless it returns an
  /// error.
  Result<void> submit_creation(const CallPointer& call, pb::CreateArenaRequest creation);
  /// Responds with the caller's arena of the idempotency key `key`, or with an error. If there is
  /// none, calls `on_new_key`.
  void check_repeated_fork(const CallPointer& call, const std::string& key, Task on_new_key);

 private:
  void find_arena(const CallPointer& call, const std::string& key, CreationCallback callback);
  /// For `partition_count`, see pb::ArenaRequest.
  Result<void> send_creation(const CallPointer& call, PartitionId partition_id,
                             pb::CreateArenaRequest creation, uint32_t partition_count = 0);

  Environment& environment_;
  ClusterClient& cluster_;
  ArenaRequester& requester_;
  ArenaQuota quota_{environment_,
                    cluster_,
                    requester_,
                    {.arena_count_max = 200,
                     .is_counted = [](const pb::ArenaDescription& /*arena*/) { return true; },
                     .error_suffix = "arenas; delete one first",
                     .defers_refusal = true}};
  PartitionSelector partition_selector_{environment_.generate_random()};
};

}  // namespace tickarena
