#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>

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
  void handle_disconnection(NodeId node_id, Instant now);
  /// Passes the current capacity to `queue`.
  void update_queue(AdmissionQueue& queue, Instant now);

 private:
  struct Report {
    pb::SimulatorLoad load;
    Instant received_at;
  };

  struct Outage {
    Instant started_at;
    /// Only a simulator's first exit extends `expires_at`, so that a crash loop does not.
    std::set<NodeId> simulator_ids;
    Instant expires_at;
    /// When a simulator was last lost, or an arena last lacked a replica.
    Instant observed_at;
  };

  /// What a simulator's exit frees is needed again for its replicas. So until they are rebuilt,
  /// this keeps `capacity` from having more headroom than before that exit, less what was admitted
  /// since. `queue` is taken to have made `share` of the cluster's admissions.
  void limit_headroom(Capacity& capacity, const AdmissionQueue& queue, double share, Instant now);

  const ClusterClient& cluster_;
  Random random_;
  std::map<NodeId, Report> reports_;
  /// Unchanged during `outage_`.
  std::deque<std::pair<Instant, Capacity>> recent_capacities_;
  /// Set while the replicas of lost simulators may be missing.
  std::optional<Outage> outage_;
};

}  // namespace tickarena
