#pragma once

#include "cluster/auth/usage_limiter.hpp"
#include "cluster/directory/arena_requester.hpp"
#include "roles/gateway/api/arena_creator.hpp"

namespace tickarena {

/// Imports experiment files, and reports the progress to clients that ask for it.
class ImportEndpoint {
 public:
  ImportEndpoint(Environment& environment, const ClusterClient& cluster,
                 const TokenAuthority& authority, ArenaRequester& requester, ArenaCreator& creator)
      : environment_(environment),
        cluster_(cluster),
        authority_(authority),
        requester_(requester),
        creator_(creator) {}

  Result<void> import_experiment(const CallPointer& call);

 private:
  Environment& environment_;
  const ClusterClient& cluster_;
  const TokenAuthority& authority_;
  ArenaRequester& requester_;
  ArenaCreator& creator_;
  UsageLimiter limiter_{{.resource_name = "imports", .capacity = 8, .teacher_max = 2}};
};

}  // namespace tickarena
