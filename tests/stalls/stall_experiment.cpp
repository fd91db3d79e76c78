#include "stall_experiment.hpp"

#include <algorithm>
#include <cmath>

#include "base/assert.hpp"
#include "simulation/formats/command.hpp"

namespace tickarena::dst {
namespace {

/// Random stalls have a Pareto distribution: 1 in 32 exceeds 100 ms.
constexpr Duration kStallDurationMin = 10ms;
constexpr Duration kStallDurationMax = 500ms;
constexpr double kStallDurationShape = 1.5;

ClusterShape make_cluster_shape(const StallOptions& options) {
  ClusterShape shape{.replication_factor = options.replication_factor,
                     .sequencer_count = options.sequencer_count,
                     .simulator_count = 4,
                     .router_count = 4};
  shape.resources.controller_options.partitions_per_sequencer = 1;
  // As with hundreds of arenas.
  shape.resources.simulator_options.deferred_report_replica_count = 0;
  return shape;
}

/// Returns when the first viewer of `arena` saw `tick` or a later one.
Instant find_view_time(const ArenaRecord& arena, Tick tick) {
  const std::vector<UpdateRecord>& updates = arena.viewers.front().updates;
  const auto update = std::ranges::lower_bound(
      updates, tick, {}, [](const UpdateRecord& record) { return record.header.tick; });
  return update == updates.end() ? kNever : update->time;
}

}  // namespace

StallExperiment::StallExperiment(const StallOptions& options)
    : harness_({.seed = options.seed,
                .network_latency = options.network_latency,
                .disk_task_latency = {300us, 1300us}},
               make_cluster_shape(options)),
      stall_random_(mix_bits(options.seed)) {
  TICKARENA_ASSERT(harness_.wait_for_recovery("at the first start"));
  // Every partition has its preferred leader by then.
  harness_.run_for(5s);
  for (uint32_t index = 0; index < options.arena_count; ++index) {
    add_arena(options);
  }
  TICKARENA_ASSERT(harness_.wait_for_clients("before the stalls"));
  harness_.run_for(2s + stall_random_.draw_duration(0s, 50ms));
  harness_.on_step = [this] { count_leader_changes(); };
  harness_.on_branch = [this](std::string_view name) { ++branch_counts[std::string(name)]; };
}

void StallExperiment::add_arena(const StallOptions& options) {
  ArenaRecord& arena = harness_.arenas.emplace_back(ArenaRecord{
      admin_.create_arena(R"({"kind": "field", "bodies": 6, "rovers": 5, "seed": 1})").value()});
  for (uint32_t index = 0; index < options.students_per_arena; ++index) {
    const std::string name = fmt::format("student-{}", harness_.participants.size() + 1);
    const std::string token = harness_.cluster.sign_token(Role::kStudent, arena.arena_id, name);
    harness_.participants
        .emplace_back(harness_.simulation, arena,
                      ParticipantOptions{.name = name,
                                         .join = admin_.join_arena(token).value(),
                                         .commands_per_s = 28.0 - index})
        .start();
    for (const SimulatedNode* router : harness_.cluster.select_nodes(NodeRole::kRouter)) {
      SimulatedNetwork& network = harness_.simulation.get_network();
      network.set_delay(name, router->machine->get_host(), options.client_round_trip_time / 2);
      network.set_delay(router->machine->get_host(), name, options.client_round_trip_time / 2);
    }
  }
}

void StallExperiment::stall_node(const SimulatedNode& node, StallKind kind, Duration duration) {
  Instant& end_time = stall_end_times_[{node.config.node_id, kind}];
  if (harness_.get_time() <= end_time) {
    return;
  }
  end_time = harness_.get_time() + duration;
  SimulatedMachine& machine = *node.machine;
  if (kind == StallKind::kNetwork) {
    harness_.simulation.get_network().stall_host(machine.get_host(), duration);
    return;
  }
  const auto set_stalled = kind == StallKind::kProcess ? &SimulatedMachine::set_paused
                                                       : &SimulatedMachine::set_disk_hung;
  (machine.*set_stalled)(true);
  harness_.simulation.schedule(duration,
                               [&machine, set_stalled] { (machine.*set_stalled)(false); });
}

void StallExperiment::start_random_stalls(const SimulatedNode& node, Duration mean_interval) {
  const auto delay = std::chrono::duration_cast<Duration>(
      mean_interval * -std::log(1 - stall_random_.draw_fraction()));
  harness_.simulation.schedule(delay, [this, &node, mean_interval] {
    const auto duration = std::chrono::duration_cast<Duration>(
        kStallDurationMin / std::pow(1 - stall_random_.draw_fraction(), 1 / kStallDurationShape));
    stall_node(node, static_cast<StallKind>(stall_random_.draw_below(3)),
               std::min(duration, kStallDurationMax));
    start_random_stalls(node, mean_interval);
  });
}

SimulatedNode& StallExperiment::get_leader() {
  SimulatedNode* leader =
      harness_.cluster.find_leader(get_partition_id(harness_.arenas.front().arena_id));
  TICKARENA_ASSERT(leader != nullptr);
  return *leader;
}

std::vector<SimulatedNode*> StallExperiment::get_followers() {
  std::vector<SimulatedNode*> members = harness_.draw_members(harness_.arenas.front());
  std::erase(members, &get_leader());
  return members;
}

void StallExperiment::count_leader_changes() {
  for (const ArenaRecord& arena : harness_.arenas) {
    const PartitionId partition_id = get_partition_id(arena.arena_id);
    if (const SimulatedNode* leader = harness_.cluster.find_leader(partition_id)) {
      const SimulatedNode* previous = std::exchange(leaders_[partition_id], leader);
      leader_change_count_ += previous != nullptr && previous != leader ? 1 : 0;
    }
  }
}

std::vector<Duration> StallExperiment::measure_latencies(Duration duration) {
  const Instant start_time = harness_.get_time();
  harness_.run_for(duration + 1s);
  std::vector<Duration> latencies;
  for (const ArenaRecord& arena : harness_.arenas) {
    for (const CommandRecord& command : arena.commands) {
      if (command.submission_time < start_time ||
          command.submission_time >= start_time + duration || command.target_tick != Tick{} ||
          !world::decode_command(command.payload).and_then(world::validate_command)) {
        continue;
      }
      const Instant view_time = command.acknowledgements.empty()
                                    ? kNever
                                    : find_view_time(arena, command.acknowledgements.front().tick);
      latencies.push_back(view_time == kNever ? Duration::max()
                                              : view_time - command.submission_time);
    }
  }
  std::ranges::sort(latencies);
  return latencies;
}

}  // namespace tickarena::dst
