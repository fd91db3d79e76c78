#pragma once

#include "cluster/cluster_client.hpp"

namespace tickarena {

/// Keeps the controller's committed list of hosts in a sequencer's data directory, so that a start
/// with an outdated `cluster.controllers` finds and counts the present hosts.
class ControllerHostsFile final : private ClusterObserver {
 public:
  /// Blocks, and gives the stored list to `cluster`, which must know the directory's history. Peers
  /// supply the list of a damaged file.
  ControllerHostsFile(Environment& environment, ClusterClient& cluster);

 private:
  void on_controller_hosts_changed() override { write_if_outdated(); }
  /// The node is not ready until the list is stored.
  void add_load(pb::NodeReport& report) override;

  [[nodiscard]] bool is_outdated() const;
  void write_if_outdated();

  Environment& environment_;
  ClusterClient& cluster_;
  pb::ControllerHosts stored_list_;
  bool is_writing_ = false;
};

}  // namespace tickarena
