#include <gmock/gmock.h>

#include <functional>
#include <set>

#include "../physics/property_sweep.hpp"
#include "simulation/scene/scene_document.hpp"
#include "simulation/world/measurement.hpp"
#include "simulation/world/world.hpp"

namespace tickarena::world {
namespace {

using physics::run_trials;
using physics::to_double;
using physics::to_fixed;
using physics::to_force;
using physics::Trial;

class CommandedWorld {
 public:
  static constexpr ParticipantId kTeacherId{100'000};

  explicit CommandedWorld(std::string_view document) : world(create_world(document)) {}

  /// Runs one tick, and returns its first result.
  CommandResult run_commands(const std::vector<std::pair<ParticipantId, Command>>& commands) {
    std::vector<Bytes> payloads;
    payloads.reserve(commands.size());
    std::vector<TickCommand> tick_commands;
    tick_commands.reserve(commands.size());
    for (const auto& [sender, command] : commands) {
      tick_commands.push_back(
          {sender, sender >= kTeacherId, payloads.emplace_back(encode_command(command))});
    }
    world.run_tick(tick_commands);
    const std::vector<CommandResult>& results = world.get_events().results;
    return results.empty() ? CommandResult{} : results.front();
  }

  CommandResult run_command(const Command& command, ParticipantId sender = kTeacherId) {
    return run_commands({{sender, command}});
  }

  void run_for(double seconds) {
    for (int tick = 0; tick < seconds * 60; ++tick) {
      world.run_tick({});
    }
  }

  [[nodiscard]] physics::BodyState get_state(BodyId body_id) const {
    return world.get_engine().get_body_state(world.get_engine().find_body(body_id).value());
  }

  [[nodiscard]] double get_joint_position(uint32_t joint_id) const {
    return to_double(world.get_engine().find_joint_position({joint_id}).value());
  }

  World world;

 private:
  static World create_world(std::string_view document) {
    Scene scene = decode_scene(scene::compile_scene(document).value()).value();
    return World::create(encode_scene(scene)).value();
  }
};

SpawnCommand make_wall_spawn(double half_size, double x, double y) {
  return {{.type = physics::BodyType::kStatic,
           .shape = physics::make_crate(half_size, half_size),
           .position = to_fixed(x, y)}};
}

TEST(WorldProperty, ForcesOfSeveralSendersAddUpBeforeTheCap) {
  run_trials(60, [](Trial& trial) {
    const double radius = trial.draw_magnitude("radius", 0.05, 1);
    const double mass = 5 * std::numbers::pi * radius * radius;
    const double acceleration = trial.draw_uniform("acceleration", -50, 50);
    const double force = trial.draw_magnitude("force", 100, 14'000);
    CommandedWorld arena(fmt::format(R"({{"bodies": [{{"radius": {}}}]}})", radius));
    const auto make_force = [](double x, double y) {
      return ForceCommand{{1}, {to_force(x), to_force(y)}, to_force(y), 30};
    };
    arena.run_commands({{{1}, make_force(force, force)},
                        {{2}, make_force(force, -force)},
                        {{3}, make_force(mass * acceleration - 2 * force, 0)}});
    arena.run_for(0.6);
    const physics::BodyState state = arena.get_state({1});
    trial.expect_close("velocity_x", to_double(state.velocity.x), acceleration / 2, 0.001);
    EXPECT_EQ(state.velocity.y, 0);
    EXPECT_EQ(state.angular_velocity, 0);
  });
}

TEST(WorldProperty, DrivesOfSeveralSendersSetTheirMeanSpeed) {
  run_trials(20, [](Trial& trial) {
    const double speed = trial.draw_uniform("speed", 0.5, 3);
    for (const double spread : {0.0, trial.draw_uniform("spread", 0, 3)}) {
      CommandedWorld arena(R"({"linear_damping": 2, "angular_damping": 2, "bodies": [],
        "rover_starts": [{"position": [0, 0]}, {"position": [0, 5]}]})");
      const BodyId rover_id{arena.run_command(ClaimRoverCommand{}, {1}).value};
      const BodyId other_rover_id{arena.run_command(ClaimRoverCommand{}, {2}).value};
      const auto make_drive = [](BodyId body_id, double wheel_speed) {
        return DriveCommand{body_id, to_fixed(wheel_speed), to_fixed(wheel_speed), 120};
      };
      arena.run_commands(
          {{{1}, make_drive(rover_id, speed + 2 * spread)},
           {{2}, make_drive(other_rover_id, -1)},
           {CommandedWorld::kTeacherId, make_drive(rover_id, speed - spread)},
           {CommandedWorld::kTeacherId.next(), make_drive(rover_id, speed - spread)}});
      arena.run_for(0.5);
      for (int tick = 0; tick < 4; ++tick) {
        arena.run_commands({});
        trial.expect_close("velocity_x", to_double(arena.get_state(rover_id).velocity.x), speed,
                           0.02);
        EXPECT_NEAR(to_double(arena.get_state(other_rover_id).velocity.x), -1, 0.02);
      }
    }
  });
}

TEST(WorldProperty, SlowMotorReachesItsTargetAfterAFastMove) {
  run_trials(20, [](Trial& trial) {
    const double speed = trial.draw_magnitude("speed", 0.0002, 0.003);
    CommandedWorld arena(R"({"gravity": [0, -9.81],
      "bodies": [{"name": "base", "type": "static", "radius": 0.1, "position": [-1, 0]},
                 {"name": "carriage", "size": [0.5, 0.5]}],
      "joints": [{"type": "prismatic", "body_a": "base", "body_b": "carriage",
                  "motor_force_max": 30000}]})");
    arena.run_command(SetMotorCommand{{1}, to_fixed(trial.draw_uniform("first_speed", 1, 10))});
    arena.run_for(1);
    const double target = arena.get_joint_position(1) + 0.005;
    arena.run_command(SetMotorCommand{{1}, to_fixed(speed), to_fixed(target)});
    arena.run_for(0.005 / speed + 2);
    trial.expect_below("error", std::abs(arena.get_joint_position(1) - target), 0.001);
    EXPECT_TRUE(arena.world.is_idle());
  });
}

TEST(WorldProperty, WeakMotorBrakesInTimeForItsTarget) {
  run_trials(20, [](Trial& trial) {
    const double acceleration = trial.draw_magnitude("acceleration", 0.05, 20);
    const double target = trial.draw_uniform("target", 0.1, 3);
    const bool is_revolute = trial.draw_index("is_revolute", 2) == 1;
    CommandedWorld arena(fmt::format(
        R"({{"bodies": [{{"name": "base", "type": "static", "radius": 0.1}},
                        {{"name": "wheel", "radius": 1}}],
            "joints": [{{"type": "{}", "body_a": "base", "body_b": "wheel",
                         "motor_force_max": {}}}]}})",
        is_revolute ? "revolute" : "prismatic",
        5 * std::numbers::pi * acceleration / (is_revolute ? 2 : 1)));
    arena.run_command(SetMotorCommand{{1}, to_fixed(10), to_fixed(target)});
    double position_max = 0;
    for (int tick = 0; tick < 60 * (1 + 3 * std::sqrt(target / acceleration)); ++tick) {
      arena.world.run_tick({});
      position_max = std::max(position_max, arena.get_joint_position(1));
    }
    trial.expect_below("overshoot", position_max - target, 0.001);
    trial.expect_below("error", std::abs(arena.get_joint_position(1) - target), 0.001);
  });
}

TEST(WorldProperty, ArmOfSeveralLinksHoldsItsTargets) {
  run_trials(24, [](Trial& trial) {
    const uint32_t link_count = 2 + trial.draw_index("extra_link_count", 7);
    const double length = trial.draw_magnitude("length", 0.3, 2);
    const int view = trial.draw_index("view", 3);
    const double density = trial.draw_magnitude("density", 0.5, 30);
    std::string bodies = R"({"name": "0", "type": "static", "radius": 0.05})";
    std::string joints;
    for (uint32_t link = 1; link <= link_count; ++link) {
      bodies += fmt::format(
          R"(, {{"name": "{}", "size": [{}, 0.1], "position": [{}, 0], "density": {}}})", link,
          length, (link - 0.5) * length, density * trial.draw_magnitude("density_ratio", 0.3, 3));
      joints += fmt::format(R"({}{{"type": "revolute", "body_a": "{}", "body_b": "{}",
                                   "anchor_b": [{}, 0], "motor_force_max": 30000}})",
                            link == 1 ? "" : ",", link - 1, link, -length / 2);
    }
    CommandedWorld arena(fmt::format(
        R"({{"gravity": [0, {0}], "linear_damping": {1}, "angular_damping": {1},
             "bodies": [{2}], "joints": [{3}]}})",
        view == 0 ? -9.81 : 0, view == 1 ? 2 : 0, bodies, joints));
    const double speed = trial.draw_magnitude("speed", 0.3, 1.5);
    std::vector<double> targets;
    for (uint32_t link = 1; link <= link_count; ++link) {
      targets.push_back(trial.draw_uniform("target", -0.6, 0.6));
      arena.run_command(SetMotorCommand{{link}, to_fixed(speed), to_fixed(targets.back())});
    }
    arena.run_for(5);
    for (uint32_t link = 1; link <= link_count; ++link) {
      trial.expect_below("error", std::abs(arena.get_joint_position(link) - targets[link - 1]),
                         0.001);
    }
    trial.expect_close("is_idle", arena.world.is_idle(), 1);
  });
}

TEST(WorldProperty, StrongMotorOnALightHubHoldsItsTarget) {
  run_trials(8, [](Trial& trial) {
    std::string bodies = R"({"name": "0", "type": "static", "radius": 0.05, "position": [0, -12]},
                            {"name": "1", "size": [0.1, 0.1]})";
    std::string joints = fmt::format(
        R"({{"type": "revolute", "body_a": "0", "body_b": "1", "motor_force_max": {}}})",
        trial.draw_uniform("torque", 15'000, 30'000));
    for (int link = 2; link <= 6; ++link) {
      bodies += fmt::format(R"(, {{"name": "{}", "size": [1, 0.1], "position": [{}, 0]}})", link,
                            link - 1.5);
      joints +=
          fmt::format(R"(, {{"type": "weld", "body_a": "{}", "body_b": "{}"}})", link - 1, link);
    }
    CommandedWorld arena(fmt::format(R"({{"bodies": [{}], "joints": [{}]}})", bodies, joints));
    arena.run_command(
        SetMotorCommand{{1}, to_fixed(trial.draw_uniform("speed", 3, 8)), to_fixed(1)});
    arena.run_for(5);
    trial.expect_below("error", std::abs(arena.get_joint_position(1) - 1), 0.001);
  });
}

TEST(WorldProperty, CheckpointOfASingleStepGivesTheSameMeasurement) {
  CommandedWorld arena(R"({"bodies": [{"radius": 1, "velocity": [1, 0]}]})");
  arena.run_command(SetPausedCommand{true});
  arena.run_command(SingleStepCommand{});
  Bytes checkpoint;
  arena.world.save(checkpoint);
  EXPECT_EQ(measure_body(World::load(checkpoint).value(), 0), measure_body(arena.world, 0));
}

TEST(WorldProperty, SecondStepIsDeclinedInATickThatRunsInParts) {
  CommandedWorld arena(R"({"bodies": [{"radius": 1, "velocity": [1, 0]}]})");
  arena.run_command(SetPausedCommand{true});
  const Bytes payload = encode_command(SingleStepCommand{});
  const std::vector<TickCommand> commands(2, {CommandedWorld::kTeacherId, true, payload});
  arena.world.apply_commands(commands, 1);
  arena.world.run_tick(commands);
  const TickEvents& events = arena.world.get_events();
  EXPECT_TRUE(events.has_stepped);
  ASSERT_EQ(events.results.size(), 1);
  EXPECT_EQ(events.results[0].index, 1);
  EXPECT_EQ(events.results[0].status, CommandStatus::kTooFrequent);
}

TEST(WorldProperty, ResetKeepsEveryRoverOfACrowdedStart) {
  CommandedWorld arena(R"({"kind": "empty", "rover_starts": [{"position": [0, 0]}],
                           "rover_area": {"min": [-0.1, -0.1], "max": [0.1, 0.1]}})");
  constexpr uint32_t kRoverCount = 70;
  for (uint32_t id = 1; id <= kRoverCount; ++id) {
    ASSERT_EQ(arena.run_command(ClaimRoverCommand{}, {id}).status, CommandStatus::kOk);
    arena.run_for(0.1);
  }
  EXPECT_EQ(arena.run_command(ResetCommand{}).status, CommandStatus::kOk);
  EXPECT_EQ(arena.world.get_ownership().rovers.get_size(), kRoverCount);
}

TEST(WorldProperty, ResetWithoutRoomForARoverChangesNothing) {
  std::string bodies;
  for (uint32_t index = 0; index < physics::kStackedBodyCountMax; ++index) {
    bodies += fmt::format(R"({}{{"type": "static", "size": [30, 30]}})", index == 0 ? "" : ",");
  }
  CommandedWorld arena(fmt::format(R"({{"bodies": [{}]}})", bodies));
  arena.run_command(RemoveBodyCommand{{1}});
  ASSERT_EQ(arena.run_command(ClaimRoverCommand{}, {1}).status, CommandStatus::kOk);
  World expected = arena.world;
  expected.run_tick({});
  EXPECT_EQ(arena.run_command(ResetCommand{}).status, CommandStatus::kArenaFull);
  EXPECT_FALSE(arena.world.get_events().is_reset);
  EXPECT_EQ(arena.world.find_difference(expected), std::nullopt);
}

TEST(WorldProperty, ReturnedRoverAvoidsABodyOnItsStart) {
  run_trials(20, [](Trial& trial) {
    CommandedWorld arena(R"({"kind": "empty", "rover_area": {"min": [0, 0], "max": [0, 0]},
                             "rover_starts": [{"position": [0, 0]}, {"position": [0, 4]}]})");
    const BodyId rover_id{arena.run_command(ClaimRoverCommand{}).value};
    const physics::Fixed speed = to_fixed(trial.draw_uniform("speed", 0, 1.5));
    const auto drive_rover = [&] {
      arena.run_command(DriveCommand{rover_id, speed, speed, 60});
      arena.run_for(3);
    };
    drive_rover();
    arena.run_command(ReturnRoverCommand{rover_id});
    EXPECT_EQ(arena.get_state(rover_id).pose.position, to_fixed(0, 0));
    drive_rover();
    arena.run_command(SetPausedCommand{true});
    arena.run_command(make_wall_spawn(trial.draw_uniform("half_size", 0.1, 1), 0, 0));
    arena.run_command(ReturnRoverCommand{rover_id});
    EXPECT_EQ(arena.get_state(rover_id).pose.position, to_fixed(0, 4));
    arena.run_command(make_wall_spawn(0.5, 0, 4));
    EXPECT_EQ(arena.run_command(ReturnRoverCommand{rover_id}).status, CommandStatus::kArenaFull);
  });
}

TEST(WorldProperty, ReturnedRoverAvoidsASmallBodyWithinItsOutline) {
  run_trials(40, [](Trial& trial) {
    CommandedWorld arena(R"({"kind": "empty", "rover_area": {"min": [0, 0], "max": [0, 0]},
                             "rover_starts": [{"position": [0, 0]}]})");
    const BodyId rover_id{arena.run_command(ClaimRoverCommand{}).value};
    arena.run_command(DriveCommand{rover_id, to_fixed(3), to_fixed(3), 60});
    arena.run_for(2);
    arena.run_command(SetPausedCommand{true});
    const bool is_inside = trial.draw_index("is_inside", 4) != 0;
    const double x = trial.draw_uniform("x", -0.4, 0.4);
    const double y = is_inside ? trial.draw_uniform("y", -0.25, 0.25) : 0.36;
    arena.run_command(make_wall_spawn(0.051, x, y));
    EXPECT_EQ(arena.run_command(ReturnRoverCommand{rover_id}).status,
              is_inside ? CommandStatus::kArenaFull : CommandStatus::kOk);
  });
}

TEST(WorldProperty, ClearKeepsABlockThatATeacherCanLift) {
  CommandedWorld arena(R"({"kind": "empty"})");
  arena.run_command(ClaimRoverCommand{}, {2});
  arena.run_command(RemoveParticipantCommand{{1}, true});
  arena.run_command(RemoveParticipantCommand{{1}, false}, kApiSender);
  arena.run_command(RemoveParticipantCommand{{2}, false}, kApiSender);
  EXPECT_EQ(arena.world.get_ownership().rovers.get_size(), 0);
  EXPECT_EQ(arena.run_command(ClaimRoverCommand{}, {1}).status, CommandStatus::kParticipantBlocked);
  EXPECT_EQ(arena.run_command(ClaimRoverCommand{}, {2}).status, CommandStatus::kOk);
  arena.run_command(RemoveParticipantCommand{{1}, false});
  EXPECT_EQ(arena.run_command(ClaimRoverCommand{}, {1}).status, CommandStatus::kOk);
}

TEST(WorldProperty, LastParticipantIsRemovedAfterAllOthersWereBlocked) {
  CommandedWorld arena(R"({"kind": "empty"})");
  constexpr ParticipantId kLastId{kParticipantIdMax};
  arena.run_command(ClaimRoverCommand{}, kLastId);
  std::vector<std::pair<ParticipantId, Command>> removals;
  for (uint32_t id = 1; id <= kLastId.value; ++id) {
    removals.emplace_back(kApiSender, RemoveParticipantCommand{{id}, true});
  }
  EXPECT_EQ(arena.run_commands(removals).status, CommandStatus::kOk);
  EXPECT_EQ(arena.world.get_ownership().rovers.get_size(), 0);
  EXPECT_EQ(arena.run_command(ClaimRoverCommand{}, kLastId).status,
            CommandStatus::kParticipantBlocked);
}

/// Returns an intact copy of `world`, and two in which its only sleeping body is displaced
/// differently.
std::array<World, 3> make_corrupt_replicas(const World& world) {
  std::array replicas{world, world, world};
  replicas[1].corrupt_body(/*is_awake=*/false, /*seed=*/1);
  replicas[2].corrupt_body(/*is_awake=*/false, /*seed=*/2);
  return replicas;
}

size_t run_tick_and_count_hashes(std::span<World> replicas) {
  std::set<uint64_t> hashes;
  for (World& replica : replicas) {
    replica.run_tick({});
    hashes.insert(replica.get_hash());
  }
  return hashes.size();
}

TEST(WorldProperty, CorruptionsOfOneSleepingBodyGiveDifferentHashesOnceItIsRead) {
  const std::vector<std::function<void(const physics::Engine&)>> readers = {
      [](const auto& engine) { std::ignore = engine.get_body_state(0); },
      // These miss the body in both corrupt replicas, so their results are equal.
      [](const auto& engine) {
        std::ignore =
            engine.cast_ray({to_fixed(-0.195), to_fixed(-1)}, physics::kQuarterTurn, to_fixed(2));
      },
      [](const auto& engine) {
        std::ignore = engine.overlaps_circle({to_fixed(-0.3), 0}, to_fixed(0.105));
      }};
  for (const bool is_paused : {false, true}) {
    CommandedWorld arena(R"({"starts_asleep": true, "bodies": [{"radius": 0.2}]})");
    arena.run_for(0.1);
    arena.run_command(SetPausedCommand{is_paused});
    for (const auto& read_engine : readers) {
      auto replicas = make_corrupt_replicas(arena.world);
      for (const World& replica : replicas) {
        read_engine(*replica.get_engine().find_current_engine());
      }
      EXPECT_EQ(run_tick_and_count_hashes(replicas), 3) << "is_paused=" << is_paused;
      World unread = arena.world;
      unread.run_tick({});
      EXPECT_EQ(unread.get_hash(), replicas[0].get_hash());
    }
    auto replicas = make_corrupt_replicas(arena.world);
    for (int tick = 1; tick < 512; ++tick) {
      run_tick_and_count_hashes(replicas);
    }
    EXPECT_EQ(run_tick_and_count_hashes(replicas), 3) << "is_paused=" << is_paused;
  }
}

TEST(WorldProperty, CheckpointDoesNotHideTheCorruptionOfASleepingBody) {
  CommandedWorld arena(R"({"starts_asleep": true, "bodies": [{"radius": 0.2}]})");
  arena.run_for(0.1);
  std::set<uint64_t> hashes;
  for (const World& replica : make_corrupt_replicas(arena.world)) {
    Bytes checkpoint;
    replica.save(checkpoint);
    Result<World> loaded = World::load(checkpoint);
    if (loaded) {
      loaded->run_tick({});
    }
    // Refusing the checkpoint reveals the corruption too.
    EXPECT_TRUE(loaded ? hashes.insert(loaded->get_hash()).second : !hashes.empty());
  }
}

TEST(WorldProperty, CorruptionsOfOneSleepingBodyGiveDifferentHashesBeforeAnyEffect) {
  // The second ball grazes the intact body, and passes both displaced ones.
  for (const double speed : {1, 10, 60}) {
    CommandedWorld arena(
        fmt::format(R"({{"starts_asleep": true, "linear_damping": 0, "bodies": [{{"radius": 0.2}},
        {{"radius": 0.2, "position": [-0.399, -3], "velocity": [0, {}]}}]}})",
                    speed));
    arena.run_command(SetPausedCommand{false});
    auto replicas = make_corrupt_replicas(arena.world);
    size_t hash_count = 1;
    for (int tick = 0; tick < 300 && replicas[0].get_engine().get_body_state(1).velocity.x == 0;
         ++tick) {
      hash_count = run_tick_and_count_hashes(replicas);
    }
    ASSERT_NE(replicas[0].get_engine().get_body_state(1).velocity.x, 0) << "speed=" << speed;
    EXPECT_EQ(hash_count, 3) << "speed=" << speed;
  }
}

TEST(WorldProperty, ExcessSpinIsRefusedUnlessItIsStored) {
  const auto compile_body = [](std::string_view shape, double rate) {
    return scene::compile_scene(
        fmt::format(R"({{"bodies": [{{{}, "angular_velocity": {}}}]}})", shape, rate));
  };
  for (const std::string_view shape :
       {R"("radius": 5)", R"("size": [6, 8])", R"("vertices": [[0, 0], [6, 0], [6, 8], [0, 8]])"}) {
    EXPECT_TRUE(compile_body(shape, 12)) << shape;
    const Result<Bytes> refused = compile_body(shape, -12.1);
    ASSERT_FALSE(refused) << shape;
    EXPECT_THAT(refused.error().message, testing::HasSubstr("angular_velocity_rad_s=-12.1"));
  }
  Scene stored = decode_scene(compile_body(R"("radius": 2)", 1).value()).value();
  stored.engine_version = 2;
  stored.bodies[0].angular_velocity = to_fixed(50);
  const SpawnCommand spawn{stored.bodies[0]};
  EXPECT_FALSE(validate_command(spawn));
  CommandedWorld arena(R"({"kind": "empty"})");
  EXPECT_EQ(arena.run_command(spawn).status, CommandStatus::kInvalid);
  arena.world = World::create(encode_scene(stored)).value();
  EXPECT_EQ(arena.run_command(spawn).status, CommandStatus::kOk);
}

}  // namespace
}  // namespace tickarena::world
