#include "checked_cluster.hpp"
#include "log/consensus/log_store.hpp"

namespace tickarena {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

LossReport declare_lost(LogCluster& cluster, NodeId node_id, const NodeList& lost_ids,
                        bool is_dry_run = false) {
  cluster.get_machine(node_id).request_poll();
  return cluster.get_log(node_id).declare_lost(lost_ids, is_dry_run);
}

/// Cuts the power of all nodes, and starts `node_ids`.
void reboot_hosts(LogCluster& cluster, const NodeList& node_ids) {
  for (const NodeId node_id : cluster.get_node_ids()) {
    cluster.get_machine(node_id).cut_power();
  }
  for (const NodeId node_id : node_ids) {
    ASSERT_TRUE(cluster.start_node(node_id));
  }
  cluster.run_for(3s);
}

TEST(DeclaredLoss, ResumesAColdStartUntilTheNodeReturns) {
  CheckedCluster cluster;
  reboot_hosts(cluster, {kNodeA, kNodeB});
  EXPECT_EQ(cluster.get_status(kNodeB)->missing_ids, NodeList{kNodeC});
  EXPECT_THAT(declare_lost(cluster, kNodeB, {kNodeC}, true).partition_ids, ElementsAre(kPartition));
  EXPECT_FALSE(cluster.commit_entries(1));
  declare_lost(cluster, kNodeB, {kNodeC});
  EXPECT_TRUE(cluster.commit_entries(300, kPartition, 1s));
  reboot_hosts(cluster, {kNodeA, kNodeB});
  EXPECT_TRUE(cluster.commit_entries(1));

  ASSERT_TRUE(cluster.start_node(kNodeC));
  ASSERT_TRUE(cluster.converge());
  reboot_hosts(cluster, {kNodeA, kNodeB});
  EXPECT_FALSE(cluster.commit_entries(1));
}

TEST(DeclaredLoss, NeedsEveryMissingMemberOfFive) {
  CheckedCluster cluster(make_five_voters(), {.node_count = 5});
  reboot_hosts(cluster, {kNodeA, kNodeB, kNodeC});
  EXPECT_THAT(declare_lost(cluster, kNodeA, {kNodeE}).partition_ids, IsEmpty());
  declare_lost(cluster, kNodeA, {kNodeD, kNodeE});
  EXPECT_TRUE(cluster.commit_entries(1));
  cluster.kill_node(kNodeC);
  EXPECT_FALSE(cluster.commit_entries(1)) << "a lost member replaces no sync and no vote";
}

TEST(DeclaredLoss, IsRefusedWithoutAMajorityOfLogs) {
  CheckedCluster cluster;
  reboot_hosts(cluster, {kNodeA});
  EXPECT_THAT(declare_lost(cluster, kNodeA, {kNodeB, kNodeC}).refusals,
              ElementsAre(HasSubstr("no majority")));
  cluster.restart_node(kNodeB, DiskImage{});
  cluster.run_for(3s);
  EXPECT_THAT(declare_lost(cluster, kNodeA, {kNodeC}).refusals,
              ElementsAre(HasSubstr("no majority")));
  EXPECT_THAT(cluster.get_status(kNodeA)->problem, HasSubstr("force-recovery"));
  EXPECT_FALSE(cluster.commit_entries(1));
}

TEST(DeclaredLoss, DoesNotAffectAWorkingPartition) {
  CheckedCluster cluster;
  cluster.kill_node(kNodeC);
  cluster.run_for(3s);
  EXPECT_THAT(declare_lost(cluster, kNodeB, {kNodeC}).partition_ids, IsEmpty());
}

/// The stated risk: with a second damaged disk, entries are lost. They must not come back.
TEST(DeclaredLoss, QuarantinesTheLogOfTheReturningMember) {
  for (const std::string_view fault : {"isolation", "kill", "reboot"}) {
    SCOPED_TRACE(fault);
    CheckedCluster cluster;
    const DiskImage old_image = cluster.copy_disk(kNodeB);
    const LogIndex kept_index = cluster.get_status(kNodeC)->last_index;
    cluster.get_machine(kNodeC).cut_power();
    ASSERT_TRUE(cluster.commit_entries(200));
    const LogIndex lost_index = cluster.get_status(kNodeA)->last_index;
    cluster.isolate_node(kNodeA);
    cluster.restart_node(kNodeB, old_image);
    ASSERT_TRUE(cluster.start_node(kNodeC));
    cluster.run_for(3s);
    declare_lost(cluster, kNodeB, {kNodeA});
    cluster.get_checker().forget_after(kept_index);
    ASSERT_TRUE(cluster.commit_entries(1));

    if (fault == "kill") {
      cluster.kill_node(kNodeA);
      ASSERT_TRUE(cluster.start_node(kNodeA));
    } else if (fault == "reboot") {
      cluster.restart_node(kNodeA);
    }
    cluster.reconnect_node(kNodeA);
    EXPECT_TRUE(cluster.converge());

    constexpr std::string_view kDirectory = "quarantine/lost-1-0/";
    DiskImage quarantine;
    for (const auto& [path, content] : cluster.copy_disk(kNodeA)) {
      if (path.starts_with(kDirectory)) {
        quarantine[path.substr(kDirectory.size())] = content;
      }
    }
    MemoryFileSystem file_system;
    file_system.restore_image(quarantine);
    EXPECT_EQ(raft::read_stored_partitions(file_system)->at(kPartition).log->log.get_last_index(),
              lost_index);
  }
}

}  // namespace
}  // namespace tickarena
