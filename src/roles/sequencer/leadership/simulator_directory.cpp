#include "roles/sequencer/leadership/simulator_directory.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <tuple>

#include "base/coverage.hpp"
#include "base/limits.hpp"
#include "cluster/cluster_health.hpp"
#include "cluster/eviction.hpp"
#include "cluster/simulator_load.hpp"
#include "roles/sequencer/leadership/replica_monitor.hpp"

namespace tickarena {
namespace {

/// A node is quarantined after this many fences, until it has had none for kQuarantineDuration.
constexpr int kQuarantineDivergenceCount = 3;
constexpr Duration kQuarantineDuration = 10min;
/// The least that a placement counts until it is reported: a light replica from each of the few
/// sequencers that place in one neighborhood at the same time.
constexpr double kPlacementCoreCountMin = 0.008;
/// Added to the utilization of a simulator outside the arena's neighborhood.
constexpr double kDistancePenalty = 0.15;
/// The weight of a report in the moving average.
constexpr double kReportWeight = 0.25;
/// Exceeds the time in which a router opens its link or tunnel to a simulator.
constexpr Duration kRouterLinkTimeout = 3s;
constexpr Duration kRouterReportLifetime = 1s;

/// Bounds the rebuilds that one sequencer's moves cause; a further move waits.
constexpr long kMoveCountMax = 32;
/// The same for the moves to one simulator that can wait, since its rebuilds delay its live ticks.
constexpr long kTargetMoveCountMax = 2;
/// A move for load must gain this share of the source's utilization, which exceeds its noise.
constexpr double kMoveGainShareMin = 0.25;
/// The chance of a move to an idle simulator. It rises with the source's utilization, since an
/// imbalance between nearly idle simulators is not urgent.
constexpr double kMoveProbabilityMin = 0.15;
constexpr double kMoveProbabilityMax = 0.5;
/// A move for zones or hot replicas must leave the target below this utilization.
constexpr double kTargetUtilizationMax = 0.7;

/// A draining router keeps its viewers while no other router can take them.
bool is_serving_router(const pb::ClusterMap& map, const pb::NodeEntry& node) {
  const auto is_successor = [&](const pb::NodeEntry& other) {
    return other.description().role() == pb::NODE_ROLE_ROUTER && other.is_alive() &&
           !other.is_draining() &&
           is_ready_for_handover(map, other, {node.description().node_id()});
  };
  return node.description().role() == pb::NODE_ROLE_ROUTER && node.is_alive() &&
         (!node.is_draining() || std::ranges::none_of(map.nodes(), is_successor));
}

}  // namespace

void SimulatorDirectory::update(Instant now) {
  std::map<NodeId, Simulator> simulators;
  for (const pb::NodeEntry& node : cluster_.get_map().nodes()) {
    if (node.description().role() == pb::NODE_ROLE_SIMULATOR) {
      const NodeId node_id{node.description().node_id()};
      Simulator& simulator = simulators[node_id] = simulators_[node_id];
      simulator.node_id = node_id;
      simulator.zone = node.description().zone();
      if (node.load().cpu_set_id() != 0) {
        simulator.cpu_set_id = node.load().cpu_set_id();
      }
      simulator.core_count = std::max(node.load().core_count(), 1U);
      simulator.used_core_count = node.load().replica_core_count();
      simulator.mean_used_core_count +=
          kReportWeight * (simulator.used_core_count - simulator.mean_used_core_count);
      simulator.minute_used_core_count.add_sample(simulator.used_core_count, now);
      simulator.hot_count = node.load().hot_replica_count();
      // A report may predate a placement, so the estimates decay instead of being reset.
      simulator.unreported_core_count /= 2;
      simulator.unreported_hot_count /= 2;
    }
  }
  simulators_ = std::move(simulators);
  update_reachability(now);
}

void SimulatorDirectory::record_router_links(NodeId router_id, const pb::RouterLinks& links,
                                             Instant now) {
  router_reports_[router_id] = {links, now};
  if (!cluster_.is_map_current()) {
    update_reachability(now);
  }
}

void SimulatorDirectory::update_reachability(Instant now) {
  std::erase_if(router_reports_, [&](const auto& entry) {
    return now - entry.second.received_at > kRouterReportLifetime;
  });
  const bool is_map_current = cluster_.is_map_current();
  router_ids_.clear();
  size_t report_count = 0;
  std::map<NodeId, size_t> unlinked_router_counts;
  for (const pb::NodeEntry& node : cluster_.get_map().nodes()) {
    if (!is_serving_router(cluster_.get_map(), node)) {
      continue;
    }
    router_ids_.push_back({node.description().node_id()});
    const auto report = router_reports_.find(router_ids_.back());
    if (is_map_current || report != router_reports_.end()) {
      ++report_count;
      for (const uint32_t node_id : is_map_current ? node.load().unlinked_node_ids()
                                                   : report->second.links.unlinked_node_ids()) {
        ++unlinked_router_counts[{node_id}];
      }
    }
  }
  // No report shows that a cut has ended.
  if (report_count == 0) {
    return;
  }
  // With a sparse map, only the few routers that need a simulator report it.
  const size_t router_count =
      cluster_.get_map().is_sparse() ? std::min<size_t>(report_count, 2) : report_count;
  unreachable_ids_.clear();
  int linked_count = 0;
  for (auto& [node_id, simulator] : simulators_) {
    const auto count = unlinked_router_counts.find(node_id);
    if (count == unlinked_router_counts.end() || count->second < router_count) {
      simulator.unlinked_at.reset();
      const pb::NodeEntry* node = cluster_.find_node(node_id);
      linked_count += node != nullptr && node->is_alive() ? 1 : 0;
    } else if (!simulator.unlinked_at) {
      simulator.unlinked_at = now;
    } else if (now - *simulator.unlinked_at >= kRouterLinkTimeout) {
      unreachable_ids_.insert(node_id);
    }
  }
  // With fewer linked simulators, no placement delivers frames.
  if (linked_count < kReplicaQuorumSize) {
    unreachable_ids_.clear();
  }
}

bool SimulatorDirectory::is_unreachable(NodeId node_id) const {
  const auto has_direct_link = [&](NodeId peer_id) {
    return network_.is_responsive(peer_id) && !network_.is_relayed(peer_id);
  };
  // Without the controller, only the routers of this node's arenas report the end of a cut. It has
  // also ended if this node can relay between `node_id` and a router.
  return unreachable_ids_.contains(node_id) &&
         (cluster_.find_leader(kControllerPartitionId) || !has_direct_link(node_id) ||
          std::ranges::none_of(router_ids_, has_direct_link));
}

bool SimulatorDirectory::prevents_frames(const Simulator& simulator, const Request& request) const {
  return is_unreachable(simulator.node_id) &&
         std::ranges::any_of(request.occupied_node_ids,
                             [&](NodeId node_id) { return is_unreachable(node_id); });
}

std::vector<NodeId> SimulatorDirectory::get_node_ids() const {
  std::vector<NodeId> node_ids;
  node_ids.reserve(simulators_.size());
  for (const auto& [node_id, simulator] : simulators_) {
    node_ids.push_back(node_id);
  }
  return node_ids;
}

bool SimulatorDirectory::shares_zone(const Simulator& simulator,
                                     std::span<const NodeId> node_ids) const {
  return std::ranges::any_of(node_ids, [&](NodeId node_id) {
    const auto other = simulators_.find(node_id);
    return other != simulators_.end() && other->second.zone == simulator.zone;
  });
}

bool SimulatorDirectory::is_available(const Simulator& simulator, const Request& request) const {
  return std::ranges::count(request.occupied_node_ids, simulator.node_id) == 0 &&
         network_.is_responsive(simulator.node_id);
}

bool SimulatorDirectory::is_evicted(NodeId node_id) const {
  return tickarena::is_evicted(cluster_.find_node(node_id));
}

bool SimulatorDirectory::is_noisy(NodeId node_id) const {
  return tickarena::is_noisy(cluster_.find_node(node_id));
}

bool SimulatorDirectory::is_unreliable(NodeId node_id) const {
  const pb::NodeEntry* node = cluster_.find_node(node_id);
  return node != nullptr && (node->eviction().reason() == pb::EVICTION_REASON_PACKET_LOSS ||
                             node->eviction().reason() == pb::EVICTION_REASON_FLAPPING);
}

bool SimulatorDirectory::adds_second_noisy_replica(const Simulator& simulator,
                                                   const Request& request) const {
  return is_noisy(simulator.node_id) &&
         std::ranges::any_of(request.occupied_node_ids,
                             [&](NodeId node_id) { return is_noisy(node_id); });
}

bool SimulatorDirectory::has_room(const Simulator& simulator, Duration tick_cost) {
  const double limit = kSimulatorUtilizationMax * simulator.core_count;
  return simulator.used_core_count + simulator.unreported_core_count +
             std::min(get_replica_core_count(tick_cost), limit / 2) <=
         limit;
}

std::optional<NodeId> SimulatorDirectory::find_quiet_target(const Request& request,
                                                            NodeId source_id, Instant now) {
  const std::optional<NodeId> node_id = find_simulator(request, now);
  if (!node_id || is_noisy(*node_id)) {
    return std::nullopt;
  }
  const Simulator& target = simulators_.at(*node_id);
  return !prevents_frames(target, request) && has_room(target, request.tick_cost) &&
                 (!shares_zone(target, request.occupied_node_ids) ||
                  shares_zone(simulators_.at(source_id), request.occupied_node_ids))
             ? node_id
             : std::nullopt;
}

bool SimulatorDirectory::has_room_for_rebuild(const Request& request, NodeId lost_id) const {
  const auto lost = simulators_.find(lost_id);
  const uint64_t cpu_set_id = lost == simulators_.end() ? 0 : lost->second.cpu_set_id;
  // Without the controller, no map would show that room has become free.
  return !cluster_.find_leader(kControllerPartitionId) ||
         std::ranges::any_of(simulators_, [&](const auto& entry) {
           const Simulator& simulator = entry.second;
           return is_available(simulator, request) &&
                  ((cpu_set_id != 0 && simulator.cpu_set_id == cpu_set_id) ||
                   has_room(simulator, request.tick_cost));
         });
}

bool SimulatorDirectory::is_excluded(const Simulator& simulator, Instant now) const {
  return (simulator.divergence_count >= kQuarantineDivergenceCount &&
          now < simulator.divergence_expires_at) ||
         is_draining(simulator.node_id);
}

double SimulatorDirectory::get_distance_penalty(const Simulator& simulator,
                                                ArenaId arena_id) const {
  return cluster_.get_neighborhoods(pb::NODE_ROLE_SIMULATOR).has_node(arena_id, simulator.node_id)
             ? 0
             : kDistancePenalty;
}

std::optional<NodeId> SimulatorDirectory::find_simulator(const Request& request, Instant now) {
  std::optional<NodeId> best_node_id;
  std::tuple<bool, bool, bool, bool, bool, bool, double> best_rank;
  for (const auto& [node_id, simulator] : simulators_) {
    const bool is_last_resort = is_excluded(simulator, now);
    if ((is_last_resort && !request.allows_excluded) || !is_available(simulator, request)) {
      continue;
    }
    // For a hot replica, each other hot one counts as a whole core. The random part keeps
    // sequencers from breaking a tie in the same way.
    const double hot_count = simulator.hot_count + simulator.unreported_hot_count;
    const double used_core_count = simulator.used_core_count + simulator.unreported_core_count +
                                   (request.tick_cost >= kHotTickCost ? hot_count : 0) +
                                   get_replica_core_count(request.tick_cost) +
                                   random_.draw_fraction() * kPlacementCoreCountMin / 4;
    const std::tuple rank(
        is_last_resort, node_id == request.avoided_node_id, prevents_frames(simulator, request),
        is_evicted(node_id), shares_zone(simulator, request.occupied_node_ids),
        adds_second_noisy_replica(simulator, request),
        used_core_count / simulator.core_count + get_distance_penalty(simulator, request.arena_id));
    if (!best_node_id || rank < best_rank) {
      best_node_id = node_id;
      best_rank = rank;
    }
  }
  return best_node_id;
}

double SimulatorDirectory::get_move_probability(const Request& request, const Simulator& source,
                                                const Simulator& target) const {
  // The lower estimate for the source and the higher for the target resist both noise and delay.
  const double source_utilization =
      std::min(source.used_core_count, source.mean_used_core_count) / source.core_count;
  const double target_utilization = (std::max(target.used_core_count, target.mean_used_core_count) +
                                     get_replica_core_count(request.tick_cost)) /
                                    target.core_count;
  const bool has_room = target_utilization < kTargetUtilizationMax;

  const bool source_shares_zone = shares_zone(source, request.occupied_node_ids);
  if (shares_zone(target, request.occupied_node_ids) != source_shares_zone) {
    return source_shares_zone && has_room ? kMoveProbabilityMin : 0;
  }
  if (adds_second_noisy_replica(target, request)) {
    return 0;
  }
  const bool is_hot = request.tick_cost >= kHotTickCost;
  const double source_hot_share = std::max(source.hot_count, 1.0) / source.core_count;
  const double target_hot_share =
      (target.hot_count + std::round(target.unreported_hot_count) + 1) / target.core_count;
  if (is_hot && target_hot_share > source_hot_share) {
    return 0;
  }
  if (is_hot && target_hot_share < source_hot_share && source.hot_count > 1 && has_room) {
    return kMoveProbabilityMax * (1 - 1 / source.hot_count);
  }
  const double distance_gain = get_distance_penalty(source, request.arena_id) -
                               get_distance_penalty(target, request.arena_id);
  const double gain = source_utilization + distance_gain - target_utilization -
                      target.unreported_core_count / target.core_count;
  if (gain <= kMoveGainShareMin * source_utilization) {
    return 0;
  }
  // Other tenants inflate a host's costs for seconds, so the last minute must show the gain too.
  const double minute_utilization = source.minute_used_core_count.get_mean() / source.core_count;
  if (source_utilization <= kSimulatorUtilizationMax &&
      minute_utilization + distance_gain -
              target.minute_used_core_count.get_mean() / target.core_count <=
          kMoveGainShareMin * minute_utilization) {
    return 0;
  }
  return std::clamp(source_utilization, kMoveProbabilityMin, kMoveProbabilityMax) * gain /
         std::max(source_utilization, gain);
}

std::optional<NodeId> SimulatorDirectory::draw_move_target(const Request& request, NodeId source_id,
                                                           Instant now) {
  const auto source = simulators_.find(source_id);
  if (source == simulators_.end()) {
    return std::nullopt;
  }
  // Half of the draws stay in the neighborhood, which is a small part of a large cluster.
  const bool stays_near = random_.draw_below(2) == 0;
  const Simulator* target = nullptr;
  uint64_t candidate_count = 0;
  for (const auto& [node_id, simulator] : simulators_) {
    if (node_id != source_id && is_available(simulator, request) && !is_excluded(simulator, now) &&
        !prevents_frames(simulator, request) && !is_evicted(node_id) &&
        (!stays_near || get_distance_penalty(simulator, request.arena_id) == 0) &&
        random_.draw_below(++candidate_count) == 0) {
      target = &simulator;
    }
  }
  // An arena has few candidates only in a small cluster, where all of its peers draw the same one.
  const double share = static_cast<double>(candidate_count) /
                       static_cast<double>(candidate_count + limits::kReplicaCount - 1);
  if (target == nullptr ||
      random_.draw_fraction() >= share * get_move_probability(request, source->second, *target)) {
    return std::nullopt;
  }
  return target->node_id;
}

bool SimulatorDirectory::has_move_slot() const {
  return move_slots_.use_count() <= kMoveCountMax;
}

SimulatorDirectory::MoveSlot SimulatorDirectory::acquire_move_slot(NodeId target_id,
                                                                   bool is_urgent) const {
  const MoveSlot& target_slots = simulators_.at(target_id).move_slots;
  return is_urgent || target_slots.use_count() <= kTargetMoveCountMax
             ? std::make_shared<std::pair<MoveSlot, MoveSlot>>(move_slots_, target_slots)
             : nullptr;
}

void SimulatorDirectory::add_placement(NodeId node_id, Duration tick_cost) {
  Simulator& simulator = simulators_.at(node_id);
  simulator.unreported_core_count +=
      std::max(get_replica_core_count(tick_cost), kPlacementCoreCountMin);
  simulator.unreported_hot_count += tick_cost >= kHotTickCost ? 1 : 0;
}

void SimulatorDirectory::add_divergence(NodeId node_id, Instant now) {
  const auto position = simulators_.find(node_id);
  if (position == simulators_.end()) {
    return;
  }
  Simulator& simulator = position->second;
  if (now >= simulator.divergence_expires_at) {
    simulator.divergence_count = 0;
  }
  simulator.divergence_expires_at = now + kQuarantineDuration;
  if (++simulator.divergence_count == kQuarantineDivergenceCount) {
    record_coverage("sequencer.quarantine");
    spdlog::warn("simulator {} is quarantined after {} divergences", node_id,
                 kQuarantineDivergenceCount);
  }
}

}  // namespace tickarena
