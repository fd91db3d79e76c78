#include <gtest/gtest.h>

#include "simulation/scene/scene_document.hpp"
#include "simulation/world/frame_producer.hpp"

namespace tickarena::world {
namespace {

class StepClock : public testing::TestWithParam<const char*> {
 protected:
  void run_ticks(const Command& first_command, int tick_count) {
    const Bytes data = encode_command(first_command);
    const TickCommand command{.sender = {1}, .is_teacher = true, .data = data};
    for (int index = 0; index < tick_count; ++index) {
      FrameProducer reloaded = FrameProducer::load(producer_.save()).value();
      Bytes frame;
      Bytes reloaded_frame;
      producer_.run_tick({&command, index == 0 ? 1U : 0U}, frame);
      reloaded.run_tick({&command, index == 0 ? 1U : 0U}, reloaded_frame);
      ASSERT_EQ(frame, reloaded_frame);
      ASSERT_TRUE(viewer_.apply_frame(frame));
      ASSERT_EQ(viewer_.get_step_count(), producer_.get_world().get_engine().get_step_count());
    }
  }

  FrameProducer producer_ = FrameProducer::create(scene::compile_scene(GetParam()).value()).value();
  view::View viewer_ = producer_.get_view();
};

TEST_P(StepClock, FramesAndSnapshotsCountSingleStepsAndNoPausedTick) {
  run_ticks(SetPausedCommand{false}, 10);
  run_ticks(SetPausedCommand{true}, 5);
  run_ticks(SingleStepCommand{}, 5);
  EXPECT_EQ(view::View::load_snapshot(viewer_.save_snapshot())->get_step_count(), 11);
  run_ticks(SetPausedCommand{false}, 3);
  EXPECT_EQ(view::View::load_snapshot(viewer_.save_snapshot())->get_step_count(), 14);
}

// StepCounter subtracts the counts of one log generation.
TEST_P(StepClock, ResetDoesNotLowerTheStepCount) {
  run_ticks(SetPausedCommand{false}, 10);
  run_ticks(ResetCommand{}, 2);
  EXPECT_EQ(viewer_.get_step_count(), 12);
}

TEST_P(StepClock, TrailerIsCheckedAndNotNeededForTheViewHash) {
  run_ticks(SetPausedCommand{false}, 10);
  EXPECT_EQ(viewer_.save_snapshot(), viewer_.save_snapshot_without_extensions());
  run_ticks(SetPausedCommand{true}, 5);
  Bytes snapshot = viewer_.save_snapshot();
  EXPECT_TRUE(snapshot.starts_with(viewer_.save_snapshot_without_extensions()));
  EXPECT_TRUE(view::View::load_snapshot(viewer_.save_snapshot_without_extensions()));
  snapshot.back() ^= 2;
  EXPECT_FALSE(view::View::load_snapshot(snapshot));
}

INSTANTIATE_TEST_SUITE_P(Scenes, StepClock,
                         testing::Values(R"({"kind": "empty"})",
                                         R"({"kind": "pile", "bodies": 20})"),
                         [](const auto& info) { return info.index == 0 ? "Resting" : "Moving"; });

}  // namespace
}  // namespace tickarena::world
