#include "invariant_checker.hpp"

#include <gmock/gmock.h>

#include "test_world.hpp"

// Each test plants a violation by moving a body instead of stepping.
namespace tickarena::physics {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

/// Returns the entries after a ball has moved from (-1, 0.1) to `end`, near a body at the origin.
std::vector<std::string> find_planted_entries(BodyType type, const Shape& shape, Vector2 end) {
  TestWorld world(kEmptySpace);
  world.add_body({.type = type, .shape = shape});
  const BodyIndex ball = world.add_body({.shape = make_ball(0.05), .position = to_fixed(-1, 0.1)});
  InvariantChecker checker(world.engine);
  EXPECT_TRUE(world.engine.set_pose(ball, {end}));
  checker.check_step();
  return checker.get_entries();
}

TEST(InvariantChecker, ReportsACenterThatMovesIntoOrThroughABody) {
  for (const BodyType type : {BodyType::kStatic, BodyType::kKinematic, BodyType::kDynamic}) {
    for (const Shape& shape :
         {make_ball(0.3), make_crate(0.3, 0.3), make_polygon_crate(0.3, 0.3)}) {
      for (const double x : {-0.27, 1.0}) {
        EXPECT_THAT(find_planted_entries(type, shape, to_fixed(x, 0.1)),
                    ElementsAre(HasSubstr("index=1 obstacle_index=0")));
      }
      EXPECT_THAT(find_planted_entries(type, shape, to_fixed(-0.301, 0.1)), IsEmpty());
      EXPECT_THAT(find_planted_entries(type, shape, to_fixed(1, 1)), IsEmpty());
    }
  }
}

TEST(InvariantChecker, ReportsAPaddleThatTurnsOverACenterUnlessAWallLeavesNoRoom) {
  for (const bool has_wall : {false, true}) {
    TestWorld world(kEmptySpace);
    const BodyIndex paddle =
        world.add_body({.type = BodyType::kKinematic, .shape = make_crate(2, 0.05)});
    world.add_body({.shape = make_ball(0.1), .position = to_fixed(1.5, 0.2)});
    world.add_wall(make_crate(5, 0.5), 0, has_wall ? 0.8 : 2);
    InvariantChecker checker(world.engine);
    EXPECT_TRUE(world.engine.set_pose(paddle, {.angle = to_angle(0.3)}));
    checker.check_step();
    EXPECT_EQ(checker.get_entries().size(), has_wall ? 0 : 1);
  }
}

TEST(InvariantChecker, ReportsRegainedEnergyOfEachKind) {
  const auto measure_gain = [](double height, double speed, double angular_velocity,
                               bool has_spring = false) {
    TestWorld world(kSideView);
    const BodyIndex crate =
        world.add_body({.shape = make_crate(0.3, 0.3), .position = to_fixed(0, 10)});
    const BodyIndex hook = world.add_body({.type = BodyType::kKinematic,
                                           .shape = make_ball(0.1),
                                           .position = to_fixed(5, 10),
                                           .velocity = to_fixed(60, 0)});
    if (has_spring) {
      world.add_joint(hook, crate,
                      {.type = JointType::kSpring, .frequency = to_fixed(0.5), .damping_ratio = 0});
    }
    InvariantChecker checker(world.engine);
    if (has_spring) {
      world.engine.step();
    } else {
      EXPECT_TRUE(world.engine.set_pose(crate, {to_fixed(0, 5)}));
      checker.check_step();
      EXPECT_TRUE(world.engine.set_pose(crate, {to_fixed(0, 5 + height)}));
      world.engine.set_velocity(crate, to_fixed(speed, 0), to_fixed(angular_velocity));
    }
    checker.check_step();
    return checker.get_energy_gain();
  };
  // The initial energy is 100 J/kg.
  EXPECT_NEAR(measure_gain(0, 0, 0), 0, 0.001);
  EXPECT_NEAR(measure_gain(0.3, 0, 0), 0.03, 0.001);
  EXPECT_NEAR(measure_gain(0, 4, 0), 0.08, 0.001);
  EXPECT_NEAR(measure_gain(0, 0, 10), 0.03, 0.001);
  // The hook stretches the spring by 1 m.
  EXPECT_NEAR(measure_gain(0, 0, 0, /*has_spring=*/true), 0.049, 0.001);
}

}  // namespace
}  // namespace tickarena::physics
