#include "dst/harness.hpp"

#include <spdlog/spdlog.h>

#include "base/coverage.hpp"
#include "base/limits.hpp"
#include "dst/store_faults.hpp"

namespace tickarena::dst {
namespace {

constexpr Duration kStepInterval = 10ms;

SimulationOptions draw_simulation_options(uint64_t seed) {
  Random random(mix_bits(seed));
  return {.seed = seed,
          .network_latency = {50us, random.draw_duration(100us, 4ms)},
          .disk_task_latency = {100us, random.draw_duration(1ms, 15ms)},
          .compute_task_latency = {20us, random.draw_duration(100us, 3ms)},
          .send_buffer_bytes_max = size_t{1} << random.draw_between(9, 16)};
}

Obstacle add_situation(std::string_view situation, const Obstacle& obstacle) {
  return obstacle ? Obstacle(fmt::format("{}, {}", situation, *obstacle)) : std::nullopt;
}

/// A quarter of the runs have sparse maps. In another quarter, an added node makes them sparse.
ClusterShape select_map_mode(uint64_t seed, bool starts_at_dense_limit, ClusterShape shape) {
  size_t& count_max = shape.resources.controller_options.dense_node_count_max;
  if (const uint64_t mode = starts_at_dense_limit ? 1 : mix_bits(mix_bits(seed) + 1) % 4;
      mode == 0) {
    count_max = 0;
  } else if (mode == 1) {
    count_max =
        shape.sequencer_count + shape.simulator_count + shape.router_count + shape.gateway_count;
  }
  return shape;
}

}  // namespace

Harness::Harness(uint64_t seed, bool needs_small_segments, bool may_force_recovery,
                 bool starts_at_dense_limit)
    : simulation(draw_simulation_options(seed)), cluster(simulation, [&] {
        ClusterShape shape = draw_cluster_shape(random, needs_small_segments);
        draw_object_store(seed, may_force_recovery, shape);
        return select_map_mode(seed, starts_at_dense_limit, shape);
      }()) {
  observe_coverage();
}

Harness::Harness(const SimulationOptions& options, const ClusterShape& shape)
    : simulation(options), cluster(simulation, shape) {
  observe_coverage();
}

void Harness::observe_coverage() {
  set_coverage_observer([this](std::string_view name) {
    spdlog::debug("branch {}", name);
    if (!branches.contains(name)) {
      branches.emplace(name);
      // No fault removes an object, so only the cluster can have lost it.
      if (name == "store.blob_lost") {
        violations.push_back({"saved", "a blob in the object store was reported as lost"});
      }
    }
    if (on_branch) {
      on_branch(name);
    }
  });
}

Harness::~Harness() {
  set_coverage_observer({});
  for (Participant& participant : participants) {
    participant.stop();
  }
}

void Harness::run_step() {
  if (on_step) {
    on_step();
  }
  for (Participant& participant : participants) {
    participant.advance();
  }
  simulation.advance_to(get_time() + kStepInterval);
  disk_damage.release_repaired_disks();
  monitor.check_step(get_time(), arenas);
  if (on_time_advanced) {
    on_time_advanced();
  }
}

void Harness::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool Harness::run_until(const std::function<bool()>& condition, Duration timeout) {
  const Instant deadline = get_time() + timeout;
  while (!condition()) {
    if (get_time() >= deadline) {
      return false;
    }
    run_step();
  }
  return true;
}

bool Harness::wait_until(const std::function<Obstacle()>& find_obstacle, const std::string& checker,
                         Duration timeout) {
  Obstacle obstacle;
  run_until(
      [&] {
        obstacle = find_obstacle();
        return !obstacle;
      },
      timeout);
  if (obstacle) {
    violations.push_back({checker, *obstacle});
  }
  return !obstacle;
}

bool Harness::wait_for_clients(std::string_view situation) {
  const Instant start_time = get_time();
  // A view stays live for this long after its last frame.
  run_for(limits::kStaleAge);
  return wait_until([&] { return add_situation(situation, find_client_obstacle(start_time)); });
}

bool Harness::wait_for_recovery(std::string_view situation) {
  const Instant start_time = get_time() + 100ms;
  return wait_until([&] {
    const Obstacle obstacle = cluster.find_recovery_obstacle();
    return add_situation(situation, obstacle ? obstacle : find_client_obstacle(start_time));
  });
}

Obstacle Harness::find_client_obstacle(Instant start_time) const {
  for (const Participant& participant : participants) {
    if (Obstacle obstacle = participant.find_progress_obstacle(start_time)) {
      return obstacle;
    }
  }
  return std::nullopt;
}

void Harness::crash_node(const SimulatedNode& node) {
  if (random.draw_below(2) == 0) {
    kill_node(node);
    return;
  }
  spdlog::info("FAULT cut the power of {}", node.machine->get_host());
  node.machine->cut_power();
}

void Harness::kill_node(const SimulatedNode& node) {
  spdlog::info("FAULT kill {}", node.machine->get_host());
  node.machine->kill_process();
}

void Harness::set_isolated(const SimulatedMachine& machine, bool is_isolated) {
  spdlog::info("FAULT {} {}", is_isolated ? "isolate" : "reconnect", machine.get_host());
  simulation.get_network().set_isolated(machine.get_host(), is_isolated);
}

void Harness::reset_all_streams(const SimulatedMachine& machine) {
  constexpr int kStreamCountMax = 100;
  for (int count = 0; count < kStreamCountMax; ++count) {
    simulation.get_network().reset_random_stream(machine.get_host());
  }
}

std::vector<SimulatedNode*> Harness::draw_members(const ArenaRecord& arena) {
  std::deque<SimulatedNode>& nodes = cluster.get_nodes();
  const pb::PartitionEntry& partition =
      *nodes.front().node->get_cluster().find_partition(get_partition_id(arena.arena_id));
  std::vector<SimulatedNode*> members;
  for (const uint32_t node_id : partition.desired_node_ids()) {
    members.push_back(&nodes.at(node_id - 1));
  }
  return draw_permutation(random, members);
}

}  // namespace tickarena::dst
