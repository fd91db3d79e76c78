#pragma once

#include <optional>

#include "cluster/cluster_client.hpp"

namespace tickarena {

/// Tells whether students may still be returning from the outage of a router. It belongs to the
/// node, so that a new leader knows of an outage that ended before its term.
class RouterOutageTracker {
 public:
  /// After a new leader or the loss of a router or gateway, students may be reconnecting for this
  /// long. With RosterService::kTimeout and an election, it fits into the time for which a gateway
  /// repeats a request.
  static constexpr Duration kReconnectTimeout = 3500ms;
  /// After the outage of their router, the backoff of clients can delay them for this long.
  static constexpr Duration kRouterReturnTimeout = 8s;

  /// The previous process may have seen an outage until `now`.
  void record_restart(Instant now) {
    return_deadline_ = total_outage_deadline_ = now + kRouterReturnTimeout;
  }
  /// Extends the deadline if students may depend on a router that has no link. Call periodically.
  void check_links(const ClusterClient& cluster, Instant now);

  [[nodiscard]] Instant get_return_deadline() const { return return_deadline_; }
  /// As get_return_deadline(), but only for times at which students had no other router to move to.
  [[nodiscard]] Instant get_total_outage_deadline() const { return total_outage_deadline_; }
  /// Returns the cause of the deadline, or nothing if that is record_restart().
  [[nodiscard]] std::optional<NodeId> get_awaited_router_id() const { return awaited_router_id_; }

 private:
  void await_router(NodeId router_id, Instant deadline);

  Instant return_deadline_{};
  Instant total_outage_deadline_{};
  std::optional<NodeId> awaited_router_id_;
};

}  // namespace tickarena
