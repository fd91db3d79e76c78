#include <cstdlib>
#include <new>

#include "test_world.hpp"

namespace {

thread_local uint64_t allocation_count = 0;

}  // namespace

// The other forms of new and delete forward to these.
[[gnu::noinline]] void* operator new(size_t size, std::align_val_t alignment) {
  ++allocation_count;
  const auto unit = static_cast<size_t>(alignment);
  return std::aligned_alloc(unit, (size / unit + 1) * unit);
}

void* operator new(size_t size) {
  return operator new(size, std::align_val_t{alignof(std::max_align_t)});
}

[[gnu::noinline]] void operator delete(void* memory) noexcept {
  std::free(memory);
}

void operator delete(void* memory, size_t /*size*/) noexcept {
  operator delete(memory);
}

void operator delete(void* memory, std::align_val_t /*alignment*/) noexcept {
  operator delete(memory);
}

void operator delete(void* memory, size_t /*size*/, std::align_val_t /*alignment*/) noexcept {
  operator delete(memory);
}

namespace tickarena::physics {
namespace {

void add_grid(TestWorld& world, int column_count, int body_count) {
  for (int index = 0; index < body_count; ++index) {
    const int row = index / column_count;
    world.add_body({.shape = index % 2 == 0 ? make_ball(0.3) : make_crate(0.3, 0.3),
                    .position = to_fixed(0.61 * (index % column_count), 0.61 * row)});
  }
}

TEST(Memory, SteadyStepDoesNotAllocate) {
  TestWorld world(kSideView);
  add_grid(world, 15, 300);
  world.add_wall(make_crate(6, 0.5), 4, -1);
  world.add_wall(make_crate(0.5, 30), -1, 0);
  world.add_wall(make_crate(0.5, 30), 9.6, 0);
  world.add_joint(40, 41, {});
  world.add_body({.type = BodyType::kKinematic,
                  .shape = make_crate(2.5, 0.2),
                  .position = to_fixed(4, 4),
                  .angular_velocity = kFixedOne});
  world.run_for(20);
  ASSERT_GT(allocation_count, 0);
  allocation_count = 0;
  uint64_t hash = 0;
  for (int step = 0; step < 600; ++step) {
    world.engine.apply_force(7, {kForceOne, 0}, 0);
    world.engine.step();
    hash = world.engine.compute_hash();
  }
  EXPECT_EQ(allocation_count, 0) << "hash=" << hash;
  EXPECT_GT(world.engine.get_statistics().contact_count, 400);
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
