#pragma once

#include <map>

#include "base/random.hpp"
#include "cluster/cluster_client.hpp"
#include "roles/sequencer/leadership/admission_queue.hpp"

namespace tickarena {

/// Combines the cluster map with the loads that reach a sequencer without the controller: its own,
/// and those of the simulators that host replicas.
class CapacityTracker {
 public:
  explicit CapacityTracker(const ClusterClient& cluster)
      : cluster_(cluster), random_(cluster.get_description().node_id()) {}

  void record_load(NodeId node_id, const pb::SimulatorLoad& load, Instant now) {
    reports_[node_id] = {load, now};
  }
  /// Passes the current capacity to `queue`.
  void update_queue(AdmissionQueue& queue, Instant now);

 private:
  struct Report {
    pb::SimulatorLoad load;
    Instant received_at;
  };

  const ClusterClient& cluster_;
  Random random_;
  std::map<NodeId, Report> reports_;
};

}  // namespace tickarena
