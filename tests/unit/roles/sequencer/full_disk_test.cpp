#include <gmock/gmock.h>

#include "member_fixture.hpp"

namespace tickarena {
namespace {

using FullDisk = Members;

TEST_F(FullDisk, DeletionsFreeSpaceWhileAllDisksAreFull) {
  log_options.segment_bytes = 1 << 20;
  options.archival_delay = 1s;
  start_members();
  const ArenaId live_id = arena_id;
  const ArenaId archived_id{create_arena("archived").arena().arena_id()};
  simulation.run_for(10s);
  for (const NodeId node_id : kSequencerIds) {
    get_machine(node_id).get_disk().set_full(true);
  }
  simulation.run_for(60s);
  EXPECT_THAT(create_arena("refused").error_message(), testing::HasSubstr("free disk space"));
  for (const ArenaId deleted_id : {archived_id, live_id}) {
    arena_id = deleted_id;
    ASSERT_GT(count_arena_files(node_a), 1);
    EXPECT_EQ(delete_arena().error_message(), "");
    simulation.run_for(1s);
    for (const NodeId node_id : kSequencerIds) {
      EXPECT_EQ(count_arena_files(node_id), 0);
    }
  }

  for (const NodeId node_id : kSequencerIds) {
    get_machine(node_id).get_disk().set_full(false);
  }
  wait_until([&] { return are_members_healthy(); });
  simulation.run_for(100ms);
  arena_id = {create_arena("next").arena().arena_id()};
  watch_arena();
  EXPECT_GT(count_verified_ticks(1s), 50);
}

TEST_F(FullDisk, FollowerWhoseSnapshotsFailStopsGrowingAndReturns) {
  // The WAL has room throughout, so only the snapshots fail.
  log_options.segment_bytes = 16 << 20;
  log_options.uncommitted_bytes_max = 2048;
  start_members();
  get_machine(node_c).get_disk().set_full(true);
  simulation.run_for(20s);
  const PartitionStatus status = log_hosts[node_c]->get_status(kPartitionId).value();
  // Each entry counts as more than 64 bytes.
  EXPECT_LT(status.last_index.value - status.snapshot_index.value,
            log_options.get_log_bytes_max() / 64);
  EXPECT_FALSE(status.is_healthy);
  EXPECT_FALSE(branches.contains("log.disk_stalled"));
  EXPECT_GT(count_verified_ticks(1s), 50);

  get_machine(node_c).get_disk().set_full(false);
  simulation.run_for(3s);
  EXPECT_TRUE(are_members_healthy());
  get_machine(node_b).kill_process();
  EXPECT_GT(count_verified_ticks(1s), 50);
}

}  // namespace
}  // namespace tickarena
