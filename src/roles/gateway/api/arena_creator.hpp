#pragma once

#include <set>

#include "roles/gateway/api/api_call.hpp"
#include "roles/gateway/api/placement.hpp"
#include "roles/gateway/jobs/arena_requester.hpp"

namespace tickarena {

/// Places new arenas on partitions, within their owners' quota.
class ArenaCreator {
 public:
  ArenaCreator(Environment& environment, ClusterClient& cluster, ArenaRequester& requester)
      : environment_(environment), cluster_(cluster), requester_(requester) {}

  /// Responds with the error, or calls `on_passed` if the caller may own one more arena.
  void check_arena_quota(const CallPointer& call, const std::function<void()>& on_passed);
  /// Returns the partition for a new arena.
  Result<PartitionId> select_partition();
  /// Responds with the new arena, unless it returns an error.
  Result<void> submit_creation(const CallPointer& call, pb::CreateArenaRequest creation);

 private:
  Environment& environment_;
  ClusterClient& cluster_;
  ArenaRequester& requester_;
  /// One element for each request of a teacher account that is creating an arena.
  std::multiset<std::string> creating_owners_;
  PartitionSelector partition_selector_{environment_.generate_random()};
};

}  // namespace tickarena
