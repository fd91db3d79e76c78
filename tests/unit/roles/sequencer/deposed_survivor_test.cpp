#include <gmock/gmock.h>

#include "member_fixture.hpp"

namespace tickarena {
namespace {

class DeposedSurvivor : public Members {
 protected:
  /// Cuts `node_a` off with one uncommitted command. Returns true if its successor reports that
  /// command as saved.
  bool depose_leader(bool replicates_command) {
    start_members();
    const auto& handle = open_session({});
    const std::string& leader_host = get_machine(node_a).get_host();
    for (const NodeId node_id : {node_b, node_c}) {
      const std::string& host = get_machine(node_id).get_host();
      simulation.get_network().set_blocked(replicates_command ? host : leader_host,
                                           replicates_command ? leader_host : host, true);
    }
    get_gateway().submit_command(handle, 1);
    simulation.run_for(50ms);
    simulation.get_network().set_isolated(leader_host, true);
    simulation.run_for(5s);
    EXPECT_TRUE(handle.outcomes.empty());
    const auto& reopened = open_session({.epoch = 2, .first_unresolved_sequence = 1});
    return !reopened.opened.value().saved_commands().empty();
  }

  void lose_majority() {
    wipe_node(node_b);
    wipe_node(node_c);
  }

  /// Returns the commands in the recovered history.
  std::vector<ExportedCommand> force_survivor() {
    simulation.run_for(3s);
    simulation.get_network().heal();
    force_recovery(node_a);
    start_node(node_b);
    start_node(node_c);
    simulation.run_for(10s);
    return export_commands();
  }
};

TEST_F(DeposedSurvivor, CommandReportedAsNotSavedStaysUnapplied) {
  ASSERT_FALSE(depose_leader(/*replicates_command=*/false));
  lose_majority();
  EXPECT_TRUE(force_survivor().empty());
}

TEST_F(DeposedSurvivor, UnsavedCommandStaysUnappliedWhileOneNodeRemembersTheSuccessor) {
  ASSERT_FALSE(depose_leader(/*replicates_command=*/false));
  lose_majority();
  restart_all_but_one_gateway();
  EXPECT_TRUE(force_survivor().empty());
}

TEST_F(DeposedSurvivor, CommandThatTheSuccessorAcknowledgedIsKept) {
  ASSERT_TRUE(depose_leader(/*replicates_command=*/true));
  lose_majority();
  EXPECT_EQ(force_survivor().size(), 1);
}

TEST_F(DeposedSurvivor, AcknowledgedCommandIsKeptAfterAllNodesHaveRestarted) {
  ASSERT_TRUE(depose_leader(/*replicates_command=*/true));
  lose_majority();
  restart_all_but_one_gateway();
  restart_node(kOtherGatewayId);
  EXPECT_EQ(force_survivor().size(), 1);
}

/// No node can tell this run from that of the previous test.
TEST_F(DeposedSurvivor, OperatorConfirmsThatAnUnsavedCommandIsAppliedAfterAllNodesHaveRestarted) {
  ASSERT_FALSE(depose_leader(/*replicates_command=*/false));
  lose_majority();
  restart_all_but_one_gateway();
  restart_node(kOtherGatewayId);
  simulation.run_for(3s);
  const auto report = log_hosts[node_a]->force_recovery(kPartitionId, /*is_dry_run=*/true);
  EXPECT_THAT(report.value().description, testing::HasSubstr("told that they were not saved"));
  EXPECT_EQ(force_survivor().size(), 1);
}

}  // namespace
}  // namespace tickarena
