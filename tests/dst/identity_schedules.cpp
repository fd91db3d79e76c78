#include "dst/identity_schedules.hpp"

#include <algorithm>

#include "dst/admin_client.hpp"

namespace tickarena::dst {
namespace {

const pb::ClusterMap& get_cluster_map(Harness& harness) {
  return harness.cluster.select_nodes(NodeRole::kGateway).front()->node->get_cluster().get_map();
}

void replace_disk(Harness& harness, SimulatedNode& node, DiskFault fault) {
  harness.crash_node(node);
  harness.disk_damage.apply_fault(node, fault);
  harness.cluster.start_node(node);
}

void set_drained(Harness& harness, AdminClient& admin, const std::vector<SimulatedNode*>& nodes,
                 bool is_drained) {
  for (const SimulatedNode* node : nodes) {
    if (const auto response =
            admin.call_api(is_drained ? "POST" : "DELETE",
                           fmt::format("/v1/nodes/{}/drain", node->config.node_id));
        !response) {
      harness.violations.push_back({"progress", response.error().message});
    }
  }
}

}  // namespace

void start_on_foreign_disk(Harness& harness) {
  const std::vector<SimulatedNode*> members = harness.draw_members(harness.draw_arena());
  if (harness.random.draw_below(2) == 0) {
    for (const SimulatedNode* node : harness.cluster.select_nodes(NodeRole::kSequencer)) {
      harness.crash_node(*node);
    }
  }
  replace_disk(harness, *members[0], DiskFault::kForeignImage);
  if (harness.cluster.get_minority_size() > 1) {
    replace_disk(harness, *members[1], DiskFault::kWipe);
  }
  harness.run_for(harness.random.draw_duration(0s, 1s));
  harness.cluster.start_all_nodes();
  harness.run_for(harness.random.draw_duration(0s, 2s));
  harness.wait_for_clients("with a foreign disk");
  replace_disk(harness, *members[0], DiskFault::kWipe);
}

void erase_former_members(Harness& harness) {
  SimulatedCluster& cluster = harness.cluster;
  AdminClient admin(harness, "operator");
  const std::vector<SimulatedNode*> former_nodes = cluster.select_nodes(NodeRole::kSequencer);
  std::vector<SimulatedNode*> new_nodes;
  while (new_nodes.size() < cluster.get_shape().replication_factor) {
    new_nodes.push_back(&cluster.add_node(NodeRole::kSequencer));
  }
  if (!harness.wait_for_recovery("with added sequencers")) {
    return;
  }
  set_drained(harness, admin, former_nodes, true);
  const bool are_drained = harness.wait_until([&]() -> Obstacle {
    const bool has_member = std::ranges::any_of(former_nodes, [](const SimulatedNode* node) {
      return node->node->get_cluster().get_load().member_count() > 0;
    });
    return has_member ? "a drained sequencer keeps a member" : cluster.find_recovery_obstacle();
  });
  if (!are_drained) {
    return;
  }
  // Lets every member store that the former voter sets have ended.
  harness.run_for(1s);
  for (const SimulatedNode* node : new_nodes) {
    harness.crash_node(*node);
  }
  for (SimulatedNode* node : former_nodes) {
    replace_disk(harness, *node, DiskFault::kWipe);
    harness.wait_until([&] {
      const auto status = node->find_member_status(kControllerPartitionId);
      return !status || status->is_healthy ? Obstacle() : status->problem;
    });
    harness.disk_damage.save_image(*node);
  }
  set_drained(harness, admin, former_nodes, false);
  harness.run_for(cluster.get_shape().resources.controller_options.replacement_delay + 5s);
  cluster.start_all_nodes();
}

void add_failing_sequencer(Harness& harness) {
  SimulatedNode& node = harness.cluster.add_node(NodeRole::kSequencer);
  if (harness.random.draw_below(3) == 0) {
    node.machine->get_disk().set_full(true);
  } else {
    harness.run_for(harness.random.draw_duration(0s, 200ms));
    harness.crash_node(node);
  }
  harness.run_for(1s);
  harness.wait_until([&]() -> Obstacle {
    return get_cluster_map(harness).pending_partitions().empty()
               ? harness.cluster.find_leaderless_partition()
               : "partitions stay pending after an added sequencer has failed";
  });
  node.machine->get_disk().set_full(false);
  harness.cluster.start_node(node);
}

}  // namespace tickarena::dst
