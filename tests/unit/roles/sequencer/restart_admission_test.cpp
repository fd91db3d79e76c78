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
    create_arenas();
    wake_arenas(0, kArenaCount);
    simulation.run_for(20s);
    ASSERT_THAT(get_replicas().size(), testing::AllOf(testing::Gt(30), testing::Lt(36)));
  }

  void create_arenas() {
    start_cluster();
    for (const auto& [node_id, simulator] : simulators) {
      configure_simulator(*simulator);
    }
    for (int index = 0; index < kArenaCount; ++index) {
      arena_ids_.push_back({create_arena(std::to_string(index)).arena().arena_id()});
    }
  }

  void wake_arenas(size_t begin_index, size_t end_index) {
    for (size_t index = begin_index; index < end_index; ++index) {
      arena_id = arena_ids_.at(index);
      open_session({});
    }
  }

  void stop_simulator(NodeId node_id = kFirstSimulatorId) {
    get_machine(node_id).kill_process();
    simulators.erase(node_id);
  }

  FakeSimulator& start_simulator(NodeId node_id = kFirstSimulatorId) {
    start_node(node_id);
    configure_simulator(*simulators.at(node_id));
    return *simulators.at(node_id);
  }

  /// Returns those of the second simulator.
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

TEST_F(FullMemory, RollingRestartOfOverAMinuteAdmitsNoWaitingArena) {
  const size_t arena_count = get_replicas().size();
  for (const NodeId node_id :
       {kFirstSimulatorId, kFirstSimulatorId.next(), kFirstSimulatorId.next().next()}) {
    stop_simulator(node_id);
    simulation.run_for(25s);
    const auto& replicas = start_simulator(node_id).replicas;
    wait_until([&] { return replicas.size() >= arena_count; });
  }
  simulation.run_for(10s);
  EXPECT_EQ(get_replicas().size(), arena_count);
}

TEST_F(FullMemory, MemoryOfASimulatorThatStaysDownIsUsedAfterHalfAMinute) {
  const size_t arena_count = get_replicas().size();
  stop_simulator();
  simulation.run_for(35s);
  EXPECT_GT(get_replicas().size(), arena_count);
}

TEST_F(FullMemory, RepeatedExitsOfOneSimulatorDoNotExtendTheReservation) {
  const size_t arena_count = get_replicas().size();
  for (int index = 0; index < 2; ++index) {
    stop_simulator();
    simulation.run_for(20s);
    start_simulator();
    simulation.run_for(1s);
  }
  stop_simulator();
  simulation.run_for(25s);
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

// Known issue U32.
TEST_F(FullMemory, LossOfTheControllersLeaderAdmitsNoWaitingArena) {
  const size_t arena_count = get_replicas().size();
  // A simulator sends no direct report to a sequencer that leads none of its replicas.
  for (const auto& [node_id, simulator] : simulators) {
    simulator->direct_load.reset();
  }
  simulation.run_for(3s);
  ASSERT_EQ(get_replicas().size(), arena_count);
  const ClusterClient& cluster = *clusters.at(wait_for_leader());
  clusters.at(cluster.find_leader(kControllerPartitionId).value())
      ->announce_leadership(kControllerPartitionId, {cluster.get_map().term()}, false);
  wait_until([&] { return !cluster.find_leader(kControllerPartitionId); });
  simulation.run_for(3s);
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

/// 33 arenas fit.
class PartlyUsedMemory : public FullMemory {
 protected:
  static constexpr size_t kRunningCount = 24;

  void SetUp() override {
    create_arenas();
    wake_arenas(0, kRunningCount);
    simulation.run_for(20s);
    ASSERT_EQ(get_replicas().size(), kRunningCount);
  }
};

TEST_F(PartlyUsedMemory, OutageAdmitsArenasOnlyUpToTheEarlierHeadroom) {
  stop_simulator();
  wake_arenas(kRunningCount, kArenaCount);
  simulation.run_for(10s);
  EXPECT_GE(get_replicas().size(), kRunningCount + 3);
  start_simulator();
  simulation.run_for(20s);
  EXPECT_THAT(get_replicas().size(), testing::AllOf(testing::Gt(30), testing::Lt(36)));
}

TEST_F(PartlyUsedMemory, ArenaThatEndsDuringAnOutageReturnsItsHeadroom) {
  stop_simulator();
  for (size_t index = kRunningCount; index < kRunningCount + 15; ++index) {
    wake_arenas(index, index + 1);
    simulation.run_for(2s);
    ASSERT_TRUE(get_replicas().contains(arena_id)) << index;
    delete_arena(arena_id);
  }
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

TEST_F(FullCores, AdmissionDuringAnOutageOfAllSimulatorsIsRevocable) {
  start_cluster();
  for (const auto& [node_id, simulator] : simulators) {
    simulator->direct_load.emplace();
  }
  const ArenaId first_id = arena_id;
  const ArenaId second_id{create_arena("second").arena().arena_id()};
  open_session({});
  for (const auto& [node_id, simulator] : simulators) {
    simulator->direct_load->set_is_established(true);
  }
  simulation.run_for(3s);
  for (const auto& [node_id, simulator] : simulators) {
    get_machine(node_id).kill_process();
  }
  simulation.run_for(3s);
  arena_id = second_id;
  open_session({});
  for (const auto& [node_id, simulator] : simulators) {
    start_node(node_id);
    simulator->tick_cost = 15ms;
    simulator->direct_load.emplace();
  }
  const auto& replicas = simulators.at(kFirstSimulatorId)->replicas;
  wait_until([&] { return replicas.contains(second_id); });
  for (const auto& [node_id, simulator] : simulators) {
    simulator->direct_load->set_congestion_duration_ms(2000);
  }
  simulation.run_for(10s);
  EXPECT_TRUE(replicas.contains(first_id));
  EXPECT_FALSE(replicas.contains(second_id));
}

}  // namespace
}  // namespace tickarena
