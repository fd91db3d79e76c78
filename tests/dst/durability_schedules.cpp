#include "dst/durability_schedules.hpp"

#include <algorithm>
#include <span>

namespace tickarena::dst {
namespace {

using NodeSpan = std::span<SimulatedNode* const>;

/// Stops `node`, and damages its disk if the budget allows.
void crash_and_damage(Harness& harness, SimulatedNode& node, DiskFault fault) {
  harness.crash_node(node);
  if (harness.disk_damage.begin_fault(node)) {
    harness.disk_damage.apply_fault(node, fault);
    harness.disk_damage.end_fault(node);
  }
}

void start_nodes(Harness& harness, NodeSpan nodes) {
  for (SimulatedNode* node : nodes) {
    harness.cluster.start_node(*node);
  }
}

void set_nodes_isolated(Harness& harness, NodeSpan nodes, bool is_isolated) {
  for (const SimulatedNode* node : nodes) {
    harness.set_isolated(*node->machine, is_isolated);
  }
}

/// Delays the links between `nodes`, and their background tasks, such as the compression of blobs.
void set_delays(Harness& harness, NodeSpan nodes, Duration link_delay, Duration compute_delay_max) {
  for (const SimulatedNode* source : nodes) {
    source->machine->set_compute_delay(harness.random.draw_duration(0s, compute_delay_max));
    for (const SimulatedNode* target : nodes) {
      harness.simulation.get_network().set_delay(source->machine->get_host(),
                                                 target->machine->get_host(), link_delay);
    }
  }
}

}  // namespace

void lose_last_running_members(Harness& harness) {
  Random& random = harness.random;
  const std::vector<SimulatedNode*> members = harness.draw_members(harness.draw_arena());
  const size_t minority_size = harness.cluster.get_minority_size();
  const NodeSpan majority = NodeSpan(members).subspan(minority_size);
  for (const SimulatedNode* node : majority) {
    if (random.draw_below(6) == 0) {
      harness.set_isolated(*node->machine, true);
    } else {
      Harness::kill_node(*node);
    }
    harness.run_for(random.draw_duration(1s, node == majority.back() ? 2s : 5s));
  }
  for (SimulatedNode* node : NodeSpan(members).first(minority_size)) {
    crash_and_damage(harness, *node, DiskFault::kWipe);
  }
  set_nodes_isolated(harness, majority, false);
  start_nodes(harness, members);
}

void lose_leader_during_catch_up(Harness& harness) {
  Random& random = harness.random;
  const ArenaRecord& arena = harness.draw_arena();
  std::vector<SimulatedNode*> members = harness.draw_members(arena);
  const PartitionId partition_id = get_partition_id(arena.arena_id);
  const SimulatedNode* leader = harness.cluster.find_leader(partition_id);
  if (const auto position = std::ranges::find(members, leader); position != members.end()) {
    std::swap(*position, members.back());
  }
  const size_t minority_size = harness.cluster.get_minority_size();
  const NodeSpan lagging_members = NodeSpan(members).first(minority_size);

  set_delays(harness, members, random.draw_duration(0s, 40ms), 400ms);
  set_nodes_isolated(harness, lagging_members, true);
  harness.run_for(random.draw_duration(1s, 6s));
  for (const SimulatedNode* node : NodeSpan(members).subspan(minority_size, minority_size)) {
    harness.crash_node(*node);
  }
  harness.run_for(random.draw_duration(100ms, 500ms));
  set_nodes_isolated(harness, lagging_members, false);
  const auto get_commit_index = [&] {
    return members.back()
        ->find_member_status(partition_id)
        .value_or(PartitionStatus{})
        .commit_index;
  };
  harness.run_until(
      [&, stalled_index = get_commit_index()] { return get_commit_index() > stalled_index; },
      random.draw_duration(0s, 8s));
  harness.run_for(random.draw_duration(0s, draw_choice(random, {200ms, 200ms, 1000ms})));
  crash_and_damage(harness, *members.back(), DiskFault::kWipe);
  set_delays(harness, members, 0s, 0s);
  start_nodes(harness, members);
}

void restart_outdated_majority(Harness& harness) {
  Random& random = harness.random;
  const std::vector<SimulatedNode*> members = harness.draw_members(harness.draw_arena());
  const size_t minority_size = harness.cluster.get_minority_size();
  const NodeSpan lagging_members = NodeSpan(members).first(minority_size);
  const NodeSpan damaged_members = NodeSpan(members).subspan(minority_size, minority_size);
  const bool changes_hosts = random.draw_below(4) == 0;
  if (changes_hosts) {
    for (const SimulatedNode* node : damaged_members) {
      Harness::kill_node(*node);
      harness.disk_damage.move_to_new_host(*node);
    }
    start_nodes(harness, damaged_members);
    harness.run_for(random.draw_duration(0s, draw_choice(random, {100ms, 1000ms})));
  }

  set_nodes_isolated(harness, lagging_members, true);
  harness.run_for(random.draw_duration(0s, 600ms));
  for (const SimulatedNode* node : damaged_members) {
    harness.disk_damage.save_image(*node);
  }
  harness.run_for(random.draw_duration(10ms, draw_choice(random, {50ms, 1500ms})));
  harness.crash_node(*members.back());
  for (SimulatedNode* node : damaged_members) {
    crash_and_damage(
        harness, *node,
        changes_hosts
            ? DiskFault::kFormerHost
            : draw_choice(random, {DiskFault::kOldImage, DiskFault::kOldImage, DiskFault::kWipe,
                                   DiskFault::kCorruptLogFile, DiskFault::kMissingLogFile}));
  }
  for (const SimulatedNode* node : lagging_members) {
    random.draw_below(3) == 0 ? Harness::kill_node(*node)
                              : harness.reset_all_streams(*node->machine);
  }
  start_nodes(harness, NodeSpan(members).first(2 * minority_size));
  set_nodes_isolated(harness, lagging_members, false);
  harness.run_for(random.draw_duration(100ms, 2s));
  // The first start must leave nothing behind that certifies the damaged disk.
  if (random.draw_below(2) == 0) {
    for (const SimulatedNode* node : damaged_members) {
      harness.crash_node(*node);
    }
    start_nodes(harness, damaged_members);
    harness.run_for(random.draw_duration(500ms, 2s));
  }
  start_nodes(harness, members);
}

void damage_members_in_turn(Harness& harness) {
  const DiskFault fault =
      draw_choice(harness.random, {DiskFault::kWipe, DiskFault::kCorruptBlobs,
                                   DiskFault::kMissingBlobs, DiskFault::kCorruptPartitionFiles});
  for (SimulatedNode* node : harness.draw_members(harness.draw_arena())) {
    if (!harness.run_until([&] { return harness.disk_damage.begin_fault(*node); }, 5s)) {
      return;
    }
    crash_and_damage(harness, *node, fault);
    harness.disk_damage.end_fault(*node);
    harness.cluster.start_node(*node);
  }
}

}  // namespace tickarena::dst
