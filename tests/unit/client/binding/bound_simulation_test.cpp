#include "client/binding/bound_simulation.hpp"

#include <gmock/gmock.h>

#include <cmath>

#include "simulation/formats/units.hpp"
#include "simulation/scene/scene_document.hpp"

namespace tickarena::binding {
namespace {

using testing::HasSubstr;

constexpr double kDegree = physics::kRadiansPerTurn / 360;

/// A rover at the origin faces a wall 20 m away.
class TestSimulation {
 public:
  explicit TestSimulation(double delay_ticks = 1, double damping = 2) {
    const std::string document = fmt::format(
        R"({{"linear_damping": {0}, "angular_damping": {0}, "rover_starts": [{{"position": [0, 0]}}],
             "bodies": [{{"type": "static", "size": [1, 9], "position": [20.5, 0]}}]}})",
        damping);
    EXPECT_TRUE(simulation_.load_scene(scene::compile_scene(document).value(), delay_ticks, true));
    simulation_.set_sensor(protocol::SensorSettings{.range_max = 1});
  }

  void submit_command(std::string_view text) { simulation_.submit_command({}, text, 0); }

  void run_ticks(int tick_count) {
    for (int index = 0; index < tick_count; ++index) {
      const uint32_t angle = get_reading().angle;
      simulation_.run_tick();
      rotation_ += std::remainder(physics::to_radians(get_reading().angle - angle), 360 * kDegree);
      ++tick_count_;
    }
  }

  /// Returns an empty string if there is none within a minute.
  std::string wait_for_event() {
    size_t size = 0;
    for (int count = 0; count < 3600 && (size = simulation_.take_event()) == 0; ++count) {
      run_ticks(1);
    }
    return size == 0 ? "" : std::string(static_cast<const char*>(simulation_.get_output()), size);
  }

  std::string run_command(std::string_view text) {
    submit_command(text);
    return wait_for_event();
  }

  protocol::RoverState get_reading() {
    const protocol::RoverState* reading = simulation_.find_reading();
    return reading != nullptr ? *reading : protocol::RoverState{};
  }
  double get_x() { return physics::to_double(get_reading().x); }
  [[nodiscard]] double get_degrees() const { return rotation_ / kDegree; }
  [[nodiscard]] int get_tick_count() const { return tick_count_; }

 private:
  BoundSimulation simulation_;
  double rotation_ = 0;
  int tick_count_ = 0;
};

/// A round trip of 100 ms is a delay of 7 ticks.
TEST(RoverMotion, EndsAtRestWithinOnePercentAtAnyDelay) {
  for (const int delay_ticks : {1, 2, 4, 7, 15, 30}) {
    for (const double damping : {0, 2, 10}) {
      for (const auto& [field, amount, speed] : {std::tuple("distance", 0.02, 2.0),
                                                 {"distance", -1, 2},
                                                 {"distance", 0.5, 0.1},
                                                 {"distance", 15, 10},
                                                 {"degrees", 2, 180},
                                                 {"degrees", -90, 180},
                                                 {"degrees", 30, 5},
                                                 {"degrees", 900, 360}}) {
        const std::string command = fmt::format("move {}={} speed={}", field, amount, speed);
        SCOPED_TRACE(fmt::format("{} delay_ticks={} damping={}", command, delay_ticks, damping));
        TestSimulation simulation(delay_ticks, damping);
        EXPECT_THAT(simulation.run_command(command), HasSubstr(R"("status":"ok")"));
        const bool is_turn = field == std::string_view("degrees");
        // The traction of 25 m/s² limits the speed against the damping.
        const double top_speed = is_turn ? speed : std::min(speed, 25 / std::max(damping, 1.0));
        EXPECT_LT(
            simulation.get_tick_count(),
            60 * std::abs(amount) / top_speed + (is_turn ? 0 : 15 * speed) + 16 * delay_ticks + 30);
        simulation.run_ticks(120);
        EXPECT_NEAR(is_turn ? simulation.get_degrees() : simulation.get_x(), amount,
                    0.01 * std::abs(amount));
      }
    }
  }
}

TEST(RoverMotion, TurnsTheShorterWayToAHeading) {
  TestSimulation simulation;
  simulation.run_command("move heading=170");
  simulation.run_command("move heading=-170");
  EXPECT_NEAR(simulation.get_degrees(), 190, 0.2);
}

TEST(RoverMotion, ContinuesAfterAPause) {
  TestSimulation simulation(4);
  simulation.submit_command("move distance=3");
  simulation.run_ticks(30);
  simulation.run_command("set_paused is_paused=1");
  simulation.run_ticks(2000);
  simulation.run_command("set_paused is_paused=0");
  EXPECT_THAT(simulation.wait_for_event(), HasSubstr(R"("status":"ok")"));
  EXPECT_NEAR(simulation.get_x(), 3, 0.01);
}

TEST(RoverMotion, EndsAtAWall) {
  TestSimulation simulation(7);
  EXPECT_THAT(simulation.run_command("move distance=30 speed=5"), HasSubstr("blocked"));
  EXPECT_NEAR(simulation.get_x(), 19.55, 0.02);
  EXPECT_LT(simulation.get_tick_count(), 360);
}

TEST(RoverMotion, IsInterruptedByAnythingElseThatMovesTheRover) {
  for (const char* command : {"drive left=0 right=0", "move degrees=1", "return_rover", "reset"}) {
    TestSimulation simulation;
    simulation.submit_command("move distance=10");
    simulation.run_ticks(60);
    const std::string event = simulation.run_command(command);
    EXPECT_THAT(event + simulation.wait_for_event(), HasSubstr("interrupted")) << command;
    simulation.run_ticks(300);
    EXPECT_LT(simulation.get_x(), 3.5) << command;
  }
}

TEST(RoverMotion, FailsWhenTheRoverIsRemoved) {
  TestSimulation simulation;
  simulation.submit_command("move distance=10");
  simulation.run_ticks(60);
  simulation.run_command("remove_participant participant_id=1 is_blocked=0");
  EXPECT_THAT(simulation.wait_for_event(), HasSubstr("no_rover"));
}

TEST(RoverMotion, RefusalNamesTheField) {
  TestSimulation simulation;
  EXPECT_THAT(simulation.run_command("move distance=far"), HasSubstr("distance=far must be"));
  EXPECT_THAT(simulation.run_command("move degrees=9 speed=0"), HasSubstr("speed=0 must be"));
  EXPECT_THAT(simulation.run_command("move speed=1"), HasSubstr("needs a distance"));
  EXPECT_THAT(simulation.run_command("move distance=1 degrees=1"), HasSubstr("unexpected field"));
}

}  // namespace
}  // namespace tickarena::binding
