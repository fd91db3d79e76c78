#include <gmock/gmock.h>

#include <algorithm>

#include "cluster/cluster_health.hpp"
#include "sequencer_fixture.hpp"

namespace tickarena {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

class Placement : public SequencerFixture {
 protected:
  void wake_arenas(int count) {
    for (int index = 0; index < count; ++index) {
      arena_id = {create_arena(std::to_string(++arena_count_)).arena().arena_id()};
      open_session({});
    }
  }

  Result<void> send_node_request(NodeId node_id, pb::NodeAction action) {
    std::optional<Result<void>> result;
    clusters.at(kGatewayId)->send_node_request(node_id, action, [&](Result<void> response) {
      result = std::move(response);
    });
    get_machine(kGatewayId).request_poll();
    wait_until([&] { return result.has_value(); });
    return *result;
  }

  void set_tick_cost(Duration tick_cost) {
    for (const auto& [node_id, simulator] : simulators) {
      simulator->tick_cost = tick_cost;
    }
  }

  const pb::ClusterMap& get_map() { return clusters.at(kGatewayId)->get_map(); }

 private:
  int arena_count_ = 0;
};

TEST_F(Placement, DrainMovesReplicasWithoutHoldingATick) {
  start_cluster(4);
  watch_arena();
  const NodeId node_id{get_status().replicas(0).node_id()};
  const size_t status_count = get_gateway().statuses.size();
  ASSERT_TRUE(send_node_request(node_id, pb::NODE_ACTION_DRAIN));
  EXPECT_NEAR(count_verified_ticks(2s), 120, 2);
  EXPECT_THAT(simulators.at(node_id)->replicas, IsEmpty());
  EXPECT_EQ(count_remaining_work(get_map(), *clusters.at(kGatewayId)->find_node(node_id)), 0);
  for (size_t index = status_count; index < get_gateway().statuses.size(); ++index) {
    EXPECT_THAT(get_gateway().statuses[index].replicas(), SizeIs(3));
    EXPECT_EQ(get_gateway().statuses[index].state(), pb::ARENA_STATE_LIVE);
  }

  EXPECT_THAT(send_node_request(node_id, pb::NODE_ACTION_REMOVE).error().message,
              HasSubstr("stop it first"));
  get_machine(node_id).kill_process();
  simulation.run_for(1s);
  ASSERT_TRUE(send_node_request(node_id, pb::NODE_ACTION_REMOVE));
  EXPECT_EQ(clusters.at(kGatewayId)->find_node(node_id), nullptr);
  EXPECT_THAT(find_cluster_problems(get_map()), IsEmpty());
}

TEST_F(Placement, PredecessorStaysUntilItsSuccessorHasCaughtUp) {
  start_cluster(4);
  watch_arena();
  const NodeId node_id{get_status().replicas(0).node_id()};
  FakeSimulator& spare = *std::ranges::find_if(simulators, [](const auto& entry) {
                            return entry.second->replicas.empty();
                          })->second;
  spare.is_silent = true;
  ASSERT_TRUE(send_node_request(node_id, pb::NODE_ACTION_DRAIN));
  simulation.run_for(3s);
  EXPECT_THAT(spare.replicas, SizeIs(1));
  EXPECT_THAT(simulators.at(node_id)->replicas, SizeIs(1));
  spare.is_silent = false;
  simulation.run_for(1s);
  EXPECT_THAT(simulators.at(node_id)->replicas, IsEmpty());
}

TEST_F(Placement, RequestsThatWouldCostRedundancyAreRefused) {
  start_cluster(3);
  for (const NodeId node_id : {NodeId{1}, kFirstSimulatorId}) {
    EXPECT_THAT(send_node_request(node_id, pb::NODE_ACTION_DRAIN).error().message,
                HasSubstr("add a node first"));
  }
  EXPECT_THAT(send_node_request(kFirstSimulatorId, pb::NODE_ACTION_REMOVE).error().message,
              HasSubstr("drain it first"));
  EXPECT_EQ(send_node_request({99}, pb::NODE_ACTION_DRAIN).error().code, ErrorCode::kNotFound);
}

TEST_F(Placement, NewSimulatorTakesItsShareAndMovesThenStop) {
  start_cluster(3);
  set_tick_cost(200us);
  wake_arenas(40);
  const NodeId new_id{kFirstSimulatorId.value + 3};
  start_node(new_id);
  set_tick_cost(200us);
  simulation.run_for(40s);
  EXPECT_NEAR(simulators.at(new_id)->replicas.size(), 30, 7);
  branches.clear();
  simulation.run_for(10s);
  EXPECT_FALSE(branches.contains("sequencer.move_for_balance"));
}

TEST_F(Placement, NewSimulatorGetsTwoLearnersAtOnceFromASequencer) {
  start_cluster(3);
  set_tick_cost(200us);
  wake_arenas(40);
  const NodeId new_id{kFirstSimulatorId.value + 3};
  start_node(new_id);
  simulators.at(new_id)->is_silent = true;
  simulation.run_for(15s);
  EXPECT_THAT(simulators.at(new_id)->replicas, SizeIs(2));
}

TEST_F(Placement, CostsThatRiseForSecondsMoveNoReplica) {
  start_cluster(4);
  set_tick_cost(200us);
  wake_arenas(24);
  simulation.run_for(20s);
  branches.clear();
  for (const auto& [node_id, simulator] : simulators) {
    simulator->tick_cost = 400us;
    simulation.run_for(4s);
    simulator->tick_cost = 200us;
  }
  EXPECT_FALSE(branches.contains("sequencer.move_for_balance"));
}

TEST_F(Placement, HotArenasThatWokeTogetherMoveApart) {
  start_cluster(6);
  wake_arenas(12);
  simulation.run_for(1s);
  // Two arenas that share a simulator prove to be hot.
  const auto& shared_replicas = simulators.begin()->second->replicas;
  const ArenaId first_id = shared_replicas.begin()->first;
  const ArenaId second_id = shared_replicas.rbegin()->first;
  for (const auto& [node_id, simulator] : simulators) {
    simulator->tick_costs = {{first_id, 3ms}, {second_id, 3ms}};
  }
  wait_until(
      [&] {
        return std::ranges::none_of(simulators, [&](const auto& entry) {
          return entry.second->replicas.contains(first_id) &&
                 entry.second->replicas.contains(second_id);
        });
      },
      3min);
}

TEST_F(Placement, BeyondCapacityAStoredArenaWaitsAndRunningOnesContinue) {
  start_cluster(3);
  const ArenaId stored_id = arena_id;
  wake_arenas(2);
  set_tick_cost(7ms);
  simulation.run_for(2s);
  get_gateway().set_watched(wait_for_leader(), stored_id, true);
  EXPECT_NEAR(count_verified_ticks(2s), 120, 2);
  EXPECT_EQ(get_status().state(), pb::ARENA_STATE_OVERLOADED);
  EXPECT_THAT(get_status().replicas(), IsEmpty());
  set_tick_cost(1ms);
  wait_until([&] { return get_status().state() == pb::ARENA_STATE_LIVE; });
}

TEST_F(Placement, WakeReservesTheCostOfTheLastRun) {
  start_cluster(3);
  const ArenaId stored_id = arena_id;
  set_tick_cost(7ms);
  const auto& session = open_session({});
  simulation.run_for(2s);
  get_gateway().close_session(session);
  wait_until([&] { return inspect_arena().state() == pb::ARENA_STATE_HIBERNATED; }, 2min);
  simulation.run_for(2s);
  wake_arenas(1);
  simulation.run_for(2s);
  arena_id = stored_id;
  get_gateway().set_watched(wait_for_leader(), stored_id, true);
  simulation.run_for(5s);
  EXPECT_EQ(inspect_arena().state(), pb::ARENA_STATE_WAITING);
  set_tick_cost(1ms);
  wait_until([&] { return inspect_arena().state() == pb::ARENA_STATE_LIVE; });
}

TEST_F(Placement, SaturatedLeaderWakesNoArenaForAnEarlierToken) {
  struct LoadInjector : ClusterObserver {
    void add_load(pb::NodeReport& report) override {
      report.mutable_load()->set_main_loop_utilization(utilization);
    }
    float utilization = 0.9F;
  };
  start_cluster(3);
  const NodeId leader_id = wait_for_leader();
  auto& injector = get_machine(leader_id).emplace<LoadInjector>();
  clusters.at(leader_id)->add_observer(injector);
  simulation.run_for(2s);
  get_gateway().set_watched(leader_id, arena_id, true);
  simulation.run_for(2s);
  EXPECT_EQ(get_status().state(), pb::ARENA_STATE_OVERLOADED);
  EXPECT_THAT(get_status().replicas(), IsEmpty());
  injector.utilization = 0;
  wait_until([&] { return get_status().state() == pb::ARENA_STATE_LIVE; });
}

TEST_F(Placement, LeaderThatReachesOneSimulatorHandsOver) {
  start_cluster(3);
  open_session({});
  const NodeId leader_id = wait_for_leader();
  for (const NodeId node_id : {kFirstSimulatorId, kFirstSimulatorId.next()}) {
    const std::string& host = get_machine(node_id).get_host();
    simulation.get_network().set_blocked(host, get_machine(leader_id).get_host(), true);
    simulation.get_network().set_blocked(get_machine(leader_id).get_host(), host, true);
  }
  simulation.run_for(4s);
  EXPECT_NE(wait_for_leader(), leader_id);
  open_session({.epoch = 2});
  EXPECT_NEAR(count_verified_ticks(10s), 600, 2);
}

TEST_F(Placement, SceneThatDoesNotLoadSuspendsTheArena) {
  start_cluster(3);
  for (const auto& [node_id, simulator] : simulators) {
    simulator->fails_scenes = true;
  }
  wake_arenas(1);
  simulation.run_for(1s);
  EXPECT_THAT(inspect_arena().suspension_reason(), HasSubstr("scene does not load: bodies[32]"));
  EXPECT_FALSE(branches.contains("sequencer.quarantine"));
}

TEST_F(Placement, HashThatNoRebuildReproducesSuspendsTheArenaAndBlamesNoSimulator) {
  start_cluster(3);
  watch_arena();
  FakeSimulator::Replica& first = simulators.at(kFirstSimulatorId)->replicas.at(arena_id);
  FakeSimulator::Replica& second = simulators.at(kFirstSimulatorId.next())->replicas.at(arena_id);
  wait_until([&] { return first.get_tick() == second.get_tick(); });
  first.corruption = second.corruption = 1;
  // Rebuilds on one simulator prove nothing: it may be the faulty one.
  simulation.run_for(20s);
  EXPECT_EQ(get_status().state(), pb::ARENA_STATE_LIVE);

  get_machine(kFirstSimulatorId).kill_process();
  start_node(kFirstSimulatorId);
  wait_until([&] { return get_status().state() == pb::ARENA_STATE_SUSPENDED; }, 30s);
  EXPECT_THAT(inspect_arena().suspension_reason(), HasSubstr("did not reproduce the logged hash"));
  EXPECT_FALSE(branches.contains("sequencer.quarantine"));
}

}  // namespace
}  // namespace tickarena
