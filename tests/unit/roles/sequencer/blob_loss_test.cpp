#include <gmock/gmock.h>

#include "member_fixture.hpp"

namespace tickarena {
namespace {

using testing::HasSubstr;

class LostDisk : public Members, public testing::WithParamInterface<int> {
 protected:
  LostDisk() { options = {.segment_tick_count = 2}; }
};

// C is cut off, B's process is killed, and A loses its disk while C catches up.
TEST_P(LostDisk, OneLostDiskKeepsAcknowledgedCommands) {
  start_members();
  SimulatedNetwork& network = simulation.get_network();
  for (const NodeId source_id : kSequencerIds) {
    for (const NodeId target_id : kSequencerIds) {
      network.set_delay(get_machine(source_id).get_host(), get_machine(target_id).get_host(), 10ms);
    }
  }
  network.set_isolated(get_machine(node_c).get_host(), true);
  simulation.run_for(150s);
  const auto& handle = open_session({});
  for (int sequence = 1; sequence <= 30 + GetParam(); ++sequence) {
    get_gateway().submit_command(handle, sequence);
    simulation.run_for(kTickPeriod);
  }
  get_machine(node_b).kill_process();
  simulation.run_for(40ms);
  log_hosts[node_a]->request_snapshot(kPartitionId);
  simulation.run_for(40ms);
  network.set_isolated(get_machine(node_c).get_host(), false);
  simulation.run_for(GetParam() % 2 != 0 ? 2500ms : 3500ms);
  wipe_node(node_a);
  start_node(node_a);
  start_node(node_b);
  simulation.run_for(60s);

  const std::vector<ExportedCommand> commands = get_acknowledged_commands(handle);
  ASSERT_GT(commands.size(), 20);
  for (const ExportedCommand& command : commands) {
    EXPECT_EQ(read_tick(command.tick).error_message(), "") << "tick " << command.tick;
  }
  EXPECT_FALSE(branches.contains("blob.lost"));
  EXPECT_TRUE(are_members_healthy());
}

INSTANTIATE_TEST_SUITE_P(Offsets, LostDisk, testing::Range(0, 6));

TEST_F(Members, SnapshotWhoseBlobWasDeletedIsReplacedWhileAMemberIsDown) {
  log_options.snapshot_interval_bytes = 1 << 20;
  start_members();
  simulation.get_network().set_isolated(get_machine(node_c).get_host(), true);
  simulation.run_for(3s);
  log_hosts[node_a]->request_snapshot(kPartitionId);
  simulation.run_for(1s);
  ASSERT_EQ(delete_arena().error_message(), "");
  simulation.run_for(100ms);
  simulation.get_network().set_isolated(get_machine(node_b).get_host(), true);
  simulation.get_network().set_isolated(get_machine(node_c).get_host(), false);
  simulation.run_for(8s);
  EXPECT_TRUE(branches.contains("log.snapshot_rejected"));
  EXPECT_EQ(create_arena("second").error_message(), "");
  EXPECT_EQ(count_arena_files(node_c), 0);
  EXPECT_FALSE(branches.contains("blob.lost"));
}

TEST_F(Members, EachMemberIsHealthyOnlyOnceItsCorruptBlobIsRepaired) {
  options.segment_tick_count = 2;
  start_members();
  const auto& handle = open_session({});
  submit_commands(handle, 1, 10);
  // The scrub needs more than a minute for these files, and reads the first segment last.
  simulation.run_for(60s);
  const std::string path = fmt::format("blobs/1/0/{}.history.1", arena_id);
  for (const NodeId node_id : kSequencerIds) {
    get_machine(node_id).kill_process();
    DiskImage image = get_machine(node_id).get_disk().copy_image();
    const Bytes expected_file = image.at(path);
    image.at(path).back() ^= 1;
    get_machine(node_id).get_disk().restore_image(image);
    start_node(node_id);
    simulation.run_for(1ms);
    wait_until([&] { return log_hosts[node_id]->is_healthy(); });
    ASSERT_EQ(get_machine(node_id).get_disk().copy_image().at(path), expected_file);
  }
  EXPECT_EQ(export_commands(), get_acknowledged_commands(handle));
}

TEST_F(Members, CorruptBlobThatWasDeletedMeanwhileIsRemoved) {
  start_members();
  const ArenaId live_id = std::exchange(arena_id, {create_arena("deleted").arena().arena_id()});
  simulation.run_for(3s);
  get_machine(node_c).kill_process();
  ASSERT_TRUE(get_machine(node_c).get_disk().flip_random_bit(simulation.get_random(),
                                                             fmt::format("{}.scene", arena_id)));
  ASSERT_EQ(delete_arena().error_message(), "");
  simulation.run_for(3s);
  start_node(node_c);
  simulation.run_for(3s);
  EXPECT_TRUE(are_members_healthy());
  EXPECT_EQ(count_arena_files(node_c), 0);
  EXPECT_EQ(count_files(node_c, fmt::format("{}.scene", live_id)), 1);
  EXPECT_TRUE(branches.contains("blob.damage_detected"));
  EXPECT_FALSE(branches.contains("blob.lost"));
}

/// The parameter is true if the survivor restarts before it has found the damage.
class Quarantine : public Members, public testing::WithParamInterface<bool> {};

// B has an intact copy of everything, C has one flipped bit, and A is gone.
TEST_P(Quarantine, ForcedRecoveryRepairsFromTheOtherMembersQuarantine) {
  start_members();
  const auto& handle = open_session({});
  submit_commands(handle, 1, 200);
  simulation.run_for(3s);
  // With its restart marker, B would complete a majority and so cancel the forced recovery.
  get_machine(node_b).cut_power();
  simulation.run_for(200ms);
  get_machine(node_a).cut_power();
  simulation.run_for(5s);
  const auto corrupt_scene = [&] {
    ASSERT_TRUE(get_machine(node_c).get_disk().flip_random_bit(simulation.get_random(), ".scene"));
  };
  if (!GetParam()) {
    corrupt_scene();
  }
  force_recovery(node_c);

  const size_t segment_count = count_files(node_b, ".history.");
  start_node(node_b);
  if (GetParam()) {
    wait_until([&] { return count_files(node_b, "quarantine/1/") > 0; });
    simulation.run_for(10ms);
    get_machine(node_c).kill_process();
    corrupt_scene();
    start_node(node_c);
  }
  for (int step = 0; step < 3000; ++step) {
    simulation.run_for(1ms);
    ASSERT_GE(count_files(node_b, ".scene"), 1);
    ASSERT_GE(count_files(node_b, ".history."), segment_count);
  }
  get_machine(node_a).get_disk().restore_image({});
  start_node(node_a);
  simulation.run_for(15s);
  EXPECT_TRUE(branches.contains("blob.quarantined"));
  for (const NodeId node_id : kSequencerIds) {
    // B's quarantine keeps a hard link.
    EXPECT_EQ(count_files(node_id, ".scene"), node_id == node_b ? 2 : 1);
    EXPECT_EQ(count_files(node_id, fmt::format("blobs/1/0/{}.scene", arena_id)), 1);
  }
  EXPECT_TRUE(are_members_healthy());
  EXPECT_EQ(export_commands(), get_acknowledged_commands(handle));
  // Only a hard link, which needs no space, shares a change of the blob's content.
  MemoryFileSystem& disk = get_machine(node_b).get_disk();
  const std::string path = fmt::format("blobs/1/0/{}.scene", arena_id);
  ASSERT_TRUE(disk.flip_random_bit(simulation.get_random(), path));
  const DiskImage image = disk.copy_image();
  EXPECT_EQ(image.at(fmt::format("quarantine/1/0/0/{}.scene", arena_id)), image.at(path));
}

INSTANTIATE_TEST_SUITE_P(SurvivorRestarts, Quarantine, testing::Bool());

TEST_F(Members, SurvivorUsesTheQuarantineAfterASnapshotAndARestart) {
  start_members();
  log_hosts[node_c]->request_snapshot(kPartitionId);
  simulation.run_for(1s);
  get_machine(node_b).cut_power();
  simulation.run_for(200ms);
  wipe_node(node_a);
  simulation.run_for(5s);
  ASSERT_TRUE(get_machine(node_c).get_disk().flip_random_bit(simulation.get_random(), ".scene"));
  force_recovery(node_c);
  start_node(node_a);
  const auto get_survivor_status = [&] { return *log_hosts[node_c]->get_status(kPartitionId); };
  const LogIndex surviving_index = get_survivor_status().last_index;
  wait_until([&] { return get_survivor_status().applied_index > surviving_index; });
  log_hosts[node_c]->request_snapshot(kPartitionId);
  wait_until([&] { return get_survivor_status().snapshot_index > surviving_index; });
  get_machine(node_c).kill_process();
  start_node(node_c);
  start_node(node_b);
  simulation.run_for(15s);
  EXPECT_EQ(read_tick(1).error_message(), "");
}

// The same faults, but B keeps its restart marker.
TEST_F(Members, CancelledForcedRecoveryKeepsTheOnlyIntactBlob) {
  start_members();
  const auto& handle = open_session({});
  submit_commands(handle, 1, 200);
  simulation.run_for(3s);
  get_machine(node_b).kill_process();
  simulation.run_for(200ms);
  get_machine(node_a).cut_power();
  simulation.run_for(5s);
  const DiskImage intact_image = get_machine(node_b).get_disk().copy_image();
  const std::string path =
      get_machine(node_c).get_disk().flip_random_bit(simulation.get_random(), ".scene").value();
  ASSERT_TRUE(log_hosts[node_c]->force_recovery(kPartitionId, false));
  start_node(node_b);
  simulation.run_for(3s);
  get_machine(node_a).get_disk().restore_image({});
  start_node(node_a);
  simulation.run_for(60s);
  EXPECT_TRUE(branches.contains("recovery.force_cancelled"));
  for (const NodeId node_id : kSequencerIds) {
    EXPECT_EQ(get_machine(node_id).get_disk().copy_image().at(path), intact_image.at(path));
  }
  EXPECT_EQ(export_commands(), get_acknowledged_commands(handle));
}

// C, the survivor, reports the scene as lost and stops before B's quarantine has an intact copy.
TEST_F(Members, QuarantineIsUsedWhileTheSurvivorIsDown) {
  start_members();
  log_hosts[node_c]->request_snapshot(kPartitionId);
  simulation.run_for(1s);
  const std::string path = fmt::format("blobs/1/0/{}.scene", arena_id);
  const Bytes expected_file = get_machine(node_b).get_disk().copy_image().at(path);
  get_machine(node_b).cut_power();
  simulation.run_for(200ms);
  wipe_node(node_a);
  simulation.run_for(5s);
  for (const NodeId node_id : {node_b, node_c}) {
    ASSERT_TRUE(get_machine(node_id).get_disk().flip_random_bit(simulation.get_random(), path));
  }
  force_recovery(node_c);
  start_node(node_a);
  // With all three answers, an ordinary recovery would cancel the forced one.
  simulation.run_for(3s);
  start_node(node_b);
  simulation.run_for(10s);
  ASSERT_TRUE(branches.contains("blob.lost"));

  get_machine(node_c).kill_process();
  get_machine(node_b).kill_process();
  DiskImage image = get_machine(node_b).get_disk().copy_image();
  image.at(fmt::format("quarantine/1/0/0/{}.scene", arena_id)) = expected_file;
  get_machine(node_b).get_disk().restore_image(image);
  start_node(node_b);
  simulation.run_for(6s);
  for (const NodeId node_id : {node_a, node_b}) {
    EXPECT_EQ(get_machine(node_id).get_disk().copy_image()[path], expected_file);
  }
}

TEST_F(Members, FirstWriteOfABlobLeavesItsMemberHealthy) {
  start_members();
  wait_until([&] { return are_members_healthy(); });
  const size_t segment_count = count_files(node_b, ".history.");
  for (int step = 0; step < 30'000; ++step) {
    simulation.run_for(100us);
    ASSERT_TRUE(are_members_healthy());
  }
  EXPECT_GT(count_files(node_b, ".history."), segment_count);
}

TEST_F(Members, ForcedRecoveryDoesNotReuseTheIdOfALostArena) {
  start_members();
  get_machine(node_c).kill_process();
  const uint64_t lost_id = create_arena("lost").arena().arena_id();
  ASSERT_GT(lost_id, arena_id.value);
  wipe_node(node_a);
  wipe_node(node_b);
  start_node(node_c);
  simulation.run_for(5s);
  force_recovery(node_c);
  start_node(node_a);
  start_node(node_b);
  simulation.run_for(10s);
  EXPECT_GT(create_arena("new").arena().arena_id(), lost_id);
}

class LostBlob : public Members {
 protected:
  /// Returns what the cluster map reports.
  std::vector<pb::LostBlob> get_lost_blobs() {
    const auto& blobs = clusters[kGatewayId]->find_partition(kPartitionId)->load().lost_blobs();
    return {blobs.begin(), blobs.end()};
  }

  /// Two disks are lost, and the survivor has a flipped bit in a file that matches `path_part`.
  /// Returns the name of that blob.
  std::string recover_without_blob(std::string_view path_part) {
    wipe_node(node_a);
    wipe_node(node_b);
    const std::string path =
        get_machine(node_c).get_disk().flip_random_bit(simulation.get_random(), path_part).value();
    simulation.run_for(5s);
    force_recovery(node_c);
    start_node(node_a);
    start_node(node_b);
    simulation.run_for(10s);
    EXPECT_TRUE(get_gateway().find_leader(kPartitionId));
    EXPECT_TRUE(are_members_healthy());
    return path.substr(path.rfind('/') + 1);
  }

  /// Makes every running member take a snapshot.
  void fill_log() {
    for (char letter = 'a'; letter <= 'z'; ++letter) {
      create_arena(std::string(120, letter));
    }
  }

  /// Starts a watch, and returns the `loss_message` of its answer.
  std::string fetch_loss_message() {
    get_gateway().statuses.clear();
    get_gateway().set_watched(wait_for_leader(), arena_id, true);
    wait_until([&] { return !get_gateway().statuses.empty(); });
    EXPECT_EQ(get_status().state(), pb::ARENA_STATE_NOT_FOUND);
    return get_status().loss_message();
  }

  void check_deletion() {
    EXPECT_EQ(delete_arena().error_message(), "");
    wait_until([&] { return get_lost_blobs().empty(); });
    for (const NodeId node_id : kSequencerIds) {
      EXPECT_EQ(count_files(node_id, "blobs/1/"), 0);
    }
  }
};

TEST_F(LostBlob, SegmentIsReportedAndTheRestOfItsArenaIsReadable) {
  start_members();
  simulation.run_for(5s);
  const std::string name = recover_without_blob(".history.");
  ASSERT_EQ(get_lost_blobs().size(), 1);
  const pb::LostBlob blob = get_lost_blobs()[0];
  EXPECT_EQ(blob.name(), name);
  EXPECT_EQ(blob.arena_name(), "arena first");
  const std::string message = fmt::format(
      "arena_id={} has lost ticks {} to {}: no member has an intact copy of the blob {}", arena_id,
      blob.first_tick(), blob.last_tick(), name);
  for (uint64_t tick = 1; tick <= 300; ++tick) {
    const bool is_lost = tick >= blob.first_tick() && tick <= blob.last_tick();
    EXPECT_EQ(read_tick(tick).error_message(), is_lost ? message : "") << "tick " << tick;
  }
  EXPECT_EQ(ErrorCode(read_tick(blob.first_tick()).error_code()), ErrorCode::kCorruptData);
  check_deletion();
}

TEST_F(LostBlob, ActionIsRefusedAndDoesNotWakeAnArenaWithoutItsScene) {
  start_cluster();
  simulation.run_for(1s);
  for (const NodeId node_id : kSequencerIds) {
    ASSERT_TRUE(get_machine(node_id).get_disk().flip_random_bit(simulation.get_random(), ".scene"));
  }
  read_tick(1);
  wait_until([&] { return !get_lost_blobs().empty(); }, 60s);
  pb::ArenaRequest request;
  request.mutable_change_access()->set_arena_id(arena_id.value);
  request.mutable_change_access()->mutable_change()->mutable_command();
  EXPECT_EQ(ErrorCode(call_leader(request).error_code()), ErrorCode::kCorruptData);
  simulation.run_for(1s);
  EXPECT_EQ(inspect_arena().replicas_size(), 0);
}

TEST_F(LostBlob, LaggingMemberCatchesUpWhileAnotherIsDown) {
  start_members();
  simulation.run_for(5s);
  recover_without_blob(".scene");
  SimulatedNetwork& network = simulation.get_network();
  network.set_isolated(get_machine(node_b).get_host(), true);
  simulation.run_for(3s);
  fill_log();
  branches.clear();
  network.set_isolated(get_machine(node_c).get_host(), true);
  network.set_isolated(get_machine(node_b).get_host(), false);
  simulation.run_for(8s);
  EXPECT_TRUE(branches.contains("log.snapshot_received"));
  EXPECT_EQ(create_arena("next").error_message(), "");
}

TEST_F(LostBlob, ArenaThatCannotWakeRefusesSessionsAndWatches) {
  start_cluster();
  std::tie(node_a, node_b, node_c) = std::tuple(NodeId{1}, NodeId{2}, NodeId{3});
  // Pushes the creation, from which a member would derive the scene, out of the log.
  fill_log();
  recover_without_blob("/10001.scene");
  EXPECT_THAT(open_session({}).closed.value().error_message(), HasSubstr("10001.scene"));
  EXPECT_THAT(fetch_loss_message(), HasSubstr("10001.scene"));
}

TEST_F(LostBlob, ArchivedArenaWithoutItsRecordNamesTheCauseAndIsDeletable) {
  options.archival_delay = 1s;
  start_members();
  get_gateway().set_watched(node_a, arena_id, false);
  run_lesson();
  simulation.run_for(3s);
  log_hosts[node_c]->request_snapshot(kPartitionId);
  simulation.run_for(1s);
  const std::string name = recover_without_blob(".record.");
  ASSERT_EQ(get_lost_blobs().size(), 1);
  EXPECT_THAT(read_tick(1).error_message(), HasSubstr(name));
  EXPECT_THAT(fetch_loss_message(), HasSubstr(name));
  EXPECT_EQ(ErrorCode(open_session({}).closed.value().error_code()), ErrorCode::kCorruptData);
  check_deletion();
}

}  // namespace
}  // namespace tickarena
