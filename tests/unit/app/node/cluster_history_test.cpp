#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "client/native/gateway_api.hpp"
#include "cluster/cluster_health.hpp"
#include "dst/simulated_cluster.hpp"

namespace tickarena {
namespace {

using dst::SimulatedNode;
using testing::Contains;
using testing::HasSubstr;
using Nodes = std::vector<SimulatedNode*>;

class ClusterHistory : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(wait_for_health()); }

  const ClusterClient& get_gateway_view() {
    return cluster.select_nodes(NodeRole::kGateway).front()->node->get_cluster();
  }

  /// The condition of `tickarena wait`.
  testing::AssertionResult wait_for_health() {
    simulation.run_for(2s);
    if (simulation.run_until([&] { return find_cluster_problems(get_gateway_view()).empty(); },
                             30s)) {
      return testing::AssertionSuccess();
    }
    return testing::AssertionFailure() << find_cluster_problems(get_gateway_view()).front();
  }

  template <typename Value, typename SendRequest>
  Result<Value> call_api(SendRequest send_request) {
    std::optional<Result<Value>> result;
    send_request([&](Result<Value> response) { result = std::move(response); });
    EXPECT_TRUE(simulation.run_until([&] { return result.has_value(); }, 120s));
    return result.value();
  }

  std::vector<ArenaId> create_arenas(size_t count) {
    std::vector<ArenaId> arena_ids;
    while (arena_ids.size() < count) {
      arena_ids.push_back(call_api<ArenaId>([&](const auto& callback) {
                            api.create_arena(admin_token, "arena", "{}", callback);
                          }).value());
    }
    return arena_ids;
  }

  Result<pb::HistoryPage> read_history(ArenaId arena_id) {
    return call_api<pb::HistoryPage>(
        [&](const auto& callback) { api.get_history_page(admin_token, arena_id, {1}, callback); });
  }

  void expect_arenas(const std::vector<ArenaId>& arena_ids) {
    for (const ArenaId arena_id : arena_ids) {
      const auto page = read_history(arena_id);
      ASSERT_TRUE(page) << page.error().message;
    }
  }

  static void stop_nodes(const Nodes& nodes, const std::optional<DiskImage>& image = {}) {
    for (const SimulatedNode* node : nodes) {
      node->machine->cut_power();
      if (image) {
        node->machine->get_disk().restore_image(*image);
      }
    }
  }

  void start_nodes(const Nodes& nodes) {
    for (SimulatedNode* node : nodes) {
      cluster.start_node(*node);
    }
  }

  /// The controller learns of the three at once, so they share some partitions.
  Nodes add_three_sequencers() {
    stop_nodes({controllers[1], controllers[2]});
    Nodes nodes;
    while (nodes.size() < 3) {
      nodes.push_back(&cluster.add_node(NodeRole::kSequencer));
    }
    simulation.run_for(1s);
    cluster.start_all_nodes();
    EXPECT_TRUE(wait_for_health());
    return nodes;
  }

  /// Creates arenas, and returns those whose partitions have only `nodes` as members.
  std::vector<ArenaId> create_arenas_on(const Nodes& nodes) {
    std::vector<ArenaId> arena_ids = create_arenas(60);
    std::erase_if(arena_ids, [&](ArenaId arena_id) {
      return std::ranges::any_of(nodes, [&](const SimulatedNode* node) {
        return !node->find_member_status(get_partition_id(arena_id));
      });
    });
    EXPECT_FALSE(arena_ids.empty());
    return arena_ids;
  }

  static void force_leaderless_partitions(const SimulatedNode& node) {
    LogHost& log_host = *node.node->find_log_host();
    for (const PartitionStatus& status : log_host.get_statuses()) {
      if (!status.leader_id) {
        std::ignore = log_host.force_recovery(status.partition_id, /*is_dry_run=*/false);
      }
    }
  }

  static void SetUpTestSuite() { spdlog::set_level(spdlog::level::off); }

  static dst::ClusterShape make_shape() {
    dst::ClusterShape shape;
    shape.resources.log_options.segment_bytes = 256 << 10;
    shape.resources.log_options.wal_bytes_target = 1 << 20;
    shape.resources.controller_options.rebalance_interval = 1h;
    shape.resources.controller_options.replacement_delay = 30s;
    return shape;
  }

  Simulation simulation;
  dst::SimulatedCluster cluster{simulation, make_shape()};
  Nodes controllers = cluster.select_nodes(NodeRole::kSequencer);
  SimulatedMachine& client_machine = simulation.add_machine("client");
  Environment& client_environment = client_machine.start_process();
  GatewayApi& api = client_machine.emplace<GatewayApi>(client_environment,
                                                       cluster.get_client_urls(NodeRole::kGateway));
  std::string admin_token = cluster.sign_token(Role::kAdmin, std::nullopt, "admin");
};

TEST_F(ClusterHistory, DirectoryOfAnEarlierHistoryIsNamedAndHarmsNoOtherNode) {
  create_arenas(48);
  for (int count = 0; count < 3; ++count) {
    stop_nodes(controllers);
    start_nodes(controllers);
    ASSERT_TRUE(wait_for_health());
  }
  const DiskImage earlier_image = controllers[2]->machine->get_disk().copy_image();
  stop_nodes(controllers, DiskImage{});
  start_nodes(controllers);
  ASSERT_TRUE(wait_for_health());
  const std::vector<ArenaId> arena_ids = create_arenas(12);

  for (const bool is_cold_start : {false, true}) {
    stop_nodes(is_cold_start ? controllers : Nodes{});
    stop_nodes({controllers[2]}, earlier_image);
    start_nodes(controllers);
    simulation.run_for(5s);
    EXPECT_THAT(
        find_cluster_problems(get_gateway_view()),
        Contains(HasSubstr("node_id=3: node.data_directory is of another cluster history")));
    expect_arenas(arena_ids);
  }
  stop_nodes({controllers[2]}, DiskImage{});
  start_nodes(controllers);
  EXPECT_TRUE(wait_for_health());
  expect_arenas(arena_ids);
}

TEST_F(ClusterHistory, DirectoryOfAnotherNodeIsRefusedAndLeftUntouched) {
  stop_nodes(controllers);
  const DiskImage image = controllers[0]->machine->get_disk().copy_image();
  controllers[1]->machine->get_disk().restore_image(image);
  controllers[2]->machine->get_disk().restore_image(image);
  for (const SimulatedNode* node : {controllers[1], controllers[2]}) {
    auto started =
        Node::start(node->machine->start_process(), node->config, make_shape().resources);
    if (started) {
      node->machine->adopt(std::move(*started));
    }
    ASSERT_FALSE(started);
    node->machine->kill_process();
    EXPECT_THAT(started.error().message, HasSubstr("belongs to node.id=1,"));
    EXPECT_TRUE(node->machine->get_disk().copy_image() == image);
  }
}

TEST_F(ClusterHistory, ReadErrorsAtOneStartOfEverySequencerLoseNothing) {
  const std::vector<ArenaId> arena_ids = create_arenas(12);
  stop_nodes(controllers);
  for (const SimulatedNode* node : controllers) {
    MemoryFileSystem& disk = node->machine->get_disk();
    for (const auto& [path, content] : disk.copy_image()) {
      if (path.starts_with("log/wal-")) {
        disk.make_file_unreadable(path);
      }
    }
  }
  start_nodes(controllers);
  simulation.run_for(10s);
  EXPECT_EQ(cluster.find_leader(kControllerPartitionId), nullptr);
  for (SimulatedNode* node : controllers) {
    stop_nodes({node}, node->machine->get_disk().copy_image());
  }
  start_nodes(controllers);
  EXPECT_TRUE(wait_for_health());
  expect_arenas(arena_ids);
}

TEST_F(ClusterHistory, PartitionThatLostEveryDiskPausesUntilItIsForced) {
  const Nodes members = add_three_sequencers();
  const ArenaId arena_id = create_arenas_on(members).at(0);
  stop_nodes(members, DiskImage{});
  start_nodes(members);
  simulation.run_for(10s);
  ASSERT_EQ(cluster.find_leader(get_partition_id(arena_id)), nullptr);
  EXPECT_THAT(members[0]->find_member_status(get_partition_id(arena_id)).value().problem,
              HasSubstr("no running member has a log"));

  for (const SimulatedNode* node : cluster.select_nodes(NodeRole::kSequencer)) {
    force_leaderless_partitions(*node);
  }
  EXPECT_TRUE(wait_for_health());
}

TEST_F(ClusterHistory, ErasedFormerMembersDoNotCreateAPartitionAgain) {
  const Nodes former_members = add_three_sequencers();
  const ArenaId arena_id = create_arenas_on(former_members).at(0);
  const PartitionId partition_id = get_partition_id(arena_id);
  const Nodes members = add_three_sequencers();
  const auto send_request = [&](const Nodes& nodes, pb::NodeAction action) {
    for (const SimulatedNode* node : nodes) {
      const Result<void> result = call_api<void>([&](const auto& callback) {
        cluster.select_nodes(NodeRole::kGateway)
            .front()
            ->node->get_cluster()
            .send_node_request(node->config.node_id, action, callback);
      });
      EXPECT_TRUE(result) << result.error().message;
      // A drained host hands over the controller.
      simulation.run_for(1s);
    }
  };
  send_request(controllers, pb::NODE_ACTION_DRAIN);
  send_request(former_members, pb::NODE_ACTION_DRAIN);
  simulation.run_for(20s);
  EXPECT_TRUE(wait_for_health()) << "the controller's leadership is no work if all hosts drain";
  stop_nodes(former_members, DiskImage{});
  simulation.run_for(3s);
  send_request(former_members, pb::NODE_ACTION_REMOVE);

  stop_nodes(members);
  simulation.run_for(3s);
  start_nodes(former_members);
  simulation.run_for(40s);
  ASSERT_EQ(cluster.find_leader(partition_id), nullptr);
  start_nodes(members);
  EXPECT_TRUE(wait_for_health());
  expect_arenas({arena_id});
}

TEST_F(ClusterHistory, ForcedControllerLearnsThePartitionsThatItNeverKnew) {
  stop_nodes({controllers[2]});
  const DiskImage early_image = controllers[2]->machine->get_disk().copy_image();
  const Nodes members = add_three_sequencers();
  const std::vector<ArenaId> arena_ids = create_arenas_on(members);
  stop_nodes(members);
  stop_nodes({controllers[0], controllers[1]}, DiskImage{});
  stop_nodes({controllers[2]}, early_image);
  start_nodes(controllers);
  start_nodes({members[0]});
  simulation.run_for(5s);
  force_leaderless_partitions(*controllers[2]);
  simulation.run_for(10s);
  ASSERT_NE(cluster.find_leader(kControllerPartitionId), nullptr);
  for (const ArenaId arena_id : arena_ids) {
    ASSERT_NE(get_gateway_view().find_partition(get_partition_id(arena_id)), nullptr);
    ASSERT_EQ(cluster.find_leader(get_partition_id(arena_id)), nullptr);
  }
  start_nodes(members);
  simulation.run_for(5s);
  expect_arenas(arena_ids);
}

/// The controller is forced on a log from before three sequencers were added, while those are down.
class ForgottenPartitions : public ClusterHistory {
 protected:
  void force_controller_and_add_sequencers(bool restarts_all_nodes) {
    stop_nodes({controllers[2]});
    const DiskImage early_image = controllers[2]->machine->get_disk().copy_image();
    members = add_three_sequencers();
    arena_id = create_arenas_on(members).at(0);
    stop_nodes(members);
    stop_nodes({controllers[0], controllers[1]}, DiskImage{});
    stop_nodes({controllers[2]}, early_image);
    for (const NodeRole role : {NodeRole::kSimulator, NodeRole::kRouter, NodeRole::kGateway}) {
      stop_nodes(restarts_all_nodes ? cluster.select_nodes(role) : Nodes{});
      start_nodes(cluster.select_nodes(role));
    }
    start_nodes({controllers[1], controllers[2]});
    simulation.run_for(5s);
    force_leaderless_partitions(*controllers[2]);
    const int partition_count = get_gateway_view().get_map().partitions_size();
    EXPECT_FALSE(simulation.run_until(
        [&] { return get_gateway_view().get_map().partitions_size() < partition_count; }, 5s));
    start_nodes(controllers);
    simulation.run_for(10s);
    ASSERT_NE(cluster.find_leader(kControllerPartitionId), nullptr);
    for (size_t count = 0; count < members.size(); ++count) {
      cluster.add_node(NodeRole::kSequencer);
    }
    simulation.run_for(10s);
    start_nodes(members);
    simulation.run_for(10s);
  }

  Nodes members;
  ArenaId arena_id;
};

TEST_F(ForgottenPartitions, AreCollectedFromNodesOfOtherRoles) {
  force_controller_and_add_sequencers(/*restarts_all_nodes=*/false);
  expect_arenas({arena_id});
  EXPECT_TRUE(wait_for_health());
}

TEST_F(ForgottenPartitions, StayOnDiskIfNoRunningNodeKnewThem) {
  force_controller_and_add_sequencers(/*restarts_all_nodes=*/true);
  const PartitionId partition_id = get_partition_id(arena_id);
  const PartitionStatus status = members[0]->find_member_status(partition_id).value();
  EXPECT_THAT(status.problem, HasSubstr("created the partition again"));
  EXPECT_THAT(status.problem, HasSubstr("tickarena log export"));

  pb::RecoveryPlan plan;
  plan.set_partition_id(partition_id.value);
  plan.set_log_id(get_gateway_view().find_partition(partition_id)->log_id());
  plan.set_generation(1);
  members[0]->node->find_log_host()->add_plan(plan);
  simulation.run_for(5s);
  EXPECT_EQ(members[0]->find_member_status(partition_id).value().last_index, status.last_index);
}

TEST_F(ClusterHistory, WipedControllerHostsStartNoHistoryBesideOtherSequencers) {
  const Nodes members = add_three_sequencers();
  const std::vector<ArenaId> arena_ids = create_arenas_on(members);
  stop_nodes(members);
  stop_nodes(controllers, DiskImage{});
  start_nodes({controllers[0]});
  start_nodes(members);
  simulation.run_for(3s);
  start_nodes(controllers);
  simulation.run_for(5s);
  ASSERT_EQ(cluster.find_leader(kControllerPartitionId), nullptr);
  force_leaderless_partitions(*controllers[0]);
  simulation.run_for(10s);
  ASSERT_NE(cluster.find_leader(kControllerPartitionId), nullptr);
  expect_arenas(arena_ids);
}

TEST_F(ClusterHistory, PartitionsOfAnAddedSequencerThatFailsAreCreatedOnOthers) {
  SimulatedNode& node = cluster.add_node(NodeRole::kSequencer);
  ASSERT_TRUE(simulation.run_until([&] { return node.find_member_status({13}).has_value(); }, 5s));
  stop_nodes({&node});
  simulation.run_for(6s);
  EXPECT_EQ(get_gateway_view().get_map().partitions_size(), 16);
  EXPECT_EQ(cluster.find_leaderless_partition(), std::nullopt);
  start_nodes({&node});
  EXPECT_TRUE(wait_for_health());
}

}  // namespace
}  // namespace tickarena
