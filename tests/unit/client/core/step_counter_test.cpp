#include "client/core/step_counter.hpp"

#include <gtest/gtest.h>

namespace tickarena::client {
namespace {

TEST(StepCounter, CountsFromTheFirstUpdateAndContinuesInANewGeneration) {
  StepCounter counter;
  const auto add_update = [&](uint64_t generation, uint64_t world_step_count) {
    counter.add_update({generation}, world_step_count);
    return counter.get_step_count();
  };
  EXPECT_EQ(add_update(0, 100), 0);
  EXPECT_EQ(add_update(0, 150), 50);
  EXPECT_EQ(add_update(0, 150), 50);
  EXPECT_EQ(add_update(1, 10), 50);
  EXPECT_EQ(add_update(1, 11), 51);
  // A restore can also take the world forward.
  EXPECT_EQ(add_update(2, 500), 51);
  EXPECT_EQ(add_update(2, 502), 53);
}

}  // namespace
}  // namespace tickarena::client
