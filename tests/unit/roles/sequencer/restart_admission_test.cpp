#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "roles/sequencer/leadership/expected_cost.hpp"
#include "sequencer_fixture.hpp"

namespace tickarena {
namespace {

/// Three simulators share a memory limit, for which only some of the arenas are admitted.
class FullMemory : public SequencerFixture {
 protected:
  static constexpr uint32_t kMemoryLimitMib = 15;
  static constexpr int kArenaCount = 60;

  void SetUp() override {
    start_cluster();
    for (const auto& [node_id, simulator] : simulators) {
      configure_simulator(*simulator);
    }
    for (int index = 0; index < kArenaCount; ++index) {
      arena_ids_.push_back({create_arena(std::to_string(index)).arena().arena_id()});
    }
    for (const ArenaId id : arena_ids_) {
      arena_id = id;
      open_session({});
    }
    simulation.run_for(20s);
    ASSERT_THAT(get_replicas().size(), testing::AllOf(testing::Gt(30), testing::Lt(36)));
  }

  void stop_simulator() {
    get_machine(kFirstSimulatorId).kill_process();
    simulators.erase(kFirstSimulatorId);
  }

  FakeSimulator& start_simulator() {
    start_node(kFirstSimulatorId);
    configure_simulator(*simulators.at(kFirstSimulatorId));
    return *simulators.at(kFirstSimulatorId);
  }

  /// Returns those of a simulator that is never stopped.
  const std::map<ArenaId, FakeSimulator::Replica>& get_replicas() {
    return simulators.at(kFirstSimulatorId.next())->replicas;
  }

  void delete_arena(ArenaId id) {
    pb::ArenaRequest request;
    request.mutable_deletion()->set_arena_id(id.value);
    ASSERT_EQ(call_leader(request).error_code(), 0);
  }

 private:
  void configure_simulator(FakeSimulator& simulator) {
    simulator.requests_recent_states = true;
    simulator.direct_load.emplace();
    simulator.add_memory_load = [this](pb::NodeLoad& load) {
      float used_mib = 0;
      for (const auto& [node_id, member] : simulators) {
        used_mib += static_cast<float>(member->replicas.size() * get_expected_memory_kib(0)) / 1024;
      }
      load.set_memory_limit_mib(kMemoryLimitMib);
      load.set_memory_group_id(1000);
      load.set_memory_utilization(used_mib / kMemoryLimitMib);
    };
  }

  std::vector<ArenaId> arena_ids_;
};

TEST_F(FullMemory, RestartOfASimulatorAdmitsNoWaitingArena) {
  const size_t arena_count = get_replicas().size();
  for (const Duration outage_duration : {0s, 2s, 20s}) {
    stop_simulator();
    simulation.run_for(outage_duration);
    start_simulator();
    simulation.run_for(10s);
    EXPECT_EQ(get_replicas().size(), arena_count);
  }
  const ArenaId deleted_id = get_replicas().begin()->first;
  delete_arena(deleted_id);
  wait_until([&] { return !get_replicas().contains(deleted_id); });
  wait_until([&] { return get_replicas().size() == arena_count; });
}

TEST_F(FullMemory, MemoryOfASimulatorThatStaysDownIsUsedAfterAMinute) {
  const size_t arena_count = get_replicas().size();
  stop_simulator();
  simulation.run_for(65s);
  EXPECT_GT(get_replicas().size(), arena_count);
}

TEST_F(FullMemory, SimulatorThatHasReportedNoLimitYetAdmitsNoWaitingArena) {
  const size_t arena_count = get_replicas().size();
  stop_simulator();
  start_simulator().add_memory_load = {};
  simulation.run_for(1500ms);
  EXPECT_EQ(get_replicas().size(), arena_count);
}

// Known issue U32.
TEST_F(FullMemory, ArenasFitAfterAnOutageOfOverAMinute) {
  const size_t arena_count = get_replicas().size();
  stop_simulator();
  simulation.run_for(70s);
  start_simulator();
  simulation.run_for(10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(get_replicas().size(), arena_count), "arena_count");
}

TEST_F(FullMemory, RestartOfASimulatorMakesTheOthersCopyOnlyAFewWorlds) {
  stop_simulator();
  const auto& replicas = start_simulator().replicas;
  simulation.run_for(3s);
  ASSERT_GE(replicas.size(), 30);
  const auto copy_count = std::ranges::count_if(
      replicas, [](const auto& entry) { return entry.second.base_tick.value() != 0; });
  // A tenth of one simulator's memory holds four copies.
  EXPECT_THAT(copy_count, testing::AllOf(testing::Gt(0), testing::Le(4)));
}

// Known issue U33.
TEST_F(FullMemory, ArenasThatEndTogetherCopyOnlyAFewWorldsAtOnce) {
  for (const auto& [node_id, simulator] : simulators) {
    simulator->is_idle = true;
  }
  const size_t arena_count = get_replicas().size();
  get_machine(kGatewayId).kill_process();
  wait_until([&] { return get_replicas().size() < arena_count; });
  simulation.run_for(4s);
  // Each arena hibernates right after its final checkpoint.
  const size_t copy_count = arena_count - get_replicas().size();
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(copy_count, 8), "copy_count");
}

using FullCores = SequencerFixture;

TEST_F(FullCores, RestartOfAllSimulatorsAdmitsNoWaitingArena) {
  start_cluster();
  const auto configure_simulators = [&] {
    for (const auto& [node_id, simulator] : simulators) {
      simulator->tick_cost = 7ms;
      simulator->direct_load.emplace();
    }
  };
  configure_simulators();
  for (int index = 0; index < 6; ++index) {
    arena_id = {create_arena(std::to_string(index)).arena().arena_id()};
    pb::ArenaRequest request;
    request.mutable_change_access()->set_arena_id(arena_id.value);
    request.mutable_change_access()->mutable_change()->set_keeps_running(true);
    call_leader(request);
    simulation.run_for(2s);
  }
  const size_t arena_count = simulators.at(kFirstSimulatorId)->replicas.size();
  ASSERT_EQ(arena_count, 2);
  for (const auto& [node_id, simulator] : simulators) {
    get_machine(node_id).kill_process();
  }
  simulation.run_for(3s);
  for (const auto& [node_id, simulator] : simulators) {
    start_node(node_id);
  }
  configure_simulators();
  simulation.run_for(10s);
  EXPECT_EQ(simulators.at(kFirstSimulatorId)->replicas.size(), arena_count);
}

}  // namespace
}  // namespace tickarena
