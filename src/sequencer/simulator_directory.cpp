#include "sequencer/simulator_directory.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>

#include "base/coverage.hpp"

namespace tickarena {
namespace {

/// A node is quarantined after this many fences, until it has had none for kQuarantineDuration.
constexpr int kQuarantineDivergenceCount = 3;
constexpr Duration kQuarantineDuration = 10min;
/// Added per hosted replica, so that idle simulators are filled evenly.
constexpr double kHostedReplicaCoreCount = 0.002;
/// Assumed for a replica whose cost is not measured yet. It is high, so that a surge of placements
/// between two load reports spreads over all simulators.
constexpr double kNewReplicaCoreCount = 0.05;

}  // namespace

void SimulatorDirectory::update(const pb::ClusterMap& map) {
  std::map<NodeId, Simulator> simulators;
  for (const pb::NodeEntry& node : map.nodes()) {
    if (node.description().role() == pb::NODE_ROLE_SIMULATOR) {
      const NodeId node_id{node.description().node_id()};
      Simulator& simulator = simulators[node_id] = simulators_[node_id];
      simulator.zone = node.description().zone();
      simulator.load = node.load();
      // A report may predate a placement, so the estimate decays instead of being reset.
      simulator.unreported_replica_count /= 2;
    }
  }
  simulators_ = std::move(simulators);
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

std::optional<NodeId> SimulatorDirectory::find_simulator(const Constraints& constraints,
                                                         Instant now) const {
  std::optional<NodeId> best_node_id;
  std::tuple<bool, bool, bool, double> best_rank;
  for (const auto& [node_id, simulator] : simulators_) {
    const bool is_quarantined = simulator.divergence_count >= kQuarantineDivergenceCount &&
                                now < simulator.divergence_expires_at;
    if ((is_quarantined && !constraints.allows_quarantined) ||
        std::ranges::count(constraints.occupied_node_ids, node_id) != 0 ||
        !network_.is_connected(node_id)) {
      continue;
    }
    const double used_core_count = simulator.load.busy_core_count() +
                                   simulator.load.replica_count() * kHostedReplicaCoreCount +
                                   simulator.unreported_replica_count * kNewReplicaCoreCount;
    const std::tuple rank(is_quarantined, node_id == constraints.avoided_node_id,
                          shares_zone(simulator, constraints.occupied_node_ids),
                          used_core_count / std::max(simulator.load.core_count(), 1U));
    if (!best_node_id || rank < best_rank) {
      best_node_id = node_id;
      best_rank = rank;
    }
  }
  return best_node_id;
}

void SimulatorDirectory::add_placement(NodeId node_id) {
  simulators_.at(node_id).unreported_replica_count += 1;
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
    mark_branch("sequencer.quarantine");
    spdlog::warn("simulator {} is quarantined after {} divergences", node_id,
                 kQuarantineDivergenceCount);
  }
}

}  // namespace tickarena
