#include <gtest/gtest.h>

#include <algorithm>

#include "simulation/scene/scene_document.hpp"
#include "simulation/world/world.hpp"

namespace tickarena::world {
namespace {

using enum CommandStatus;
using physics::to_fixed;
using physics::to_force;

constexpr ParticipantId kTeacher{1};
constexpr ParticipantId kAda{2};
constexpr ParticipantId kBen{3};
constexpr BodyId kCrate{1};

constexpr std::string_view kScene = R"({
  "linear_damping": 2, "angular_damping": 2, "starts_asleep": true,
  "permissions": {"body_quota": 2, "joint_quota": 1},
  "rover_starts": [{"position": [-5, 0]}, {"position": [-5, 3]}],
  "bodies": [{"size": [1, 1], "position": [5, 5]}]
})";

SpawnCommand make_spawn(double x = 0, double y = -5) {
  return {{.shape = physics::make_circle(to_fixed(0.3)), .position = to_fixed(x, y)}};
}

ForceCommand make_push(BodyId body_id, uint8_t duration_ticks = 1) {
  return {body_id, {to_force(60), 0}, 0, duration_ticks};
}

JointCommand make_link(BodyId body_a, BodyId body_b) {
  return {{.body_a = body_a, .body_b = body_b}};
}

class Rules : public testing::Test {
 protected:
  void load_scene(std::string_view document) {
    world_ = World::create(scene::compile_scene(document).value()).value();
  }

  /// Runs one tick with one command.
  CommandResult run_command(ParticipantId sender, const Command& command) {
    const Bytes data = encode_command(command);
    const TickCommand tick_command{sender, sender == kTeacher, data};
    world_.run_tick({&tick_command, 1});
    const std::vector<CommandResult>& results = world_.get_events().results;
    return results.empty() ? CommandResult{} : results.front();
  }

  CommandStatus send_command(ParticipantId sender, const Command& command) {
    return run_command(sender, command).status;
  }

  template <typename Id = BodyId>
  Id create_object(ParticipantId sender, const Command& command) {
    const CommandResult result = run_command(sender, command);
    EXPECT_EQ(result.status, kOk);
    return {result.value};
  }

  void run_ticks(int tick_count) {
    for (int index = 0; index < tick_count; ++index) {
      world_.run_tick({});
    }
  }

  bool has_body(BodyId id) const { return world_.get_engine().find_body(id).has_value(); }

  physics::BodyState get_state(BodyId id) const {
    return world_.get_engine().get_body_state(world_.get_engine().find_body(id).value());
  }

  World world_ = World::create(scene::compile_scene(kScene).value()).value();
};

TEST_F(Rules, ClaimingRoverIsIdempotent) {
  EXPECT_EQ(send_command(kAda, make_push(kOwnRover)), kNoRover);
  const BodyId rover = create_object(kAda, ClaimRoverCommand{});
  EXPECT_EQ(create_object(kAda, ClaimRoverCommand{}), rover);
  EXPECT_EQ(get_state(rover).pose.position, to_fixed(-5, 0));
  EXPECT_EQ(get_state(create_object(kBen, ClaimRoverCommand{})).pose.position, to_fixed(-5, 3));
}

TEST_F(Rules, RoverReturnsToItsStartUnlessThatIsOccupied) {
  const BodyId rover = create_object(kAda, ClaimRoverCommand{});
  create_object<JointId>(kAda, make_link(kOwnRover, kCrate));
  send_command(kAda, make_push(kOwnRover, 120));
  run_ticks(100);
  EXPECT_EQ(send_command(kBen, ReturnRoverCommand{rover}), kNotPermitted);
  EXPECT_EQ(send_command(kAda, ReturnRoverCommand{}), kOk);
  EXPECT_EQ(send_command(kAda, ReturnRoverCommand{}), kOk);
  run_ticks(10);
  EXPECT_EQ(get_state(rover).pose.position, to_fixed(-5, 0));

  send_command(kAda, make_push(kOwnRover, 120));
  run_ticks(120);
  create_object(kBen, make_spawn(-5, 0));
  EXPECT_EQ(send_command(kTeacher, ReturnRoverCommand{rover}), kOk);
  EXPECT_EQ(get_state(rover).pose.position, to_fixed(-5, 3));
}

TEST_F(Rules, NewRoverTakesTheVacantStartAndAResetKeepsEveryStart) {
  constexpr ParticipantId kCem{4};
  const auto get_position = [&](ParticipantId owner) {
    return get_state(world_.get_ownership().rovers.get_value(owner)).pose.position;
  };
  create_object(kCem, ClaimRoverCommand{});
  send_command(kTeacher, RemoveBodyCommand{create_object(kBen, ClaimRoverCommand{})});
  send_command(kCem, make_push(kOwnRover, 120));
  run_ticks(120);
  create_object(kAda, ClaimRoverCommand{});
  EXPECT_EQ(get_position(kAda), to_fixed(-5, 3));
  // No start is vacant, so this rover shares the one that Cem has left.
  create_object(kBen, ClaimRoverCommand{});
  EXPECT_EQ(get_position(kBen), to_fixed(-5, 0));

  EXPECT_EQ(send_command(kTeacher, ResetCommand{}), kOk);
  const physics::Vector2 unlisted_start = get_position(kBen);
  create_object(kTeacher, ClaimRoverCommand{});
  run_ticks(60);
  EXPECT_EQ(send_command(kTeacher, ResetCommand{}), kOk);
  EXPECT_EQ(get_position(kCem), to_fixed(-5, 0));
  EXPECT_EQ(get_position(kAda), to_fixed(-5, 3));
  EXPECT_EQ(get_position(kBen), unlisted_start);

  send_command(kTeacher, RemoveParticipantCommand{kAda});
  run_ticks(60);
  EXPECT_EQ(send_command(kTeacher, ResetCommand{}), kOk);
  EXPECT_EQ(get_position(kBen), to_fixed(-5, 3));
}

TEST_F(Rules, DragSettlesWithoutOvershootForAnyMassGravityAndDamping) {
  for (const double density : {0.1, 5.0, 1000.0}) {
    for (const double size : {0.1, 1.0, 1.5}) {
      for (const auto& [gravity, damping] : {std::pair(0, 0), {0, 4}, {-10, 0}}) {
        const std::string scene = fmt::format(
            R"({{"gravity": [0, {0}], "linear_damping": {1},
                "bodies": [{{"size": [{2}, {2}], "position": [0, 0], "density": {3}}}]}})",
            gravity, damping, size, density);
        load_scene(scene);
        for (int tick = 0; tick < 600; ++tick) {
          ASSERT_EQ(send_command(kAda, DragCommand{kCrate, to_fixed(6, -8)}), kOk);
          ASSERT_GT(physics::to_double(get_state(kCrate).pose.position.y), -8.01) << scene;
        }
        EXPECT_NEAR(physics::to_double(get_state(kCrate).pose.position.x), 6, 0.001) << scene;
        EXPECT_NEAR(physics::to_double(get_state(kCrate).pose.position.y), -8, 0.001) << scene;
      }
    }
  }
}

TEST_F(Rules, DragsOfManySendersMeetAtTheMeanOfTheirTargets) {
  for (uint32_t index = 0; index < 30; ++index) {
    send_command({2 + index}, DragCommand{kCrate, to_fixed(4 + index % 2 * 4, 5), 120});
  }
  run_ticks(80);
  EXPECT_NEAR(physics::to_double(get_state(kCrate).pose.position.x), 6, 0.001);
}

TEST_F(Rules, DragIsLimitedLikeAForceReplacesOneAndExpires) {
  load_scene(
      R"({"linear_damping": 0, "bodies": [{"size": [10, 3], "position": [0, 0], "density": 1000}]})");
  const auto get_speed = [&] { return physics::to_double(get_state(kCrate).velocity.x); };
  // kForceMax accelerates this body by 1 m/s^2.
  send_command(kAda, ForceCommand{kCrate, {physics::kForceMax, 0}, 0, 120});
  send_command(kAda, DragCommand{kCrate, to_fixed(500, 0), 59});
  run_ticks(100);
  EXPECT_NEAR(get_speed(), 1, 0.001);
  send_command(kAda, DragCommand{kCrate, to_fixed(500, 0), 120});
  send_command(kAda, ForceCommand{kCrate});
  run_ticks(10);
  EXPECT_NEAR(get_speed(), 61.0 / 60, 0.001);
}

TEST_F(Rules, DragNeedsThePermissionsOfAForce) {
  const BodyId rover = create_object(kBen, ClaimRoverCommand{});
  EXPECT_EQ(send_command(kAda, DragCommand{rover}), kNotPermitted);
  send_command(kTeacher, ChangePermissionsCommand{.can_move_unowned = false});
  EXPECT_EQ(send_command(kAda, DragCommand{kCrate}), kNotPermitted);
  EXPECT_EQ(send_command(kBen, DragCommand{kOwnRover}), kOk);
  send_command(kTeacher, ChangePermissionsCommand{.is_drive_only = true});
  EXPECT_EQ(send_command(kBen, DragCommand{kOwnRover}), kNotPermitted);
  EXPECT_EQ(send_command(kTeacher, DragCommand{rover}), kOk);
}

TEST_F(Rules, FailedReturnKeepsTheJoints) {
  load_scene(R"({"rover_starts": [{"position": [-5, 0]}], "linear_damping": 2,
      "rover_area": {"min": [-5.5, -0.5], "max": [-4.5, 0.5]},
      "bodies": [{"size": [1, 1], "position": [5, 5]}]})");
  create_object(kAda, ClaimRoverCommand{});
  send_command(kAda, make_push(kOwnRover, 120));
  run_ticks(120);
  const auto joint_id = create_object<JointId>(kAda, make_link(kOwnRover, kCrate));
  for (int index = 0; index < 32; ++index) {
    create_object(kTeacher, SpawnCommand{{.type = physics::BodyType::kStatic,
                                          .shape = physics::make_circle(to_fixed(1)),
                                          .position = to_fixed(-5, 0)}});
  }
  EXPECT_EQ(send_command(kAda, ReturnRoverCommand{}), kArenaFull);
  EXPECT_TRUE(world_.get_engine().find_joint(joint_id));
}

TEST_F(Rules, MotorRunsAtSpeedOrHoldsTargetAcrossCheckpoint) {
  for (const std::string_view type : {"revolute", "prismatic"}) {
    load_scene(fmt::format(R"({{"bodies": [{{"name": "post", "type": "static", "radius": 0.1}},
        {{"name": "arm", "size": [2, 0.2]}}],
        "joints": [{{"type": "{}", "body_a": "post", "body_b": "arm"}}]}})",
                           type));
    const auto get_position = [&] {
      return physics::to_double(world_.get_engine().find_joint_position({1}).value());
    };
    EXPECT_EQ(send_command(kAda, SetMotorCommand{.joint_id = {1}, .speed = to_fixed(1)}), kInvalid);
    EXPECT_EQ(send_command(kAda, SetMotorCommand{{1}, to_fixed(1), {}, to_force(500)}), kOk);
    run_ticks(59);
    EXPECT_NEAR(get_position(), 1, 0.02);
    EXPECT_EQ(send_command(kAda, SetMotorCommand{{1}, to_fixed(2), to_fixed(60), {}}), kInvalid);
    EXPECT_EQ(send_command(kAda, SetMotorCommand{{1}, to_fixed(2), to_fixed(-0.5), {}}), kOk);
    Bytes checkpoint;
    world_.save(checkpoint);
    world_ = World::load(checkpoint).value();
    run_ticks(600);
    EXPECT_NEAR(get_position(), -0.5, 0.002);
    EXPECT_TRUE(world_.is_idle());
  }
}

TEST_F(Rules, DriveOnlyLimitsStudentsAndKeepsOtherPermissions) {
  send_command(kTeacher, ChangePermissionsCommand{.is_drive_only = true});
  EXPECT_EQ(world_.get_controls().permissions.body_quota, 2);
  create_object(kAda, ClaimRoverCommand{});
  EXPECT_EQ(send_command(kAda, DriveCommand{}), kOk);
  EXPECT_EQ(send_command(kAda, ReturnRoverCommand{}), kOk);
  EXPECT_EQ(send_command(kAda, make_push(kOwnRover)), kNotPermitted);
  EXPECT_EQ(send_command(kAda, make_spawn()), kNotPermitted);
  EXPECT_EQ(send_command(kTeacher, make_push(kCrate)), kOk);
}

TEST_F(Rules, UntouchedRoverLetsFieldBecomeIdle) {
  load_scene(R"({"kind": "field"})");
  create_object(kAda, ClaimRoverCommand{});
  run_ticks(300);
  EXPECT_TRUE(world_.is_idle());
}

TEST_F(Rules, ForceIsHeldForItsDuration) {
  load_scene(R"({"bodies": [{"size": [1, 1], "density": 1}]})");
  ASSERT_EQ(send_command(kAda, make_push(kCrate, 6)), kOk);
  run_ticks(20);
  EXPECT_NEAR(physics::to_double(get_state(kCrate).velocity.x), 6.0, 0.01);
}

TEST_F(Rules, LaterForceReplacesOwnButAddsToOthers) {
  load_scene(R"({"bodies": [{"size": [1, 1], "density": 1}]})");
  send_command(kAda, make_push(kCrate, 100));
  send_command(kBen, make_push(kCrate, 3));
  send_command(kAda, make_push(kCrate, 1));
  run_ticks(20);
  EXPECT_NEAR(physics::to_double(get_state(kCrate).velocity.x), 6.0, 0.01);
}

TEST_F(Rules, DriveMovesRoversOnly) {
  const BodyId rover = create_object(kAda, ClaimRoverCommand{});
  EXPECT_EQ(send_command(kAda, DriveCommand{kCrate, to_fixed(2), to_fixed(2), 60}), kInvalid);
  EXPECT_EQ(send_command(kAda, DriveCommand{kOwnRover, to_fixed(2), to_fixed(2), 60}), kOk);
  EXPECT_FALSE(world_.is_idle());
  run_ticks(59);
  EXPECT_NEAR(physics::to_double(get_state(rover).pose.position.x), -3, 0.3);
  run_ticks(600);
  EXPECT_TRUE(world_.is_idle());
}

TEST_F(Rules, StudentsMoveOwnAndUnownedBodiesByDefault) {
  const BodyId rover = create_object(kAda, ClaimRoverCommand{});
  const BodyId ball = create_object(kBen, make_spawn());
  EXPECT_EQ(send_command(kBen, make_push(kCrate)), kOk);
  EXPECT_EQ(send_command(kBen, make_push(ball)), kOk);
  EXPECT_EQ(send_command(kBen, make_push(rover)), kNotPermitted);
  EXPECT_EQ(send_command(kBen, DriveCommand{rover}), kNotPermitted);
  EXPECT_EQ(send_command(kBen, make_link(ball, rover)), kNotPermitted);
  EXPECT_EQ(send_command(kTeacher, DriveCommand{rover}), kOk);

  send_command(kTeacher,
               SetPermissionsCommand{{.can_move_unowned = false, .can_move_others = true}});
  EXPECT_EQ(send_command(kBen, make_push(kCrate)), kNotPermitted);
  EXPECT_EQ(send_command(kBen, make_push(rover)), kOk);
}

TEST_F(Rules, StudentsRemoveOnlyTheirOwnObjects) {
  const BodyId rover = create_object(kAda, ClaimRoverCommand{});
  const BodyId ball = create_object(kAda, make_spawn());
  const auto joint = create_object<JointId>(kAda, make_link(ball, kCrate));
  EXPECT_EQ(send_command(kBen, RemoveBodyCommand{ball}), kNotPermitted);
  EXPECT_EQ(send_command(kBen, RemoveJointCommand{joint}), kNotPermitted);
  EXPECT_EQ(send_command(kAda, RemoveBodyCommand{kCrate}), kNotPermitted);
  EXPECT_EQ(send_command(kAda, RemoveBodyCommand{rover}), kNotPermitted);

  EXPECT_EQ(send_command(kAda, RemoveBodyCommand{ball}), kOk);
  EXPECT_EQ(world_.get_events().removed_joints, std::vector{joint});
  EXPECT_EQ(send_command(kAda, RemoveBodyCommand{ball}), kBodyNotFound);
  EXPECT_EQ(send_command(kAda, RemoveJointCommand{joint}), kJointNotFound);

  send_command(kTeacher, SetPermissionsCommand{{.can_remove_others = true}});
  EXPECT_EQ(send_command(kBen, RemoveBodyCommand{kCrate}), kOk);
  EXPECT_EQ(send_command(kBen, RemoveBodyCommand{rover}), kNotPermitted);
}

TEST_F(Rules, StudentFreesOwnRoverFromAnothersJoint) {
  const BodyId rover = create_object(kAda, ClaimRoverCommand{});
  const auto joint = create_object<JointId>(kTeacher, make_link(rover, kCrate));
  EXPECT_EQ(send_command(kAda, RemoveJointCommand{joint}), kOk);
}

TEST_F(Rules, RemovingBodyEndsItsHeldForce) {
  send_command(kAda, make_push(kCrate, 100));
  EXPECT_EQ(send_command(kTeacher, RemoveBodyCommand{kCrate}), kOk);
  EXPECT_TRUE(world_.is_idle());
}

TEST_F(Rules, QuotasExcludeTheRoverAndFreeUpOnRemoval) {
  create_object(kAda, ClaimRoverCommand{});
  const BodyId ball = create_object(kAda, make_spawn(0));
  create_object(kAda, make_spawn(2));
  EXPECT_EQ(send_command(kAda, make_spawn(4)), kQuotaExceeded);
  EXPECT_EQ(send_command(kAda, make_link(ball, kOwnRover)), kOk);
  EXPECT_EQ(send_command(kAda, make_link(kCrate, kOwnRover)), kQuotaExceeded);
  send_command(kAda, RemoveBodyCommand{ball});
  EXPECT_EQ(send_command(kAda, make_spawn(4)), kOk);
  EXPECT_EQ(send_command(kAda, make_link(kCrate, kOwnRover)), kOk);
}

TEST_F(Rules, HeldForcesOfOneParticipantAreBounded) {
  load_scene(R"({"kind": "field", "bodies": 30})");
  const auto push_object = [&](ParticipantId sender, uint32_t index) {
    return send_command(sender, make_push(BodyId{5 + index}, kHoldTicksMax));
  };
  for (uint32_t index = 0; index < kHoldsPerParticipantMax; ++index) {
    ASSERT_EQ(push_object(kAda, index), kOk);
  }
  EXPECT_EQ(push_object(kAda, kHoldsPerParticipantMax), kQuotaExceeded);
  EXPECT_EQ(push_object(kAda, 0), kOk);
  EXPECT_EQ(push_object(kBen, 0), kOk);
}

TEST_F(Rules, DriveAndForceOnOneRoverCountAsOneHeldBody) {
  load_scene(R"({"kind": "field", "bodies": 30})");
  const DriveCommand drive{kOwnRover, to_fixed(0.1), to_fixed(0.1), kHoldTicksMax};
  for (const ParticipantId sender : {kAda, kBen}) {
    create_object(sender, ClaimRoverCommand{});
    ASSERT_EQ(send_command(sender, make_push(kOwnRover, kHoldTicksMax)), kOk);
    if (sender == kAda) {
      ASSERT_EQ(send_command(sender, drive), kOk);
    }
    for (uint32_t index = 1; index < kHoldsPerParticipantMax; ++index) {
      EXPECT_EQ(send_command(sender, make_push(BodyId{5 + index}, kHoldTicksMax)), kOk);
    }
    EXPECT_EQ(send_command(sender, make_push(BodyId{5}, kHoldTicksMax)), kQuotaExceeded);
    EXPECT_EQ(send_command(sender, drive), kOk);
  }
}

TEST_F(Rules, FullArenaRefusesSpawnsButAdmitsRovers) {
  load_scene(R"({"kind": "field", "bodies": 4999})");
  EXPECT_EQ(send_command(kAda, make_spawn()), kOk);
  EXPECT_EQ(send_command(kTeacher, make_spawn()), kArenaFull);
  EXPECT_EQ(send_command(kAda, ClaimRoverCommand{}), kOk);
}

TEST_F(Rules, FullArenaAdmitsItsLastRover) {
  load_scene(R"({"kind": "field", "bodies": 5000})");
  const Bytes claim = encode_command(ClaimRoverCommand{});
  std::vector<TickCommand> commands;
  for (uint32_t id = 1; id <= 1'000; ++id) {
    commands.push_back({ParticipantId{id}, false, claim});
  }
  world_.run_tick(commands);
  EXPECT_EQ(std::ranges::count(world_.get_events().results, kOk, &CommandResult::status), 1'000);
}

TEST_F(Rules, InvalidCommandsHaveExplicitResults) {
  create_object(kAda, ClaimRoverCommand{});
  EXPECT_EQ(send_command(kAda, make_spawn(11)), kOutOfBounds);
  EXPECT_EQ(send_command(kAda, make_link(BodyId{2}, kOwnRover)), kInvalid);
  EXPECT_EQ(send_command(kAda, SpawnCommand{}), kInvalid);
  EXPECT_EQ(send_command(ParticipantId{0}, ClaimRoverCommand{}), kInvalid);
  EXPECT_EQ(send_command(kAda, ResetCommand{}), kNotPermitted);
}

TEST_F(Rules, ResultsAreListedByIndex) {
  const Bytes push = encode_command(make_push(kCrate));
  const Bytes claim = encode_command(ClaimRoverCommand{});
  const std::vector<TickCommand> commands = {
      {kAda, false, push}, {kAda, false, ""}, {kBen, false, claim}};
  world_.run_tick(commands);
  EXPECT_EQ(world_.get_events().command_count, 3);
  EXPECT_EQ(world_.get_events().results,
            (std::vector<CommandResult>{{1, kInvalid, 0}, {2, kOk, 2}}));
}

TEST_F(Rules, PausedWorldMovesOnlyBySingleSteps) {
  EXPECT_EQ(send_command(kTeacher, SingleStepCommand{}), kNotPaused);
  send_command(kAda, make_push(kCrate, 60));
  send_command(kTeacher, SetPausedCommand{true});
  const physics::BodyState paused_state = get_state(kCrate);
  const uint64_t paused_hash = world_.get_hash();
  run_ticks(100);
  EXPECT_EQ(get_state(kCrate), paused_state);
  EXPECT_NE(world_.get_hash(), paused_hash);
  EXPECT_TRUE(world_.is_idle());

  send_command(kTeacher, SingleStepCommand{});
  const physics::BodyState stepped_state = get_state(kCrate);
  EXPECT_GT(stepped_state.velocity.x, paused_state.velocity.x);
  run_ticks(1);
  EXPECT_EQ(get_state(kCrate), stepped_state);
  send_command(kTeacher, SetPausedCommand{false});
  EXPECT_NE(get_state(kCrate), stepped_state);
}

TEST_F(Rules, SpawnLockBindsStudentsOnly) {
  send_command(kTeacher, SetSpawnLockedCommand{true});
  EXPECT_EQ(send_command(kAda, make_spawn()), kSpawnLocked);
  EXPECT_EQ(send_command(kAda, ClaimRoverCommand{}), kOk);
  EXPECT_EQ(send_command(kAda, make_link(kOwnRover, kCrate)), kSpawnLocked);
  EXPECT_EQ(send_command(kTeacher, make_spawn()), kOk);
}

TEST_F(Rules, ResetRestoresSceneAndRoversUnderNewIds) {
  const BodyId old_rover = create_object(kAda, ClaimRoverCommand{});
  const BodyId ball = create_object(kAda, make_spawn());
  send_command(kAda, make_push(kCrate, 60));
  send_command(kAda, make_push(kOwnRover, 60));
  run_ticks(10);
  EXPECT_EQ(send_command(kTeacher, ResetCommand{}), kOk);
  EXPECT_FALSE(has_body(kCrate) || has_body(old_rover) || has_body(ball));
  EXPECT_EQ(world_.get_engine().get_statistics().body_count, 2);
  EXPECT_EQ(get_state(ball.next()).pose.position, to_fixed(5, 5));
  EXPECT_EQ(get_state(world_.get_ownership().rovers.get_value(kAda)).pose.position,
            to_fixed(-5, 0));
  EXPECT_EQ(send_command(kTeacher, ResetCommand{}), kTooFrequent);
  run_ticks(kResetIntervalTicks);
  EXPECT_EQ(send_command(kTeacher, ResetCommand{}), kOk);
}

TEST_F(Rules, RemovedParticipantLosesObjectsAndStaysBlocked) {
  const BodyId rover = create_object(kAda, ClaimRoverCommand{});
  const BodyId ball = create_object(kAda, make_spawn());
  const BodyId other_ball = create_object(kBen, make_spawn(3));
  create_object<JointId>(kAda, make_link(ball, kCrate));
  EXPECT_EQ(send_command(kTeacher, RemoveParticipantCommand{kAda, true}), kOk);
  EXPECT_FALSE(has_body(rover) || has_body(ball));
  EXPECT_TRUE(has_body(other_ball));
  EXPECT_EQ(world_.get_engine().get_statistics().joint_count, 0);
  EXPECT_EQ(send_command(kAda, ClaimRoverCommand{}), kParticipantBlocked);
  send_command(kTeacher, RemoveParticipantCommand{kAda, false});
  EXPECT_NE(create_object(kAda, ClaimRoverCommand{}), rover);
}

}  // namespace
}  // namespace tickarena::world
