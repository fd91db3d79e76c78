#include "simulation/view/motor_list.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/formats/engine_upgrade.hpp"
#include "simulation/scene/scene_document.hpp"
#include "simulation/world/frame_producer.hpp"

namespace tickarena::world {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class MotorList : public testing::Test {
 protected:
  /// Joint 1 is a hinge, and joint 2 a motor.
  void create_world(physics::EngineVersion engine_version) {
    const Bytes compiled_scene = scene::compile_scene(R"({"bodies": [
        {"name": "a", "radius": 0.2}, {"name": "b", "radius": 0.2, "position": [1, 0]},
        {"name": "c", "radius": 0.2, "position": [2, 0]}], "joints": [
        {"type": "revolute", "body_a": "a", "body_b": "b"},
        {"type": "revolute", "body_a": "b", "body_b": "c", "motor_force_max": 5}]})")
                                     .value();
    Scene scene = decode_scene(compiled_scene).value();
    scene.engine_version = engine_version;
    producer_.emplace(FrameProducer::create(encode_scene(scene)).value());
    viewer_ = view::View::load_snapshot(producer_->get_view().save_snapshot()).value();
  }

  /// A replica that was rebuilt before or after the tick must have the same extensions.
  void run_tick(const TickCommand& command) {
    FrameProducer rebuilt = FrameProducer::load(producer_->save()).value();
    Bytes frame;
    Bytes rebuilt_frame;
    producer_->run_tick({&command, 1}, frame);
    rebuilt.run_tick({&command, 1}, rebuilt_frame);
    ASSERT_EQ(frame, rebuilt_frame);
    ASSERT_TRUE(viewer_.apply_frame(frame));
    ASSERT_EQ(FrameProducer::load(producer_->save())->get_view().get_extension_hash(),
              viewer_.get_extension_hash());
  }

  void send_command(const Command& command) { run_tick({{1}, true, encode_command(command)}); }

  [[nodiscard]] std::vector<JointId> get_motor_ids() const {
    return view::decode_motor_list(viewer_.get_extension(view::ExtensionId::kMotors));
  }

  std::optional<FrameProducer> producer_;
  view::View viewer_;
};

TEST_F(MotorList, FollowsEveryCommandThatAddsOrRemovesAMotor) {
  create_world(physics::kNewestEngineVersion);
  EXPECT_THAT(get_motor_ids(), ElementsAre(JointId{2}));
  send_command(SetMotorCommand{.joint_id = {1}, .force_max = physics::to_force(1)});
  EXPECT_THAT(get_motor_ids(), ElementsAre(JointId{1}, JointId{2}));
  send_command(SetMotorCommand{.joint_id = {2}, .force_max = 0});
  EXPECT_THAT(get_motor_ids(), ElementsAre(JointId{1}));
  send_command(RemoveJointCommand{{1}});
  EXPECT_THAT(get_motor_ids(), IsEmpty());
  send_command(FittedJointCommand{{.type = physics::JointType::kRevolute,
                                   .body_a = {1},
                                   .body_b = {2},
                                   .motor_force_max = physics::to_force(1)},
                                  {}});
  EXPECT_THAT(get_motor_ids(), ElementsAre(JointId{3}));
  send_command(RemoveBodyCommand{{1}});
  EXPECT_THAT(get_motor_ids(), IsEmpty());
  send_command(ResetCommand{});
  EXPECT_THAT(get_motor_ids(), ElementsAre(JointId{5}));
}

TEST_F(MotorList, BeginsAtTheUpgradeToVersion5) {
  create_world(kNewestFrozenVersion);
  EXPECT_THAT(get_motor_ids(), IsEmpty());
  run_tick({{}, false, encode_engine_upgrade(4)});
  EXPECT_THAT(get_motor_ids(), IsEmpty());
  run_tick({{}, false, encode_engine_upgrade(physics::kNewestEngineVersion)});
  EXPECT_THAT(get_motor_ids(), ElementsAre(JointId{2}));
}

TEST(MotorListDecoder, StopsAtATruncatedOrOverflowingId) {
  EXPECT_THAT(view::decode_motor_list("\x03\x80"), ElementsAre(JointId{3}));
  EXPECT_THAT(view::decode_motor_list("\x03\xff\xff\xff\xff\x0f\x01"), ElementsAre(JointId{3}));
}

}  // namespace
}  // namespace tickarena::world
