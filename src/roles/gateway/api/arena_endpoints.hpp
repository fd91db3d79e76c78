#pragma once

#include "roles/gateway/api/arena_creator.hpp"
#include "roles/gateway/api/controller_requester.hpp"

namespace tickarena {

/// Creates, lists, inspects, configures and deletes arenas.
class ArenaEndpoints {
 public:
  ArenaEndpoints(Environment& environment, ClusterClient& cluster, ArenaRequester& requester,
                 DirectoryClient& directory, ControllerRequester& controller, ArenaCreator& creator,
                 OwnerQuotas quotas)
      : environment_(environment),
        cluster_(cluster),
        requester_(requester),
        directory_(directory),
        controller_(controller),
        creator_(creator),
        quotas_(quotas) {}

  Result<void> create_arena(const CallPointer& call);
  Result<void> list_arenas(const CallPointer& call);
  Result<void> inspect_arena(const CallPointer& call);
  Result<void> change_settings(const CallPointer& call);
  Result<void> delete_arena(const CallPointer& call);

 private:
  void parse_next_large_creation();
  /// Compiles the scene in the background, and submits the creation.
  void parse_creation(const CallPointer& call, Task on_parsed);
  /// Lists from the index of the owner's home partition.
  void list_owned_arenas(const CallPointer& call, const pb::ListArenasRequest& list);
  /// Lists from all partitions.
  void enumerate_arenas(const CallPointer& call, const pb::ListArenasRequest& list);

  Environment& environment_;
  ClusterClient& cluster_;
  ArenaRequester& requester_;
  DirectoryClient& directory_;
  ControllerRequester& controller_;
  ArenaCreator& creator_;
  OwnerQuotas quotas_;
  UsageLimiter creation_limiter_{
      {.resource_name = "creations", .capacity = 512, .teacher_max = 256}};
  /// By the size of the body. The shares of request bodies bound their number.
  std::multimap<size_t, CallPointer> large_creations_;
  bool is_parsing_large_creation_ = false;
};

/// Responds with 204 once the leader has applied `request`, which deletes something that existed.
void submit_deletion(ArenaRequester& requester, const CallPointer& call, pb::ArenaRequest request);

}  // namespace tickarena
