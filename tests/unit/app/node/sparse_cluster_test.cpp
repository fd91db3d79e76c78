#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "base/coverage.hpp"
#include "classroom_cluster.hpp"

namespace tickarena {
namespace {

using Nodes = ClassroomCluster::Nodes;

dst::ClusterShape make_shape(size_t dense_node_count_max) {
  dst::ClusterShape shape{.sequencer_count = 9, .simulator_count = 24, .router_count = 3};
  shape.resources.controller_options.partitions_per_sequencer = 2;
  shape.resources.controller_options.dense_node_count_max = dense_node_count_max;
  return shape;
}

constexpr size_t kNodeCount = 38;

class SparseCluster : public testing::Test {
 protected:
  explicit SparseCluster(size_t dense_node_count_max = 0)
      : test_(1, make_shape(dense_node_count_max), 2) {
    set_coverage_observer([this](std::string_view name) { ++event_counts_[std::string(name)]; });
    test_.simulation.run_for(12s);
  }
  ~SparseCluster() override { set_coverage_observer({}); }

  Nodes select_nodes(NodeRole role) { return test_.cluster.select_nodes(role); }

  size_t count_links(const dst::SimulatedNode* node) {
    return std::ranges::count_if(test_.cluster.get_nodes(), [&](const dst::SimulatedNode& peer) {
      return &peer != node && node->node->get_cluster().is_linked(peer.config.node_id);
    });
  }

  void stop_controller() {
    for (size_t index = 0; index < 3; ++index) {
      select_nodes(NodeRole::kSequencer)[index]->machine->kill_process();
    }
  }

  HttpResponse send_request(const std::string& method, const std::string& target,
                            const std::string& body = {}) {
    return test_.send_request(*select_nodes(NodeRole::kGateway).front(),
                              test_.cluster.sign_token(Role::kAdmin, std::nullopt, "admin"),
                              {method, target, {}, body});
  }

  bool do_all_nodes_have_revocation() {
    return std::ranges::all_of(test_.cluster.get_nodes(), [](const dst::SimulatedNode& node) {
      return node.node->get_cluster().get_map().revocations_size() == 1;
    });
  }

  ClassroomCluster test_;
  std::map<std::string, int> event_counts_;
};

TEST_F(SparseCluster, NodesKeepOnlyTheLinksOfTheirWork) {
  // The controller's hosts, and the members of two partitions.
  for (const dst::SimulatedNode* gateway : select_nodes(NodeRole::kGateway)) {
    EXPECT_LE(count_links(gateway), 9);
  }
  // Also six replicas and three other simulators.
  for (const dst::SimulatedNode* router : select_nodes(NodeRole::kRouter)) {
    EXPECT_LE(count_links(router), 18);
  }
  EXPECT_EQ(select_nodes(NodeRole::kSequencer)[0]->node->get_cluster().get_load().member_count(),
            0);
  EXPECT_GT(event_counts_["peer.unused_link_closed"], 0);
  EXPECT_EQ(event_counts_["sequencer.replica_disconnected"], 0);
  EXPECT_LE(test_.measure_gap_ms(3s), 70);
  EXPECT_THAT(send_request("GET", "/v1/cluster/redundancy").body,
              testing::HasSubstr(R"("is_redundant":true)"));
}

TEST_F(SparseCluster, DrainedSimulatorGetsTheReplicasOfArenasThatWouldStop) {
  const Nodes simulators = select_nodes(NodeRole::kSimulator);
  const std::string path = fmt::format("/v1/nodes/{}/drain", simulators[0]->config.node_id);
  ASSERT_EQ(send_request("POST", path).status, 200);
  test_.simulation.run_for(LinkPlanner::kLeaseDuration + 15s);
  for (dst::SimulatedNode* simulator : std::span(simulators).subspan(2)) {
    simulator->machine->kill_process();
  }
  test_.simulation.run_for(10s);
  for (const ArenaId arena_id : test_.arena_ids) {
    EXPECT_TRUE(simulators[0]->node->find_simulator()->find_replica_id(arena_id));
  }
  EXPECT_LE(test_.measure_gap_ms(2s), 70);
}

TEST_F(SparseCluster, LeaderAndReplicasAreReplacedWithoutTheController) {
  stop_controller();
  test_.simulation.run_for(12s);
  test_.cluster.find_leader(get_partition_id(test_.arena_ids[0]))->machine->set_paused(true);
  EXPECT_LE(test_.measure_gap_ms(3s), 300);
  // More than the arena's neighborhood.
  for (int count = 0; count < 10; ++count) {
    const Nodes simulators = select_nodes(NodeRole::kSimulator);
    const auto host = std::ranges::find_if(simulators, [&](const dst::SimulatedNode* node) {
      return node->is_running() &&
             node->node->find_simulator()->find_replica_id(test_.arena_ids[0]);
    });
    ASSERT_NE(host, simulators.end());
    (*host)->machine->kill_process();
    EXPECT_LE(test_.measure_gap_ms(2s), 70) << count;
  }
}

TEST_F(SparseCluster, CutLinkMovesIntoATunnelWithoutTheControllersHosts) {
  stop_controller();
  test_.simulation.run_for(12s);
  const Nodes leader{test_.cluster.find_leader(get_partition_id(test_.arena_ids[0]))};
  const Nodes router{select_nodes(NodeRole::kRouter).front()};
  test_.set_blocked(leader, router);
  test_.set_blocked(router, leader);
  EXPECT_LE(test_.measure_gap_ms(10s), 1500);
  EXPECT_GT(event_counts_["peer.link_relayed"], 0);
  EXPECT_LE(test_.measure_gap_ms(10s), 70);
}

TEST_F(SparseCluster, RevocationIsAnsweredAfterEveryNodeHasIt) {
  const Instant start_time = test_.simulation.get_time();
  test_.simulation.get_network().set_delay("sequencer-1", "router-34", 150ms);
  test_.simulation.get_network().set_delay("sequencer-2", "router-34", 150ms);
  test_.simulation.get_network().set_delay("sequencer-3", "router-34", 150ms);
  EXPECT_LT(send_request("POST", "/v1/revocations", R"({"subject": "teacher"})").status, 300);
  EXPECT_TRUE(do_all_nodes_have_revocation());
  EXPECT_LE(test_.simulation.get_time() - start_time, 2s);
}

TEST_F(SparseCluster, RevocationReachesNodesThatAreCutFromTheController) {
  const Nodes sequencers = select_nodes(NodeRole::kSequencer);
  const Nodes hosts(sequencers.begin(), sequencers.begin() + 3);
  const Nodes cut_nodes{select_nodes(NodeRole::kRouter)[0], sequencers.back()};
  test_.set_blocked(hosts, cut_nodes);
  test_.set_blocked(cut_nodes, hosts);
  test_.simulation.run_for(3s);
  const Instant start_time = test_.simulation.get_time();
  EXPECT_LT(send_request("POST", "/v1/revocations", R"({"subject": "teacher"})").status, 300);
  test_.run_until([&] { return do_all_nodes_have_revocation(); });
  EXPECT_LE(test_.simulation.get_time() - start_time, 2s);
}

/// A new cluster without arenas.
class IdleCluster : public testing::Test {
 protected:
  IdleCluster() { simulation_.run_for(20s); }

  Simulation simulation_;
  dst::SimulatedCluster cluster_{simulation_, make_shape(0)};
};

TEST_F(IdleCluster, NodesRarelyWrite) {
  const uint64_t write_count = simulation_.get_network().get_write_count();
  simulation_.run_for(1s);
  EXPECT_LE(simulation_.get_network().get_write_count() - write_count, 50 * kNodeCount);
}

TEST_F(IdleCluster, FirstHomesReadNoOtherPartition) {
  for (const dst::SimulatedNode* node : cluster_.select_nodes(NodeRole::kSequencer)) {
    for (const PartitionStatus& status : node->node->find_log_host()->get_statuses()) {
      if (status.partition_id != kControllerPartitionId) {
        // Every home that reads a partition adds two entries to it.
        EXPECT_LT(status.last_index.value, 12) << status.partition_id.value;
      }
    }
  }
}

TEST_F(IdleCluster, FrozenLeadersAreReplaced) {
  for (const PartitionId partition_id : {kControllerPartitionId, PartitionId{1}}) {
    const dst::SimulatedNode* leader = cluster_.find_leader(partition_id);
    leader->machine->set_paused(true);
    simulation_.run_for(1200ms);
    EXPECT_NE(cluster_.find_leader(partition_id), leader);
  }
}

class GrowingCluster : public SparseCluster {
 protected:
  GrowingCluster() : SparseCluster(kNodeCount) {}
};

TEST_F(GrowingCluster, NodesStayReadyWhileAFewPartitionsLackALeader) {
  const dst::SimulatedNode* router = select_nodes(NodeRole::kRouter)[0];
  const auto& partitions = router->node->get_cluster().get_map().partitions();
  const auto partition = std::ranges::find_if(partitions, [](const pb::PartitionEntry& entry) {
    return std::ranges::min(entry.desired_node_ids()) > 3;
  });
  ASSERT_NE(partition, partitions.end());
  const PartitionId partition_id{partition->partition_id()};
  for (const int index : {0, 1}) {
    test_.cluster.get_nodes().at(partition->desired_node_ids(index) - 1).machine->kill_process();
  }
  test_.simulation.run_for(3s);
  ASSERT_EQ(test_.cluster.find_leader(partition_id), nullptr);
  for (const dst::SimulatedNode& node : test_.cluster.get_nodes()) {
    if (node.config.role != NodeRole::kSequencer) {
      EXPECT_EQ(node.find_readiness_problem(), std::nullopt);
    }
  }
  EXPECT_EQ(send_request("GET", "/readyz").status, 503);
}

TEST_F(GrowingCluster, BecomesSparseUnderLoad) {
  const dst::SimulatedNode* router = select_nodes(NodeRole::kRouter)[0];
  // All but the gateways.
  ASSERT_EQ(count_links(router), kNodeCount - 3);
  test_.cluster.add_node(NodeRole::kGateway);
  EXPECT_LE(test_.measure_gap_ms(20s), 100);
  EXPECT_LE(count_links(router), 24);
  EXPECT_EQ(event_counts_["sequencer.replica_disconnected"], 0);
}

/// Has one node more than a dense map allows.
class ResizedCluster : public testing::Test {
 protected:
  static dst::ClusterShape make_small_shape() {
    dst::ClusterShape shape{.gateway_count = 3};
    shape.resources.controller_options.dense_node_count_max = 10;
    return shape;
  }

  ResizedCluster() { test_.simulation.run_for(8s); }

  [[nodiscard]] bool is_sparse() const {
    return gateways_.front()->node->get_cluster().get_map().is_sparse();
  }

  void remove_last_gateway() {
    ASSERT_TRUE(is_sparse());
    const std::string token = test_.cluster.sign_token(Role::kAdmin, std::nullopt, "admin");
    const std::string path = fmt::format("/v1/nodes/{}", gateways_.back()->config.node_id);
    ASSERT_EQ(test_.send_request(*gateways_[0], token, {"POST", path + "/drain"}).status, 200);
    gateways_.back()->machine->kill_process();
    test_.simulation.run_for(2s);
    ASSERT_EQ(test_.send_request(*gateways_[0], token, {"DELETE", path}).status, 204);
    test_.simulation.run_for(2s);
    ASSERT_FALSE(is_sparse());
  }

  ClassroomCluster test_{1, make_small_shape(), 1};
  Nodes gateways_ = test_.cluster.select_nodes(NodeRole::kGateway);
};

TEST_F(ResizedCluster, ReplacedNodeInterruptsNoClass) {
  remove_last_gateway();
  test_.cluster.add_node(NodeRole::kGateway);
  EXPECT_LE(test_.measure_gap_ms(20s), 100);
  EXPECT_TRUE(is_sparse());
  EXPECT_EQ(test_.cluster.find_recovery_obstacle(), std::nullopt);
}

TEST_F(ResizedCluster, SequencersRejoinAfterARemoval) {
  remove_last_gateway();
  for (dst::SimulatedNode* sequencer : test_.cluster.select_nodes(NodeRole::kSequencer)) {
    sequencer->machine->kill_process();
    test_.cluster.start_node(*sequencer);
    test_.simulation.run_for(5s);
    ASSERT_EQ(test_.cluster.find_recovery_obstacle(), std::nullopt);
  }
  EXPECT_LE(test_.measure_gap_ms(1s), 100);
}

TEST(RestoredSparseCluster, NodesWithLeasesOnTheHostsJoinTheNewHistory) {
  dst::ClusterShape shape;
  shape.resources.controller_options.dense_node_count_max = 0;
  ClassroomCluster test(1, shape, 0);
  for (const dst::SimulatedNode& node : test.cluster.get_nodes()) {
    node.node->get_cluster().use_partition(PartitionId{1});
    if (node.config.role == NodeRole::kSequencer) {
      node.machine->kill_process();
      node.machine->get_disk().restore_image({});
    }
  }
  test.cluster.start_all_nodes();
  test.simulation.run_for(20s);
  const pb::ClusterMap& map =
      test.cluster.find_leader(kControllerPartitionId)->node->get_cluster().get_map();
  EXPECT_EQ(std::ranges::count_if(map.nodes(), &pb::NodeEntry::is_alive),
            test.cluster.get_nodes().size());
  for (const dst::SimulatedNode& node : test.cluster.get_nodes()) {
    EXPECT_EQ(node.find_readiness_problem(), std::nullopt) << node.machine->get_host();
  }
}

TEST(SparseClusterWithoutController, IdleNodesGoOnAcceptingTokens) {
  dst::ClusterShape shape{.sequencer_count = 9, .router_count = 30, .gateway_count = 30};
  shape.resources.controller_options.dense_node_count_max = 0;
  ClassroomCluster test(1, shape, 0);
  test.simulation.run_for(10s);
  for (size_t index = 0; index < 3; ++index) {
    test.cluster.get_nodes()[index].machine->kill_process();
  }
  test.simulation.run_for(RevocationObserver::kIsolationTimeout + 10s);
  const std::string token = test.cluster.sign_token(Role::kAdmin, std::nullopt, "admin");
  for (const dst::SimulatedNode& node : test.cluster.get_nodes()) {
    if (serves_clients(node.config.role)) {
      EXPECT_TRUE(node.node->find_token_authority()->verify_token(token, {}))
          << node.machine->get_host();
    }
  }
}

TEST(SparseClusterWithoutController, GatewaysKnowWhichPartitionsHaveALeader) {
  dst::ClusterShape shape = make_shape(0);
  shape.gateway_count = 12;
  ClassroomCluster test(1, shape, 0);
  test.simulation.run_for(10s);
  const Nodes gateways = test.cluster.select_nodes(NodeRole::kGateway);
  const pb::ClusterMap map = gateways[0]->node->get_cluster().get_map();
  // The first partition's leader survives, and loses its quorum.
  const pb::PartitionEntry& first = map.partitions(0);
  std::set<uint32_t> killed_ids(first.desired_node_ids().begin(), first.desired_node_ids().end());
  killed_ids.erase(first.leader_node_id());
  killed_ids.insert({1, 2});
  for (const uint32_t node_id : killed_ids) {
    test.cluster.get_nodes().at(node_id - 1).machine->kill_process();
  }
  test.simulation.run_for(5s);
  ASSERT_EQ(test.cluster.find_leader({first.partition_id()}), nullptr);
  for (const pb::PartitionEntry& partition : map.partitions()) {
    const PartitionId partition_id{partition.partition_id()};
    const dst::SimulatedNode* leader = test.cluster.find_leader(partition_id);
    for (const dst::SimulatedNode* gateway : gateways) {
      EXPECT_EQ(
          gateway->node->get_cluster().find_known_leader(partition_id).value_or(NodeId{}).value,
          leader == nullptr ? 0 : leader->config.node_id.value)
          << gateway->machine->get_host() << " partition_id=" << partition_id.value;
    }
  }
}

}  // namespace
}  // namespace tickarena
