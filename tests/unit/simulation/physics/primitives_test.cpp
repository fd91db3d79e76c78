#include <set>

#include "base/random.hpp"
#include "determinism/command_stream.hpp"
#include "simulation/formats/fixed_math.hpp"
#include "simulation/physics/box_tree.hpp"
#include "simulation/physics/instruction_set.hpp"
#include "simulation/physics/key_set.hpp"
#include "test_world.hpp"

namespace tickarena::physics {
namespace {

TEST(FixedMath, RotationMatchesTheLibrary) {
  Random random(1);
  for (int count = 0; count < 10'000; ++count) {
    const auto angle = static_cast<Angle>(random.draw());
    const Vector2 rotation = compute_rotation(angle);
    ASSERT_NEAR(rotation.x * 0x1p-30, std::cos(to_radians(angle)), 2e-8);
    ASSERT_NEAR(rotation.y * 0x1p-30, std::sin(to_radians(angle)), 2e-8);
  }
  EXPECT_EQ(compute_rotation(kQuarterTurn), (Vector2{0, kUnitOne}));
}

TEST(FixedMath, SquareRootRoundsDown) {
  Random random(1);
  for (int count = 0; count < 10'000; ++count) {
    const int64_t root = 1 + (random.draw_between(0, 3'000'000'000) >> (count % 32));
    ASSERT_EQ(compute_square_root(root * root), root);
    ASSERT_EQ(compute_square_root(root * root - 1), root - 1);
  }
}

TEST(KeySet, MatchesAnOrderedSet) {
  Random random(1);
  KeySet keys;
  std::set<uint32_t> expected_keys;
  for (int count = 0; count < 50'000; ++count) {
    const auto key = static_cast<uint32_t>(random.draw_between(1, 2000));
    ASSERT_EQ(keys.contains(key), expected_keys.contains(key));
    if (expected_keys.insert(key).second) {
      keys.insert(key);
    } else {
      expected_keys.erase(key);
      keys.erase(key);
    }
  }
  EXPECT_EQ(keys.get_size(), expected_keys.size());
}

TEST(BoxTree, MatchesALinearScan) {
  Random random(1);
  const auto draw_box = [&] {
    const auto x = static_cast<int32_t>(random.draw_between(-3000, 3000));
    const auto y = static_cast<int32_t>(random.draw_between(-3000, 3000));
    const auto size = static_cast<int32_t>(2000 >> random.draw_below(8));
    return Box{x, y, x + size, y + size / 2};
  };
  BoxTree tree;
  std::vector<std::optional<Box>> boxes(1500);
  std::vector<uint16_t> results(boxes.size());
  for (int count = 0; count < 10'000; ++count) {
    const auto index = static_cast<uint32_t>(random.draw_below(boxes.size()));
    if (!boxes[index]) {
      tree.insert(index, boxes[index].emplace(draw_box()), index % 7 == 0);
    } else if (count % 5 == 0) {
      tree.erase(index);
      boxes[index].reset();
    } else {
      tree.update(index, boxes[index].emplace(draw_box()));
    }
    tree.rebuild_if_degraded(BoxTree::Usage::kStep);
    const Box query_box = draw_box();
    const auto filter = count % 2 == 0 ? BoxTree::Filter::kAll : BoxTree::Filter::kStatic;
    std::multiset<uint16_t> expected_results;
    for (uint32_t other = 0; other < boxes.size(); ++other) {
      if (boxes[other] && boxes[other]->overlaps(query_box) && (count % 2 == 0 || other % 7 == 0)) {
        expected_results.insert(other);
      }
    }
    const uint32_t result_count = tree.query(query_box, filter, results);
    ASSERT_EQ(std::multiset(results.begin(), results.begin() + result_count), expected_results);
  }
}

// The scalar polygon routine is the reference for the SIMD routines for boxes.
TEST(NarrowPhase, BoxRespondsLikeTheSameOutlineAsAPolygon) {
  Random random(1);
  int contact_count = 0;
  int mismatch_count = 0;
  for (int count = 0; count < 2000; ++count) {
    const auto draw = [&](double minimum, double maximum) {
      return minimum + (maximum - minimum) * random.draw_fraction();
    };
    const std::array sizes = {draw(0.2, 1), draw(0.2, 1), draw(0.2, 1), draw(0.2, 1)};
    const std::array angles = {to_angle(draw(-3, 3)), to_angle(draw(-3, 3))};
    const Vector2 position{to_fixed(draw(-1.5, 1.5)), to_fixed(draw(-1.5, 1.5))};
    std::vector<Sample> samples;
    for (const auto make_shape : {make_crate, make_polygon_crate}) {
      TestWorld world(kEmptySpace);
      world.add_body({.shape = make_shape(sizes[0], sizes[1]), .angle = angles[0]});
      world.add_body(
          {.shape = count % 2 == 0 ? make_shape(sizes[2], sizes[3]) : make_ball(sizes[2]),
           .position = position,
           .angle = angles[1],
           .velocity = -position});
      world.engine.step();
      samples.push_back(world.get_sample(0));
    }
    contact_count += samples[0].velocity_x != 0;
    mismatch_count += std::abs(samples[0].velocity_x - samples[1].velocity_x) +
                          std::abs(samples[0].velocity_y - samples[1].velocity_y) +
                          std::abs(samples[0].angular_velocity - samples[1].angular_velocity) >
                      0.01;
  }
  EXPECT_GT(contact_count, 800);
  EXPECT_EQ(mismatch_count, 0);
}

TEST(InstructionSets, AllGiveTheSameState) {
  std::set<Bytes> checkpoints;
  const std::vector<std::string> names = list_instruction_sets();
  for (const std::string& name : names) {
    ASSERT_TRUE(select_instruction_set(name).has_value());
    ASSERT_EQ(get_instruction_set(), name);
    CommandStream stream(CommandStream::Profile::kHeap, 21);
    Engine engine = stream.create_engine(200);
    for (int tick = 0; tick < 200; ++tick) {
      stream.issue_commands(engine);
      engine.step();
    }
    checkpoints.insert(save_engine(engine));
  }
  EXPECT_EQ(checkpoints.size(), 1);
  EXPECT_FALSE(select_instruction_set("MMX").has_value());
  EXPECT_TRUE(select_instruction_set(names.front()).has_value());
}

}  // namespace
}  // namespace tickarena::physics
