#include "loaded_cluster.hpp"

namespace tickarena {
namespace {

TEST(ProcessFailure, ForcedRecoveryOnALaggingSurvivorRewindsTheViewers) {
  LoadedCluster test;
  std::vector<NodeId> lost_ids = test.cluster->get_node_ids(NodeRole::kSequencer);
  const NodeId survivor_id = lost_ids[lost_ids[0] == test.find_leader() ? 1 : 0];
  std::erase(lost_ids, survivor_id);
  test.kill_nodes({survivor_id});
  test.kill_nodes(lost_ids);
  test.students->expect_abandoned_ticks();

  get_value(test.cluster->restart_node(survivor_id));
  const std::string config_file = test.cluster->get_node(survivor_id).config_file;
  wait_until("the forced recovery", [&] {
    return run_command({"log", "force-recovery", "--config", config_file, "--accept-data-loss"})
               .exit_cause == "exit code 0";
  });
  for (const NodeId node_id : lost_ids) {
    std::filesystem::remove_all(test.cluster->get_node(node_id).config.data_directory);
    get_value(test.cluster->restart_node(node_id));
  }
  test.students->run_until_acknowledged(2);
  test.check_promises();
}

}  // namespace
}  // namespace tickarena
