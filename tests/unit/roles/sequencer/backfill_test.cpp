#include "log/consensus/configuration.hpp"
#include "member_fixture.hpp"

namespace tickarena {
namespace {

TEST_F(Members, RestartFromASnapshotBeforeAForcedRecoveryAsksTheVotersForABlob) {
  log_options.snapshot_interval_bytes = 1 << 20;
  log_options.retained_entry_bytes = 0;
  start_members();
  simulation.run_for(1s);
  log_hosts[node_c]->request_snapshot(kPartitionId);
  simulation.run_for(1s);
  wipe_node(node_a);
  wipe_node(node_b);
  simulation.run_for(5s);
  // Delays the survivor's next snapshot until the others have received the previous one.
  get_machine(node_c).set_compute_delay(8s);
  force_recovery(node_c);
  start_node(node_a);
  start_node(node_b);
  simulation.run_for(5s);
  get_machine(node_c).set_compute_delay(0s);
  wait_until([&] { return are_members_healthy(); }, 30s);
  simulation.run_for(2s);
  const PartitionStatus status = *log_hosts[node_a]->get_status(kPartitionId);
  ASSERT_NE(status.snapshot_index, LogIndex{});
  ASSERT_LT(raft::get_generation(status.snapshot_term), raft::get_generation(status.term));

  for (const NodeId node_id : kSequencerIds) {
    get_machine(node_id).kill_process();
  }
  for (const NodeId node_id : {node_a, node_b}) {
    ASSERT_TRUE(get_machine(node_id).get_disk().flip_random_bit(simulation.get_random(), ".scene"));
    start_node(node_id);
  }
  simulation.run_for(5s);
  EXPECT_FALSE(branches.contains("blob.lost"));
  EXPECT_FALSE(log_hosts[node_a]->is_healthy());
  start_node(node_c);
  wait_until([&] { return are_members_healthy(); });
}

}  // namespace
}  // namespace tickarena
