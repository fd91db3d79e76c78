#include "roles/sequencer/leadership/capacity_tracker.hpp"

#include <deque>
#include <vector>

#include "cluster/sequencer_load.hpp"

namespace tickarena {
namespace {

constexpr Duration kDirectReportLifetime = 1s;

pb::NodeLoad make_idle_load(const pb::NodeLoad& load) {
  pb::NodeLoad idle_load;
  idle_load.set_core_count(load.core_count());
  idle_load.set_throttled_core_count(load.throttled_core_count());
  idle_load.set_cpu_set_id(load.cpu_set_id());
  idle_load.set_memory_limit_mib(load.memory_limit_mib());
  idle_load.set_memory_group_id(load.memory_group_id());
  return idle_load;
}

}  // namespace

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
  queue.set_capacity(capacity, 1.0 / std::max(sequencer_count, 1), random_.draw_fraction(), now);
}

}  // namespace tickarena
