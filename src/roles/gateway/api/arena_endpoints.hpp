#pragma once

#include "roles/gateway/api/arena_creator.hpp"

namespace tickarena {

/// Creates, lists, inspects, configures and deletes arenas.
class ArenaEndpoints {
 public:
  ArenaEndpoints(Environment& environment, ClusterClient& cluster, ArenaRequester& requester,
                 ArenaCreator& creator)
      : environment_(environment), cluster_(cluster), requester_(requester), creator_(creator) {}

  Result<void> create_arena(const CallPointer& call);
  Result<void> list_arenas(const CallPointer& call);
  Result<void> inspect_arena(const CallPointer& call);
  Result<void> change_settings(const CallPointer& call);
  Result<void> delete_arena(const CallPointer& call);

 private:
  Environment& environment_;
  ClusterClient& cluster_;
  ArenaRequester& requester_;
  ArenaCreator& creator_;
  ArenaQuota running_quota_{
      environment_,
      cluster_,
      requester_,
      {.arena_count_max = 3,
       .is_counted = &pb::ArenaDescription::keeps_running,
       .error_suffix = "arenas that keep running; turn that off for another one first"}};
  size_t creation_count_ = 0;
};

/// Responds with 204 once the leader has applied `request`, which deletes something that existed.
void submit_deletion(ArenaRequester& requester, const CallPointer& call, pb::ArenaRequest request);

}  // namespace tickarena
