#include <csignal>

#include "loaded_cluster.hpp"

namespace tickarena {
namespace {

using ::testing::HasSubstr;

TEST(ProcessFailure, KilledLeaderLosesNoAcknowledgedCommand) {
  LoadedCluster test;
  const NodeId leader_id = test.find_leader();
  test.kill_nodes({leader_id});
  test.students->run_until_acknowledged(kCommandCount);
  EXPECT_NE(test.find_leader(), leader_id);
  get_value(test.cluster->restart_node(leader_id));
  test.check_promises();
}

TEST(ProcessFailure, FrozenLeaderIsReplacedAndReturnsHarmlessly) {
  LoadedCluster test;
  const NodeId leader_id = test.find_leader();
  test.students->run_until_sent();
  test.cluster->pause_node(leader_id);
  test.students->run_until_acknowledged(2 * kCommandCount);
  test.cluster->resume_node(leader_id);
  test.check_promises();
}

TEST(ProcessFailure, AllNodesKilledAndRestartedLoseNoAcknowledgedCommand) {
  LoadedCluster test({.uses_tls = true, .uses_peer_tls = true});
  std::vector<NodeId> node_ids;
  for (const LocalNode& node : test.cluster->get_nodes()) {
    node_ids.push_back(node.config.node_id);
  }
  test.kill_nodes(node_ids);
  test.students->run_until("stale views", [&] { return !test.students->is_any_view_live(); });
  for (const NodeId node_id : node_ids) {
    get_value(test.cluster->restart_node(node_id));
  }
  test.check_promises();
}

TEST(ProcessFailure, DivergedReplicaIsReplacedAndNeverSeen) {
  LoadedCluster test({.uses_distinct_addresses = true, .enable_fault_injection = true});
  const Json replica = test.show_arena().at("replicas").at(0);
  kill(test.cluster->get_process_id({replica.at("node_id").get<uint32_t>()}).value(), SIGUSR1);
  wait_until("the fence", [&] {
    test.students->run_until_acknowledged(2);
    return std::ranges::count(test.show_arena().at("replicas"), replica) == 0;
  });
  test.check_promises();
}

TEST(Maintenance, RollingRestartOfEachRoleKeepsThePromises) {
  LoadedCluster test({.simulator_count = 4});
  const NodeId replica_node_id{
      test.show_arena().at("replicas").at(0).at("node_id").get<uint32_t>()};
  for (const NodeId node_id :
       {test.find_leader(), replica_node_id, test.cluster->get_node_ids(NodeRole::kRouter).front(),
        test.cluster->get_node_ids(NodeRole::kGateway).front()}) {
    test.terminate_node(node_id);
    EXPECT_THAT(test.cluster->collect_exits(), ::testing::IsEmpty());
    get_value(test.cluster->restart_node(node_id));
    test.run_under_load({"wait"});
  }
  test.check_promises();
}

TEST(Maintenance, DrainedNodesAreEmptyAndCanBeRemoved) {
  LoadedCluster test({.sequencer_count = 4, .simulator_count = 4});
  const NodeId replica_node_id{
      test.show_arena().at("replicas").at(0).at("node_id").get<uint32_t>()};
  const NodeId gateway_id = test.cluster->get_node_ids(NodeRole::kGateway).front();
  test.run_under_load({"drain", std::to_string(gateway_id.value)});
  EXPECT_EQ(
      test.run_client_command({"drain", std::to_string(gateway_id.value), "--undo"}).at("state"),
      "in_service");
  for (const NodeId node_id :
       {test.cluster->get_node_ids(NodeRole::kSequencer).back(), replica_node_id}) {
    test.run_under_load({"drain", std::to_string(node_id.value)});
    test.terminate_node(node_id);
    test.run_under_load({"remove", std::to_string(node_id.value)});
  }
  test.run_under_load({"wait"});
  EXPECT_EQ(test.show_arena().at("replicas").size(), 3);
  test.check_promises();
}

TEST(ProcessFailure, ArenaRunsAndClientsReconnectWithoutTheController) {
  LoadedCluster test({.sequencer_count = 5});
  const std::vector<NodeId> sequencer_ids = test.cluster->get_node_ids(NodeRole::kSequencer);
  test.run_under_load({"drain", std::to_string(sequencer_ids[0].value)});
  test.run_under_load({"drain", std::to_string(sequencer_ids[1].value)});
  test.kill_nodes({sequencer_ids[0], sequencer_ids[1]});
  test.students->run_until_acknowledged(kCommandCount);

  std::vector<NodeId> node_ids = test.cluster->get_node_ids(NodeRole::kRouter);
  std::ranges::copy(test.cluster->get_node_ids(NodeRole::kGateway), std::back_inserter(node_ids));
  test.kill_nodes(node_ids);
  test.students->run_until("stale views", [&] { return !test.students->is_any_view_live(); });
  for (const NodeId node_id : node_ids) {
    get_value(test.cluster->restart_node(node_id));
  }
  test.students->run_until("a live view", [&] { return test.students->is_any_view_live(); });
  test.check_promises();
}

TEST(ProcessFailure, ForcedRecoveryContinuesFromTheOnlySurvivingDisk) {
  LoadedCluster test({.uses_peer_tls = true});
  const LocalNode& survivor = test.cluster->get_node(test.find_leader());
  const std::vector<std::string> command = {"log", "force-recovery", "--config",
                                            survivor.config_file};
  EXPECT_THAT(run_command(command).output, HasSubstr("no partition of this sequencer lacks"));

  std::vector<NodeId> lost_ids = test.cluster->get_node_ids(NodeRole::kSequencer);
  std::erase(lost_ids, survivor.config.node_id);
  test.kill_nodes(lost_ids);
  wait_until("a dry run for all partitions", [&] {
    const Json members = run_json_command({"log", "status", "--config", survivor.config_file});
    return std::ranges::all_of(members,
                               [](auto& item) { return item.at("leader_id").is_null(); }) &&
           run_command(command).exit_cause == "exit code 0";
  });
  EXPECT_THAT(run_command(command).output, HasSubstr("Nothing was changed"));

  std::vector<std::string> accepted_command = command;
  accepted_command.emplace_back("--accept-data-loss");
  for (const Json& result : run_json_command(accepted_command)) {
    EXPECT_EQ(result.at("outcome"), "recovered");
  }
  for (const NodeId node_id : lost_ids) {
    std::filesystem::remove_all(test.cluster->get_node(node_id).config.data_directory);
    get_value(test.cluster->restart_node(node_id));
  }
  // The survivor led the arena, so it holds every acknowledged command.
  test.check_promises();
}

}  // namespace
}  // namespace tickarena
