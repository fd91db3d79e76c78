#include <gmock/gmock.h>

#include "member_fixture.hpp"
#include "proto/partition.pb.h"

namespace tickarena {
namespace {

class FullDisk : public Members {
 protected:
  void set_disks_full(bool is_full) {
    for (const NodeId node_id : kSequencerIds) {
      get_machine(node_id).get_disk().set_full(is_full);
    }
  }

  void fill_disks() {
    set_disks_full(true);
    simulation.run_for(60s);
    ASSERT_THAT(create_arena("refused").error_message(), testing::HasSubstr("free disk space"));
  }

  /// Restarts `node_c` on a full disk, too far behind to catch up without a snapshot.
  void check_write_error_after_restart() {
    simulation.run_for(5s);
    get_machine(node_c).kill_process();
    simulation.run_for(10s);
    get_machine(node_c).get_disk().set_full(true);
    start_node(node_c);
    simulation.run_for(5s);
    for (int step = 0; step < 20; ++step) {
      simulation.run_for(250ms);
      ASSERT_THAT(log_hosts[node_c]->get_status(kPartitionId).value().problem,
                  testing::HasSubstr("no space left"));
      ASSERT_THAT(clusters[node_c]->get_load().problem(), testing::HasSubstr("no space left"));
    }
    set_disks_full(false);
    wait_until([&] { return clusters[node_c]->check_readiness().has_value(); });
  }
};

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

TEST_F(FullDisk, DeletionFreesSpaceOnAMemberWhoseDiskFilledFirst) {
  log_options.segment_bytes = 1 << 20;
  start_members();
  simulation.run_for(10s);
  get_machine(node_c).get_disk().set_full(true);
  simulation.run_for(120s);
  fill_disks();
  ASSERT_GT(count_arena_files(node_c), 0);

  ASSERT_EQ(delete_arena().error_message(), "");
  simulation.run_for(60s);
  ASSERT_EQ(count_arena_files(node_a), 0);
  ASSERT_EQ(count_arena_files(node_b), 0);
  ASSERT_FALSE(log_hosts[node_c]->is_disk_working());
  EXPECT_EQ(count_arena_files(node_c), 0);

  get_machine(node_c).kill_process();
  set_disks_full(false);
  start_node(node_c);
  simulation.run_for(10s);
  EXPECT_TRUE(are_members_healthy());
  EXPECT_EQ(count_arena_files(node_c), 0);
}

TEST_F(FullDisk, DeletionFreesSpaceOnAStoppedMemberWhoseDiskFilledFirst) {
  log_options.segment_bytes = 1 << 20;
  start_members();
  simulation.run_for(10s);
  get_machine(node_c).get_disk().set_full(true);
  simulation.run_for(120s);
  get_machine(node_c).kill_process();
  ASSERT_EQ(delete_arena().error_message(), "");
  simulation.run_for(10s);
  ASSERT_EQ(count_arena_files(node_a), 0);
  ASSERT_EQ(count_arena_files(node_b), 0);

  start_node(node_c);
  simulation.run_for(60s);
  EXPECT_EQ(count_arena_files(node_c), 0);
}

TEST_F(FullDisk, MissedDeletionFreesSpaceForABackfillAndKeepsOtherArenas) {
  // The WAL has room throughout.
  log_options.segment_bytes = 16 << 20;
  options.archival_delay = 1s;
  start_members();
  const ArenaId live_id = arena_id;
  const ArenaId archived_id{create_arena("archived").arena().arena_id()};
  arena_id = {create_arena("deleted").arena().arena_id()};
  simulation.run_for(5s);
  get_machine(node_c).kill_process();
  const ArenaId unknown_id = make_arena_id(kPartitionId, 200);
  DiskImage image = get_machine(node_c).get_disk().copy_image();
  image[fmt::format("blobs/1/0/{}.scene", unknown_id)] = "x";
  get_machine(node_c).get_disk().restore_image(image);
  ASSERT_EQ(delete_arena().error_message(), "");
  simulation.run_for(10s);
  ASSERT_GT(count_arena_files(node_c), 0);

  get_machine(node_c).get_disk().set_full(true);
  start_node(node_c);
  simulation.run_for(10s);
  ASSERT_TRUE(log_hosts[node_c]->is_disk_working());
  EXPECT_EQ(count_arena_files(node_c), 0);
  for (const ArenaId kept_id : {live_id, archived_id, unknown_id}) {
    arena_id = kept_id;
    EXPECT_GT(count_arena_files(node_c), 0);
  }

  set_disks_full(false);
  wait_until([&] { return are_members_healthy(); });
}

TEST_F(FullDisk, SnapshotIsInstalledAfterItsOnlyUnwritableBlobIsDeleted) {
  // The WAL has room throughout, and the live arena adds no blob.
  log_options.segment_bytes = 16 << 20;
  options.segment_tick_count = options.checkpoint_interval_ticks = 10'000;
  start_members();
  simulation.run_for(5s);
  get_machine(node_c).kill_process();
  arena_id = {create_arena("deleted").arena().arena_id()};
  simulation.run_for(10s);
  get_machine(node_c).get_disk().set_full(true);
  start_node(node_c);
  simulation.run_for(5s);
  ASSERT_TRUE(branches.contains("blob.write_failed"));
  ASSERT_FALSE(branches.contains("log.snapshot_received"));

  ASSERT_EQ(delete_arena().error_message(), "");
  simulation.run_for(1s);
  set_disks_full(false);
  simulation.run_for(10s);
  EXPECT_TRUE(are_members_healthy());
  EXPECT_EQ(count_arena_files(node_c), 0);
  const LogIndex commit_index = log_hosts[node_a]->get_status(kPartitionId).value().commit_index;
  simulation.run_for(1s);
  EXPECT_GE(log_hosts[node_c]->get_status(kPartitionId).value().applied_index, commit_index);
}

TEST_F(FullDisk, BackfillReportsItsWriteError) {
  log_options.segment_bytes = 16 << 20;
  start_members();
  check_write_error_after_restart();
  EXPECT_TRUE(branches.contains("blob.write_failed"));
}

TEST_F(FullDisk, ReceivedSnapshotReportsItsWriteError) {
  log_options.segment_bytes = 16 << 20;
  options.segment_tick_count = options.checkpoint_interval_ticks = 10'000;
  start_members();
  check_write_error_after_restart();
  EXPECT_FALSE(branches.contains("blob.backfilled"));
}

TEST_F(FullDisk, CommandIsRefusedWhileNoMajorityHasSpace) {
  log_options.segment_bytes = 1 << 20;
  start_members();
  const auto& handle = open_session({});
  get_machine(node_b).get_disk().set_full(true);
  get_machine(node_c).get_disk().set_full(true);
  simulation.run_for(60s);
  ASSERT_EQ(count_verified_ticks(1s), 0);
  ASSERT_FALSE(handle.closed);
  get_gateway().submit_command(handle, 1);
  simulation.run_for(3s);
  ASSERT_TRUE(handle.outcomes.contains(1));
  EXPECT_EQ(static_cast<ErrorCode>(handle.outcomes.at(1).error_code()), ErrorCode::kOverloaded);

  set_disks_full(false);
  simulation.run_for(5s);
  ASSERT_GT(count_verified_ticks(1s), 0);
  EXPECT_TRUE(export_commands().empty());
}

TEST_F(FullDisk, ArenaIsDescribedAsPausedWhileNoMajorityHasSpace) {
  log_options.segment_bytes = 1 << 20;
  start_members();
  fill_disks();
  ASSERT_EQ(count_verified_ticks(1s), 0);
  EXPECT_EQ(pb::ArenaState_Name(inspect_arena().state()), "ARENA_STATE_PAUSED");
  pb::ArenaRequest request;
  request.mutable_list();
  EXPECT_EQ(call_leader(request).list().arenas(0).state(), inspect_arena().state());

  get_machine(node_a).get_disk().set_full(false);
  get_machine(node_b).get_disk().set_full(false);
  simulation.run_for(5s);
  EXPECT_EQ(inspect_arena().state(), pb::ARENA_STATE_LIVE);
}

TEST_F(FullDisk, WatchersGetPausedStateWhileNoMajorityHasSpace) {
  log_options.segment_bytes = 1 << 20;
  start_members();
  watch_arena();
  fill_disks();
  EXPECT_EQ(get_status().state(), pb::ARENA_STATE_PAUSED);
  FakeGateway& late_watcher = get_gateway(kOtherGatewayId);
  late_watcher.set_watched(wait_for_leader(), arena_id, true);
  simulation.run_for(1s);
  ASSERT_FALSE(late_watcher.statuses.empty());
  EXPECT_EQ(late_watcher.statuses.back().state(), pb::ARENA_STATE_PAUSED);

  set_disks_full(false);
  simulation.run_for(5s);
  EXPECT_EQ(get_status().state(), pb::ARENA_STATE_LIVE);
  EXPECT_EQ(late_watcher.statuses.back().state(), pb::ARENA_STATE_LIVE);
}

TEST_F(FullDisk, ArchivedArenaExpiresWhileAllDisksAreFull) {
  log_options.segment_bytes = 1 << 20;
  options.archival_delay = 1s;
  options.arena_retention = 90s;
  start_members();
  arena_id = {create_arena("archived").arena().arena_id()};
  simulation.run_for(10s);
  fill_disks();
  ASSERT_GT(count_arena_files(node_a), 0);
  simulation.run_for(30s);
  for (const NodeId node_id : kSequencerIds) {
    EXPECT_EQ(count_arena_files(node_id), 0);
  }
}

TEST_F(FullDisk, TrimThatStaysDueIsNotQueuedByEverySweep) {
  log_options.segment_bytes = 1 << 20;
  start_members();
  std::vector<ArenaId> arena_ids;
  for (int index = 0; index < 4; ++index) {
    arena_id = {create_arena(std::to_string(index)).arena().arena_id()};
    arena_ids.push_back(arena_id);
    watch_arena();
  }
  const auto count_control_records = [&] {
    uint64_t record_count = 0;
    for (const ArenaId inspected_id : arena_ids) {
      arena_id = inspected_id;
      const pb::ArenaDescription arena = inspect_arena();
      record_count += arena.revision() - arena.committed_tick() - arena.verified_tick();
    }
    return record_count;
  };
  simulation.run_for(40s);
  fill_disks();
  options.history_retention_ticks = 600;
  for (const NodeId node_id : kSequencerIds) {
    restart_node(node_id);
  }
  // Covers 240 sweeps.
  simulation.run_for(60s);
  const uint64_t paused_record_count = count_control_records();
  ASSERT_EQ(inspect_arena().first_tick(), 1);
  get_machine(wait_for_leader()).get_disk().set_full(false);
  simulation.run_for(2s);
  set_disks_full(false);
  simulation.run_for(3s);
  EXPECT_GT(inspect_arena().first_tick(), 1);
  EXPECT_LT(count_control_records() - paused_record_count, 60);
}

TEST_F(FullDisk, ArchivedArenaAndUnfinishedImportAreInspectedAndDeleted) {
  log_options.segment_bytes = 1 << 20;
  options.archival_delay = 1s;
  start_members();
  const ArenaId archived_id{create_arena("archived").arena().arena_id()};
  pb::ArenaRecord record;
  record.mutable_properties()->set_owner("teacher");
  record.mutable_properties()->set_idempotency_key("import");
  record.set_first_tick(1);
  record.mutable_tail()->set_first_tick(1);
  record.set_used_at_unix_s(INT32_MAX);
  pb::ArenaRequest request;
  request.mutable_restore()->set_record(record.SerializeAsString());
  const ArenaId unfinished_id{call_leader(request).arena().arena_id()};
  simulation.run_for(10s);
  fill_disks();

  for (const ArenaId deleted_id : {archived_id, unfinished_id}) {
    arena_id = deleted_id;
    request.mutable_inspect()->set_arena_id(arena_id.value);
    request.mutable_inspect()->set_is_for_deletion(true);
    EXPECT_EQ(call_leader(request).arena().owner(), "teacher");
    EXPECT_EQ(delete_arena().error_message(), "");
    EXPECT_EQ(ErrorCode(call_leader(request).error_code()), ErrorCode::kNotFound);
  }
}

TEST_F(FullDisk, RequestForAnArchivedArenaNamesTheFullDisks) {
  log_options.segment_bytes = 1 << 20;
  options.archival_delay = 1s;
  start_members();
  arena_id = {create_arena("archived").arena().arena_id()};
  simulation.run_for(10s);
  fill_disks();
  pb::ArenaRequest request;
  request.mutable_inspect()->set_arena_id(arena_id.value);
  EXPECT_THAT(call_leader(request).error_message(), testing::HasSubstr("free disk space"));
  set_disks_full(false);
  simulation.run_for(5s);
  EXPECT_EQ(call_leader(request).arena().arena_id(), arena_id.value);
}

TEST_F(FullDisk, OpeningsOfClosedConnectionsAreNotLoggedAfterThePause) {
  log_options.segment_bytes = 1 << 20;
  start_members();
  fill_disks();
  pb::OpenSession request;
  request.set_arena_id(arena_id.value);
  request.set_session_id(1);
  request.set_epoch(1);
  const FakeGateway::Handle* handle = nullptr;
  for (int index = 0; index < 50; ++index) {
    if (handle != nullptr) {
      get_gateway().close_session(*handle);
    }
    request.set_subject(std::to_string(index));
    handle = &get_gateway().open_session(wait_for_leader(), request);
    simulation.run_for(20ms);
  }
  // A leader whose disk is the last with no space would resign, and drop its queue.
  get_machine(wait_for_leader()).get_disk().set_full(false);
  simulation.run_for(2s);
  set_disks_full(false);
  wait_until([&] { return handle->opened.has_value(); });
  EXPECT_EQ(inspect_arena().participant_count(), 1);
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
