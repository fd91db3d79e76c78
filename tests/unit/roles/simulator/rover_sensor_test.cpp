#include "roles/simulator/rover_sensor.hpp"

#include <gtest/gtest.h>

#include "world_support/recorded_arena.hpp"

namespace tickarena {
namespace {

/// Compares with one full-length cast per ray, in a world that was loaded from a checkpoint.
TEST(RoverSensor, MatchesTheEngineOfARebuiltReplica) {
  protocol::SensorSettings settings{.range_max = physics::to_fixed(11)};
  for (uint32_t index = 0; index < protocol::kSensorRayCountMax; ++index) {
    settings.ray_angles.push_back(index * (physics::kQuarterTurn / 4));
  }
  RecordedArena arena(R"({"kind": "field", "bodies": 60, "rovers": 6})", 1);
  int hit_count = 0;
  int miss_count = 0;
  for (int tick = 0; tick < 200; ++tick) {
    arena.run_tick();
    const world::World& world = arena.get_producer().get_world();
    const FrameProducer rebuilt = FrameProducer::load(arena.get_producer().save()).value();
    const physics::Engine& engine = *rebuilt.get_world().get_engine().find_current_engine();
    for (const auto& [participant_id, rover_id] : world.get_ownership().rovers.get_entries()) {
      const physics::BodyState body = engine.get_body_state(*engine.find_body(rover_id));
      protocol::RoverState expected{
          world.get_tick(), rover_id,        body.pose.position.x, body.pose.position.y,
          body.pose.angle,  body.velocity.x, body.velocity.y,      body.angular_velocity};
      for (const physics::Angle angle : settings.ray_angles) {
        const auto hit =
            engine.cast_ray(body.pose.position, body.pose.angle + angle, settings.range_max);
        expected.ranges.push_back(
            {hit ? hit->body_id : BodyId{}, hit ? hit->distance : settings.range_max});
        ++(hit ? hit_count : miss_count);
      }
      const Bytes payload =
          protocol::encode_rover_state(measure_rover(world, participant_id, settings));
      ASSERT_EQ(protocol::decode_rover_state(payload).value(), expected);
      ASSERT_FALSE(protocol::decode_rover_state(ByteView(payload).substr(0, payload.size() - 1)));
    }
    EXPECT_EQ(measure_rover(world, {999}, settings), protocol::RoverState{world.get_tick()});
  }
  EXPECT_GT(hit_count, 0);
  EXPECT_GT(miss_count, 0);
}

}  // namespace
}  // namespace tickarena
