#include "roles/controller/partition_planner.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

namespace tickarena {
namespace {

void add_sequencers(PlannerInput& input, int count, int zone_count) {
  for (int index = 0; index < count; ++index) {
    const auto id = static_cast<uint32_t>(input.sequencers.size() + 1);
    input.sequencers.push_back({NodeId{id}, std::to_string(id % zone_count)});
  }
}

void plan_until_stable(PlannerInput& input) {
  for (int round = 0; round < 1000; ++round) {
    const auto changes = plan_partitions(input);
    if (changes.empty()) {
      return;
    }
    for (const auto& change : changes) {
      input.partitions.resize(std::max<size_t>(input.partitions.size(), change.partition_id.value));
      input.partitions[change.partition_id.value - 1] = change;
    }
  }
  FAIL() << "the plan does not converge";
}

int count_memberships(const PlannerInput& input, NodeId node_id) {
  return std::ranges::count_if(input.partitions, [&](const auto& partition) {
    return std::ranges::count(partition.node_ids, node_id) == 1;
  });
}

TEST(PartitionPlanner, WaitsForEnoughSequencers) {
  PlannerInput input;
  add_sequencers(input, 2, 3);
  EXPECT_TRUE(plan_partitions(input).empty());
}

TEST(PartitionPlanner, BusyPartitionsEndWithDistinctLeaders) {
  PlannerInput input;
  add_sequencers(input, 3, 3);
  plan_until_stable(input);
  std::vector<PlannedPartition*> busy_partitions;
  for (PlannedPartition& partition : input.partitions) {
    if (partition.node_ids.front() == NodeId{1} && busy_partitions.size() < 3) {
      partition.cost = get_partition_cost(100, 20'000);
      busy_partitions.push_back(&partition);
    }
  }
  plan_until_stable(input);
  std::set<NodeId> leader_ids;
  for (const PlannedPartition* partition : busy_partitions) {
    leader_ids.insert(partition->node_ids.front());
  }
  EXPECT_EQ(leader_ids.size(), 3);
}

TEST(PartitionPlanner, GrowingClusterEndsBalancedAcrossZones) {
  PlannerInput input;
  for (int added_count : {3, 1, 2, 3}) {
    add_sequencers(input, added_count, 3);
    plan_until_stable(input);
  }
  ASSERT_EQ(input.partitions.size(), 36);
  for (const auto& partition : input.partitions) {
    std::set<uint32_t> zones;
    for (const NodeId node_id : partition.node_ids) {
      zones.insert(node_id.value % 3);
    }
    EXPECT_EQ(zones.size(), 3);
  }
  for (const auto& sequencer : input.sequencers) {
    EXPECT_EQ(count_memberships(input, sequencer.node_id), 12);
    EXPECT_NEAR(std::ranges::count(input.partitions, sequencer.node_id,
                                   [](const auto& partition) { return partition.node_ids[0]; }),
                4, 1);
  }
}

TEST(PartitionPlanner, ReplacesALostMemberButNotOneThatIsDown) {
  PlannerInput input;
  add_sequencers(input, 4, 4);
  plan_until_stable(input);
  input.sequencers[0].state = SequencerState::kDown;
  EXPECT_TRUE(plan_partitions(input).empty());

  input.sequencers[0].state = SequencerState::kLost;
  plan_until_stable(input);
  EXPECT_EQ(count_memberships(input, NodeId{1}), 0);
  EXPECT_EQ(count_memberships(input, NodeId{2}), 16);
}

TEST(PartitionPlanner, KeepsALostMemberWithoutASpare) {
  PlannerInput input;
  add_sequencers(input, 3, 3);
  plan_until_stable(input);
  input.sequencers[0].state = SequencerState::kLost;
  plan_until_stable(input);
  EXPECT_EQ(count_memberships(input, NodeId{1}), 12);
}

TEST(PartitionPlanner, ReplacesALostMemberWithAHealthySpare) {
  PlannerInput input{.partitions = {{{1}, {{1}, {2}, {3}}}}, .partitions_per_sequencer = 0};
  add_sequencers(input, 5, 5);
  input.sequencers[2].state = SequencerState::kLost;
  input.sequencers[3].state = SequencerState::kDegraded;
  plan_until_stable(input);
  EXPECT_EQ(input.partitions[0].node_ids, (std::vector<NodeId>{{1}, {2}, {5}}));
}

}  // namespace
}  // namespace tickarena
