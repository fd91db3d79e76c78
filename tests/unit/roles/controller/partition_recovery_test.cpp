#include "roles/controller/partition_recovery.hpp"

#include <gtest/gtest.h>

namespace tickarena {
namespace {

class PartitionRecoveryTest : public testing::Test {
 protected:
  PartitionRecoveryTest() { partition.set_partition_id(1); }

  /// Reports a member whose log ends at `last_index`, and `plan` with that member as its survivor.
  void report_member(uint32_t node_id, uint64_t last_index, std::optional<pb::RecoveryPlan> plan) {
    pb::NodeReport report;
    report.mutable_description()->set_role(pb::NODE_ROLE_SEQUENCER);
    pb::MemberReport& member = *report.add_members();
    member.set_partition_id(1);
    member.set_last_index(last_index);
    if (plan) {
      plan->set_partition_id(1);
      plan->set_survivor_id(node_id);
      plan->set_last_index(last_index);
      *report.add_recovery_plans() = *plan;
    }
    tracker.record_report({node_id}, report);
    recovery.record_report({node_id}, report);
  }

  /// Returns true if the partition gets another plan.
  bool commit_plan() {
    pb::ControllerUpdate update;
    recovery.add_plans({{PartitionId{1}, partition}}, tracker, {}, update);
    for (const pb::PartitionEntry& changed : update.partitions()) {
      partition = changed;
    }
    return !update.partitions().empty();
  }

  pb::PartitionEntry partition;
  pb::RecoveryPlan request;
  PartitionTracker tracker;
  PartitionRecovery recovery;
};

TEST_F(PartitionRecoveryTest, SecondRequestMustNameTheFirstPlan) {
  report_member(1, 10, request);
  report_member(2, 10, request);
  ASSERT_TRUE(commit_plan());
  EXPECT_EQ(partition.recovery_plan().survivor_id(), 1);
  EXPECT_FALSE(commit_plan());

  request.set_previous_generation(1);
  report_member(2, 10, request);
  ASSERT_TRUE(commit_plan());
  EXPECT_EQ(partition.recovery_plan().survivor_id(), 2);
  EXPECT_EQ(partition.recovery_plan().generation(), 2);
}

TEST_F(PartitionRecoveryTest, RequestIsRefusedWhileABetterLogIsReported) {
  report_member(1, 10, request);
  report_member(2, 11, std::nullopt);
  EXPECT_FALSE(commit_plan());
  pb::PartitionEntry published = partition;
  recovery.add_refusals(tracker, published);
  EXPECT_EQ(published.recovery_refusals().at(0).node_id(), 2);
  tracker.forget_node({2});
  EXPECT_TRUE(commit_plan());
}

TEST_F(PartitionRecoveryTest, CollectedPlanOfTheSameLogPrecedesARequest) {
  pb::RecoveryPlan lost_plan;
  lost_plan.set_generation(9);
  lost_plan.set_log_id(3);
  report_member(2, 10, lost_plan);
  EXPECT_FALSE(commit_plan());

  lost_plan.set_log_id(partition.log_id());
  report_member(1, 10, request);
  report_member(2, 10, lost_plan);
  ASSERT_TRUE(commit_plan());
  EXPECT_EQ(partition.recovery_plan().generation(), 9);
  EXPECT_FALSE(commit_plan());
}

}  // namespace
}  // namespace tickarena
