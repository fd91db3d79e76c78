#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/moving_average.hpp"
#include "base/random.hpp"
#include "cluster/cluster_client.hpp"
#include "proto/watch.pb.h"

namespace tickarena {

/// The simulators on which this node's partition leaders place replicas, and their loads. Many
/// sequencers decide at once from the same stale loads (journal/replica-placement.md).
class SimulatorDirectory {
 public:
  struct Request {
    ArenaId arena_id;
    /// The arena's computation per tick; 0 if unknown.
    Duration tick_cost{};
    /// The nodes that host the arena's other replicas. They are excluded, and their zones avoided.
    std::span<const NodeId> occupied_node_ids;
    /// Chosen only if no other node is available.
    std::optional<NodeId> avoided_node_id;
    /// Admits quarantined and draining simulators, as a last resort.
    bool allows_excluded = false;
  };

  /// Counts as a move in progress while it exists.
  using MoveSlot = std::shared_ptr<void>;

  SimulatorDirectory(const PeerNetwork& network, const ClusterClient& cluster, uint64_t seed)
      : network_(network), cluster_(cluster), random_(seed) {}

  /// Reads the cluster's current map.
  void update(Instant now);
  /// Such reports replace the routers' entries in a map that is not current.
  void record_router_links(NodeId router_id, const pb::RouterLinks& links, Instant now);
  [[nodiscard]] std::vector<NodeId> get_node_ids() const;
  /// Returns true if a simulator that satisfies `request` has room for the replica that `lost_id`
  /// hosted, or shares that node's cores.
  [[nodiscard]] bool has_room_for_rebuild(const Request& request, NodeId lost_id) const;
  [[nodiscard]] bool is_draining(NodeId node_id) const { return cluster_.is_draining(node_id); }
  /// Returns true if `node_id` is noisy or evicted. Two replicas elsewhere mask its stalls.
  [[nodiscard]] bool is_noisy(NodeId node_id) const;
  /// Returns true if `node_id` is evicted for packet loss or flapping, which its load does not
  /// cause.
  [[nodiscard]] bool is_unreliable(NodeId node_id) const;
  /// Returns a simulator that is not noisy for the replica on `source_id`, if one has room and
  /// keeps the arena's zones.
  [[nodiscard]] std::optional<NodeId> find_quiet_target(const Request& request, NodeId source_id,
                                                        Instant now);
  /// Returns true if the routers report that none reaches `node_id`, while they reach two other
  /// simulators. An arena with two replicas on such nodes delivers no frames.
  [[nodiscard]] bool is_unreachable(NodeId node_id) const;

  /// Returns the least loaded connected simulator that satisfies `request`.
  [[nodiscard]] std::optional<NodeId> find_simulator(const Request& request, Instant now);
  /// Draws a simulator to which the replica on `source_id` should move for balance. The chance of a
  /// result is proportional to the imbalance, so that independent calls do not overshoot together.
  [[nodiscard]] std::optional<NodeId> draw_move_target(const Request& request, NodeId source_id,
                                                       Instant now);
  [[nodiscard]] bool has_move_slot() const;
  /// Requires has_move_slot(). Returns null if the move is not `is_urgent`, and this node has too
  /// many to `target_id` in progress.
  [[nodiscard]] MoveSlot acquire_move_slot(NodeId target_id, bool is_urgent) const;

  /// Counts a new replica on `node_id` until the node's own reports include it.
  void add_placement(NodeId node_id, Duration tick_cost);
  /// Records a fence. Repeated ones quarantine the node.
  void add_divergence(NodeId node_id, Instant now);

 private:
  struct Simulator {
    NodeId node_id;
    std::string zone;
    /// The last reported value.
    uint64_t cpu_set_id = 0;
    double core_count = 1;
    /// The replicas' cores as last reported, and their averages over seconds and over a minute.
    double used_core_count = 0;
    double mean_used_core_count = 0;
    MovingAverage minute_used_core_count;
    double hot_count = 0;
    double unreported_core_count = 0;
    double unreported_hot_count = 0;
    int divergence_count = 0;
    /// When divergence_count returns to 0.
    Instant divergence_expires_at{};
    /// Since when every live router has reported that it has no link to this node.
    std::optional<Instant> unlinked_at;
    /// Each move to this node holds a copy.
    MoveSlot move_slots = std::make_shared<bool>();
  };

  struct RouterReport {
    pb::RouterLinks links;
    Instant received_at;
  };

  void update_reachability(Instant now);
  /// Returns true if `simulator` and one of `request.occupied_node_ids` are both unreachable.
  [[nodiscard]] bool prevents_frames(const Simulator& simulator, const Request& request) const;
  /// Returns true if `simulator` and one of `request.occupied_node_ids` are both noisy.
  [[nodiscard]] bool adds_second_noisy_replica(const Simulator& simulator,
                                               const Request& request) const;
  [[nodiscard]] bool is_evicted(NodeId node_id) const;
  [[nodiscard]] bool is_available(const Simulator& simulator, const Request& request) const;
  [[nodiscard]] static bool has_room(const Simulator& simulator, Duration tick_cost);
  [[nodiscard]] bool is_excluded(const Simulator& simulator, Instant now) const;
  [[nodiscard]] bool shares_zone(const Simulator& simulator,
                                 std::span<const NodeId> node_ids) const;
  /// Returns the utilization that counts against `simulator` for being far from the arena.
  [[nodiscard]] double get_distance_penalty(const Simulator& simulator, ArenaId arena_id) const;
  [[nodiscard]] double get_move_probability(const Request& request, const Simulator& source,
                                            const Simulator& target) const;

  const PeerNetwork& network_;
  const ClusterClient& cluster_;
  Random random_;
  std::map<NodeId, Simulator> simulators_;
  /// The routers whose reports determine `unreachable_ids_`.
  std::vector<NodeId> router_ids_;
  std::map<NodeId, RouterReport> router_reports_;
  std::set<NodeId> unreachable_ids_;
  MoveSlot move_slots_ = std::make_shared<bool>();
};

}  // namespace tickarena
