#include "dst/controller_schedules.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "dst/forced_recovery.hpp"

namespace tickarena::dst {
namespace {

using Nodes = std::vector<SimulatedNode*>;

void add_spare_sequencers(Harness& harness, uint32_t spare_count) {
  SimulatedCluster& cluster = harness.cluster;
  while (cluster.select_nodes(NodeRole::kSequencer).size() <
         cluster.get_shape().replication_factor + spare_count) {
    cluster.add_node(NodeRole::kSequencer);
  }
}

/// Sets `*is_accepted` if the controller confirms the request.
void send_request(Harness& harness, NodeId old_id, NodeId new_id,
                  const std::shared_ptr<bool>& is_accepted) {
  const SimulatedNode& gateway =
      *draw_permutation(harness.random, harness.cluster.select_nodes(NodeRole::kGateway)).front();
  if (gateway.is_running() && !gateway.machine->is_paused()) {
    spdlog::info("FAULT replace the controller's host {} by {}", old_id, new_id);
    gateway.node->get_cluster().send_controller_replacement(
        old_id, new_id, [is_accepted](const Result<void>& result) { *is_accepted |= !!result; });
    gateway.machine->request_poll();
  }
}

Obstacle find_replacement_obstacle(SimulatedCluster& cluster, const std::vector<NodeId>& host_ids) {
  const SimulatedNode* leader = cluster.find_leader(kControllerPartitionId);
  if (leader == nullptr ||
      leader->find_member_status(kControllerPartitionId)->voter_ids != host_ids) {
    return fmt::format("the controller lacks a leader with the voters [{}]",
                       fmt::join(host_ids, ", "));
  }
  for (const SimulatedNode& node : cluster.get_nodes()) {
    if (node.is_running() && !std::ranges::equal(node.node->get_cluster().get_controllers(),
                                                 host_ids, {}, &ControllerAddress::node_id)) {
      return fmt::format("{} lacks the controller's hosts [{}]", node.machine->get_host(),
                         fmt::join(host_ids, ", "));
    }
  }
  return std::nullopt;
}

/// Starts all nodes afterwards if a recovery needs the answer of the replaced host.
void inject_fault(Harness& harness, SimulatedNode& old_node, SimulatedNode& new_node) {
  SimulatedCluster& cluster = harness.cluster;
  const Nodes sequencers =
      draw_permutation(harness.random, cluster.select_nodes(NodeRole::kSequencer));
  SimulatedNode* node = draw_choice(
      harness.random, {&new_node, sequencers.front(), cluster.find_leader(kControllerPartitionId)});
  node = node != nullptr ? node : &new_node;
  const uint64_t fault_index = harness.random.draw_below(4);
  if (fault_index == 0) {
    for (const SimulatedNode& other : cluster.get_nodes()) {
      harness.crash_node(other);
    }
  } else if (fault_index == 1 && harness.disk_damage.begin_fault(*node)) {
    harness.crash_node(*node);
    harness.disk_damage.apply_fault(
        *node, draw_choice(harness.random, {DiskFault::kWipe, DiskFault::kOldImage}));
    harness.disk_damage.end_fault(*node);
  } else {
    fault_index == 2 ? Harness::kill_node(*node) : harness.set_isolated(*node->machine, true);
  }
  harness.run_for(harness.random.draw_duration(0s, 2s));
  harness.set_isolated(*node->machine, false);
  if (fault_index <= 1) {
    cluster.start_all_nodes();
  } else if (node != &old_node) {
    cluster.start_node(*node);
  }
}

}  // namespace

void replace_controller_hosts(Harness& harness) {
  Random& random = harness.random;
  SimulatedCluster& cluster = harness.cluster;
  add_spare_sequencers(harness, static_cast<uint32_t>(random.draw_between(1, 3)));
  std::vector<NodeId> host_ids;
  for (const ControllerConfig& host : cluster.get_nodes().front().config.cluster.controllers) {
    host_ids.push_back(host.node_id);
  }
  for (int64_t count = random.draw_between(1, 3);
       count > 0 && harness.wait_for_recovery("before a replacement"); --count) {
    const Nodes nodes = draw_permutation(random, cluster.select_nodes(NodeRole::kSequencer));
    const auto is_host = [&](const SimulatedNode* node) {
      return std::ranges::count(host_ids, node->config.node_id) > 0;
    };
    SimulatedNode& old_node = **std::ranges::find_if(nodes, is_host);
    SimulatedNode& new_node = **std::find_if_not(nodes.rbegin(), nodes.rend(), is_host);
    std::ranges::replace(host_ids, old_node.config.node_id, new_node.config.node_id);
    std::ranges::sort(host_ids);
    if (random.draw_below(3) != 0) {
      harness.crash_node(old_node);
      harness.run_for(random.draw_duration(0s, 2s));
    }
    const auto is_accepted = std::make_shared<bool>(false);
    send_request(harness, old_node.config.node_id, new_node.config.node_id, is_accepted);
    harness.run_for(random.draw_duration(0s, draw_choice(random, {30ms, 200ms, 1500ms})));
    inject_fault(harness, old_node, new_node);
    for (int attempt = 0; attempt < 30 && !harness.run_until([&] { return *is_accepted; }, 1s);
         ++attempt) {
      send_request(harness, old_node.config.node_id, new_node.config.node_id, is_accepted);
    }
    if (!harness.wait_until([&] { return find_replacement_obstacle(cluster, host_ids); })) {
      return;
    }
    cluster.start_all_nodes();
  }
}

void request_controller_replacements(Harness& harness) {
  add_spare_sequencers(harness, 2);
  for (int count = 0; count < 30; ++count) {
    harness.run_for(harness.random.draw_duration(0s, draw_choice(harness.random, {20ms, 600ms})));
    const Nodes nodes =
        draw_permutation(harness.random, harness.cluster.select_nodes(NodeRole::kSequencer));
    send_request(harness, nodes[0]->config.node_id, nodes[1]->config.node_id,
                 std::make_shared<bool>());
  }
}

void force_recovery_after_replacement(Harness& harness) {
  replace_controller_hosts(harness);
  if (harness.violations.empty() && harness.wait_for_recovery("after the replacements")) {
    force_recovery_of_lagging_survivor(harness);
  }
}

}  // namespace tickarena::dst
