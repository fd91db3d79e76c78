// Several overlapping failures of the members of one partition.

#include "app/local_cluster/cluster_directory.hpp"
#include "loaded_cluster.hpp"

namespace tickarena {
namespace {

using testing::AllOf;
using testing::HasSubstr;

LocalClusterOptions make_options(uint32_t member_count) {
  return {.sequencer_count = member_count,
          .gateway_count = 1,
          .router_count = 1,
          .zone_count = member_count,
          .customize_config = [=](NodeConfig& config) {
            config.cluster.replication_factor = member_count;
          }};
}

Json get_log_status(LoadedCluster& test, NodeId node_id) {
  return run_json_command(
      {"log", "status", "--config", test.cluster->get_node(node_id).config_file});
}

void wait_until_arena_has_no_leader(LoadedCluster& test, NodeId node_id) {
  wait_until("the loss of the leaders", [&] {
    test.students->run_until_sent();
    return std::ranges::all_of(get_log_status(test, node_id), [](const Json& member) {
      return member.at("partition_id") == 0 || member.at("leader_id").is_null();
    });
  });
}

/// The parameter is true if the third member is killed, and false if it is only unreachable.
class FiveMembers : public testing::TestWithParam<bool> {};

TEST_P(FiveMembers, LoseNoAcknowledgedCommandWithTheDisksOfTheLastTwo) {
  LoadedCluster test(make_options(5));
  const std::vector<NodeId> node_ids = test.cluster->get_node_ids(NodeRole::kSequencer);
  test.kill_nodes({node_ids[4], node_ids[3]});
  test.students->run_until_acknowledged(3 * kCommandCount);
  if (GetParam()) {
    test.kill_nodes({node_ids[2]});
  } else {
    test.cluster->pause_node(node_ids[2]);
  }
  wait_until_arena_has_no_leader(test, node_ids[0]);

  for (const NodeId node_id : {node_ids[0], node_ids[1]}) {
    test.cluster->kill_node(node_id);
    std::filesystem::remove_all(test.cluster->get_node(node_id).config.data_directory);
  }
  test.cluster->resume_node(node_ids[2]);
  for (const NodeId node_id : node_ids) {
    if (test.cluster->has_exited(node_id)) {
      get_value(test.cluster->restart_node(node_id));
    }
  }
  test.check_promises();
}

INSTANTIATE_TEST_SUITE_P(Quorum, FiveMembers, testing::Bool());

/// The parameter is the replication factor.
class BareMajority : public testing::TestWithParam<uint32_t> {};

TEST_P(BareMajority, ResumesAfterProcessRestarts) {
  LoadedCluster test(make_options(GetParam()));
  const std::vector<NodeId> node_ids = test.cluster->get_node_ids(NodeRole::kSequencer);
  const auto start_and_resume = [&](NodeId node_id) {
    const auto start_time = std::chrono::steady_clock::now();
    get_value(test.cluster->restart_node(node_id));
    // The first two may belong to commands that were committed before the kill.
    test.students->run_until_acknowledged(3);
    fmt::print("resumed {:.0f} ms after the start of node {}\n",
               to_milliseconds(std::chrono::steady_clock::now() - start_time), node_id);
  };
  if (GetParam() == 5) {
    test.kill_nodes({node_ids[4]});
  }
  test.kill_nodes({node_ids[2]});
  for (const NodeId node_id : {node_ids[0], node_ids[1]}) {
    test.kill_nodes({node_id});
    start_and_resume(node_id);
  }
  test.kill_nodes({node_ids[1]});
  start_and_resume(node_ids[2]);

  for (const NodeId node_id : node_ids) {
    if (test.cluster->has_exited(node_id)) {
      get_value(test.cluster->restart_node(node_id));
    }
  }
  test.check_promises();
}

TEST_P(BareMajority, ResumesAfterAPowerLossOnceTheMissingNodeIsDeclaredLost) {
  LocalClusterOptions options = make_options(GetParam());
  options.sequencer_count = options.zone_count = 5;
  options.uses_peer_tls = true;
  LoadedCluster test(options);
  constexpr NodeId kLostId{2};
  std::vector<NodeId> node_ids;
  for (const LocalNode& node : test.cluster->get_nodes()) {
    node_ids.push_back(node.config.node_id);
  }
  test.kill_nodes(node_ids);
  for (const NodeId node_id : node_ids) {
    std::filesystem::remove(get_marker_file(test.cluster->get_node(node_id).config));
    if (node_id != kLostId) {
      get_value(test.cluster->restart_node(node_id));
    }
  }
  const std::string gateway_file = test.cluster->get_nodes().back().config_file;
  const auto declare_lost = [&](std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(), {"log", "declare-lost", "--config",
                                         test.cluster->get_nodes().front().config_file});
    return run_command(arguments).output;
  };
  wait_until("a status that names the missing node", [&] {
    return run_command({"status", "--config", gateway_file})
               .output.find("sequencers [2] are unreachable") != std::string::npos;
  });
  wait_until("a dry run",
             [&] { return declare_lost({"2"}).find("these are [0") != std::string::npos; });
  EXPECT_THAT(declare_lost({"2"}),
              AllOf(HasSubstr("commands may be lost"), HasSubstr("Nothing was changed")));
  EXPECT_THAT(declare_lost({"3", "--accept-data-loss"}), HasSubstr("node_id=3 is running"));

  EXPECT_THAT(declare_lost({"2", "--accept-data-loss"}), HasSubstr("have resumed"));
  get_value(test.cluster->wait_until_ready(kTestTimeout));
  test.students->run_until_acknowledged(kCommandCount);
  EXPECT_THAT(declare_lost({"77"}), HasSubstr("node_id=77 is not a sequencer"));

  get_value(test.cluster->restart_node(kLostId));
  test.run_under_load({"wait"});
  const CommandResult dump =
      run_command({"log", "dump",
                   test.cluster->get_node(kLostId).config.data_directory + "/quarantine/lost-0-0"});
  EXPECT_EQ(dump.exit_cause, "exit code 0");
  EXPECT_THAT(dump.output, HasSubstr("\"index\":1"));
  test.check_promises();
}

INSTANTIATE_TEST_SUITE_P(Quorum, BareMajority, testing::Values(3, 5));

}  // namespace
}  // namespace tickarena
