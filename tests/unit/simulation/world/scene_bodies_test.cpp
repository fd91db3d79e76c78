#include <gtest/gtest.h>

#include "base/random.hpp"
#include "simulation/formats/engine_upgrade.hpp"
#include "simulation/world/world.hpp"

namespace tickarena::world {
namespace {

using physics::kFixedOne;

struct DeductionCounts {
  int known_count = 0;
  int unknown_count = 0;
};

physics::BodyDefinition make_crate(int x) {
  return {.shape = physics::make_box(kFixedOne / 4, kFixedOne / 4), .position = {x * kFixedOne, 0}};
}

/// Removes, spawns, resets and forks equal crates at random, and upgrades after 400 ticks. Expects
/// that each reported range is the true one.
void check_random_history(physics::EngineVersion version, bool has_wall, uint64_t seed,
                          DeductionCounts& counts) {
  Scene scene{.engine_version = version,
              .bounds = {physics::to_fixed(-50, -50), physics::to_fixed(50, 50)},
              .bodies = {make_crate(-3), make_crate(-2), make_crate(-1)}};
  if (has_wall) {
    scene.bodies[1].type = physics::BodyType::kStatic;
  }
  World world = World::create(encode_scene(scene)).value();
  Random random(seed);
  BodyIdRange expected_range{{1}, 3};
  uint32_t last_id = 3;
  for (int tick = 0; tick < 600; ++tick) {
    const uint64_t choice = random.draw_below(100);
    Bytes data;
    if (choice < 2) {
      data = encode_command(ResetCommand{});
    } else if (choice < 6) {
      data = encode_command(
          RemoveBodyCommand{{last_id - static_cast<uint32_t>(random.draw_below(3))}});
    } else if (choice < 10) {
      data = encode_command(SpawnCommand{make_crate(tick % 40)});
      ++last_id;
    } else if (choice < 12) {
      world.save(data);
      world = World::create(std::exchange(data, {})).value();
    }
    const Bytes upgrade = encode_engine_upgrade(physics::kNewestEngineVersion);
    const std::array commands{TickCommand{{1}, true, data}, TickCommand{{}, false, upgrade}};
    world.run_tick(std::span(commands).first(tick == 400 ? 2 : 1));
    if (world.get_events().is_reset) {
      expected_range.first_id = {last_id + 1};
      last_id += expected_range.count;
    }
    const std::optional<BodyIdRange> range = world.find_scene_bodies();
    ASSERT_TRUE(range ? *range == expected_range : !world.get_events().is_reset)
        << "seed=" << seed << " tick=" << tick;
    ++(range ? counts.known_count : counts.unknown_count);
  }
}

TEST(SceneBodies, AreRecordedByTheNewestVersionAndRightOrUnknownInOlderOnes) {
  for (physics::EngineVersion version = 1; version <= physics::kNewestEngineVersion; ++version) {
    DeductionCounts counts;
    for (uint64_t seed = 0; seed < 100; ++seed) {
      check_random_history(version, seed % 2 == 0, seed, counts);
    }
    EXPECT_GT(counts.known_count, counts.unknown_count) << version;
    EXPECT_EQ(counts.unknown_count == 0, version > kNewestFrozenVersion) << version;
  }
}

TEST(SceneBodies, SpawnedCopyOfAnOldSceneIsNotReportedInAFork) {
  for (physics::EngineVersion version = 1; version <= kNewestFrozenVersion; ++version) {
    Scene scene{.engine_version = version,
                .bounds = {physics::to_fixed(-50, -50), physics::to_fixed(50, 50)},
                .bodies = {make_crate(-3), make_crate(-1)}};
    scene.bodies[0].type = physics::BodyType::kStatic;
    World world = World::create(encode_scene(scene)).value();
    for (const Bytes& data :
         {encode_command(ResetCommand{}), encode_command(RemoveBodyCommand{{3}}),
          encode_command(RemoveBodyCommand{{4}}), encode_command(SpawnCommand{scene.bodies[0]}),
          encode_command(SpawnCommand{scene.bodies[1]})}) {
      world.run_tick(std::array{TickCommand{{1}, true, data}});
    }
    Bytes checkpoint;
    world.save(checkpoint);
    EXPECT_EQ(World::create(checkpoint).value().find_scene_bodies(), std::nullopt) << version;
  }
}

}  // namespace
}  // namespace tickarena::world
