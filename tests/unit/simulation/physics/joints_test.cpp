#include <gmock/gmock.h>

#include <numbers>

#include "test_world.hpp"

namespace tickarena::physics {
namespace {

using std::numbers::pi;

TEST(Joints, PendulumHasTheTextbookPeriodAndKeepsItsAmplitude) {
  constexpr double kLength = 2;
  constexpr double kAngle = 0.2;
  for (const JointType type : {JointType::kDistance, JointType::kRevolute}) {
    TestWorld world(kSideView);
    const BodyIndex pivot = world.add_pivot();
    const BodyIndex bob = world.add_body(
        {.shape = make_ball(0.05),
         .position = to_fixed(kLength * std::sin(kAngle), -kLength * std::cos(kAngle)),
         .angle = to_angle(kAngle)});
    world.add_joint(
        pivot, bob,
        {.type = type, .anchor_b = to_fixed(0, type == JointType::kRevolute ? kLength : 0)});
    const Oscillation swing = measure_oscillation(world, [&] { return world.get_sample(bob).x; });
    EXPECT_NEAR(swing.period, 2 * pi * std::sqrt(kLength / kGravity) * (1 + kAngle * kAngle / 16),
                0.003);
    EXPECT_NEAR(swing.amplitude, kLength * std::sin(kAngle), 0.004);
  }
}

TEST(Joints, SpringOscillatesAtItsFrequencyAndDecaysByItsDampingRatio) {
  for (const double damping_ratio : {0.0, 0.02}) {
    TestWorld world(kEmptySpace);
    const BodyIndex pivot = world.add_pivot();
    const BodyIndex ball = world.add_body({.shape = make_ball(0.2), .position = to_fixed(2.5, 0)});
    world.add_joint(pivot, ball,
                    {.type = JointType::kSpring,
                     .length = to_fixed(2),
                     .frequency = to_fixed(1.5),
                     .damping_ratio = to_fixed(damping_ratio)});
    const Oscillation motion =
        measure_oscillation(world, [&] { return world.get_sample(ball).x - 2; });
    EXPECT_NEAR(motion.period, 1 / 1.5, 0.002);
    EXPECT_NEAR(motion.amplitude, 0.5 * std::exp(-2 * pi * damping_ratio * 6), 0.005);
  }
}

TEST(Joints, ChainOfFiftyLinksHoldsWhileItSwings) {
  TestWorld world(kSideView);
  BodyIndex previous = world.add_pivot();
  for (int link = 0; link < 50; ++link) {
    const BodyIndex next = world.add_body(
        {.shape = make_crate(0.25, 0.06), .position = to_fixed(0.25 + 0.5 * link, 0)});
    world.add_joint(previous, next,
                    {.type = JointType::kRevolute,
                     .anchor_a = to_fixed(link == 0 ? 0 : 0.25, 0),
                     .anchor_b = to_fixed(-0.25, 0)});
    previous = next;
  }
  double gap_max = 0;
  for (int step = 0; step < 1200; ++step) {
    world.engine.step();
    for (BodyIndex index = 1; index < 50; ++index) {
      const Sample a = world.get_sample(index);
      const Sample b = world.get_sample(index + 1);
      gap_max =
          std::max(gap_max, std::hypot(b.x - a.x - 0.25 * (std::cos(a.angle) + std::cos(b.angle)),
                                       b.y - a.y - 0.25 * (std::sin(a.angle) + std::sin(b.angle))));
    }
  }
  // The greatest gap, a fifth of a link at most, opens for an instant when the end whips around.
  EXPECT_LT(gap_max, 0.1);
}

TEST(Joints, MotorAcceleratesWithItsTorqueUpToItsSpeed) {
  TestWorld world(kSideView);
  const BodyIndex pivot = world.add_pivot();
  const BodyIndex wheel = world.add_body({.shape = make_ball(1), .density = to_fixed(4 / pi)});
  world.add_joint(
      pivot, wheel,
      {.type = JointType::kRevolute, .motor_speed = to_fixed(5), .motor_force_max = to_force(6)});
  world.run_for(1);
  constexpr double kInertia = 2;
  EXPECT_NEAR(world.get_sample(wheel).angular_velocity, 6 / kInertia, 0.01);
  world.run_for(1);
  EXPECT_NEAR(world.get_sample(wheel).angular_velocity, 5, 0.01);
}

TEST(Joints, RevoluteLimitsStopALongLeverOnEitherSide) {
  for (const double side : {1.0, -1.0}) {
    TestWorld world(kSideView);
    const BodyIndex pivot = world.add_pivot();
    const BodyIndex bob =
        world.add_body({.shape = make_ball(0.1), .position = to_fixed(2 * side, 0)});
    world.add_joint(pivot, bob,
                    {.type = JointType::kRevolute,
                     .anchor_b = to_fixed(-2 * side, 0),
                     .has_limits = true,
                     .lower_limit = to_fixed(-0.5),
                     .upper_limit = to_fixed(0.25)});
    world.run_for(3);
    EXPECT_NEAR(world.get_sample(bob).angle, side > 0 ? -0.5 : 0.25, 0.005);
    EXPECT_FALSE(world.get_sample(bob).is_awake);
  }
}

TEST(Joints, PrismaticSliderFollowsItsAxisToTheLimit) {
  TestWorld world(kSideView);
  const BodyIndex pivot = world.add_pivot();
  const BodyIndex slider = world.add_body({.shape = make_crate(0.3, 0.2)});
  world.add_joint(pivot, slider,
                  {.type = JointType::kPrismatic,
                   .axis_angle = to_angle(-pi / 6),
                   .has_limits = true,
                   .upper_limit = to_fixed(4)});
  world.run_for(1);
  EXPECT_NEAR(world.get_sample(slider).velocity_x, kGravity / 2 * std::cos(pi / 6), 0.01);
  world.run_for(2);
  EXPECT_NEAR(world.get_sample(slider).x, 4 * std::cos(pi / 6), 0.005);
  EXPECT_NEAR(world.get_sample(slider).y, -2, 0.005);
  EXPECT_NEAR(world.get_sample(slider).angle, 0, 0.001);
}

TEST(Joints, PrismaticMotorLiftsOnlyWhatItsForceAllows) {
  for (const double force : {8.0, 15.0}) {
    TestWorld world(kSideView);
    const BodyIndex pivot = world.add_pivot();
    const BodyIndex load = world.add_body({.shape = make_crate(0.5, 0.5), .density = kFixedOne});
    world.add_joint(pivot, load,
                    {.type = JointType::kPrismatic,
                     .axis_angle = kQuarterTurn,
                     .motor_speed = to_fixed(2),
                     .motor_force_max = to_force(force)});
    world.run_for(1);
    EXPECT_NEAR(world.get_sample(load).velocity_y, std::min(force - kGravity, 2.0), 0.01);
  }
}

TEST(Joints, WeldedBodiesMoveAsOne) {
  TestWorld world(kEmptySpace);
  const BodyIndex left = world.add_body(
      {.shape = make_crate(0.5, 0.5), .position = to_fixed(-0.5, 0), .velocity = to_fixed(0, -1)});
  const BodyIndex right = world.add_body(
      {.shape = make_crate(0.5, 0.5), .position = to_fixed(0.5, 0), .velocity = to_fixed(0, 1)});
  world.add_joint(
      left, right,
      {.type = JointType::kWeld, .anchor_a = to_fixed(0.5, 0), .anchor_b = to_fixed(-0.5, 0)});
  world.run_for(2);
  const Sample a = world.get_sample(left);
  const Sample b = world.get_sample(right);
  // An angular momentum of 1 per unit mass over the inertia 2 * (1/6 + 1/4).
  EXPECT_NEAR(a.angular_velocity, 1.2, 0.005);
  EXPECT_NEAR(a.angle, b.angle, 0.001);
  EXPECT_NEAR(std::hypot(b.x - a.x, b.y - a.y), 1, 0.001);
}

TEST(Joints, RemovingAJointRestoresCollision) {
  TestWorld world(kTopDown);
  const BodyIndex first = world.add_body({.shape = make_ball(0.5)});
  const BodyIndex second = world.add_body({.shape = make_ball(0.5), .position = to_fixed(0.4, 0)});
  const JointId joint_id =
      world.add_joint(first, second, {.type = JointType::kWeld, .anchor_a = to_fixed(0.4, 0)});
  world.run_for(1);
  EXPECT_NEAR(world.get_sample(second).x, 0.4, 1e-3);
  EXPECT_TRUE(world.engine.remove_joint(joint_id));
  EXPECT_FALSE(world.engine.remove_joint(joint_id));
  world.run_for(2);
  EXPECT_GT(world.get_sample(second).x - world.get_sample(first).x, 0.99);
}

TEST(Joints, RemovingABodyRemovesItsJointsAndDropsWhatHangsFromIt) {
  TestWorld world(kSideView);
  const BodyIndex pivot = world.add_pivot();
  const BodyIndex upper = world.add_body({.shape = make_ball(0.1), .position = to_fixed(0, -3)});
  const BodyIndex lower = world.add_body({.shape = make_ball(0.1), .position = to_fixed(0, -6)});
  const JointId upper_joint = world.add_joint(pivot, upper, {});
  const JointId lower_joint = world.add_joint(upper, lower, {});
  world.run_for(2);
  ASSERT_FALSE(world.engine.has_awake_bodies());
  EXPECT_THAT(world.engine.get_joint_ids(upper), testing::ElementsAre(upper_joint, lower_joint));
  EXPECT_EQ(world.engine.find_joint(lower_joint)->length, to_fixed(3));
  world.engine.remove_body(upper);
  EXPECT_THAT(world.engine.get_joint_ids(), testing::IsEmpty());
  world.run_for(1);
  EXPECT_NEAR(world.get_sample(lower).y, -11, 0.01);
}

TEST(Joints, ContradictoryLoopStaysInPlace) {
  TestWorld world(kTopDown);
  for (int index = 0; index < 3; ++index) {
    world.add_body({.shape = make_ball(0.1), .position = to_fixed(index, index % 2)});
  }
  world.add_joint(0, 1, {.length = to_fixed(1)});
  world.add_joint(1, 2, {.length = to_fixed(1)});
  world.add_joint(2, 0, {.length = to_fixed(2.1)});
  world.run_for(10);
  for (BodyIndex index = 0; index < 3; ++index) {
    EXPECT_LT(std::hypot(world.get_sample(index).x, world.get_sample(index).y), 3);
  }
}

}  // namespace
}  // namespace tickarena::physics
