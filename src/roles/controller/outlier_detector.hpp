#pragma once

#include <array>
#include <map>
#include <vector>

#include "base/ids.hpp"
#include "cluster/outage_history.hpp"
#include "proto/cluster.pb.h"

namespace tickarena {

/// Evicts the nodes whose health is much worse than that of their role's median, and lets them
/// return (journal/slow-nodes.md). Marks the sequencers and simulators that stall most as noisy
/// (journal/control-loops.md). Performs no I/O.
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
  /// Ends the evictions and noisy marks that exceed the limits for the nodes of `map`, as after a
  /// node has left or returned. Returns true after a change.
  bool enforce_limits(const pb::ClusterMap& map);
  /// Leaves the entry of a node unchanged unless that is noisy or has recent evictions.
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
    /// When the node became an outlier in its current series of stalls.
    Instant stalling_since = kNever;
    /// When a symptom last exceeded its threshold.
    Instant impaired_at = Instant::min();
    /// Over about a minute.
    float mean_stall_share = 0;
    /// When the node last met a condition for Eviction.is_noisy.
    Instant noisy_at = Instant::min();
  };

  struct RoleHistory {
    /// The ends of the last two series of stalls that ended by themselves, the older one first.
    std::array<Instant, 2> burst_times{Instant::min(), Instant::min()};
    /// When a sequencer that is not noisy last had no room for another arena.
    Instant saturated_at = Instant::min();
  };

  struct Symptoms {
    float stall_share = 0;
    float loss_share = 0;
    float outage_count = 0;
  };

  using Nodes = std::vector<const pb::NodeEntry*>;

  /// `nodes` are those of one role that are in service. Returns true after a change.
  bool update_role(const Nodes& nodes, bool evicts_for_stalls, RoleHistory& history, Instant now);
  bool update_noisy_nodes(const Nodes& nodes, RoleHistory& history, Instant now);
  /// Clears the marks of the quietest among `nodes` until `count_max` remain. Returns true after a
  /// change.
  bool limit_noisy_nodes(const Nodes& nodes, size_t count_max);
  [[nodiscard]] size_t count_evictions(const Nodes& nodes) const;
  /// Follows the series of stalls of `health`, and records it in `history` if it was short.
  static void track_stalls(NodeHealth& health, bool is_outlier, float stall_share,
                           RoleHistory& history, Instant now);
  /// Ends the eviction among `nodes` whose symptoms are oldest, unless they are newer than
  /// `impaired_at_max`. Returns true if it has ended one.
  bool end_oldest_eviction(const Nodes& nodes, Instant impaired_at_max);
  bool expire_evictions(Instant now);
  [[nodiscard]] Symptoms get_symptoms(const pb::NodeEntry& node, Instant now) const;
  [[nodiscard]] static pb::EvictionReason find_reason(const Symptoms& symptoms,
                                                      const Symptoms& median);

  /// Has only the nodes with recent symptoms or evictions.
  std::map<NodeId, NodeHealth> nodes_;
  std::map<pb::NodeRole, RoleHistory> role_histories_;
  Instant deadline_ = kNever;
  Instant updated_at_{};
};

}  // namespace tickarena
