#include "property_sweep.hpp"

namespace tickarena::physics {
namespace {

constexpr double kBobRadius = 0.1;

struct Pendulum {
  double length = 1;
  /// From the negative y axis, toward positive x.
  double angle = 0;
  /// Toward a smaller angle.
  double speed = 0;
  double pivot_x = 0;
  JointType joint_type = JointType::kDistance;
  double density = 5;
};

/// Returns the index of the elastic bob.
BodyIndex add_pendulum(TestWorld& world, const Pendulum& pendulum) {
  const Incline incline{pendulum.angle};
  const bool is_hinged = pendulum.joint_type == JointType::kRevolute;
  const BodyIndex pivot = world.add_wall(make_ball(0.05), pendulum.pivot_x, 0);
  const BodyIndex bob = world.add_body(
      {.shape = make_ball(kBobRadius),
       .position = to_fixed(pendulum.pivot_x, 0) + incline.to_world(0, -pendulum.length),
       .velocity = incline.to_world(-pendulum.speed, 0),
       .angular_velocity = to_fixed(is_hinged ? -pendulum.speed / pendulum.length : 0),
       .density = to_fixed(pendulum.density),
       .friction = 0,
       .restitution = kFixedOne});
  world.add_joint(pivot, bob,
                  {.type = pendulum.joint_type,
                   .anchor_b = incline.to_world(0, is_hinged ? pendulum.length : 0)});
  return bob;
}

JointType draw_joint_type(Trial& trial) {
  return trial.draw_index("is_hinged", 2) == 1 ? JointType::kRevolute : JointType::kDistance;
}

/// Returns the error of the bob's position along its arc, shortly after it has bounced off a wall
/// at an angle of zero without gravity. `wall_angle` is that between its path and the normal.
double measure_rebound_error(const Pendulum& pendulum, double wall_angle = 0,
                             bool has_second_rod = false) {
  TestWorld world(kEmptySpace);
  world.add_body({.type = BodyType::kStatic,
                  .shape = make_crate(0.5, 15),
                  .position = to_fixed(0, -pendulum.length) +
                              Incline{wall_angle}.to_world(-0.5 - kBobRadius, 0),
                  .angle = convert_to_angle(wall_angle)});
  const BodyIndex bob = add_pendulum(world, pendulum);
  if (has_second_rod) {
    world.add_joint(world.add_pivot(), bob, {});
  }
  const double distance = pendulum.angle * pendulum.length;
  const double duration = std::ceil(60 * distance / pendulum.speed + 1) / 60;
  world.run_for(duration);
  const Sample sample = world.get_sample(bob);
  return std::abs(pendulum.length * std::atan2(sample.x, -sample.y) -
                  (pendulum.speed * duration - distance));
}

TEST(PendulumBounceProperty, PendulumBouncesAtTheExactTime) {
  EXPECT_LT(measure_rebound_error({.length = 10, .angle = 0.103, .speed = 10}), 0.005);
  run_trials(100, [](Trial& trial) {
    const double length = trial.draw_magnitude("length", 0.3, 4);
    const Pendulum pendulum{.length = length,
                            .angle = trial.draw_uniform("angle", 0.3, 1),
                            .speed = trial.draw_uniform("speed", 1, std::min(10 * length, 10.0)),
                            .joint_type = draw_joint_type(trial)};
    trial.expect_below("error", measure_rebound_error(pendulum), 0.005);
    const double wall_angle = trial.draw_uniform("wall_angle", 0, 0.55);
    trial.expect_below("oblique_error", measure_rebound_error(pendulum, wall_angle), 0.005);
  });
}

TEST(PendulumBounceProperty, LongPendulumBouncesObliquelyAtTheExactTime) {
  TestWorld world(kEmptySpace);
  const BodyIndex pivot = world.add_wall(make_ball(0.05), 0, 10);
  world.add_wall(make_crate(0.5, 5), 1.63, 0);
  const BodyIndex bob = world.add_body({.shape = make_ball(kBobRadius),
                                        .velocity = to_fixed(10, 0),
                                        .friction = 0,
                                        .restitution = kFixedOne});
  world.add_joint(pivot, bob, {});
  world.run_for(0.2);
  EXPECT_NEAR(world.get_sample(bob).x, 10 * std::sin(2 * std::asin(0.103) - 0.2), 0.005);
}

/// Returns the height to which the energy of all `bobs` would lift the first.
double compute_energy_height(const TestWorld& world, std::span<const BodyIndex> bobs,
                             double length) {
  double height = 0;
  for (const BodyIndex bob : bobs) {
    const Sample sample = world.get_sample(bob);
    height += get_mass(world, bob) / get_mass(world, bobs[0]) *
              (sample.y + length +
               compute_kinetic_energy(sample, kBobRadius * kBobRadius / 2) / kGravity);
  }
  return height;
}

TEST(PendulumBounceProperty, CradleWithGapsKeepsItsEnergy) {
  run_trials(40, [](Trial& trial) {
    const double length = trial.draw_magnitude("length", 0.3, 4);
    const double angle = trial.draw_uniform("angle", 0.2, 1.5);
    const double spacing = 2 * kBobRadius + trial.draw_magnitude("gap", 0.00001, 0.005);
    const JointType joint_type = draw_joint_type(trial);
    TestWorld world(kSideView);
    std::vector bobs{
        add_pendulum(world, {.length = length, .angle = angle, .joint_type = joint_type})};
    for (int index = 1 + trial.draw_index("extra_bob_count", 4); index > 0; --index) {
      bobs.push_back(add_pendulum(
          world, {.length = length, .pivot_x = -index * spacing, .joint_type = joint_type}));
    }
    world.run_for(30);
    trial.expect_close("height", compute_energy_height(world, bobs, length),
                       length * (1 - std::cos(angle)));
  });
}

TEST(PendulumBounceProperty, CradleOfUnevenMassesKeepsItsEnergy) {
  run_trials(30, [](Trial& trial) {
    const double length = trial.draw_magnitude("length", 0.5, 1);
    const double angle = trial.draw_uniform("angle", 0.6, 1.2);
    const double density = trial.draw_magnitude("density", 25, 100);
    const JointType joint_type = draw_joint_type(trial);
    TestWorld world(kSideView);
    std::array<BodyIndex, 5> bobs{};
    for (int index = 0; index < 5; ++index) {
      bobs[index] = add_pendulum(world, {.length = length,
                                         .angle = index == 0 ? angle : 0,
                                         .pivot_x = -0.21 * index,
                                         .joint_type = joint_type,
                                         .density = index % 4 == 0 ? density : 5});
    }
    world.run_for(30);
    trial.expect_close("height", compute_energy_height(world, bobs, length),
                       length * (1 - std::cos(angle)));
  });
}

TEST(Approximation, BodyWithTwoJointsBouncesEarly) {
  expect_known_error(measure_rebound_error({.length = 10, .angle = 0.103, .speed = 10}, 0,
                                           /*has_second_rod=*/true),
                     0.065, 0.005);
}

}  // namespace
}  // namespace tickarena::physics
