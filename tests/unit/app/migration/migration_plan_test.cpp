#include <gmock/gmock.h>

#include "log/consensus/log_store.hpp"
#include "old_directories.hpp"

namespace tickarena {
namespace {

using testing::HasSubstr;

/// Returns an empty string if the directories are accepted.
std::string find_refusal(const Images& images, const raft::NodeSet& missing_node_ids = {}) {
  const Result<MigrationPlan> plan = OldDirectories(images).make_plan(missing_node_ids);
  return plan ? "" : plan.error().message;
}

Images make_images(const OldLog& majority_log, const OldLog& third_log) {
  return {{kNodeA, make_old_image(majority_log)},
          {kNodeB, make_old_image(majority_log)},
          {kNodeC, make_old_image(third_log)}};
}

TEST(MigrationPlan, LogWithOtherPayloadsIsRefused) {
  for (const int foreign_count : {1, 5, 9}) {
    EXPECT_THAT(find_refusal(make_images({.payload_count = 5},
                                         {.payload_count = foreign_count, .origin = 2})),
                HasSubstr("entries at index=2 differ"));
  }
}

TEST(MigrationPlan, LogWithAnotherCommittedTermIsRefused) {
  EXPECT_THAT(find_refusal(make_images({.payload_count = 2}, {.payload_count = 50, .term = 3})),
              HasSubstr("entries at index=1 differ"));
  EXPECT_EQ(find_refusal(make_images({.payload_count = 2, .term = 3},
                                     {.payload_count = 50, .knows_commit = false})),
            "");
}

TEST(MigrationPlan, LogsWithoutACommonDiskAreRefused) {
  const auto make_vector = [](uint64_t first_disk_id) {
    raft::CrashVector crash_vector;
    for (const NodeId node_id : {kNodeA, kNodeB, kNodeC}) {
      crash_vector.record_empty_disk(node_id, first_disk_id + node_id.value);
    }
    return crash_vector;
  };
  EXPECT_THAT(find_refusal(make_images({.crash_vector = make_vector(100)},
                                       {.crash_vector = make_vector(200)})),
              HasSubstr("no common disk"));
  raft::CrashVector after_replacement = make_vector(100);
  after_replacement.record_empty_disk(kNodeC, 200);
  EXPECT_EQ(find_refusal(make_images({.crash_vector = make_vector(100)},
                                     {.crash_vector = after_replacement})),
            "");
}

TEST(MigrationPlan, BestLogThatItsVotersLackIsRefusedUntilOneSideIsOmitted) {
  for (const uint64_t term : {uint64_t{3}, kForcedTerm}) {
    for (const raft::NodeSet& voter_ids : {raft::NodeSet{kNodeA, kNodeB, kNodeC},
                                           {kNodeB, kNodeC, kNodeD},
                                           {kNodeC, kNodeD, kNodeE}}) {
      Images images = make_images({.snapshot_index = 50},
                                  {.payload_count = 2, .term = term, .voter_ids = voter_ids});
      EXPECT_THAT(find_refusal(images), HasSubstr("--missing-node"));
      EXPECT_EQ(find_refusal({{kNodeC, images[kNodeC]}}, {kNodeA, kNodeB, kNodeD, kNodeE}), "");
      images[kNodeD] = images[kNodeE] = make_controller_image(kNodeD);
      EXPECT_THAT(find_refusal(images), HasSubstr("node 3 has committed entries"));
      images.erase(kNodeC);
      EXPECT_EQ(find_refusal(images, {kNodeC}), "");
    }
  }
}

TEST(MigrationPlan, GroupThatMissedARecordedUpgradeIsRefused) {
  for (const bool is_upgraded : {false, true}) {
    Images images = make_images({.payload_count = 2}, {.payload_count = 2});
    images[kNodeD] = make_controller_image(kNodeD, is_upgraded);
    EXPECT_EQ(find_refusal(images).starts_with("release 0.3.0 has continued"), is_upgraded);
  }
}

TEST(MigrationPlan, EveryMemberIsListedOrNamedAsMissing) {
  EXPECT_THAT(find_refusal({{kNodeA, make_old_image({})}, {kNodeB, {}}}),
              HasSubstr("nodes [2, 3] are members"));
  EXPECT_THAT(find_refusal({{kNodeD, make_controller_image(kNodeD)}}, {kNodeA}),
              HasSubstr("nodes [2, 3] are members"));
  EXPECT_THAT(find_refusal(make_images({}, {}), {kNodeC}), HasSubstr("is listed too"));
}

TEST(MigrationPlan, HistoryOfTheControllersLogIsKept) {
  Images images = make_images({}, {});
  images[kNodeD] = make_controller_image(kNodeD, /*is_upgraded=*/false, /*history_id=*/7);
  EXPECT_EQ(OldDirectories(images).make_plan().value().history_id, ClusterHistoryId{7});
}

TEST(MigrationPlan, CopiesOfOneClusterGetDifferentHistoriesThatNeverMerge) {
  OldDirectories original(make_images({}, {}));
  OldDirectories copy(make_images({}, {}));
  copy.random = Random(2);
  EXPECT_NE(original.migrate_disks().value().history_id, copy.migrate_disks().value().history_id);
  original.disks[kNodeC].restore_image(copy.disks[kNodeC].copy_image());
  EXPECT_THAT(original.make_plan().error().message, HasSubstr("different cluster histories"));
}

TEST(MigrationPlan, FurtherEntryChangesTheCode) {
  OldDirectories directories(make_images({.payload_count = 2}, {.payload_count = 1}));
  const std::string code = directories.make_plan().value().code;
  EXPECT_EQ(directories.make_plan().value().code, code);
  DiskImage image = make_old_image({.payload_count = 2});
  image.merge(directories.disks[kNodeC].copy_image());
  directories.disks[kNodeC].restore_image(image);
  EXPECT_NE(directories.make_plan().value().code, code);
}

TEST(DirectoryMigration, RepetitionAfterAPowerLossAtAnyStepStampsOneHistory) {
  Images images = make_images({.snapshot_index = 2, .payload_count = 3}, {.payload_count = 1});
  for (auto& [node_id, image] : images) {
    image.insert({{"blobs/1/0/10001.scene", "scene"}, {"quarantine/1/0/0/10001.scene", "other"}});
  }
  for (const NodeId failed_id : {kNodeA, kNodeB, kNodeC}) {
    bool is_complete = false;
    for (uint64_t step_count = 0; !is_complete; ++step_count) {
      SCOPED_TRACE(fmt::format("failed_id={} step_count={}", failed_id, step_count));
      OldDirectories directories(images);
      const MigrationPlan plan = directories.make_plan().value();
      directories.disks[failed_id].limit_modifications(step_count);
      is_complete = directories.migrate_disks().has_value();
      directories.disks[failed_id].limit_modifications(std::nullopt);
      directories.disks[failed_id].lose_power(directories.random);
      EXPECT_EQ(directories.migrate_disks().value().code, plan.code);
      for (auto& [node_id, disk] : directories.disks) {
        disk.lose_power(directories.random);
        const raft::StoredLogs logs = raft::read_stored_logs(disk).value();
        EXPECT_EQ(logs.identity, (raft::StoreIdentity{node_id, plan.history_id}));
        EXPECT_EQ(logs.partitions.at(kPartition).log.value().log.get_last_index().value,
                  node_id == kNodeC ? 2 : 4);
        for (const auto& [path, content] : images.at(node_id)) {
          EXPECT_EQ(disk.copy_image()[get_preserved_directory(plan) + "/" + path], content) << path;
        }
      }
    }
  }
}

TEST(DirectoryMigration, FullDiskLeavesEveryDirectoryUnstamped) {
  OldDirectories directories(make_images({}, {}));
  ASSERT_TRUE(directories.make_plan());
  directories.disks[kNodeC].set_full(true);
  EXPECT_THAT(directories.migrate_disks().error().message, HasSubstr("no space left"));
  for (auto& [node_id, disk] : directories.disks) {
    EXPECT_TRUE(raft::read_stored_logs(disk).value().needs_migration);
  }
}

}  // namespace
}  // namespace tickarena
