#include "simulation/world/frame_producer.hpp"

#include <gmock/gmock.h>

#include "simulation/replay/logged_ticks.hpp"
#include "world_support/random_commands.hpp"
#include "world_support/recorded_arena.hpp"

namespace tickarena {
namespace {

void expect_view_shows_world(const view::View& view, const world::World& world) {
  const world::EngineView engine = world.get_engine();
  ASSERT_EQ(view.get_body_count(), engine.get_statistics().body_count);
  ASSERT_EQ(view.get_joints().size(), engine.get_statistics().joint_count);
  EXPECT_EQ(view.get_properties().is_paused, world.get_controls().is_paused);
  view.visit_bodies([&](const view::Body& body, const view::Pose& pose) {
    const physics::Pose exact = engine.get_pose(engine.find_body(body.id).value());
    EXPECT_NEAR(pose.x, exact.position.x, view::kPositionTolerance);
    EXPECT_NEAR(pose.y, exact.position.y, view::kPositionTolerance);
    EXPECT_EQ(body.owner, world.get_ownership().body_owners.get_value(body.id));
    EXPECT_EQ(body.kind == view::BodyKind::kRover, world.get_ownership().is_rover(body.id));
  });
}

TEST(FrameProducer, DecodedViewFollowsTheWorldUnderRandomCommands) {
  uint64_t seed = 10;
  for (const std::string_view kind : {"field", "pile", "chains", "demo"}) {
    RecordedArena arena(fmt::format(R"({{"kind": "{}", "rovers": 4{}}})", kind,
                                    kind == "demo" ? "" : R"(, "bodies": 40)"),
                        ++seed);
    view::View view =
        view::View::load_snapshot(arena.get_producer().get_view().save_snapshot()).value();
    for (int index = 0; index < 900 && !HasFailure(); ++index) {
      const RecordedArena::Record& record = arena.run_tick();
      SCOPED_TRACE(fmt::format("{} tick={}", kind, arena.get_tick()));
      ASSERT_TRUE(view.apply_frame(record.frame));
      const world::World& world = arena.get_producer().get_world();
      expect_view_shows_world(view, world);
      EXPECT_EQ(view.get_header().state_hash, world.get_hash());
      EXPECT_EQ(view::parse_frame_commands(record.frame).value().results.size(),
                world.get_events().results.size());
    }
  }
}

/// A teacher uploads the checkpoint of a fork, so whatever is accepted must be safe to replicate.
TEST(FrameProducer, DamagedForkIsRefusedOrRunsAndEncodesSafely) {
  for (const std::string_view kind : {"chains", "pile"}) {
    RecordedArena arena(fmt::format(R"({{"kind": "{}", "bodies": 10, "rovers": 2}})", kind), 3);
    while (arena.get_tick().value < 60) {
      arena.run_tick();
    }
    Bytes checkpoint;
    arena.get_producer().get_world().save(checkpoint);
    Random random(1);
    int accepted_count = 0;
    for (size_t offset = 0; offset < checkpoint.size() && !HasFailure(); ++offset) {
      SCOPED_TRACE(fmt::format("{} offset={}", kind, offset));
      Bytes damaged = checkpoint;
      damaged[offset] = static_cast<char>(random.draw());
      Result<FrameProducer> fork = FrameProducer::create(damaged);
      if (!fork) {
        continue;
      }
      ++accepted_count;
      view::View view = view::View::load_snapshot(fork->get_view().save_snapshot()).value();
      for (int index = 0; index < 10; ++index) {
        const pb::LoggedCommand logged = draw_command(fork->get_world(), random);
        const world::TickCommand command{
            {logged.participant_id()}, logged.is_teacher(), logged.data()};
        Bytes frame;
        fork->run_tick({&command, 1}, frame);
        ASSERT_TRUE(view.apply_frame(frame));
      }
      expect_view_shows_world(view, fork->get_world());
      EXPECT_TRUE(FrameProducer::load(fork->save()));
    }
    EXPECT_GT(accepted_count, 0);
  }
}

TEST(FrameProducer, ReloadedProducerEncodesIdenticalFrames) {
  RecordedArena arena(R"({"kind": "demo"})", 4);
  FrameProducer reloaded = FrameProducer::create(arena.get_scene()).value();
  std::vector<world::TickCommand> commands;
  Bytes frame;
  for (int index = 0; index < 600; ++index) {
    const RecordedArena::Record& record = arena.run_tick();
    convert_commands(record.logged_tick.commands(), commands);
    reloaded.run_tick(commands, frame);
    ASSERT_TRUE(frame == record.frame) << index;
    if (index % 11 == 0) {
      reloaded = FrameProducer::load(FrameProducer(reloaded).save()).value();
    }
  }
  EXPECT_TRUE(reloaded.save() == arena.get_producer().save());
  EXPECT_EQ(reloaded.find_difference(arena.get_producer()), std::nullopt);
  reloaded.get_view().inject_corruption(3);
  EXPECT_THAT(reloaded.find_difference(arena.get_producer()),
              testing::Optional(testing::HasSubstr("encoder_")));
}

}  // namespace
}  // namespace tickarena
