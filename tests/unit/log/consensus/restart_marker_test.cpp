#include "log/consensus/restart_marker.hpp"

#include "checked_cluster.hpp"

namespace tickarena {
namespace {

using testing::IsEmpty;

/// The parameter is the number of members. Of five, one is dead from the start.
class ProcessRestart : public testing::TestWithParam<uint32_t> {
 protected:
  ProcessRestart() {
    if (GetParam() == 5) {
      cluster_.get_machine(kNodeE).cut_power();
    }
  }

  CheckedCluster cluster_{GetParam() == 5 ? make_five_voters() : NodeList{kNodeA, kNodeB, kNodeC},
                          {.node_count = GetParam()}};
};

TEST_P(ProcessRestart, ResumesWhileAnotherHostIsDead) {
  cluster_.get_machine(kNodeC).cut_power();
  for (const NodeId node_id : {kNodeA, kNodeB, kNodeB, kNodeA}) {
    ASSERT_TRUE(cluster_.commit_entries(100));
    cluster_.kill_node(node_id);
    ASSERT_TRUE(cluster_.start_node(node_id));
    EXPECT_TRUE(cluster_.commit_entries(1, kPartition, 2s));
  }
}

TEST_P(ProcessRestart, ResumesWhenOneMemberReturnsAsAnotherDies) {
  cluster_.kill_node(kNodeA);
  ASSERT_TRUE(cluster_.commit_entries(300));
  cluster_.run_for(5s);
  cluster_.kill_node(kNodeB);
  ASSERT_TRUE(cluster_.start_node(kNodeA));
  EXPECT_TRUE(cluster_.commit_entries(1, kPartition, 2s));
}

TEST_P(ProcessRestart, ResumesAfterKillsAtAnyPointOfAWriteOrAStart) {
  cluster_.get_machine(kNodeC).cut_power();
  for (Duration delay{}; delay < 5ms; delay += 100us) {
    ASSERT_TRUE(cluster_.commit_entries(5, kPartition, 2s)) << cluster_.describe_members();
    std::ignore = cluster_.propose(cluster_.find_leaders().at(0));
    for (const NodeId node_id : {kNodeA, kNodeB, kNodeA}) {
      cluster_.run_for(delay);
      cluster_.kill_node(node_id);
      ASSERT_TRUE(cluster_.start_node(node_id));
    }
  }
}

INSTANTIATE_TEST_SUITE_P(RestartMarker, ProcessRestart, testing::Values(3, 5));

TEST(RestartMarker, DetectsAnOldDiskAtEveryStart) {
  CheckedCluster cluster;
  const DiskImage old_image = cluster.copy_disk(kNodeB);
  cluster.isolate_node(kNodeC);
  ASSERT_TRUE(cluster.commit_entries(1));
  cluster.isolate_node(kNodeA);
  cluster.kill_node(kNodeB);
  cluster.get_machine(kNodeB).get_disk().restore_image(old_image);
  cluster.reconnect_node(kNodeC);
  for (int start_count = 0; start_count < 2; ++start_count) {
    ASSERT_TRUE(cluster.start_node(kNodeB));
    cluster.run_for(5s);
    EXPECT_THAT(cluster.find_leaders(), IsEmpty());
    EXPECT_EQ(cluster.get_status(kNodeB)->missing_ids, NodeList{kNodeA});
    cluster.kill_node(kNodeB);
  }
  ASSERT_TRUE(cluster.start_node(kNodeB));
  cluster.reconnect_node(kNodeA);
  EXPECT_TRUE(cluster.converge());
}

TEST(RestartMarker, OfAFormerHostProvesNothing) {
  for (const NodeId witness_id : {kNodeC, kNodeD}) {
    CheckedCluster cluster({kNodeA, kNodeB, kNodeC}, {.node_count = 4});
    SimulatedMachine& machine = cluster.get_machine(kNodeB);
    machine.kill_process();
    const DiskImage former_disk = cluster.copy_disk(kNodeB);
    const Bytes former_memory = machine.get_runtime_memory();
    cluster.restart_node(kNodeB, DiskImage{});
    ASSERT_TRUE(cluster.converge());
    cluster.set_desired_voters({kNodeA, kNodeB, witness_id});
    ASSERT_TRUE(cluster.commit_entries(2000) && cluster.converge());

    cluster.kill_node(witness_id);
    ASSERT_TRUE(cluster.commit_entries(1));
    cluster.isolate_node(kNodeA);
    machine.kill_process();
    machine.get_disk().restore_image(former_disk);
    machine.get_runtime_memory() = former_memory;
    ASSERT_TRUE(cluster.start_node(kNodeB) && cluster.start_node(witness_id));
    cluster.run_for(5s);
    EXPECT_THAT(cluster.find_leaders(), IsEmpty());
    cluster.reconnect_node(kNodeA);
    EXPECT_TRUE(cluster.converge());
  }
}

TEST(RestartMarker, InterruptedUpdateLeavesTheOldOrTheNewOne) {
  Bytes old_memory(200, '\0');
  raft::RestartMarkerTable(old_memory)
      .write_marker(kPartition, raft::RestartMarker{.term = Term{1}});
  Bytes new_memory = old_memory;
  raft::RestartMarkerTable(new_memory)
      .write_marker(kPartition, raft::RestartMarker{.term = Term{2}});
  for (size_t size = 0; size <= old_memory.size(); ++size) {
    Bytes memory = new_memory.substr(0, size) + old_memory.substr(size);
    EXPECT_THAT(raft::RestartMarkerTable(memory).read_markers().at(kPartition).term.value,
                testing::AnyOf(1, 2));
  }
}

}  // namespace
}  // namespace tickarena
