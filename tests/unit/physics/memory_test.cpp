#include <malloc.h>

#include "test_world.hpp"

namespace tickarena::physics {
namespace {

void add_grid(TestWorld& world, int column_count, int body_count) {
  for (int index = 0; index < body_count; ++index) {
    const int row = index / column_count;
    world.add_body({.shape = index % 2 == 0 ? make_ball(0.3) : make_crate(0.3, 0.3),
                    .position = to_fixed(0.61 * (index % column_count), 0.61 * row)});
  }
}

TEST(Memory, FiveThousandSleepersTakeUnderOneAndAHalfMebibytes) {
  TestWorld world(kTopDown);
  add_grid(world, 71, 5000);
  world.run_for(1);
  ASSERT_FALSE(world.engine.has_awake_bodies());
  EXPECT_LT(world.engine.get_statistics().memory_bytes, 1536 * 1024);
}

}  // namespace
}  // namespace tickarena::physics
