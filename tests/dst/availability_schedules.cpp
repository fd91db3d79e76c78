#include "dst/availability_schedules.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/assert.hpp"

namespace tickarena::dst {
namespace {

/// Returns nodes that suffice for progress if they reach each other.
std::set<const SimulatedNode*> draw_connected_nodes(Harness& harness) {
  const ClusterShape& shape = harness.cluster.get_shape();
  const std::map<NodeRole, size_t> counts = {
      {NodeRole::kSequencer, shape.sequencer_count - harness.cluster.get_minority_size()},
      {NodeRole::kSimulator, 2},
      {NodeRole::kRouter, shape.resources.router_options.viewer_capacity == 0 ? 1 : 2},
      {NodeRole::kGateway, 1}};
  std::set<const SimulatedNode*> connected_nodes;
  for (const auto& [role, count] : counts) {
    auto nodes = draw_permutation(harness.random, harness.cluster.select_nodes(role));
    nodes.resize(count);
    connected_nodes.insert(nodes.begin(), nodes.end());
  }
  return connected_nodes;
}

void cut_link(Harness& harness, const SimulatedNode& source, const SimulatedNode& target) {
  spdlog::info("FAULT block {} -> {}", source.machine->get_host(), target.machine->get_host());
  harness.simulation.get_network().set_blocked(source.machine->get_host(),
                                               target.machine->get_host(), true);
}

}  // namespace

void cut_links_between_roles(Harness& harness) {
  Random& random = harness.random;
  const std::set<const SimulatedNode*> connected_nodes = draw_connected_nodes(harness);
  for (int64_t count = random.draw_between(1, 4); count > 0; --count) {
    const auto sources = harness.cluster.select_nodes(draw_element(random, kNodeRoles));
    const auto targets = harness.cluster.select_nodes(draw_element(random, kNodeRoles));
    const bool is_one_way = random.draw_below(4) == 0;
    const double link_fraction = draw_choice(random, {0.5, 1.0});
    for (const SimulatedNode* source : sources) {
      for (const SimulatedNode* target : targets) {
        if (source != target && !connected_nodes.contains(source) &&
            random.draw_fraction() < link_fraction) {
          const bool is_outbound = random.draw_below(2) == 0;
          if (!is_one_way || is_outbound) {
            cut_link(harness, *source, *target);
          }
          if (!is_one_way || !is_outbound) {
            cut_link(harness, *target, *source);
          }
        }
      }
    }
    harness.run_for(random.draw_duration(0s, 500ms));
  }
  // The second check follows the timeouts of the cut links.
  if (harness.wait_for_clients("with links cut")) {
    harness.run_for(random.draw_duration(0s, 4s));
    harness.wait_for_clients("with links cut");
  }
  spdlog::info("FAULT restore all links");
  harness.simulation.get_network().heal();
}

void stop_students_and_router(Harness& harness) {
  /// Exceeds every time for which the leader expects reconnections.
  constexpr Duration kDepartureTime = 15s;
  Harness::kill_node(*harness.cluster.select_nodes(NodeRole::kRouter).back());
  for (Participant& participant : harness.participants) {
    if (participant.get_role() != Role::kTeacher) {
      participant.stop();
    }
  }
  harness.run_for(kDepartureTime);
  const Instant start_time = harness.get_time();
  harness.run_for(5s);
  for (ArenaRecord& arena : harness.arenas) {
    arena.student_absence = {start_time, harness.get_time()};
  }
  harness.cluster.start_all_nodes();
  std::ranges::for_each(harness.participants, &Participant::start);
}

void restart_processes_without_minority(Harness& harness) {
  constexpr Duration kElectionTimeout = 2s;
  Random& random = harness.random;
  SimulatedCluster& cluster = harness.cluster;
  auto nodes = draw_permutation(random, cluster.select_nodes(NodeRole::kSequencer));
  for (size_t count = cluster.get_minority_size(); count > 1; --count) {
    harness.crash_node(*nodes.back());
    nodes.pop_back();
  }
  // Only a node whose host has kept running may return in place of another.
  const bool swaps_stopped_node = random.draw_below(2) == 0;
  SimulatedNode* stopped_node = nodes.back();
  nodes.pop_back();
  swaps_stopped_node ? Harness::kill_node(*stopped_node) : harness.crash_node(*stopped_node);
  for (int64_t count = random.draw_between(1, 2); count > 0 && harness.violations.empty();
       --count) {
    harness.run_for(random.draw_duration(0s, 3s));
    nodes = draw_permutation(random, nodes);
    for (const SimulatedNode* node : nodes) {
      if (node == nodes.front() || random.draw_below(3) == 0) {
        Harness::kill_node(*node);
      }
    }
    if (swaps_stopped_node) {
      std::swap(stopped_node, nodes.front());
    }
    harness.run_for(random.draw_duration(0s, 500ms));
    for (SimulatedNode* node : nodes) {
      cluster.start_node(*node);
    }
    if (harness.wait_until([&] { return cluster.find_leaderless_partition(); }, "restart",
                           kElectionTimeout)) {
      harness.wait_for_clients("after a process restart with a minority down");
    }
  }
  cluster.start_all_nodes();
}

void declare_minority_lost(Harness& harness) {
  Random& random = harness.random;
  SimulatedCluster& cluster = harness.cluster;
  auto survivors = draw_permutation(random, cluster.select_nodes(NodeRole::kSequencer));
  harness.disk_damage.save_image(*survivors[1]);
  harness.set_isolated(*survivors[0]->machine, true);
  harness.run_for(random.draw_duration(0s, 400ms));
  std::vector<SimulatedNode*> lost_nodes;
  std::vector<NodeId> lost_ids;
  for (uint64_t count = 1 + random.draw_below(cluster.get_minority_size()); count > 0; --count) {
    SimulatedNode& node = *lost_nodes.emplace_back(survivors.back());
    survivors.pop_back();
    lost_ids.push_back(node.config.node_id);
    TICKARENA_ASSERT(harness.disk_damage.begin_fault(node));
    harness.set_isolated(*node.machine, true);
  }
  // The operator cannot tell a dead node from one that is cut off and keeps running.
  for (const SimulatedNode& node : cluster.get_nodes()) {
    if (std::ranges::count(lost_nodes, &node) == 0 || random.draw_below(2) == 0) {
      spdlog::info("FAULT cut the power of {}", node.machine->get_host());
      node.machine->cut_power();
    }
  }
  harness.set_isolated(*survivors[0]->machine, false);
  if (harness.disk_damage.begin_fault(*survivors[1])) {
    harness.disk_damage.apply_fault(*survivors[1],
                                    draw_choice(random, {DiskFault::kOldImage, DiskFault::kWipe}));
    harness.disk_damage.end_fault(*survivors[1]);
  }
  cluster.start_all_nodes();
  harness.run_for(random.draw_duration(500ms, 1s));

  const auto declare_and_check = [&]() -> std::optional<std::string> {
    const SimulatedNode& node = *draw_element(random, survivors);
    node.node->find_log_host()->declare_lost(lost_ids, /*is_dry_run=*/false);
    node.machine->request_poll();
    harness.run_for(random.draw_duration(0s, 200ms));
    // An isolated leader can take over a second to resign.
    for (PartitionId id = kControllerPartitionId; id <= cluster.find_last_partition_id();
         id = id.next()) {
      if (std::ranges::count(lost_nodes, cluster.find_leader(id)) > 0) {
        return fmt::format("a lost node leads partition {}", id);
      }
    }
    return cluster.find_leaderless_partition();
  };
  if (harness.wait_until(declare_and_check)) {
    harness.wait_for_clients("after a declared loss");
  }
  for (const SimulatedNode* node : lost_nodes) {
    if (random.draw_below(3) == 0) {
      harness.crash_node(*node);
      harness.disk_damage.apply_fault(*node, DiskFault::kWipe);
    }
    harness.set_isolated(*node->machine, false);
  }
  cluster.start_all_nodes();
  harness.wait_for_recovery("after the return of lost nodes");
  for (const SimulatedNode* node : lost_nodes) {
    harness.disk_damage.end_fault(*node);
  }
}

void crash_simulators_until_suspension(Harness& harness) {
  const std::vector<SimulatedNode*> simulators = harness.cluster.select_nodes(NodeRole::kSimulator);
  harness.on_branch = [&](std::string_view name) {
    for (const SimulatedNode* node : simulators) {
      if (name == "simulator.isolated_run" &&
          node->machine == harness.simulation.get_active_machine()) {
        harness.simulation.schedule(0s, [node] { Harness::kill_node(*node); });
      }
    }
  };
  for (const SimulatedNode* node : simulators) {
    Harness::kill_node(*node);
  }
  harness.run_for(harness.random.draw_duration(50ms, 500ms));
  harness.run_until(
      [&] {
        harness.cluster.start_all_nodes();
        return harness.branches.contains("sequencer.suspension");
      },
      5s);
  harness.on_branch = nullptr;
  // A kill may still be scheduled.
  harness.run_for(1ms);
  harness.cluster.start_all_nodes();
  harness.wait_for_clients("after simulators crashed repeatedly");
}

void isolate_clients_beyond_expiry(Harness& harness) {
  const auto set_isolated = [&](bool is_isolated) {
    for (Participant& participant : harness.participants) {
      harness.set_isolated(participant.get_machine(), is_isolated);
    }
  };
  set_isolated(true);
  harness.run_for(harness.simulation.get_random().draw_duration(2s, 8s));
  set_isolated(false);
}

}  // namespace tickarena::dst
