#include "log/consensus/configuration.hpp"
#include "member_fixture.hpp"

namespace tickarena {
namespace {

TEST_F(Members, LaggingFollowerKeepsTheBlobsOfAnInterruptedSnapshot) {
  options.segment_tick_count = 2;
  log_options.chunk_bytes = 256;
  start_members();
  SimulatedNetwork& network = simulation.get_network();
  network.set_isolated(get_machine(node_c).get_host(), true);
  const size_t initial_count = count_files(node_c, ".history.");
  simulation.run_for(30s);
  network.set_delay(get_machine(node_a).get_host(), get_machine(node_c).get_host(), 40ms);
  network.set_isolated(get_machine(node_c).get_host(), false);
  wait_until([&] { return count_files(node_c, ".history.") > initial_count + 50; });
  get_machine(node_c).kill_process();
  // A write that the kill interrupted leaves a temporary file, which is not a blob.
  const auto count_blobs = [&] {
    return std::ranges::count_if(get_machine(node_c).get_disk().copy_image(), [](const auto& file) {
      return file.first.find(".history.") != std::string::npos && !file.first.ends_with(".tmp");
    });
  };
  const auto fetched_count = count_blobs();

  start_node(node_c);
  for (int step = 0; step < 1000; ++step) {
    simulation.run_for(10ms);
    ASSERT_GE(count_blobs(), fetched_count);
  }
  EXPECT_TRUE(are_members_healthy());
}

TEST_F(Members, FileOfAnotherProgramDoesNotDelayReadiness) {
  start_members();
  get_machine(node_b).kill_process();
  DiskImage image = get_machine(node_b).get_disk().copy_image();
  for (const char* name : {".DS_Store", "0/.DS_Store", "0/10002.scene", "0/10001.scene.bak"}) {
    image[fmt::format("blobs/1/{}", name)] = "x";
  }
  get_machine(node_b).get_disk().restore_image(image);
  start_node(node_b);
  simulation.run_for(5s);
  EXPECT_TRUE(are_members_healthy());
}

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
