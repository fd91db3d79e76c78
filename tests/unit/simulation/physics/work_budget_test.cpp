#include "distant_crowds.hpp"
#include "simulation/physics/workspace.hpp"

namespace tickarena::physics {
namespace {

TEST(WorkBudget, EachIslandHasItsOwnBoundedBudgets) {
  constexpr int32_t kRefreshBudget = 49'152;
  constexpr int32_t kMechanismBudget = 1'572'864;
  TestWorld world(kSideView);
  add_distant_overload(world);
  const IslandTable& table = get_thread_workspace().island_table;
  for (int step = 0; step < 3; ++step) {
    world.engine.step();
    int impact_exhaustion_count = 0;
    int refresh_exhaustion_count = 0;
    int64_t mechanism_work = 0;
    for (const uint16_t root : table.get_roots()) {
      const IslandWork& work = table.get_island(root).work;
      // The last round or refresh is completed.
      EXPECT_LT(std::ranges::max(work.impacts), 2 * kImpactBudget);
      EXPECT_LT(work.refreshes, 2 * kRefreshBudget);
      EXPECT_LT(work.mechanism, kMechanismBudget);
      impact_exhaustion_count += std::ranges::max(work.impacts) >= kImpactBudget ? 1 : 0;
      refresh_exhaustion_count += work.refreshes >= kRefreshBudget ? 1 : 0;
      mechanism_work += work.mechanism;
    }
    // The impacts beyond the budget are inelastic, so later steps have fewer.
    if (step == 0) {
      EXPECT_GE(impact_exhaustion_count, 2);
    }
    EXPECT_GE(refresh_exhaustion_count, 2);
    EXPECT_GT(mechanism_work, kMechanismBudget);
  }
}

TEST(WorkBudget, ImpactBudgetsAreExhaustedAndBoundedInEveryStep) {
  TestWorld world(kSideView);
  const IslandTable& table = get_thread_workspace().island_table;
  for (int step = 0; step < 4; ++step) {
    add_agitated_bin(world, -100, 10 * step, 18, 0.1);
    add_agitated_bin(world, -200, 10 * step, 18, 0.1);
    world.engine.step();
    int exhaustion_count = 0;
    for (const uint16_t root : table.get_roots()) {
      const int64_t impact_work = std::ranges::max(table.get_island(root).work.impacts);
      EXPECT_LT(impact_work, 3 * kImpactBudget / 2) << "step=" << step;
      exhaustion_count += impact_work >= kImpactBudget ? 1 : 0;
    }
    EXPECT_GE(exhaustion_count, 2) << "step=" << step;
  }
}

void expect_bounded_iterations(const Settings& settings, int64_t budget, int small_column_count) {
  TestWorld world(settings);
  world.add_floor();
  double x = -90;
  for (const int column_count : {300, 100, small_column_count}) {
    for (int column = 0; column < column_count; ++column, x += 0.25) {
      for (int row = 0; row < 10; ++row) {
        world.add_body({.shape = make_ball(0.125), .position = to_fixed(x, 0.125 + 0.25 * row)});
      }
    }
    x += 10;
  }
  world.engine.step();
  const Workspace& workspace = get_thread_workspace();
  const IslandTable& table = workspace.island_table;
  ASSERT_EQ(table.get_roots().size(), 3);
  for (const uint16_t root : table.get_roots()) {
    const Island& island = table.get_island(root);
    int64_t iteration_count = 0;
    for (const uint32_t index : table.get_contacts(island)) {
      iteration_count += workspace.stiffness_selector.get_stiffnesses()[index].iteration_count;
    }
    const int64_t expected_count =
        std::min(int64_t{kStiffnessFactorMax} * island.contacts.count, budget);
    EXPECT_GE(iteration_count, expected_count);
    // Each factor is rounded up to whole iterations.
    EXPECT_LT(iteration_count, expected_count + island.contacts.count);
  }
}

TEST(WorkBudget, EachIslandHasItsOwnBoundedIterations) {
  expect_bounded_iterations(kSideView, kStiffnessBudget, 2);
  // On a damped floor, an island of up to 64 contacts gets one iteration.
  expect_bounded_iterations(kTopDown, kDampedStiffnessBudget, 8);
}

}  // namespace
}  // namespace tickarena::physics
