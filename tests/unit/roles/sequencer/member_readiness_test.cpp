#include "member_fixture.hpp"

namespace tickarena {
namespace {

TEST_F(Members, RestartedMemberIsReadyOnlyOnceItHasCaughtUp) {
  log_options.chunk_bytes = 16;
  start_members();
  get_machine(node_c).kill_process();
  simulation.run_for(2500ms);
  simulation.get_network().set_delay(get_machine(node_a).get_host(), get_machine(node_c).get_host(),
                                     100ms);
  const LogIndex commit_index = log_hosts[node_a]->get_status(kPartitionId).value().commit_index;
  start_node(node_c);
  const auto is_ready = [&] { return clusters[node_c]->check_readiness().has_value(); };
  // With this delay and chunk_bytes, entries arrive more slowly than ticks close.
  EXPECT_FALSE(simulation.run_until(is_ready, 3s));
  simulation.get_network().heal();
  wait_until(is_ready);
  EXPECT_GE(log_hosts[node_c]->get_status(kPartitionId).value().last_index.value,
            commit_index.value);
}

TEST_F(Members, PendingPartitionRefusesRequests) {
  start_members();
  const LogId log_id = log_hosts[node_a]->get_status(kPartitionId).value().log_id;
  log_hosts[node_a]->set_log_id(kPartitionId, log_id, PartitionPhase::kPending);
  EXPECT_EQ(ErrorCode(read_tick(1).error_code()), ErrorCode::kUnavailable);
  log_hosts[node_a]->set_log_id(kPartitionId, log_id, PartitionPhase::kEstablished);
  EXPECT_EQ(read_tick(1).error_message(), "");
}

}  // namespace
}  // namespace tickarena
