#include "roles/sequencer/leadership/capacity_tracker.hpp"

#include <algorithm>
#include <cmath>
#include <deque>
#include <vector>

#include "cluster/sequencer_load.hpp"

namespace tickarena {
namespace {

constexpr Duration kDirectReportLifetime = 1s;
/// The loads may show an exit this long before its link closes.
constexpr Duration kCapacityHistoryDuration = 1s;
/// Within this time, the loads show an arena that lacks a replica, or the usage of a rebuilt one.
constexpr Duration kLoadDelay = 3s;
/// Covers a restart, and bounds the wait in a full cluster that has lost a simulator for good.
constexpr Duration kRebuildTimeout = 30s;
/// Bounds that wait while simulators restart in turn without a pause of kLoadDelay.
constexpr Duration kOutageDurationMax = 5min;

pb::NodeLoad make_idle_load(const pb::NodeLoad& load) {
  pb::NodeLoad idle_load;
  idle_load.set_core_count(load.core_count());
  idle_load.set_throttled_core_count(load.throttled_core_count());
  idle_load.set_cpu_set_id(load.cpu_set_id());
  idle_load.set_memory_limit_mib(load.memory_limit_mib());
  idle_load.set_memory_group_id(load.memory_group_id());
  return idle_load;
}

void limit_budget(Budget& budget, const Budget& earlier, double admitted_amount) {
  // Only a present excess takes admissions back, so it is neither hidden nor added.
  if (budget.get_headroom() < 0 || std::isinf(earlier.limit)) {
    return;
  }
  double headroom = std::max(earlier.get_headroom() - admitted_amount, 0.0);
  if (budget.limit > 0) {
    headroom = std::min(headroom, budget.get_headroom());
  }
  // AdmissionQueue counts an arena as at most half of the limit, which is 0 without simulators.
  budget = {.reserved = earlier.limit - headroom, .limit = earlier.limit};
}

}  // namespace

void CapacityTracker::handle_disconnection(NodeId node_id, Instant now) {
  const pb::NodeEntry* node = cluster_.find_node(node_id);
  // In a sparse cluster, a link without replicas also closes when it is no longer needed.
  if (node != nullptr && node->description().role() == pb::NODE_ROLE_SIMULATOR &&
      (!cluster_.get_map().is_sparse() || reports_.contains(node_id))) {
    if (!outage_) {
      outage_ = Outage{.started_at = now};
    }
    if (outage_->simulator_ids.insert(node_id).second) {
      outage_->expires_at =
          std::min(now + kRebuildTimeout, outage_->started_at + kOutageDurationMax);
    }
    outage_->observed_at = now;
  }
}

void CapacityTracker::limit_headroom(Capacity& capacity, const AdmissionQueue& queue, double share,
                                     Instant now) {
  const auto lacks_replicas = [](const pb::PartitionEntry& partition) {
    return partition.load().under_replicated_arena_count() != 0;
  };
  if (outage_ && std::ranges::any_of(cluster_.get_map().partitions(), lacks_replicas)) {
    outage_->observed_at = now;
  }
  if (outage_ && now < std::min(outage_->expires_at, outage_->observed_at + kLoadDelay)) {
    for (const auto& [time, earlier] : recent_capacities_) {
      const auto admitted = queue.compute_load_since(time);
      limit_budget(capacity.cores, earlier.cores, admitted.core_count / share);
      limit_budget(capacity.hot_cores, earlier.hot_cores, admitted.hot_core_count / share);
      limit_budget(capacity.memory_mib, earlier.memory_mib, admitted.memory_mib / share);
      // Keeps admissions revocable, since no load corrects their estimates without simulators.
      capacity.has_established_arenas |= earlier.has_established_arenas;
    }
    return;
  }
  outage_.reset();
  std::erase_if(recent_capacities_,
                [&](const auto& sample) { return now - sample.first > kCapacityHistoryDuration; });
  if (capacity.cores.limit > 0) {
    recent_capacities_.emplace_back(now, capacity);
  }
}

void CapacityTracker::update_queue(AdmissionQueue& queue, Instant now) {
  std::erase_if(reports_, [&](const auto& entry) {
    return now - entry.second.received_at > kDirectReportLifetime;
  });
  const pb::ClusterMap& map = cluster_.get_map();
  const bool is_map_current = cluster_.find_leader(kControllerPartitionId).has_value();
  bool is_closed = is_map_current && !check_memory_capacity(map);
  std::deque<pb::NodeLoad> idle_loads;
  std::vector<LoadedNode> nodes;
  int sequencer_count = 0;
  for (const pb::NodeEntry& node : map.nodes()) {
    LoadedNode& loaded = nodes.emplace_back(LoadedNode{&node, &node.load()});
    if (const auto report = reports_.find({node.description().node_id()});
        report != reports_.end()) {
      loaded = {&node, &report->second.load.node_load(), &report->second.load};
    } else if (!is_map_current) {
      loaded.load = &idle_loads.emplace_back(make_idle_load(node.load()));
    }
    const pb::NodeRole role = node.description().role();
    sequencer_count += node.is_alive() && role == pb::NODE_ROLE_SEQUENCER ? 1 : 0;
    if (node.description().node_id() == cluster_.get_description().node_id()) {
      pb::NodeEntry sequencer = node;
      if (!is_map_current) {
        *sequencer.mutable_load() = *loaded.load;
      }
      is_closed = is_closed || !check_sequencer_capacity(sequencer);
    }
  }
  Capacity capacity = compute_capacity(nodes);
  capacity.is_closed = is_closed;
  const double share = 1.0 / std::max(sequencer_count, 1);
  limit_headroom(capacity, queue, share, now);
  queue.set_capacity(capacity, share, random_.draw_fraction(), now);
}

}  // namespace tickarena
