#pragma once

#include <map>
#include <vector>

#include "base/ids.hpp"
#include "cluster/outage_history.hpp"
#include "proto/cluster.pb.h"

namespace tickarena {

/// Evicts the nodes whose health is much worse than that of their role's median, and lets them
/// return (journal/slow-nodes.md). Performs no I/O.
class OutlierDetector {
 public:
  /// A node returns after this long without symptoms. Each relapse doubles it.
  static constexpr Duration kReturnDelayMin = 5s;

  /// Continues with the evictions of the previous leader's `map`.
  void adopt_evictions(const pb::ClusterMap& map, Instant now);
  void record_report(NodeId node_id, const pb::HealthReport& report, Instant now);
  /// Counts as an outage unless `node` has announced its stop.
  void record_disconnection(const pb::NodeEntry& node, Instant now);

  /// Returns the time of the next update_evictions(); kNever while no node has symptoms.
  [[nodiscard]] Instant get_deadline() const { return deadline_; }
  /// Returns true if an eviction has changed.
  bool update_evictions(const pb::ClusterMap& map, Instant now);
  /// Leaves the entry of a node without recent evictions unchanged.
  void write_eviction(pb::NodeEntry& node) const;

 private:
  struct NodeHealth {
    pb::HealthReport report;
    Instant reported_at = Instant::min();
    /// The first of the consecutive reports whose suspension_share exceeds the threshold.
    Instant suspended_since = kNever;
    OutageHistory disconnections;
    pb::Eviction eviction;
    Instant outlier_since = kNever;
    /// When a symptom last exceeded its threshold.
    Instant impaired_at = Instant::min();
  };

  struct Symptoms {
    float stall_share = 0;
    float loss_share = 0;
    float outage_count = 0;
  };

  using Nodes = std::vector<const pb::NodeEntry*>;

  /// `nodes` are those of one role that are in service. Returns true after a change.
  bool update_role(const Nodes& nodes, Instant now);
  /// Ends the eviction among `nodes` whose symptoms are oldest, if they ended before `time`.
  bool end_oldest_eviction(const Nodes& nodes, Instant time);
  bool expire_evictions(Instant now);
  [[nodiscard]] Symptoms get_symptoms(const pb::NodeEntry& node, Instant now) const;
  [[nodiscard]] static pb::EvictionReason find_reason(const Symptoms& symptoms,
                                                      const Symptoms& median);

  /// Has only the nodes with recent symptoms or evictions.
  std::map<NodeId, NodeHealth> nodes_;
  Instant deadline_ = kNever;
};

}  // namespace tickarena
