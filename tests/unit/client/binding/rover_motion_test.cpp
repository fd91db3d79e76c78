#include "client/binding/rover_motion.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <cmath>
#include <deque>
#include <random>

#include "simulation/formats/units.hpp"
#include "simulation/scene/scene_document.hpp"
#include "simulation/sensor/rover_measurement.hpp"
#include "simulation/world/frame_producer.hpp"

namespace tickarena::binding {
namespace {

using physics::to_double;

constexpr double kDegree = physics::kRadiansPerTurn / 360;
constexpr ParticipantId kParticipantId{1};
constexpr MotionRequest make_drive(double distance, double speed = 2) {
  return {.amount = distance, .speed = speed};
}
constexpr MotionRequest make_turn(double degrees, double speed = 180) {
  return {.is_turn = true, .amount = degrees * kDegree, .speed = speed * kDegree};
}

/// The faults of a live client, in ticks from a motion's start.
struct Network {
  int delay_ticks = 1;
  /// Each command is delayed by up to this many further ticks.
  int jitter_ticks = 0;
  /// In the outage nothing arrives, and its readings are lost.
  int outage_start = 0;
  int outage_ticks = 0;
  /// The outage ends with a snapshot in place of its frames.
  bool skips_frames = false;
};

/// Runs motions in a world whose rover starts at the origin.
class MotionTest {
 public:
  explicit MotionTest(double damping = 2, std::string_view fields = R"("bodies": [])")
      : producer_(
            FrameProducer::create(
                scene::compile_scene(fmt::format(
                                         R"({{"linear_damping": {0}, "angular_damping": {0}, {1},
                                                 "rover_starts": [{{"position": [0, 0]}}]}})",
                                         damping, fields))
                    .value())
                .value()) {
    run_tick({world::ClaimRoverCommand{}});
  }

  void run_tick(const std::vector<world::Command>& commands) {
    std::deque<Bytes> encoded_commands;
    std::vector<world::TickCommand> tick_commands;
    for (const world::Command& command : commands) {
      EXPECT_TRUE(world::validate_command(command));
      tick_commands.push_back({kParticipantId, world::requires_teacher(command),
                               encoded_commands.emplace_back(world::encode_command(command))});
    }
    Bytes frame;
    producer_.run_tick(tick_commands, frame);
    const uint32_t angle = reading_.angle;
    reading_ = measure_rover(producer_.get_world(), kParticipantId, {.range_max = 1});
    heading_ += std::remainder(physics::to_radians(reading_.angle - angle), 360 * kDegree);
  }

  /// Returns the status, or "endless". After "ok", checks that the rover rests in the target pose.
  /// So it does, except for whole revolutions, after a snapshot has interrupted a turn.
  std::string_view run_motion(const MotionRequest& request, const Network& network = {}) {
    RoverMotion motion(request);
    std::mt19937 random(network.delay_ticks);
    std::optional<std::pair<int, world::DriveCommand>> drive;
    std::optional<Tick> applied_tick;
    std::vector<std::tuple<Tick, uint64_t, uint32_t>> views;
    const protocol::RoverState start = reading_;
    const double start_heading = heading_;
    has_skipped_rotation = false;
    bool has_rotated = false;
    int command_count = 0;
    for (tick_count = 0; !motion.get_end_status() && tick_count < 100'000; ++tick_count) {
      const view::View& view = producer_.get_view();
      if (network.skips_frames) {
        views.clear();
      }
      views.emplace_back(reading_.tick, view.get_step_count(),
                         view.find_pose(reading_.rover_id).value_or(view::Pose{}).angle);
      const int outage_end = network.outage_start + network.outage_ticks;
      if (tick_count < network.outage_start || tick_count >= outage_end) {
        for (const auto& [tick, step_count, angle] : std::exchange(views, {})) {
          motion.add_view(tick, step_count, angle);
        }
        if (const std::optional<Tick> tick = std::exchange(applied_tick, {})) {
          motion.on_drive_applied(*tick);
        }
        if (const auto command = motion.update_motion(&reading_)) {
          const int jitter_ticks = static_cast<int>(random() % (network.jitter_ticks + 1));
          int due_count = tick_count + network.delay_ticks + jitter_ticks - 1 +
                          get_extra_delay_ticks(command_count);
          if (due_count >= network.outage_start && due_count < outage_end) {
            due_count = outage_end;
          }
          drive.emplace(due_count, *command);
          ++command_count;
        }
      }
      std::vector<world::Command> commands = get_disturbance(tick_count);
      if (drive && drive->first == tick_count) {
        commands.emplace_back(drive->second);
        applied_tick = reading_.tick.next();
      }
      const double previous_heading = heading_;
      run_tick(commands);
      // From the last step that the client sees before the outage.
      has_rotated =
          has_rotated || (heading_ != previous_heading && tick_count >= network.outage_start - 2 &&
                          tick_count < outage_end);
      if (tick_count + 1 == outage_end) {
        has_skipped_rotation = network.skips_frames && command_count > 1 && has_rotated;
      }
    }
    const bool is_interrupted = network.skips_frames && motion.get_end_status() == "interrupted";
    if ((motion.get_end_status() == "ok" || is_interrupted) && starts_at_rest) {
      check_pose(request, start, start_heading,
                 is_interrupted || (network.skips_frames && !request.is_turn));
    }
    return motion.get_end_status().value_or("endless");
  }

  std::function<std::vector<world::Command>(int tick_index)> get_disturbance = [](int) {
    return std::vector<world::Command>{};
  };
  std::function<int(int command_index)> get_extra_delay_ticks = [](int) { return 0; };
  bool starts_at_rest = true;
  /// Of the last motion.
  int tick_count = 0;
  /// A snapshot skipped steps after the motion's initial brake, and the rover was not at rest.
  bool has_skipped_rotation = false;

  [[nodiscard]] double get_degrees() const { return heading_ / kDegree; }

 private:
  void check_pose(const MotionRequest& request, const protocol::RoverState& start,
                  double start_heading, bool ignores_revolutions) {
    for (int index = 0; index < 30; ++index) {
      run_tick({});
    }
    double angle_error = heading_ - start_heading - (request.is_turn ? request.amount : 0);
    if (ignores_revolutions) {
      angle_error = std::remainder(angle_error, 360 * kDegree);
    }
    EXPECT_LE(std::abs(angle_error), 0.2 * kDegree);
    const double position_error =
        std::hypot(to_double(reading_.x - start.x) - request.amount * std::cos(start_heading),
                   to_double(reading_.y - start.y) - request.amount * std::sin(start_heading));
    EXPECT_LE(request.is_turn ? std::abs(angle_error) : position_error,
              std::min(0.006, 0.01 * std::abs(request.amount)));
  }

  FrameProducer producer_;
  protocol::RoverState reading_;
  double heading_ = 0;
};

constexpr std::array kRequests = {make_drive(0.02),   make_drive(-2),      make_drive(0.5, 0.1),
                                  make_drive(20, 10), make_turn(2),        make_turn(-90),
                                  make_turn(30, 5),   make_turn(200, 360), make_turn(900, 360)};

std::string describe_motion(const MotionRequest& request, double damping, const Network& network) {
  return fmt::format("is_turn={} amount={} damping={} delay={}+{} outage={}+{} skips_frames={}",
                     request.is_turn, request.amount, damping, network.delay_ticks,
                     network.jitter_ticks, network.outage_start, network.outage_ticks,
                     network.skips_frames);
}

/// After "ok", run_motion() has checked a turn's revolutions too.
testing::Matcher<std::string_view> is_ok_or_interrupted_if(bool may_be_interrupted) {
  return testing::AnyOf("ok", may_be_interrupted ? "interrupted" : "ok");
}

void expect_arrivals(const Network& network) {
  for (const double damping : {0, 2, 30}) {
    for (const MotionRequest& request : kRequests) {
      SCOPED_TRACE(describe_motion(request, damping, network));
      MotionTest test(damping);
      EXPECT_EQ(test.run_motion(make_turn(40)), "ok");
      const std::string_view status = test.run_motion(request, network);
      EXPECT_THAT(status, is_ok_or_interrupted_if(request.is_turn && test.has_skipped_rotation));
    }
  }
}

TEST(RoverMotionFaults, ArrivesAtEveryPermittedDelay) {
  for (const int delay_ticks : {1, 7, 30, 35, 45, 60, 90, 120, 150, 240}) {
    expect_arrivals({.delay_ticks = delay_ticks});
  }
}

TEST(RoverMotionFaults, ArrivesWithJitter) {
  for (const auto& [delay_ticks, jitter_ticks] : {std::pair(1, 5), {3, 20}, {40, 30}, {90, 30}}) {
    expect_arrivals({.delay_ticks = delay_ticks, .jitter_ticks = jitter_ticks});
  }
}

TEST(RoverMotionFaults, ArrivesThroughAnOutage) {
  for (const int outage_start : {1, 10, 15, 25, 50}) {
    for (const int outage_ticks : {20, 60, 150, 900}) {
      for (const bool skips_frames : {false, true}) {
        expect_arrivals({4, 0, outage_start, outage_ticks, skips_frames});
      }
    }
  }
}

TEST(RoverMotionFaults, TurnThroughASnapshotReachesItsHeadingOnAnyFloor) {
  for (const double damping : {0.0, 0.05, 0.3, 0.7, 2.0, 10.0, 30.0}) {
    for (const int degrees : {200, 900, -900}) {
      for (const int outage_start : {5, 10, 15, 25, 50}) {
        for (const int outage_ticks : {20, 60, 150, 900}) {
          for (const int delay_ticks : {1, 4, 20}) {
            const Network network{delay_ticks, 0, outage_start, outage_ticks, true};
            SCOPED_TRACE(describe_motion(make_turn(degrees, 360), damping, network));
            MotionTest test(damping);
            const std::string_view status = test.run_motion(make_turn(degrees, 360), network);
            EXPECT_THAT(status, is_ok_or_interrupted_if(test.has_skipped_rotation));
          }
        }
      }
    }
  }
}

TEST(RoverMotionFaults, TurnSucceedsThroughASnapshotWhileTheRoverRests) {
  int success_count = 0;
  for (const int degrees : {90, 900}) {
    for (int outage_start = 1; outage_start < 250; ++outage_start) {
      const Network network{4, 0, outage_start, 60, true};
      SCOPED_TRACE(describe_motion(make_turn(degrees, 360), 2, network));
      MotionTest test;
      const std::string_view status = test.run_motion(make_turn(degrees, 360), network);
      EXPECT_THAT(status, is_ok_or_interrupted_if(test.has_skipped_rotation));
      success_count += static_cast<int>(status == "ok" && test.tick_count > outage_start + 60);
    }
  }
  EXPECT_GT(success_count, 0);
}

/// A known issue: a snapshot has the rover's angle, but not the revolutions of the skipped steps.
TEST(RoverMotionFaults, UndisturbedTurnSucceedsThroughASnapshot) {
  for (const int degrees : {90, 200, 900}) {
    const std::string_view status =
        MotionTest().run_motion(make_turn(degrees, 360), {4, 0, 15, 150, true});
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, "ok"), "interrupted");
  }
}

TEST(RoverMotionFaults, TurnThatIsPushedInAnOutageSucceedsOnlyWithAKnownRevolutionCount) {
  for (const bool skips_frames : {false, true}) {
    for (const int torque : {-40, -15, 15, 40}) {
      SCOPED_TRACE(fmt::format("skips_frames={} torque={}", skips_frames, torque));
      MotionTest test;
      test.get_disturbance = [&](int tick_index) {
        const world::ForceCommand force{.torque = physics::to_force(torque), .duration_ticks = 60};
        return std::vector<world::Command>(tick_index == 100 ? 1 : 0, force);
      };
      EXPECT_THAT(test.run_motion(make_turn(900, 360), {4, 0, 25, 300, skips_frames}),
                  is_ok_or_interrupted_if(skips_frames));
    }
  }
}

TEST(RoverMotionFaults, TurnToAHeadingSucceedsThroughASnapshot) {
  MotionTest test(0);
  test.starts_at_rest = false;
  MotionRequest request = make_turn(170);
  request.is_heading = true;
  EXPECT_EQ(test.run_motion(request, {4, 0, 25, 300, true}), "ok");
  EXPECT_TRUE(test.has_skipped_rotation);
  EXPECT_NEAR(std::remainder(test.get_degrees(), 360), 170, 0.2);
}

TEST(RoverMotionFaults, DriveOnTheGroundOfASideViewArrivesUnlessAWallStopsIt) {
  for (const double friction : {0.1, 0.6, 1.0}) {
    for (const int delay_ticks : {1, 4, 12, 30, 90}) {
      for (const double distance : {0.05, 1.0, -3.0, 6.0}) {
        SCOPED_TRACE(
            fmt::format("friction={} delay_ticks={} distance={}", friction, delay_ticks, distance));
        MotionTest test(0, fmt::format(R"("gravity": [0, -9.8], "bodies": [
            {{"type": "static", "size": [40, 1], "position": [0, -0.81], "friction": {}}},
            {{"type": "static", "size": [1, 4], "position": [6.85, 2]}}])",
                                       friction));
        for (int index = 0; index < 120; ++index) {
          test.run_tick({});
        }
        EXPECT_EQ(test.run_motion(make_drive(distance), {.delay_ticks = delay_ticks}),
                  distance == 6 ? "blocked" : "ok");
      }
    }
  }
}

TEST(RoverMotionFaults, DriveOnTheGroundOfASideViewArrivesFromAFastStart) {
  for (const int delay_ticks : {1, 12, 30}) {
    SCOPED_TRACE(fmt::format("delay_ticks={}", delay_ticks));
    MotionTest test(0, R"("gravity": [0, -9.8], "bodies": [
        {"type": "static", "size": [40, 1], "position": [0, -0.81]}])");
    test.starts_at_rest = false;
    const physics::Fixed speed = physics::to_fixed(3);
    for (int index = 0; index < 30; ++index) {
      test.run_tick(
          {world::DriveCommand{.left_speed = speed, .right_speed = speed, .duration_ticks = 60}});
    }
    EXPECT_EQ(test.run_motion(make_drive(1), {.delay_ticks = delay_ticks}), "ok");
  }
}

TEST(RoverMotionFaults, DriveThatCannotRestOnASlopeEndsBeforeItsTimeout) {
  for (const int gravity : {1, -1, -5}) {
    for (const int delay_ticks : {1, 2, 6}) {
      for (const double distance : {0.05, -0.3}) {
        SCOPED_TRACE(
            fmt::format("gravity={} delay_ticks={} distance={}", gravity, delay_ticks, distance));
        MotionTest test(2, fmt::format(R"("gravity": [{}, 0], "bodies": [])", gravity));
        test.starts_at_rest = false;
        test.run_motion(make_drive(distance), {.delay_ticks = delay_ticks});
        // The timeout exceeds 600 ticks.
        EXPECT_LE(test.tick_count, 300);
      }
    }
  }
}

TEST(RoverMotionFaults, DriveOnASlopeThatNoBrakeHoldsIsBlockedWithinTwentyPeriods) {
  for (const int delay_ticks : {12, 30}) {
    for (const double distance : {0.05, -0.3, 1.0}) {
      SCOPED_TRACE(fmt::format("delay_ticks={} distance={}", delay_ticks, distance));
      MotionTest test(2, R"("gravity": [-5, 0], "bodies": [])");
      EXPECT_EQ(test.run_motion(make_drive(distance), {.delay_ticks = delay_ticks}), "blocked");
      EXPECT_LE(test.tick_count, 20 * delay_ticks);
    }
  }
}

TEST(RoverMotionFaults, SlideAlongAWallIsBlocked) {
  for (const int delay_ticks : {1, 7, 90}) {
    for (const int degrees : {6, 10, 20, 30, 60, 90}) {
      SCOPED_TRACE(fmt::format("degrees={} delay_ticks={}", degrees, delay_ticks));
      MotionTest test(2,
                      R"("bodies": [{"type": "static", "size": [60, 1], "position": [0, 1.2]}])");
      EXPECT_EQ(test.run_motion(make_turn(degrees)), "ok");
      EXPECT_EQ(test.run_motion(make_drive(8), {.delay_ticks = delay_ticks}), "blocked");
    }
  }
}

TEST(RoverMotionFaults, ReturnNearTheStartInterrupts) {
  for (const MotionRequest& request : {make_drive(3), make_turn(90)}) {
    MotionTest test;
    EXPECT_EQ(test.run_motion(make_turn(request.is_turn ? 1 : 90)), "ok");
    test.get_disturbance = [](int tick_index) {
      return std::vector<world::Command>(tick_index == 10 ? 1 : 0, world::ReturnRoverCommand{});
    };
    EXPECT_EQ(test.run_motion(request), "interrupted");
  }
}

TEST(RoverMotionFaults, PushedRoverReturnsToItsLineOrFails) {
  for (const int delay_ticks : {1, 7, 30}) {
    for (int push_index = 5 * delay_ticks; push_index < 400; push_index += 9) {
      SCOPED_TRACE(fmt::format("push_index={} delay_ticks={}", push_index, delay_ticks));
      MotionTest test;
      test.get_disturbance = [&](int tick_index) {
        const world::ForceCommand force{.force = {0, physics::to_force(500)},
                                        .torque = physics::to_force(100),
                                        .duration_ticks = 6};
        return std::vector<world::Command>(tick_index == push_index ? 1 : 0, force);
      };
      const std::string_view status =
          test.run_motion(make_drive(-10), {.delay_ticks = delay_ticks});
      const bool has_room = delay_ticks <= 7 && push_index < 100;
      EXPECT_THAT(status, testing::AnyOf("ok", has_room ? "ok" : "blocked"));
    }
  }
}

TEST(RoverMotionFaults, DriveAfterASpinArrives) {
  for (const int delay_ticks : {1, 7}) {
    MotionTest test;
    for (int index = 0; index < 30; ++index) {
      test.run_tick({world::DriveCommand{.left_speed = physics::to_fixed(1),
                                         .right_speed = physics::to_fixed(6),
                                         .duration_ticks = 40}});
    }
    test.starts_at_rest = false;
    EXPECT_EQ(test.run_motion(make_drive(0.2), {.delay_ticks = delay_ticks}), "ok");
  }
}

TEST(RoverMotionFaults, ArrivesWithACrateInTheGripper) {
  for (const int delay_ticks : {1, 7, 30}) {
    for (const MotionRequest& request :
         {make_turn(90), make_turn(-170), make_drive(5), make_drive(-1)}) {
      SCOPED_TRACE(describe_motion(request, 2, {delay_ticks}));
      MotionTest test(2, R"("match": {"gripper": {"tags": ["crate"]}}, "bodies": [
          {"size": [0.5, 0.5], "density": 20, "position": [0.85, 0.2], "tags": ["crate"]}])");
      test.run_tick({world::SetGripperCommand{true}});
      EXPECT_EQ(test.run_motion(request, {.delay_ticks = delay_ticks}), "ok");
    }
  }
}

TEST(RoverMotionFaults, SingleStepsCountAsOneStepEach) {
  for (const int delay_ticks : {1, 7}) {
    MotionTest test;
    test.run_tick({world::SetPausedCommand{true}});
    test.get_disturbance = [](int tick_index) {
      return std::vector<world::Command>(tick_index % 10 == 0 ? 1 : 0, world::SingleStepCommand{});
    };
    EXPECT_EQ(test.run_motion(make_drive(6, 0.5), {.delay_ticks = delay_ticks}), "ok");
  }
}

TEST(RoverMotionFaults, DelayOfADriveIsNoStallWhileTheRoverMovesTheOtherWay) {
  for (int outage_start = 10; outage_start < 20; ++outage_start) {
    for (const bool is_paused : {false, true}) {
      constexpr int kOutageTicks = 70;
      const int outage_end = outage_start + kOutageTicks;
      SCOPED_TRACE(fmt::format("outage_start={} is_paused={}", outage_start, is_paused));
      MotionTest test(0);
      test.get_disturbance = [&](int tick_index) -> std::vector<world::Command> {
        if (tick_index == outage_end - 20) {
          const physics::Fixed speed = physics::to_fixed(-4);
          return {
              world::DriveCommand{.left_speed = speed, .right_speed = speed, .duration_ticks = 30}};
        }
        if (is_paused && (tick_index == outage_end - 1 || tick_index == outage_end + 30)) {
          return {world::SetPausedCommand{tick_index < outage_end}};
        }
        return {};
      };
      EXPECT_EQ(test.run_motion(make_drive(4), {2, 0, outage_start, kOutageTicks}), "ok");
    }
  }
}

/// Expects `status` of `request` after each series of two or three delayed commands.
void expect_status_after_consecutive_delays(const MotionRequest& request, std::string_view fields,
                                            std::string_view status) {
  for (int first_index = 1; first_index < 30; first_index += 2) {
    for (const int delayed_count : {2, 3}) {
      for (const int delay_ticks : {25, 45, 70, 110}) {
        SCOPED_TRACE(fmt::format("amount={} first_index={} delayed_count={} delay_ticks={}",
                                 request.amount, first_index, delayed_count, delay_ticks));
        MotionTest test(2, fields);
        test.get_extra_delay_ticks = [&](int index) {
          return index >= first_index && index < first_index + delayed_count ? delay_ticks : 0;
        };
        EXPECT_EQ(test.run_motion(request, {.delay_ticks = 2}), status);
        // The timeout exceeds 600 ticks.
        EXPECT_LT(test.tick_count - delayed_count * delay_ticks, 600);
      }
    }
  }
}

TEST(RoverMotionFaults, ArrivesAfterConsecutiveDelayedCommands) {
  for (const MotionRequest& request :
       {make_drive(1), make_drive(-3), make_drive(4, 5), make_turn(90), make_turn(-200, 360)}) {
    expect_status_after_consecutive_delays(request, R"("bodies": [])", "ok");
  }
}

TEST(RoverMotionFaults, WallBlocksAfterConsecutiveDelayedCommands) {
  for (const MotionRequest& request : {make_drive(2), make_drive(40, 5)}) {
    expect_status_after_consecutive_delays(
        request, R"("bodies": [{"type": "static", "size": [1, 8], "position": [2, 0]}])",
        "blocked");
  }
}

TEST(RoverMotionFaults, MotionThatIsDisturbedWithoutEndIsBlocked) {
  for (const int delay_ticks : {1, 120, 240}) {
    MotionTest test;
    test.get_disturbance = [](int tick_index) {
      const int torque = tick_index / 7 % 2 == 0 ? 400 : -400;
      return std::vector<world::Command>{world::ForceCommand{.torque = physics::to_force(torque)}};
    };
    EXPECT_EQ(test.run_motion(make_turn(90), {.delay_ticks = delay_ticks}), "blocked");
  }
}

}  // namespace
}  // namespace tickarena::binding
