#include "simulation/physics/workspace.hpp"
#include "test_world.hpp"

namespace tickarena::physics {
namespace {

/// Adds a closed bin with a turning paddle, and `side_count` squared elastic boxes above that.
void add_stirred_bin(TestWorld& world, double x, int side_count) {
  const double half_width = 0.15 * side_count + 0.1;
  for (const double sign : {-1, 1}) {
    world.add_wall(make_crate(0.5, 2 * half_width + 1), x + sign * (half_width + 0.5), 0);
    world.add_wall(make_crate(half_width, 0.5), x, sign * (2 * half_width + 0.5));
  }
  world.add_body({.type = BodyType::kKinematic,
                  .shape = make_crate(half_width - 0.35, 0.05),
                  .position = to_fixed(x, -half_width),
                  .angular_velocity = to_fixed(6)});
  for (int row = 0; row < side_count; ++row) {
    for (int column = 0; column < side_count; ++column) {
      world.add_body({.shape = make_crate(0.1, 0.1),
                      .position = to_fixed(x - half_width + 0.25 + 0.3 * column, 0.3 * row),
                      .restitution = to_fixed(0.5)});
    }
  }
}

TEST(WorkBudget, SmallAndLargeIslandsShareTheBudgetsForImpacts) {
  constexpr int64_t kImpactBudgetPerStep = int64_t{kSubstepCount} * 8192;
  constexpr int kStepCount = 120;
  constexpr int64_t kRefreshBudgetPerStep = 49'152;
  TestWorld world(kSideView);
  for (int index = 0; index < 30; ++index) {
    add_stirred_bin(world, 10 * index, index % 3 == 0 ? 9 : 4);
  }
  const Workspace& workspace = get_thread_workspace();
  int64_t impact_work_max = 0;
  int64_t refresh_work_max = 0;
  int64_t refresh_work = 0;
  for (int step = 0; step < kStepCount; ++step) {
    world.engine.step();
    impact_work_max = std::max(impact_work_max, workspace.impact_solver.get_spent_budget());
    refresh_work_max = std::max(refresh_work_max, workspace.contact_refresher.get_spent_budget());
    refresh_work += workspace.contact_refresher.get_spent_budget();
  }
  EXPECT_GT(impact_work_max, kImpactBudgetPerStep);
  // Large islands have a quarter in reserve, and the last round of a scope is completed.
  EXPECT_LT(impact_work_max, 3 * kImpactBudgetPerStep / 2);
  // This budget lasts for a step, so large islands can use it before small ones need all of it.
  EXPECT_GT(refresh_work_max, kRefreshBudgetPerStep);
  EXPECT_LT(refresh_work_max, 2 * kRefreshBudgetPerStep);
  EXPECT_GT(refresh_work / kStepCount, kRefreshBudgetPerStep / 2);
  EXPECT_LT(refresh_work / kStepCount, 5 * kRefreshBudgetPerStep / 4);
}

TEST(WorkBudget, SmallestIslandsKeepTheirIterations) {
  TestWorld world(kSideView);
  world.add_floor();
  double x = -90;
  for (const int column_count : {300, 100, 2}) {
    for (int column = 0; column < column_count; ++column, x += 0.25) {
      for (int row = 0; row < 10; ++row) {
        world.add_body({.shape = make_ball(0.125), .position = to_fixed(x, 0.125 + 0.25 * row)});
      }
    }
    x += 10;
  }
  world.engine.step();
  const StiffnessSelector& selector = get_thread_workspace().stiffness_selector;
  int64_t iteration_count = 0;
  int64_t stiffest_contact_count = 0;
  for (const uint32_t index : selector.get_contact_order()) {
    iteration_count += selector.get_iteration_count(index);
    stiffest_contact_count += selector.get_iteration_count(index) == kStiffnessFactorMax ? 1 : 0;
  }
  EXPECT_EQ(stiffest_contact_count, 30);
  EXPECT_GE(iteration_count, kStiffnessBudget);
  // Each factor is rounded up to whole iterations.
  EXPECT_LT(iteration_count, kStiffnessBudget + world.engine.get_statistics().contact_count);
}

}  // namespace
}  // namespace tickarena::physics
