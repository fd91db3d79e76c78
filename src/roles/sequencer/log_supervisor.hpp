#pragma once

#include "cluster/cluster_client.hpp"
#include "log/consensus/log_host.hpp"

namespace tickarena {

/// Connects a sequencer's log to its place in the cluster: passes on the map's partitions, reports
/// whether the members are ready, and gives up leadership while the node drains or does not reach
/// the nodes that a leader serves.
class LogSupervisor final : private ClusterObserver {
 public:
  LogSupervisor(Environment& environment, ClusterClient& cluster, LogHost& log_host);

 private:
  void on_map_changed() override;
  void on_controller_hosts_changed() override { watch_controller_hosts(); }
  void on_term_end(const pb::TermEnd& term_end) override;
  void add_load(pb::NodeReport& report) override;

  void watch_controller_hosts();
  void add_recovery_plans(pb::NodeReport& report) const;
  void update_penalty();
  /// Returns why this node's member is not ready, or an empty string.
  [[nodiscard]] std::string find_member_problem(const PartitionStatus& status) const;

  Environment& environment_;
  ClusterClient& cluster_;
  LogHost& log_host_;
  /// When the node last reached enough simulators, routers and gateways.
  Instant linked_at_;
  bool is_evicted_ = false;
};

}  // namespace tickarena
