#include "roles/controller/partition_planner.hpp"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/random.hpp"

namespace tickarena {
namespace {

void add_sequencers(PlannerInput& input, int count, int zone_count) {
  for (int index = 0; index < count; ++index) {
    const auto id = static_cast<uint32_t>(input.sequencers.size() + 1);
    input.sequencers.push_back({NodeId{id}, std::to_string(id % zone_count)});
  }
}

/// Returns the number of rounds.
int plan_until_stable(PlannerInput& input) {
  for (int round = 0; round < 1000; ++round) {
    const auto changes = plan_partitions(input);
    if (changes.empty()) {
      return round;
    }
    for (const auto& change : changes) {
      EXPECT_EQ(std::ranges::count(changes, change.partition_id, &PlannedPartition::partition_id),
                1);
      input.partitions.resize(std::max<size_t>(input.partitions.size(), change.partition_id.value));
      input.partitions[change.partition_id.value - 1] = change;
    }
  }
  ADD_FAILURE() << "the plan does not converge";
  return 0;
}

int count_memberships(const PlannerInput& input, NodeId node_id) {
  return std::ranges::count_if(input.partitions, [&](const auto& partition) {
    return std::ranges::count(partition.node_ids, node_id) == 1;
  });
}

int count_leaderships(const PlannerInput& input, NodeId node_id) {
  return std::ranges::count(input.partitions, node_id,
                            [](const auto& partition) { return partition.node_ids[0]; });
}

TEST(PartitionPlanner, NoisySequencersLeadNothingUnlessTheirPeersAreBusy) {
  for (const bool is_busy : {false, true}) {
    PlannerInput input{.replication_factor = 5};
    add_sequencers(input, 25, 1);
    plan_until_stable(input);
    for (PlannedSequencer& sequencer : input.sequencers) {
      sequencer.is_noisy = sequencer.node_id.value % 3 == 0;
      sequencer.is_busy = is_busy;
    }
    plan_until_stable(input);
    for (const PlannedSequencer& sequencer : input.sequencers) {
      const int count = count_leaderships(input, sequencer.node_id);
      if (is_busy) {
        EXPECT_EQ(count, 4);
      } else {
        EXPECT_NEAR(count, sequencer.is_noisy ? 0 : 6, sequencer.is_noisy ? 0 : 1);
      }
    }
  }
}

TEST(PartitionPlanner, SuccessorOfAnEvictedLeaderBecomesTheDesiredOne) {
  PlannerInput input{
      .partitions = {{.partition_id = {1}, .node_ids = {{1}, {2}, {3}}, .leader_id = {1}}},
      .partitions_per_sequencer = 0};
  add_sequencers(input, 3, 3);
  input.sequencers[0].is_noisy = input.sequencers[0].is_evicted = true;
  EXPECT_TRUE(plan_partitions(input).empty());
  input.partitions[0].leader_id = {3};
  plan_until_stable(input);
  EXPECT_EQ(input.partitions[0].node_ids.front(), NodeId{3});
}

TEST(PartitionPlanner, CostsThatVaryByAFifthMoveNothing) {
  Random random(1);
  PlannerInput input{.replication_factor = 5};
  add_sequencers(input, 25, 1);
  plan_until_stable(input);
  for (int round = 0; round < 100; ++round) {
    std::map<NodeId, double> factors;
    for (PlannedPartition& partition : input.partitions) {
      // A stall of the leader distorts the rates of all its partitions.
      const auto factor =
          factors.emplace(partition.node_ids.front(), 0.8 + 0.4 * random.draw_fraction()).first;
      partition.cost = get_partition_cost(20, 5'400 * factor->second);
    }
    ASSERT_TRUE(plan_partitions(input).empty()) << "round=" << round;
  }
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

TEST(PartitionPlanner, ExistingPartitionsSpreadOverTenTimesTheSequencersAndBack) {
  for (const int zone_count : {1, 3}) {
    for (const int added_count : {1, 3, 27}) {
      SCOPED_TRACE(testing::Message()
                   << "zone_count=" << zone_count << " added_count=" << added_count);
      PlannerInput input{.partition_count_min = 120};
      add_sequencers(input, 3, zone_count);
      plan_until_stable(input);
      while (input.sequencers.size() < 30) {
        add_sequencers(input, added_count, zone_count);
        EXPECT_LE(plan_until_stable(input), added_count == 27 ? 70 : 250);
      }
      ASSERT_EQ(input.partitions.size(), 120);
      for (const auto& sequencer : input.sequencers) {
        EXPECT_EQ(std::ranges::count(input.partitions, sequencer.node_id,
                                     [](const auto& partition) { return partition.node_ids[0]; }),
                  4);
      }
      for (size_t index = 3; index < input.sequencers.size(); ++index) {
        input.sequencers[index].state = SequencerState::kLost;
      }
      plan_until_stable(input);
      for (const uint32_t node_id : {1, 2, 3}) {
        EXPECT_EQ(count_memberships(input, NodeId{node_id}), 120);
      }
    }
  }
}

/// A known issue: an arena never leaves its partition.
TEST(PartitionPlanner, DefaultPartitionsSpreadOverTenTimesTheSequencers) {
  PlannerInput input;
  add_sequencers(input, 3, 3);
  plan_until_stable(input);
  const size_t existing_count = input.partitions.size();
  add_sequencers(input, 27, 3);
  plan_until_stable(input);
  std::set<NodeId> leader_ids;
  for (size_t index = 0; index < existing_count; ++index) {
    leader_ids.insert(input.partitions[index].node_ids.front());
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(leader_ids.size(), 30), "leader_ids");
}

TEST(PartitionPlanner, UnequalCostsConvergeAndARoundChangesAPartitionOnce) {
  Random random(1);
  for (int sequencer_count = 4; sequencer_count <= 30; ++sequencer_count) {
    PlannerInput input{.partition_count_min = 120};
    add_sequencers(input, 3, 3);
    plan_until_stable(input);
    for (PlannedPartition& partition : input.partitions) {
      partition.cost = get_partition_cost(random.draw_below(40), 0);
    }
    add_sequencers(input, sequencer_count - 3, 3);
    plan_until_stable(input);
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
