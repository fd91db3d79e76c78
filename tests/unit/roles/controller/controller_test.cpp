#include "roles/controller/controller.hpp"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/random.hpp"
#include "cluster/cluster_health.hpp"
#include "proto/controller.pb.h"
#include "roles/sequencer/log_supervisor.hpp"
#include "support/simulation.hpp"

namespace tickarena {
namespace {

/// Stands in for the arena partitions, which get no entries here.
class EmptyStateMachine final : public StateMachineProvider, private StateMachine {
  StateMachine& create_state_machine(PartitionId /*partition_id*/) override { return *this; }
  void remove_state_machine(PartitionId /*partition_id*/) override {}
  void apply_entry(const CommittedEntry& /*entry*/) override {}
  void on_leadership_gained(Term /*term*/) override {}
  void on_leadership_lost() override {}
  void save_snapshot(SnapshotCallback callback) override { callback(Bytes()); }
  Result<void> load_snapshot(ByteView /*snapshot*/) override { return {}; }
};

/// Keeps a leader in office while its links are cut.
class PenaltyRemover final : private ClusterObserver {
 public:
  PenaltyRemover(ClusterClient& cluster, LogHost& log_host) : log_host_(log_host) {
    cluster.add_observer(*this);
  }

 private:
  void add_load(pb::NodeReport& /*report*/) override {
    log_host_.set_leadership_penalty(LeadershipPenalty::kNone);
  }

  LogHost& log_host_;
};

/// Nodes 1 to 3 host the controller, node 4 is a spare sequencer, 5 a simulator and 6 a router.
class ControllerTest : public testing::Test {
 protected:
  struct TestNode {
    SimulatedMachine* machine = nullptr;
    PeerNetwork* network = nullptr;
    ClusterClient* cluster = nullptr;
    LogHost* log_host = nullptr;
  };

  void SetUp() override {
    for (uint32_t id = 1; id <= 6; ++id) {
      nodes[id].machine = &simulation.add_machine(std::to_string(id));
      start_node(id);
    }
    simulation.run_for(5s);
  }

  void start_node(uint32_t id, std::optional<pb::NodeRole> role = {}) {
    TestNode& node = nodes[id];
    Environment& environment = node.machine->start_process();
    pb::NodeDescription description;
    description.set_node_id(id);
    description.set_role(id <= 4   ? pb::NODE_ROLE_SEQUENCER
                         : id == 5 ? pb::NODE_ROLE_SIMULATOR
                                   : pb::NODE_ROLE_ROUTER);
    description.set_role(role.value_or(description.role()));
    description.set_zone(std::to_string(id));
    description.set_peer_address(std::to_string(id) + ":1");
    node.network = &node.machine->emplace<PeerNetwork>(environment, NodeId{id}, "test");
    ASSERT_TRUE(node.network->listen(description.peer_address()));
    node.cluster = &node.machine->emplace<ClusterClient>(
        environment, *node.network, description,
        std::vector<ControllerAddress>{{{1}, "1:1"}, {{2}, "2:1"}, {{3}, "3:1"}});
    if (description.role() == pb::NODE_ROLE_SEQUENCER) {
      node.log_host = &node.machine->adopt(LogHost::open(environment, *node.network).value());
      node.log_host->add_provider({1}, {kPartitionIdLimit - 1},
                                  node.machine->emplace<EmptyStateMachine>());
      node.machine->emplace<LogSupervisor>(environment, *node.cluster, *node.log_host);
      node.machine->emplace<PenaltyRemover>(*node.cluster, *node.log_host);
    }
    if (id <= 3) {
      node.machine->emplace<Controller>(environment, *node.network, *node.cluster, *node.log_host);
    }
  }

  const ClusterClient& get_router_view() { return *nodes[6].cluster; }

  int count_memberships(uint32_t id) {
    return std::ranges::count_if(get_router_view().get_map().partitions(), [&](const auto& entry) {
      return std::ranges::count(entry.desired_node_ids(), id) == 1;
    });
  }

  Simulation simulation;
  std::map<uint32_t, TestNode> nodes;
};

TEST_F(ControllerTest, RecordOfAnUnknownVersionStopsTheControllerAndIsKeptAcrossARestart) {
  pb::ControllerUpdate update;
  update.set_format_version(5);
  const NodeId leader_id = get_router_view().find_leader(kControllerPartitionId).value();
  ASSERT_TRUE(
      nodes[leader_id.value].log_host->propose(kControllerPartitionId, update.SerializeAsString()));
  simulation.run_for(5s);
  EXPECT_FALSE(get_router_view().find_leader(kControllerPartitionId));
  for (uint32_t id = 1; id <= 3; ++id) {
    nodes[id].machine->kill_process();
    start_node(id);
  }
  simulation.run_for(5s);
  EXPECT_FALSE(get_router_view().find_leader(kControllerPartitionId));
  EXPECT_FALSE(get_router_view().get_map().partitions().empty());
}

TEST_F(ControllerTest, AddedSequencerGetsFurtherPartitions) {
  nodes[7].machine = &simulation.add_machine("7");
  start_node(7, pb::NODE_ROLE_SEQUENCER);
  simulation.run_for(5s);
  ASSERT_EQ(get_router_view().get_map().partitions_size(), 20);
}

TEST_F(ControllerTest, ErraticCommandRatesMoveNoPartition) {
  struct RateInjector : ClusterObserver {
    void add_load(pb::NodeReport& report) override {
      for (uint32_t partition_id = 1; partition_id <= 16; ++partition_id) {
        pb::PartitionLoad& load = *report.add_partition_loads();
        load.set_partition_id(partition_id);
        load.set_commands_per_s(random.draw_below(4) == 0 ? 20'000 : 0);
      }
    }
    Random random{1};
  };
  const auto list_members = [&] {
    std::vector<uint32_t> node_ids;
    for (const pb::PartitionEntry& partition : get_router_view().get_map().partitions()) {
      std::ranges::copy(partition.desired_node_ids(), std::back_inserter(node_ids));
    }
    return node_ids;
  };
  nodes[4].cluster->add_observer(nodes[4].machine->emplace<RateInjector>());
  simulation.run_for(1min);
  const std::vector<uint32_t> node_ids = list_members();
  for (int second = 0; second < 60; ++second) {
    simulation.run_for(1s);
    ASSERT_EQ(list_members(), node_ids) << "second=" << second;
  }
}

TEST_F(ControllerTest, RegisteredNodeCannotChangeItsRole) {
  nodes[5].machine->kill_process();
  start_node(5, pb::NODE_ROLE_GATEWAY);
  simulation.run_for(5s);
  const pb::NodeEntry& node = *get_router_view().find_node({5});
  EXPECT_EQ(node.description().role(), pb::NODE_ROLE_SIMULATOR);
  EXPECT_FALSE(node.is_alive());
  EXPECT_NE(nodes[5].cluster->get_load().problem().find("another role"), std::string::npos);
}

TEST_F(ControllerTest, NodesRegisterAndOpenTheLinksOfTheirRole) {
  EXPECT_EQ(get_router_view().get_map().nodes_size(), 6);
  EXPECT_EQ(get_router_view().get_map().partitions_size(), 16);
  EXPECT_EQ(nodes[6].network->get_connected_nodes().size(), 5);
  EXPECT_EQ(nodes[4].network->get_connected_nodes().size(), 5);
}

TEST_F(ControllerTest, OnlyALeaderWithAQuorumDeniesAPartition) {
  const uint32_t leader_id = get_router_view().find_leader(kControllerPartitionId).value().value;
  const auto query_partition = [&](PartitionId partition_id) {
    std::optional<ErrorCode> code;
    nodes[leader_id].cluster->explain_unknown_partition(
        partition_id, "absent", [&](const auto& error) { code = error.value().code; });
    simulation.run_for(4s);
    return code;
  };
  EXPECT_EQ(query_partition({1}), ErrorCode::kUnavailable);
  EXPECT_EQ(query_partition({99}), ErrorCode::kNotFound);
  simulation.get_network().set_isolated(std::to_string(leader_id), true);
  EXPECT_EQ(query_partition({99}), ErrorCode::kUnavailable);
}

TEST_F(ControllerTest, LostLeaderIsReplacedAfterTheDelay) {
  const NodeId leader_id = get_router_view().find_leader(kControllerPartitionId).value();
  nodes[leader_id.value].machine->cut_power();
  simulation.run_for(50s);
  EXPECT_NE(get_router_view().find_leader(kControllerPartitionId).value(), leader_id);
  EXPECT_FALSE(get_router_view().find_node(leader_id)->is_alive());
  EXPECT_GT(count_memberships(leader_id.value), 0);
  simulation.run_for(15s);
  EXPECT_EQ(count_memberships(leader_id.value), 0);
}

TEST_F(ControllerTest, DeadSequencerHasWorkUntilEveryLeaderReportsOtherMembers) {
  nodes[4].machine->kill_process();
  simulation.run_for(65s);
  ASSERT_EQ(count_memberships(4), 0);
  pb::ClusterMap map = get_router_view().get_map();
  const pb::NodeEntry& node = *get_router_view().find_node(NodeId{4});
  EXPECT_EQ(count_remaining_work(map, node), map.partitions_size());

  for (pb::PartitionEntry& partition : *map.mutable_partitions()) {
    *partition.mutable_load()->mutable_member_node_ids() = partition.desired_node_ids();
  }
  EXPECT_EQ(count_remaining_work(map, node), 0);
  map.mutable_partitions(0)->mutable_load()->add_member_node_ids(4);
  EXPECT_EQ(count_remaining_work(map, node), 1);
}

TEST_F(ControllerTest, StateSurvivesPowerLossWithOneWipedDisk) {
  nodes[4].machine->kill_process();
  for (uint32_t id = 1; id <= 3; ++id) {
    nodes[id].machine->cut_power();
  }
  nodes[1].machine->get_disk().restore_image({});
  for (uint32_t id = 1; id <= 3; ++id) {
    start_node(id);
  }
  simulation.run_for(5s);
  EXPECT_EQ(nodes[1].cluster->get_map().partitions_size(), 16);
  EXPECT_FALSE(nodes[1].cluster->find_node(NodeId{4})->is_alive());
}

TEST_F(ControllerTest, RouterStartsWhileTheControllerHasNoQuorum) {
  for (const uint32_t id : {1, 2, 6}) {
    nodes[id].machine->kill_process();
  }
  start_node(6);
  simulation.run_for(5s);
  EXPECT_FALSE(get_router_view().find_leader(kControllerPartitionId));
  EXPECT_TRUE(nodes[6].network->is_connected(NodeId{5}));
}

TEST_F(ControllerTest, RouterThatIsCutOffFromTheLeaderGetsMapsFromOtherSequencers) {
  const std::string leader_host =
      std::to_string(get_router_view().find_leader(kControllerPartitionId).value().value);
  for (const bool is_one_way : {true, false}) {
    simulation.get_network().set_blocked(leader_host, "6", true);
    simulation.get_network().set_blocked("6", leader_host, !is_one_way);
    simulation.run_for(100ms);
    const uint64_t missed_sequence = nodes[4].cluster->get_map().sequence() + 1;
    simulation.run_for(3s);
    EXPECT_GE(get_router_view().get_map().sequence(), missed_sequence) << is_one_way;
    simulation.get_network().heal();
    simulation.run_for(10s);
  }
}

}  // namespace
}  // namespace tickarena
