#include <utility>

#include "random_scene.hpp"
#include "simulation/physics/parameters.hpp"

namespace tickarena::physics {
namespace {

constexpr int kStepCount = 120;
constexpr double kEnergyGainMax = 0.02;

/// Steps the world after each call of `apply_input`, and expects that no center enters a body.
InvariantChecker run_checked(
    TestWorld& world, const Trial& trial, const std::function<void()>& apply_input = [] {}) {
  InvariantChecker checker(world.engine);
  for (int step = 0; step < kStepCount; ++step) {
    apply_input();
    world.engine.step();
    checker.check_step();
  }
  const std::vector<std::string>& entries = checker.get_entries();
  trial.expect_below(entries.empty() ? "" : entries.front() + " entry_count",
                     static_cast<double>(entries.size()), 1);
  return checker;
}

void check_unpowered_scene(RandomScene& scene, const Trial& trial) {
  scene.add_static_bodies();
  trial.expect_below("energy_gain", run_checked(scene.world, trial).get_energy_gain(),
                     kEnergyGainMax);
}

TEST(Invariants, HoldWhenAProjectileStrikesACluster) {
  run_trials(150, {100'315}, [](Trial& trial) {
    RandomScene scene(trial, 200);
    scene.add_cluster();
    scene.add_projectile(trial.draw_uniform("speed", 0.5, 60));
    check_unpowered_scene(scene, trial);
  });
}

TEST(Invariants, HoldWhenAllBodiesMove) {
  run_trials(100, [](Trial& trial) {
    RandomScene scene(trial, 100);
    scene.add_cluster(trial.draw_magnitude("speed", 0.5, 60));
    check_unpowered_scene(scene, trial);
  });
}

void add_struck_linkage(RandomScene& scene, Trial& trial) {
  scene.add_linkage(/*has_motors=*/false);
  scene.add_projectile(trial.draw_magnitude("speed", 0.5, 60));
  scene.add_cluster();
}

void check_struck_linkage(Trial& trial) {
  RandomScene scene(trial, 30);
  add_struck_linkage(scene, trial);
  check_unpowered_scene(scene, trial);
}

TEST(Invariants, HoldWhenAProjectileStrikesALinkage) {
  run_trials(150, {30'348, 140'029, 200'226, 220'179}, check_struck_linkage);
}

TEST(Invariants, HoldWhenCorrectionsDoMoreWorkThanTheKineticEnergy) {
  run_trials(0, {411'710, 420'407, 600'247}, check_struck_linkage);
}

TEST(Invariants, HoldWhenABodyFirstTouchesAnIslandWithADeepOverlap) {
  run_trials(0, {4'018'488}, [](Trial& trial) {
    RandomScene scene(trial, 30);
    // The step count selects the rounding that this failure needs.
    scene.world.run_for(0.1);
    add_struck_linkage(scene, trial);
    check_unpowered_scene(scene, trial);
  });
}

void check_absence_of_stalls(Trial& trial) {
  RandomScene scene(trial, 30);
  add_struck_linkage(scene, trial);
  scene.add_static_bodies();
  Engine& engine = scene.world.engine;
  InvariantChecker checker(engine);
  uint32_t stalled_step_count = 0;
  std::vector<Vector2> positions(engine.get_body_index_limit());
  std::vector<int> unmoved_step_counts(positions.size());
  int unmoved_step_count_max = 0;
  for (int step = 0; step < 3 * kStepCount; ++step) {
    engine.step();
    checker.check_step();
    stalled_step_count += engine.get_stalled_island_count();
    // Independent of that counter: a reverted step leaves its island at exactly the same positions.
    std::vector<bool> is_moving(positions.size());
    for (BodyIndex index = 0; index < positions.size(); ++index) {
      const Vector2 position = engine.get_pose(index).position;
      is_moving[index] = std::exchange(positions[index], position) != position;
    }
    checker.mark_connected_bodies(is_moving);
    for (BodyIndex index = 0; index < positions.size(); ++index) {
      int& count = unmoved_step_counts[index];
      count = engine.get_body_state(index).is_awake && !is_moving[index] ? count + 1 : 0;
      unmoved_step_count_max = std::max(unmoved_step_count_max, count);
    }
  }
  // An island at rest would sleep after this many steps.
  trial.expect_below("unmoved_step_count", unmoved_step_count_max, kRestStepCount + 5);
  trial.expect_below("stalled_step_count", stalled_step_count, 10);
  trial.expect_below("energy_gain", checker.get_energy_gain(), kEnergyGainMax);
}

TEST(Invariants, EnergyLimitDoesNotStallAnIsland) {
  run_trials(0,
             {411'710, 420'407, 600'247, 701'549, 702'520, 709'310, 1'002'239, 2'002'347, 3'016'460,
              4'026'761},
             check_absence_of_stalls);
}

/// Returns the greatest distance between the anchors of a hinge or weld, in meters.
double measure_joint_gap(TestWorld& world) {
  const auto get_anchor_position = [&](BodyId body_id, Vector2 anchor) {
    const Sample body = world.get_sample(*world.engine.find_body(body_id));
    return Point(body.x, body.y) +
           std::polar(1.0, body.angle) * Point(to_double(anchor.x), to_double(anchor.y));
  };
  double gap = 0;
  for (const JointId joint_id : world.engine.get_joint_ids()) {
    const JointDefinition joint = *world.engine.find_joint(joint_id);
    if (joint.type == JointType::kRevolute || joint.type == JointType::kWeld) {
      gap = std::max(gap, std::abs(get_anchor_position(joint.body_a, joint.anchor_a) -
                                   get_anchor_position(joint.body_b, joint.anchor_b)));
    }
  }
  return gap;
}

TEST(Approximation, StruckLinkageEndsWithAnOpenJoint) {
  double gap = 0;
  run_trials(0, {30, 156, 709'310}, [&](Trial& trial) {
    RandomScene scene(trial, 30);
    add_struck_linkage(scene, trial);
    scene.add_static_bodies();
    scene.world.run_for(6);
    gap = std::max(gap, measure_joint_gap(scene.world));
  });
  expect_known_error(gap, 0.05, 0.02);
}

TEST(Invariants, StiffSpringOnALongLeverLetsItsLoadSwing) {
  TestWorld world(kSideView);
  const BodyIndex base = world.add_wall(make_ball(0.05), 0, 5);
  const BodyIndex hub = world.add_body({.shape = make_ball(0.05), .position = to_fixed(1, 4.5)});
  const BodyIndex load = world.add_body({.shape = make_ball(0.2), .position = to_fixed(2, 5)});
  world.add_joint(base, hub,
                  {.type = JointType::kSpring,
                   .anchor_b = to_fixed(0, 0.5),
                   .length = to_fixed(1),
                   .frequency = to_fixed(28),
                   .damping_ratio = to_fixed(1)});
  world.add_joint(
      hub, load,
      {.type = JointType::kRevolute, .anchor_a = to_fixed(0, 0.5), .anchor_b = to_fixed(-1, 0)});
  world.run_for(1);
  // A pendulum of 2 m passes its lowest point after 0.83 s.
  EXPECT_LT(world.get_sample(load).x, 0);
}

TEST(Invariants, EnergyLimitLetsANewJointLiftItsLoad) {
  TestWorld world(kSideView);
  const BodyIndex load = world.add_body({.shape = make_ball(0.1), .position = to_fixed(5, 0.1)});
  const BodyIndex floor = world.add_floor();
  world.run_for(0.2);
  world.add_joint(floor, load, {.type = JointType::kRevolute, .anchor_a = to_fixed(5, 1.5)});
  world.run_for(2);
  EXPECT_NEAR(world.get_sample(load).y, 1, 0.001);
}

TEST(Invariants, HoldUnderMotors) {
  run_trials(60, [](Trial& trial) {
    RandomScene scene(trial, 60);
    scene.add_linkage(/*has_motors=*/true);
    scene.add_cluster();
    scene.add_static_bodies();
    run_checked(scene.world, trial);
  });
}

TEST(Invariants, HoldUnderForcesOnManyBodies) {
  run_trials(60, [](Trial& trial) {
    RandomScene scene(trial, 60);
    if (trial.draw_index("has_linkage", 2) == 1) {
      scene.add_linkage(/*has_motors=*/false);
    }
    scene.add_cluster();
    scene.add_static_bodies();
    const double force = trial.draw_magnitude("force", 1, 30'000);
    const double torque = force * std::max(0.0, trial.draw_uniform("lever", -1, 1));
    const BodyIndex stride = 1 + trial.draw_index("skipped_count", 4);
    // All forces point to one spot, which may be behind a wall.
    const Point target = scene.get_side_length() * Point(trial.draw_uniform("target_x", 0, 1.5),
                                                         trial.draw_uniform("target_y", -0.5, 1));
    TestWorld& world = scene.world;
    run_checked(world, trial, [&] {
      for (BodyIndex index = 0; index < world.engine.get_body_index_limit(); index += stride) {
        const Sample sample = world.get_sample(index);
        const Point vector = std::polar(force, std::arg(target - Point(sample.x, sample.y)));
        world.engine.apply_force(index, to_fixed(vector.real(), vector.imag()), to_force(torque));
      }
    });
  });
}

TEST(Invariants, HoldWhenForcesCompressALargeHeapOnADampedFloor) {
  run_trials(1, [](Trial& trial) {
    constexpr int kColumnCount = 28;
    TestWorld world(kTopDown);
    const double size = trial.draw_magnitude("size", 0.07, 0.4);
    for (int index = 0; index < kColumnCount * kColumnCount; ++index) {
      const int row = index / kColumnCount;
      const double half_size = size * (1 - 0.04 * (index * 5 % 7));
      world.add_body(
          {.shape = index % 3 == 0 ? make_crate(half_size, half_size) : make_ball(half_size),
           .position =
               to_fixed(2.02 * size * (index % kColumnCount - 13.5), 2.02 * size * (row - 13.5))});
    }
    const double acceleration = trial.draw_magnitude("acceleration", 10, 300);
    uint32_t contact_count_max = 0;
    run_checked(world, trial, [&] {
      Engine& engine = world.engine;
      contact_count_max = std::max(contact_count_max, engine.get_statistics().contact_count);
      for (BodyIndex index = 0; index < engine.get_body_index_limit(); ++index) {
        const Sample body = world.get_sample(index);
        const double mass = std::ldexp(engine.get_mass(index), -kMassFractionBits);
        const Point force = std::polar(mass * acceleration, std::atan2(-body.y, -body.x));
        engine.apply_force(index, {to_force(force.real()), to_force(force.imag())}, 0);
      }
    });
    // Above this count, the island's budget of iterations softens its contacts.
    EXPECT_GT(contact_count_max, 1024);
  });
}

TEST(Invariants, HoldUnderOverlappingSpawnsOpenJointsAndVelocityCommands) {
  run_trials(60, [](Trial& trial) {
    RandomScene scene(trial, 40);
    scene.add_cluster();
    scene.add_projectile(1);
    Engine& engine = scene.world.engine;
    Random random(trial.draw_index("commands", 1 << 30));
    const auto draw_body = [&, count = engine.get_body_index_limit()] {
      return static_cast<BodyIndex>(random.draw_below(count));
    };
    const auto draw_vector = [&](Fixed magnitude_max) {
      return Vector2{static_cast<Fixed>(random.draw_between(-magnitude_max, magnitude_max)),
                     static_cast<Fixed>(random.draw_between(-magnitude_max, magnitude_max))};
    };
    scene.add_static_bodies();
    for (int count = trial.draw_index("spawn_count", 6); count > 0; --count) {
      BodyDefinition body = engine.get_body_definition(draw_body());
      body.position = body.position + draw_vector(to_fixed(0.5));
      body.angle = static_cast<Angle>(random.draw());
      // A hinge or weld pulls the two centers together, through whatever is between them.
      const BodyIndex index = scene.world.add_body(body);
      const BodyIndex other_index = draw_body();
      if (compute_length(engine.get_pose(other_index).position - body.position) <=
          kJointLengthMax) {
        scene.world.add_joint(index, other_index, {.type = static_cast<JointType>(count % 5)});
      }
    }
    run_checked(scene.world, trial, [&] {
      if (const BodyIndex index = draw_body(); random.draw_below(4) == 0) {
        const Fixed angular_velocity = draw_vector(kAngularSpeedMax).x;
        engine.set_velocity(index, draw_vector(kSpeedMax), angular_velocity);
      }
    });
  });
}

TEST(Invariants, HoldWhenARoverRamsAClusterAndTheRoverCanLeave) {
  run_trials(100, [](Trial& trial) {
    RandomScene scene(trial, 100);
    scene.add_cluster();
    const BodyIndex rover = scene.add_rover();
    TestWorld& world = scene.world;
    world.add_wall(make_crate(0.5, 200), scene.get_side_length() + 0.5, 0);
    const bool has_gravity = world.engine.get_settings().gravity != Vector2{};
    if (has_gravity) {
      world.add_wall(make_crate(250, 0.5), 150, -0.5);
    }
    const bool has_wheels = trial.draw_index("has_wheels", 2) == 1;
    const Force force = to_force(trial.draw_magnitude("force", 300, 30'000));
    run_checked(world, trial, [&] {
      has_wheels ? world.engine.apply_drive(rover, kWheelSpeedMax, kWheelSpeedMax)
                 : world.engine.apply_force(rover, {force, 0}, 0);
    });
    // Under gravity, bodies that are too heavy for the rover can bury it.
    if (has_gravity) {
      return;
    }
    const Sample start = world.get_sample(rover);
    double distance = 0;
    run_checked(world, trial, [&] {
      // The traction of its wheels.
      world.engine.apply_force(rover, {to_force(-270), 0}, 0);
      const Sample sample = world.get_sample(rover);
      distance = std::max(distance, std::hypot(sample.x - start.x, sample.y - start.y));
    });
    trial.expect_below("missing_distance", 1 - distance, 0);
  });
}

TEST(Invariants, HoldWhenAKinematicBodyPushesOrJamsACluster) {
  run_trials(200, [](Trial& trial) {
    RandomScene scene(trial, 100);
    if (trial.draw_index("has_no_linkage", 4) == 0) {
      scene.add_linkage(/*has_motors=*/false);
    }
    scene.add_cluster();
    const double speed = trial.draw_magnitude("speed", 1, 60);
    scene.add_kinematic_body(speed);
    if (trial.draw_index("has_static_bodies", 3) != 0) {
      scene.add_static_bodies();
    }
    run_checked(scene.world, trial);
  });
}

TEST(Invariants, KinematicBodyEjectsNoBodyThatItJams) {
  run_trials(200, [](Trial& trial) {
    RandomScene scene(trial, 100);
    // The momentum of a heavy body can wedge out a light one at any speed.
    scene.make_bodies_uniform();
    scene.add_cluster();
    const double speed = trial.draw_magnitude("speed", 1, 15);
    scene.add_kinematic_body(speed);
    scene.add_static_bodies();
    const double fall_speed = std::sqrt(
        -2 * to_double(scene.world.engine.get_settings().gravity.y) * scene.get_side_length());
    trial.expect_below("speed_ratio",
                       (run_checked(scene.world, trial).get_speed_max() - fall_speed) / speed,
                       2.001);
  });
}

}  // namespace
}  // namespace tickarena::physics
