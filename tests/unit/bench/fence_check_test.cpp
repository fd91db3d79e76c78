#include "bench/fence_check.hpp"

#include <gtest/gtest.h>

namespace tickarena::bench {
namespace {

TEST(FenceCheck, RequiresAFencePerDivergenceAndNoOther) {
  const std::vector<InjectedFault> faults(2, {.corrupted_node_ids = {NodeId{101}}});
  EXPECT_TRUE(match_fences(faults, std::vector<NodeId>{{101}, {101}}));
  EXPECT_FALSE(match_fences(faults, std::vector{NodeId{101}}));
  EXPECT_FALSE(match_fences(faults, std::vector<NodeId>{{101}, {101}, {102}}));
}

}  // namespace
}  // namespace tickarena::bench
