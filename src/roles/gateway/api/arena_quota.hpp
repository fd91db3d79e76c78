#pragma once

#include <map>

#include "roles/gateway/api/api_call.hpp"
#include "roles/gateway/jobs/arena_requester.hpp"

namespace tickarena {

/// Limits how many arenas of one kind a teacher account has, over all partitions.
class ArenaQuota final : private Poller {
 public:
  struct Limit {
    size_t arena_count_max = 0;
    std::function<bool(const pb::ArenaDescription&)> is_counted;
    /// Follows the maximum in the error message.
    std::string_view error_suffix;
    /// At the maximum, the request continues with the error in ApiCall::quota_result.
    bool defers_refusal = false;
  };

  ArenaQuota(Environment& environment, ClusterClient& cluster, ArenaRequester& requester,
             Limit limit)
      : environment_(environment),
        cluster_(cluster),
        requester_(requester),
        limit_(std::move(limit)) {
    environment.add_poller(*this);
  }

  /// Responds with the error, or calls `on_passed` if the caller may have one more such arena.
  /// If that depends on the caller's requests in progress, it waits for their outcome, and
  /// fails with kUnavailable after ArenaRequester::kTimeout.
  void check_quota(const CallPointer& call, const std::function<void()>& on_passed);

 private:
  /// The checked requests of one owner that have no response yet.
  struct OwnerRequests {
    size_t request_count = 0;
    /// The requests that have passed, and those of them that have their response. Both only grow.
    size_t passed_count = 0;
    size_t finished_count = 0;
    /// The checks to repeat once a passed request has its response, or else at their time.
    std::multimap<Instant, std::function<void()>> deferred_checks;
  };

  /// Tells the other gateways of one request, through the leader of `partition_id`.
  struct Reservation {
    PartitionId partition_id;
    pb::ArenaRequest request;
    Instant deadline;
  };

  using CountCallback = std::function<void(Result<size_t> arena_count)>;

  Instant poll() override;

  void count_arenas(const std::string& owner, const CountCallback& callback);
  void decide_request(const CallPointer& call, const std::function<void()>& on_passed,
                      const Reservation& reservation);
  /// Counts the earlier reservations first: one that ends before that has its arena counted.
  void count_usage(
      const std::string& owner, const Reservation& reservation,
      const std::function<void(Result<size_t> arena_count, size_t earlier_count)>& callback);
  void finish_request(const std::string& owner, Reservation reservation, bool has_passed);

  Environment& environment_;
  ClusterClient& cluster_;
  ArenaRequester& requester_;
  Limit limit_;
  std::map<std::string, OwnerRequests> owner_requests_;
};

}  // namespace tickarena
