#include "roles/sequencer/leadership/phase_planner.hpp"

#include <gmock/gmock.h>

#include <set>

#include "roles/sequencer/leadership/tick_schedule.hpp"

namespace tickarena {
namespace {

using testing::ElementsAre;

constexpr Duration kWorkMax = PhasePlanner::kPairWorkMax;

class Phases : public testing::Test {
 protected:
  /// Reports `works` for every third partition from `first_id_` on, and returns their phases.
  std::vector<uint32_t> update_phases(const std::vector<Duration>& works) {
    std::vector<PhasePlanner::PartitionWork> partitions;
    partitions.reserve(works.size());
    for (uint32_t index = 0; index < works.size(); ++index) {
      partitions.push_back({{first_id_ + 3 * index}, works[index]});
    }
    planner_.update_phases(partitions, now_);
    std::vector<uint32_t> phases;
    phases.reserve(works.size());
    for (const PhasePlanner::PartitionWork& partition : partitions) {
      phases.push_back(planner_.get_phase_id(partition.partition_id).value % kTickPhaseCount);
    }
    return phases;
  }

  std::vector<uint32_t> update_equal_phases(Duration work) {
    return update_phases({work, work, work, work});
  }

  PhasePlanner planner_;
  uint32_t first_id_ = 1;
  Instant now_{1h};
};

TEST_F(Phases, ThreeLeadersSpreadTheirSharedPhasesEvenly) {
  for (const auto& [work, expected_phases] :
       {std::pair(kWorkMax / 16, std::set<uint32_t>{0, 4, 8}),
        std::pair(kWorkMax / 2, std::set<uint32_t>{0, 2, 4, 6, 8, 10})}) {
    std::set<uint32_t> phases;
    for (first_id_ = 1; first_id_ <= 3; ++first_id_) {
      planner_ = {};
      const std::vector<uint32_t> leader_phases = update_equal_phases(work);
      phases.insert(leader_phases.begin(), leader_phases.end());
    }
    EXPECT_EQ(phases, expected_phases);
  }
}

TEST_F(Phases, HeavyPartitionSharesNoPhase) {
  EXPECT_THAT(update_phases({0ms, 2 * kWorkMax, 0ms, 0ms}), ElementsAre(1, 4, 10, 10));
}

TEST_F(Phases, SplitAtOnceAboveTheLimitAndMergeAfterTheDelay) {
  EXPECT_THAT(update_equal_phases(kWorkMax / 16), ElementsAre(4, 4, 4, 4));
  EXPECT_THAT(update_equal_phases(kWorkMax * 5 / 64), ElementsAre(4, 4, 4, 4));
  EXPECT_THAT(update_equal_phases(kWorkMax / 2), ElementsAre(4, 4, 10, 10));
  EXPECT_THAT(update_equal_phases(kWorkMax), ElementsAre(1, 4, 7, 10));
  now_ += PhasePlanner::kMergeDelay - 1ms;
  EXPECT_THAT(update_equal_phases(0ms), ElementsAre(1, 4, 7, 10));
  now_ += 1ms;
  EXPECT_THAT(update_equal_phases(kWorkMax * 5 / 8), ElementsAre(1, 4, 7, 10));
  EXPECT_THAT(update_equal_phases(0ms), ElementsAre(4, 4, 4, 4));
}

TEST_F(Phases, UnknownPartitionHasItsOwnPhase) {
  update_equal_phases(0ms);
  EXPECT_THAT(update_phases({}), ElementsAre());
  EXPECT_EQ(planner_.get_phase_id({7}), PartitionId{7});
}

TEST(TickSchedule, ChangeOfPhaseNeverLengthensAPeriod) {
  const Instant deadline = get_next_tick_deadline({5}, Instant{1h}, Instant{1h});
  for (uint32_t phase = 0; phase < kTickPhaseCount; ++phase) {
    const Duration period = get_next_tick_deadline({phase}, deadline, deadline) - deadline;
    EXPECT_GT(period, 0ms);
    EXPECT_LE(period, kTickPeriod);
  }
}

}  // namespace
}  // namespace tickarena
