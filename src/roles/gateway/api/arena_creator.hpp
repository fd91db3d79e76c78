#pragma once

#include "cluster/directory/directory_client.hpp"
#include "cluster/resource_limits.hpp"
#include "proto/partition.pb.h"
#include "roles/gateway/api/api_call.hpp"
#include "roles/gateway/api/owner_quotas.hpp"
#include "roles/gateway/api/placement.hpp"

namespace tickarena {

/// Places new arenas on partitions, once per idempotency key and within their owners' quota.
class ArenaCreator {
 public:
  ArenaCreator(Environment& environment, ClusterClient& cluster, const TokenAuthority& authority,
               DirectoryClient& directory, OwnerQuotas quotas)
      : environment_(environment),
        cluster_(cluster),
        authority_(authority),
        directory_(directory),
        quotas_(quotas) {}

  /// Fails with kOverloaded if the cluster lacks the memory for a new arena.
  [[nodiscard]] Result<void> check_capacity() const {
    return cluster_.find_leader(kControllerPartitionId) ? check_memory_capacity(cluster_.get_map())
                                                        : Result<void>();
  }
  /// Responds with the new arena, with that of the same idempotency key, or with an error.
  void submit_creation(const CallPointer& call, pb::CreateArenaRequest request);
  /// Calls `callback` with the arena for the import's `record`. That may be an earlier import's,
  /// finished or not.
  void begin_import(const TokenClaims& caller, const pb::ArenaRecord& record,
                    ResultCallback<pb::ArenaDescription> callback);

 private:
  struct Creation {
    TokenClaims caller;
    std::string idempotency_key;
    pb::ArenaRequest request;
    ResultCallback<pb::ArenaDescription> callback;
    int lookup_count = 0;
  };
  using CreationPointer = std::shared_ptr<Creation>;

  /// The steps of a creation, in order.
  void look_up_key(const CreationPointer& creation);
  void issue_ticket(const CreationPointer& creation);
  void reserve_id(const CreationPointer& creation, const pb::Ticket& ticket);
  void create_arena(const CreationPointer& creation, const pb::Ticket& ticket);

  Result<PartitionId> select_partition(const TokenClaims& caller);

  Environment& environment_;
  ClusterClient& cluster_;
  const TokenAuthority& authority_;
  DirectoryClient& directory_;
  OwnerQuotas quotas_;
  PartitionSelector partition_selector_{environment_.generate_random()};
};

}  // namespace tickarena
