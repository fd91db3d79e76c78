#pragma once

#include "cluster/cluster_client.hpp"
#include "log/consensus/log_host.hpp"

namespace tickarena {

class Router;

/// Starts and cancels the handover of a draining node's work, and ends a graceful stop.
class NodeLifecycle final : private ClusterObserver, private Poller {
 public:
  /// A stop ends after this time even if work remains, which then fails over as after a crash.
  static constexpr Duration kStopTimeout = 30s;

  /// `log_host` and `router` are null on a node of another role.
  NodeLifecycle(Environment& environment, ClusterClient& cluster, LogHost* log_host,
                Router* router);

  /// Calls `on_stopped` once the node's work has moved, or no other node can take it.
  void begin_stop(Task on_stopped);

 private:
  void on_map_changed() override;
  Instant poll() override;

  [[nodiscard]] bool has_work_to_hand_over() const;

  Environment& environment_;
  ClusterClient& cluster_;
  LogHost* log_host_;
  Router* router_;
  bool is_draining_ = false;
  Task on_stopped_;
  Instant stop_deadline_ = kNever;
  /// The process exits then, unless it has work again.
  Instant exit_time_ = kNever;
  Instant next_check_time_ = kNever;
};

}  // namespace tickarena
