#pragma once

#include <set>

#include "roles/gateway/api/api_call.hpp"
#include "roles/gateway/jobs/arena_requester.hpp"

namespace tickarena {

/// Limits how many arenas of one kind a teacher account has, over all partitions.
class ArenaQuota {
 public:
  struct Limit {
    size_t arena_count_max = 0;
    std::function<bool(const pb::ArenaDescription&)> is_counted;
    /// Follows the maximum in the error message.
    std::string_view error_suffix;
  };

  ArenaQuota(ClusterClient& cluster, ArenaRequester& requester, Limit limit)
      : cluster_(cluster), requester_(requester), limit_(std::move(limit)) {}

  /// Responds with the error, or calls `on_passed` if the caller may have one more such arena.
  void check_quota(const CallPointer& call, const std::function<void()>& on_passed);

 private:
  ClusterClient& cluster_;
  ArenaRequester& requester_;
  Limit limit_;
  /// One element for each checked request that has no response yet.
  std::multiset<std::string> pending_owners_;
};

}  // namespace tickarena
