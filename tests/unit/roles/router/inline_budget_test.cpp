#include "roles/router/inline_budget.hpp"

#include <gtest/gtest.h>

#include <memory>

namespace tickarena {
namespace {

TEST(InlineBudget, BoundsTheWritesOfAnIteration) {
  InlineBudget budget;
  for (int iteration = 0; iteration < 2; ++iteration) {
    budget.start_iteration({});
    EXPECT_FALSE(budget.try_add_loop(InlineBudget::kWriteCountMax));
    EXPECT_TRUE(budget.try_add_loop(InlineBudget::kWriteCountMax - 10));
    EXPECT_FALSE(budget.try_add_loop(9));
    EXPECT_TRUE(budget.try_add_loop(8));
    EXPECT_FALSE(budget.try_add_loop(0));
  }
}

TEST(InlineBudget, BoundsTheShareOfTime) {
  for (const Duration run_duration : {200us, 20'000us}) {
    const auto budget = std::make_unique<InlineBudget>();
    Duration inline_duration{};
    Instant now{};
    for (; now < Instant{} + 10s; now += 100us) {
      budget->start_iteration(now);
      if (budget->try_add_loop(1)) {
        budget->consume_time(run_duration);
        inline_duration += run_duration;
        now += run_duration;
      }
    }
    EXPECT_NEAR(inline_duration / 10.0s, InlineBudget::kTimeShareMax, 0.01);
  }
}

}  // namespace
}  // namespace tickarena
