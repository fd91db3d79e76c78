#include <gtest/gtest-spi.h>

#include "member_fixture.hpp"

namespace tickarena {
namespace {

/// A known issue: the survivor cannot tell whether the lost majority committed or fenced its last
/// entries.
TEST_F(Members, CommandReportedAsNotSavedStaysUnappliedAfterForcingTheDeposedLeader) {
  start_members();
  const auto& handle = open_session({});
  for (const NodeId node_id : {node_b, node_c}) {
    simulation.get_network().set_blocked(get_machine(node_a).get_host(),
                                         get_machine(node_id).get_host(), true);
  }
  get_gateway().submit_command(handle, 1);
  simulation.run_for(50ms);
  simulation.get_network().set_isolated(get_machine(node_a).get_host(), true);
  simulation.run_for(5s);
  const auto& reopened = open_session({.epoch = 2, .first_unresolved_sequence = 1});
  ASSERT_EQ(reopened.opened.value().saved_commands_size(), 0);

  wipe_node(node_b);
  wipe_node(node_c);
  simulation.get_network().heal();
  force_recovery(node_a);
  start_node(node_b);
  start_node(node_c);
  simulation.run_for(10s);
  const std::vector<ExportedCommand> commands = export_commands();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(commands.empty()), "commands.empty()");
}

}  // namespace
}  // namespace tickarena
