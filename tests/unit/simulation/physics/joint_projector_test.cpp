#include <gtest/gtest.h>

#include "random_scene.hpp"

namespace tickarena::physics {
namespace {

/// Returns the greatest error, in m, of the distance between the anchors of a hinge, weld or rod.
double measure_joint_gap(const TestWorld& world) {
  const auto locate_anchor = [&](BodyId body_id, Vector2 anchor) {
    const Sample body = world.get_sample(*world.engine.find_body(body_id));
    return Point(body.x, body.y) +
           Point(to_double(anchor.x), to_double(anchor.y)) * std::polar(1.0, body.angle);
  };
  double gap = 0;
  for (const JointId joint_id : world.engine.get_joint_ids()) {
    const JointDefinition joint = *world.engine.find_joint(joint_id);
    if (joint.type != JointType::kSpring && joint.type != JointType::kPrismatic) {
      const Point offset =
          locate_anchor(joint.body_a, joint.anchor_a) - locate_anchor(joint.body_b, joint.anchor_b);
      const double length = joint.type == JointType::kDistance ? to_double(joint.length) : 0;
      gap = std::max(gap, std::abs(std::abs(offset) - length));
    }
  }
  return gap;
}

TEST(JointProjector, KeepsTheJointsOfStruckLinkagesClosed) {
  run_trials(20, {100'195, 311'580, 401'775, 410'480, 500'649}, [](Trial& trial) {
    RandomScene scene(trial, 30);
    scene.add_linkage(/*has_motors=*/false);
    scene.add_projectile(trial.draw_magnitude("speed", 0.5, 60));
    scene.add_cluster();
    scene.add_static_bodies();
    double gap = 0;
    for (int step = 0; step < 120; ++step) {
      scene.world.engine.step();
      gap = std::max(gap, measure_joint_gap(scene.world));
    }
    trial.expect_below("joint_gap", gap, 0.2);
  });
}

TEST(JointProjector, MovesNoBodyBeyondTheMarginOfQueries) {
  // The end of the arm moves 1.7 to 4 m per step, and a body at most 1 m per axis.
  for (int turn_rate = 7; turn_rate <= 16; ++turn_rate) {
    TestWorld world({});
    const BodyIndex hub = world.add_body({.type = BodyType::kKinematic,
                                          .shape = make_ball(0.5),
                                          .angular_velocity = to_fixed(turn_rate)});
    const BodyIndex ball = world.add_body({.shape = make_ball(0.1), .position = to_fixed(15, 0)});
    world.add_joint(hub, ball, {.type = JointType::kRevolute, .anchor_a = to_fixed(15, 0)});
    for (int step = 0; step < 30; ++step) {
      SCOPED_TRACE(testing::Message() << "turn_rate=" << turn_rate << " step=" << step);
      const Vector2 start = world.engine.get_pose(ball).position;
      world.engine.step();
      const Vector2 end = world.engine.get_pose(ball).position;
      ASSERT_LE(std::max(std::abs(end.x - start.x), std::abs(end.y - start.y)), to_fixed(2));
      ASSERT_TRUE(world.engine.overlaps_circle(end, to_fixed(0.05), {}));
    }
  }
}

}  // namespace
}  // namespace tickarena::physics
