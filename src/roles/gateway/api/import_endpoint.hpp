#pragma once

#include "cluster/auth/usage_limiter.hpp"
#include "roles/gateway/api/api_call.hpp"
#include "roles/gateway/jobs/arena_requester.hpp"

namespace tickarena {

/// Imports experiment files, and reports the progress to clients that ask for it.
class ImportEndpoint {
 public:
  ImportEndpoint(Environment& environment, const ClusterClient& cluster, ArenaRequester& requester)
      : environment_(environment), cluster_(cluster), requester_(requester) {}

  Result<void> import_experiment(const CallPointer& call);

 private:
  Environment& environment_;
  const ClusterClient& cluster_;
  ArenaRequester& requester_;
  UsageLimiter limiter_{{.resource_name = "imports", .capacity = 8, .teacher_max = 2}};
};

}  // namespace tickarena
