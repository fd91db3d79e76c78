#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "classroom_cluster.hpp"
#include "cluster/cluster_health.hpp"

namespace tickarena {
namespace {

using dst::SimulatedNode;
using testing::HasSubstr;
using Ids = std::vector<uint32_t>;

dst::ClusterShape make_shape(bool is_sparse) {
  dst::ClusterShape shape{.sequencer_count = 6};
  shape.resources.controller_options.partitions_per_sequencer = 1;
  shape.resources.controller_options.dense_node_count_max = is_sparse ? 0 : 64;
  return shape;
}

/// Every node is configured with the hosts 1, 2 and 3. The parameter makes the map sparse.
class ControllerReplacement : public testing::TestWithParam<bool> {
 protected:
  SimulatedNode& get_node(uint32_t node_id) { return test_.cluster.get_nodes().at(node_id - 1); }

  ClusterClient& get_gateway_view() {
    return test_.cluster.select_nodes(NodeRole::kGateway).front()->node->get_cluster();
  }

  template <typename SendRequest>
  Result<void> call_controller(SendRequest send_request) {
    test_.simulation.run_for(2s);
    test_.run_until([&] { return get_gateway_view().is_map_current(); });
    std::optional<Result<void>> result;
    send_request([&](const Result<void>& response) { result = response; });
    test_.cluster.select_nodes(NodeRole::kGateway).front()->machine->request_poll();
    test_.run_until([&] { return result.has_value(); });
    return *result;
  }

  Result<void> request_replacement(uint32_t old_id, uint32_t new_id) {
    return call_controller([&](const auto& callback) {
      get_gateway_view().send_controller_replacement({old_id}, {new_id}, callback);
    });
  }

  Result<void> request_action(uint32_t node_id, pb::NodeAction action) {
    return call_controller([&](const auto& callback) {
      get_gateway_view().send_node_request({node_id}, action, callback);
    });
  }

  /// Waits until a leader has these voters, and every running node lists them.
  void wait_for_hosts(const Ids& host_ids) {
    const auto lists_hosts = [&](const SimulatedNode& node) {
      return !node.is_running() ||
             std::ranges::equal(node.node->get_cluster().get_controllers(), host_ids, {},
                                [](const ControllerAddress& host) { return host.node_id.value; });
    };
    test_.run_until([&] {
      const SimulatedNode* leader = test_.cluster.find_leader(kControllerPartitionId);
      return leader != nullptr && get_gateway_view().is_map_current() &&
             std::ranges::equal(leader->find_member_status(kControllerPartitionId)->voter_ids,
                                host_ids, {}, &NodeId::value) &&
             std::ranges::all_of(test_.cluster.get_nodes(), lists_hosts);
    });
  }

  void wait_for_redundancy() {
    test_.simulation.run_for(2s);
    test_.run_until([&] { return find_cluster_problems(get_gateway_view()).empty(); }, 60s);
  }

  /// The whole procedure of docs/operations.md, except for the update of the configurations.
  void replace_dead_host(uint32_t old_id, uint32_t new_id, const Ids& expected_ids) {
    get_node(old_id).machine->cut_power();
    ASSERT_TRUE(request_replacement(old_id, new_id));
    wait_for_hosts(expected_ids);
    ASSERT_TRUE(request_action(old_id, pb::NODE_ACTION_DRAIN));
    wait_for_redundancy();
    ASSERT_TRUE(request_action(old_id, pb::NODE_ACTION_REMOVE));
  }

  void restart_running_nodes() {
    std::vector<SimulatedNode*> nodes;
    for (SimulatedNode& node : test_.cluster.get_nodes()) {
      if (node.is_running()) {
        node.machine->cut_power();
        nodes.push_back(&node);
      }
    }
    for (SimulatedNode* node : nodes) {
      test_.cluster.start_node(*node);
    }
  }

  void configure_hosts(uint32_t node_id, const Ids& host_ids) {
    std::vector<ControllerConfig>& controllers = get_node(node_id).config.cluster.controllers;
    controllers.clear();
    for (const uint32_t host_id : host_ids) {
      controllers.push_back({{host_id}, get_node(host_id).config.peer_address});
    }
  }

  void restart_node(uint32_t node_id) {
    get_node(node_id).machine->kill_process();
    test_.cluster.start_node(get_node(node_id));
  }

  /// Returns the controller's voters after each sequencer has restarted with `host_ids`.
  size_t count_voters_after_restarts(const Ids& host_ids) {
    for (const SimulatedNode* node : test_.cluster.select_nodes(NodeRole::kSequencer)) {
      if (node->is_running()) {
        configure_hosts(node->config.node_id.value, host_ids);
        restart_node(node->config.node_id.value);
        test_.simulation.run_for(3s);
      }
    }
    test_.run_until([&] { return test_.cluster.find_leader(kControllerPartitionId) != nullptr; });
    return test_.cluster.find_leader(kControllerPartitionId)
        ->find_member_status(kControllerPartitionId)
        ->voter_ids.size();
  }

  void change_port(uint32_t node_id) {
    get_node(node_id).config.peer_address = get_node(node_id).machine->get_host() + ":7999";
  }

  void expect_no_relayed_links() {
    wait_for_redundancy();
    for (const pb::NodeEntry& node : get_gateway_view().get_map().nodes()) {
      EXPECT_THAT(node.load().relayed_node_ids(), testing::IsEmpty());
    }
  }

  void replace_disk(uint32_t node_id, const DiskImage& image = {}) {
    get_node(node_id).machine->cut_power();
    get_node(node_id).machine->get_disk().restore_image(image);
  }

  void force_controller_recovery(uint32_t node_id) {
    test_.simulation.run_for(3s);
    ASSERT_TRUE(get_node(node_id).node->find_log_host()->force_recovery(kControllerPartitionId,
                                                                        /*is_dry_run=*/false));
    get_node(node_id).machine->request_poll();
  }

  ClassroomCluster test_{1, make_shape(GetParam()), 1};
};

TEST_P(ControllerReplacement, ReplacementVotesInPlaceOfTheDeadHost) {
  replace_dead_host(3, 4, {1, 2, 4});
  get_node(1).machine->cut_power();
  EXPECT_TRUE(request_action(1, pb::NODE_ACTION_DRAIN)) << "nodes 2 and 4 are a majority";
}

TEST_P(ControllerReplacement, RunningLeaderIsReplacedWithoutAGap) {
  wait_for_redundancy();
  ASSERT_TRUE(request_replacement(1, 5));
  EXPECT_LE(test_.measure_gap_ms(5s), 100);
  wait_for_hosts({2, 3, 5});
  wait_for_redundancy();
  test_.run_until([&] { return !get_node(1).find_member_status(kControllerPartitionId); });
}

TEST_P(ControllerReplacement, ClusterRestartsWithOneConfiguredHostLeft) {
  replace_dead_host(1, 4, {2, 3, 4});
  replace_dead_host(2, 5, {3, 4, 5});
  restart_running_nodes();
  wait_for_hosts({3, 4, 5});
  wait_for_redundancy();
}

TEST_P(ControllerReplacement, SequencersRestartWithoutAnyConfiguredHost) {
  replace_dead_host(1, 4, {2, 3, 4});
  replace_dead_host(2, 5, {3, 4, 5});
  replace_dead_host(3, 6, {4, 5, 6});
  // The other roles store no list, and so find no host.
  restart_running_nodes();
  test_.run_until([&] { return !test_.cluster.find_leaderless_partition(); });
}

TEST_P(ControllerReplacement, EmptyHostLearnsTheListFromItsPeers) {
  replace_dead_host(3, 4, {1, 2, 4});
  for (const uint32_t node_id : {4, 1}) {
    replace_disk(node_id);
    test_.cluster.start_node(get_node(node_id));
    wait_for_redundancy();
    wait_for_hosts({1, 2, 4});
    EXPECT_TRUE(get_node(node_id).find_member_status(kControllerPartitionId).value().is_healthy);
  }
}

TEST_P(ControllerReplacement, DamagedFileIsReplaced) {
  replace_dead_host(3, 4, {1, 2, 4});
  MemoryFileSystem& disk = get_node(4).machine->get_disk();
  const Bytes content = disk.copy_image().at("controller_hosts");
  get_node(4).machine->cut_power();
  ASSERT_TRUE(disk.flip_random_bit(test_.simulation.get_random(), "controller_hosts"));
  test_.cluster.start_node(get_node(4));
  wait_for_redundancy();
  EXPECT_EQ(disk.copy_image().at("controller_hosts"), content);
}

TEST_P(ControllerReplacement, ReplacedHostReturnsAsAnOrdinarySequencer) {
  replace_dead_host(1, 4, {2, 3, 4});
  test_.cluster.start_node(get_node(1));
  wait_for_redundancy();
  wait_for_hosts({2, 3, 4});
  EXPECT_FALSE(get_node(1).find_member_status(kControllerPartitionId));
}

TEST_P(ControllerReplacement, ReplacementThatNeverVotesIsReplaced) {
  get_node(3).machine->cut_power();
  test_.simulation.run_for(2s);
  test_.set_blocked({&get_node(4)}, {&get_node(1), &get_node(2)});
  std::optional<Result<void>> result;
  get_gateway_view().send_controller_replacement(
      {3}, {4}, [&](const Result<void>& response) { result = response; });
  test_.run_until([&] { return result.has_value(); });
  ASSERT_TRUE(*result) << result->error().message;
  get_node(4).machine->cut_power();
  EXPECT_THAT(request_replacement(2, 5).error().message, HasSubstr("node_id=4 is not a voter"));
  ASSERT_TRUE(request_action(3, pb::NODE_ACTION_DRAIN));
  EXPECT_THAT(request_action(3, pb::NODE_ACTION_REMOVE).error().message,
              HasSubstr("hosts the controller"));
  ASSERT_TRUE(request_replacement(4, 5));
  wait_for_hosts({1, 2, 5});
}

TEST_P(ControllerReplacement, InvalidRequestsAreRefused) {
  get_node(6).machine->cut_power();
  EXPECT_THAT(request_replacement(4, 5).error().message, HasSubstr("must include node_id=4"));
  EXPECT_EQ(request_replacement(1, 2).error().code, ErrorCode::kConflict);
  EXPECT_EQ(request_replacement(1, 99).error().code, ErrorCode::kNotFound);
  for (const uint32_t node_id : {6, 7}) {
    EXPECT_THAT(request_replacement(1, node_id).error().message,
                HasSubstr("must be a running sequencer"));
  }
  wait_for_hosts({1, 2, 3});
}

TEST_P(ControllerReplacement, ForcedRecoveryOfAnOlderLogKeepsTheReplacement) {
  wait_for_redundancy();
  const DiskImage old_image = get_node(1).machine->get_disk().copy_image();
  replace_dead_host(3, 4, {1, 2, 4});
  replace_disk(1, old_image);
  replace_disk(2);
  replace_disk(4);
  test_.cluster.start_node(get_node(1));
  force_controller_recovery(1);
  // Only with the present list are nodes 1 and 4 a majority.
  test_.cluster.start_node(get_node(4));
  test_.simulation.run_for(5s);
  test_.cluster.start_node(get_node(2));
  wait_for_hosts({1, 2, 4});
}

TEST_P(ControllerReplacement, ForcedRecoveryCountsOnlyThePresentHosts) {
  replace_dead_host(3, 4, {1, 2, 4});
  for (const uint32_t node_id : {1, 2, 4}) {
    get_node(node_id).machine->cut_power();
  }
  replace_disk(2);
  // The replaced host still has its log, and learns the list from the other nodes.
  test_.cluster.start_node(get_node(3));
  test_.cluster.start_node(get_node(2));
  force_controller_recovery(3);
  test_.simulation.run_for(10s);
  EXPECT_EQ(test_.cluster.find_leader(kControllerPartitionId), nullptr);
  replace_disk(4);
  test_.cluster.start_node(get_node(4));
  test_.run_until([&] { return test_.cluster.find_leader(kControllerPartitionId) != nullptr; });
}

TEST_P(ControllerReplacement, ConfigurationStillAddsTwoHosts) {
  replace_dead_host(3, 4, {1, 2, 4});
  configure_hosts(1, {1, 2, 4, 5, 6});
  restart_node(1);
  wait_for_hosts({1, 2, 4, 5, 6});
}

TEST_P(ControllerReplacement, ConfigurationUndoesAGrowth) {
  ASSERT_EQ(count_voters_after_restarts({1, 2, 3, 4, 5}), 5);
  EXPECT_EQ(count_voters_after_restarts({1, 2, 3}), 3);
}

/// Known issue U28: a committed list overrides the configuration, which may only be outdated.
TEST_P(ControllerReplacement, ConfigurationUndoesAGrowthAfterAReplacement) {
  replace_dead_host(3, 4, {1, 2, 4});
  ASSERT_EQ(count_voters_after_restarts({1, 2, 4, 5, 6}), 5);
  const size_t voter_count = count_voters_after_restarts({1, 2, 4});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(voter_count, 3), "voter_count");
}

TEST_P(ControllerReplacement, NewClusterOnTheConfiguredHostsIsFollowed) {
  replace_dead_host(1, 4, {2, 3, 4});
  for (uint32_t node_id = 1; node_id <= 6; ++node_id) {
    replace_disk(node_id);
  }
  for (const uint32_t node_id : {1, 2, 3}) {
    test_.cluster.start_node(get_node(node_id));
  }
  wait_for_hosts({1, 2, 3});
  wait_for_redundancy();
}

TEST_P(ControllerReplacement, NewClusterOnTheReplacementsIsFollowed) {
  replace_dead_host(1, 4, {2, 3, 4});
  replace_dead_host(2, 5, {3, 4, 5});
  replace_dead_host(3, 6, {4, 5, 6});
  for (const uint32_t node_id : {4, 5, 6}) {
    replace_disk(node_id);
    configure_hosts(node_id, {4, 5, 6});
  }
  for (const uint32_t node_id : {4, 5, 6}) {
    test_.cluster.start_node(get_node(node_id));
  }
  wait_for_hosts({4, 5, 6});
  wait_for_redundancy();
}

TEST_P(ControllerReplacement, ConfiguredHostReturnsAtAnotherAddress) {
  replace_dead_host(3, 4, {1, 2, 4});
  replace_disk(3);
  change_port(3);
  configure_hosts(3, {1, 2, 4});
  test_.cluster.start_node(get_node(3));
  wait_for_redundancy();
  ASSERT_TRUE(request_replacement(4, 3));
  wait_for_hosts({1, 2, 3});
  restart_node(3);
  expect_no_relayed_links();
}

TEST_P(ControllerReplacement, ReplacementsChangeTheirAddresses) {
  replace_dead_host(1, 4, {2, 3, 4});
  replace_dead_host(2, 5, {3, 4, 5});
  for (const uint32_t node_id : {4, 5}) {
    change_port(node_id);
    restart_node(node_id);
    expect_no_relayed_links();
  }
  // Nodes 4 and 5 have only the stored list to find each other.
  get_node(3).machine->cut_power();
  restart_node(4);
  restart_node(5);
  test_.run_until([&] { return test_.cluster.find_leader(kControllerPartitionId) != nullptr; });
}

TEST_P(ControllerReplacement, OnlyARepetitionSucceedsWithoutAChange) {
  replace_dead_host(3, 4, {1, 2, 4});
  EXPECT_TRUE(request_replacement(3, 4));
  for (const auto& [old_id, new_id] : {std::pair(77U, 1U), {5, 2}, {77, 4}, {3, 1}}) {
    const Result<void> result = request_replacement(old_id, new_id);
    EXPECT_TRUE(!result && result.error().code == ErrorCode::kConflict) << old_id << ' ' << new_id;
  }
}

TEST_P(ControllerReplacement, DeadHostIsReplacedBeforeARunningOne) {
  get_node(3).machine->cut_power();
  const Result<void> result = request_replacement(1, 4);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("node_id=3 is down"));
  ASSERT_TRUE(request_replacement(3, 5));
  wait_for_hosts({1, 2, 5});
}

TEST_P(ControllerReplacement, HostThatDiesDuringAnotherReplacementIsReplaced) {
  wait_for_redundancy();
  test_.set_blocked({&get_node(3)}, {&get_node(1), &get_node(2)});
  get_node(3).machine->set_paused(true);
  // The map still shows node 3 as alive.
  std::optional<Result<void>> result;
  test_.simulation.run_for(1s);
  get_gateway_view().send_controller_replacement(
      {2}, {4}, [&](const Result<void>& response) { result = response; });
  test_.run_until([&] { return result.has_value(); });
  ASSERT_TRUE(*result) << result->error().message;
  get_node(3).machine->cut_power();
  ASSERT_TRUE(request_replacement(3, 5));
  wait_for_hosts({1, 4, 5});
}

TEST_P(ControllerReplacement, DeadAddedHostIsReplaced) {
  replace_dead_host(3, 4, {1, 2, 4});
  test_.cluster.start_node(get_node(3));
  wait_for_redundancy();
  get_node(6).machine->cut_power();
  configure_hosts(1, {1, 2, 4, 5, 6});
  restart_node(1);
  test_.run_until([&] { return get_gateway_view().get_controllers().size() == 5; });
  ASSERT_TRUE(request_replacement(6, 3));
  wait_for_hosts({1, 2, 3, 4, 5});
}

INSTANTIATE_TEST_SUITE_P(Maps, ControllerReplacement, testing::Bool());

}  // namespace
}  // namespace tickarena
