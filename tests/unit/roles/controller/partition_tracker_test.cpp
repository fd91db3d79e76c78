#include "roles/controller/partition_tracker.hpp"

#include <gtest/gtest.h>

namespace tickarena {
namespace {

TEST(PartitionTracker, PayloadInAPendingPartitionDoesNotVoidTheOthers) {
  PartitionEntries partitions;
  pb::NodeReport report;
  for (const uint32_t partition_id : {1, 2}) {
    pb::PartitionEntry& partition = partitions[{partition_id}];
    partition.set_partition_id(partition_id);
    partition.set_log_id(7);
    partition.set_phase(pb::PARTITION_PHASE_PENDING);
    pb::MemberReport& member = *report.add_members();
    member.set_partition_id(partition_id);
    member.set_log_id(7);
    member.set_is_leader(true);
    member.set_has_payloads(partition_id == 2);
  }
  PartitionTracker tracker;
  tracker.record_report({1}, report);
  pb::ControllerUpdate update;
  tracker.add_phase_changes(partitions, update);
  ASSERT_EQ(update.partitions_size(), 2);
  for (const pb::PartitionEntry& partition : update.partitions()) {
    EXPECT_EQ(partition.phase(), pb::PARTITION_PHASE_ESTABLISHED);
    EXPECT_EQ(partition.log_id(), 7);
  }
}

}  // namespace
}  // namespace tickarena
