#include "simulation/view/view.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>

#include "support/synthetic_arena.hpp"

namespace tickarena::view {
namespace {

constexpr BodyId kBodyId{7};

Bytes encode(View& view, const TickChanges& changes) {
  Bytes frame;
  view.encode_frame(changes, frame);
  return frame;
}

View run_arena(SyntheticArena& arena, int tick_count) {
  View view;
  for (int tick = 0; tick < tick_count; ++tick) {
    encode(view, arena.step());
  }
  return view;
}

int64_t get_error(uint32_t viewed, uint32_t exact) {
  return std::abs(int64_t{static_cast<int32_t>(viewed - exact)});
}

testing::AssertionResult is_within_tolerance(const View& view, BodyId id, const Pose& exact,
                                             bool is_awake) {
  const Pose viewed = view.find_pose(id).value();
  const int64_t position_error =
      std::max(get_error(viewed.x, exact.x), get_error(viewed.y, exact.y));
  const int64_t angle_error = get_error(viewed.angle, exact.angle);
  if (position_error <= (is_awake ? kPositionTolerance : kUnitsPerMeter / 1000) &&
      angle_error <= kAngleTolerance) {
    return testing::AssertionSuccess();
  }
  return testing::AssertionFailure()
         << "body_id=" << id.value << " position_error=" << position_error
         << " angle_error=" << angle_error;
}

/// An encoder and a decoder that receives each of its frames.
class ViewCodec : public testing::Test {
 protected:
  Bytes transmit(TickChanges changes) {
    changes.tick = encoder_.get_header().tick.next();
    Bytes frame = encode(encoder_, changes);
    const Result<void> result = decoder_.apply_frame(frame);
    EXPECT_TRUE(result) << result.error().message;
    return frame;
  }

  View encoder_;
  View decoder_;
};

TEST_F(ViewCodec, EveryDecodedPoseIsWithinItsTolerance) {
  SyntheticArena arena(1, 200);
  for (int tick = 0; tick < 1000; ++tick) {
    ASSERT_TRUE(decoder_.apply_frame(encode(encoder_, arena.step())));
    ASSERT_EQ(decoder_.get_body_count(), arena.get_bodies().size());
    for (const auto& [id, body] : arena.get_bodies()) {
      ASSERT_TRUE(is_within_tolerance(decoder_, id, body.pose, body.is_awake)) << "tick=" << tick;
    }
  }
  EXPECT_EQ(decoder_.save_snapshot(), encoder_.save_snapshot());
  EXPECT_TRUE(decoder_.is_intact());
}

TEST_F(ViewCodec, ToleranceHoldsForJumpsAcrossTheWholeRange) {
  transmit({.added_bodies = {{.body = {.id = kBodyId}}}});
  Random random(2);
  Pose pose;
  for (int tick = 0; tick < 20'000; ++tick) {
    const auto draw_jump = [&] {
      return static_cast<uint32_t>(static_cast<int32_t>(random.draw()) >> random.draw_below(32));
    };
    pose = {static_cast<int32_t>(pose.x + draw_jump()), static_cast<int32_t>(pose.y + draw_jump()),
            pose.angle + draw_jump()};
    const bool is_resting = random.draw_below(10) == 0;
    transmit({.poses = {{kBodyId, pose, is_resting}}});
    ASSERT_TRUE(is_within_tolerance(decoder_, kBodyId, pose, !is_resting)) << "tick=" << tick;
  }
}

TEST_F(ViewCodec, CarriesShapesJointsPropertiesAndResults) {
  constexpr int32_t kUnit = kLengthQuantum;
  const std::vector<AddedBody> bodies = {
      {{{9}, BodyKind::kRover, ShapeKind::kBox, {3}, {460 * kUnit, 307 * kUnit}}},
      {{{2}, BodyKind::kDynamic, ShapeKind::kCircle, {}, {100 * kUnit, 0}}},
      {{{UINT32_MAX},
        BodyKind::kStatic,
        ShapeKind::kPolygon,
        {},
        {},
        {{0, -kUnit}, {5 * kUnit, 0}, {0, 9 * kUnit}}}}};
  const Joint joint{{4}, JointKind::kWeld, {3}, {9}, {}, {kUnit, -kUnit}, {0, 2 * kUnit}};
  const ArenaProperties properties{true, true, {0, -10'485'761}, {-5, -6}, {7, 8}};
  const FrameCommands commands{150, {{3, 0, 9}, {149, 2, 0}}};

  const Bytes frame = transmit({.state_hash = 42,
                                .commands = commands,
                                .properties = properties,
                                .added_bodies = bodies,
                                .added_joints = {joint}});

  for (const AddedBody& added : bodies) {
    EXPECT_EQ(*decoder_.find_body(added.body.id), added.body);
  }
  EXPECT_EQ(decoder_.get_joints(), std::vector{joint});
  EXPECT_EQ(decoder_.get_properties(), properties);
  EXPECT_EQ(parse_frame_commands(frame).value(), commands);
  EXPECT_EQ(parse_frame_header(frame).value(), decoder_.get_header());
  EXPECT_EQ(decoder_.get_header().state_hash, 42);
  EXPECT_EQ(View::load_snapshot(decoder_.save_snapshot())->get_joints(), std::vector{joint});
}

TEST_F(ViewCodec, AppliesChangesInTheDocumentedOrder) {
  transmit({.added_bodies = {{.body = {.id = {1}}}}, .poses = {{{1}, {.x = 1 << 20}}}});
  transmit({.is_reset = true,
            .added_bodies = {{.body = {.id = {2}}},
                             {.body = {.id = {3}}},
                             {.body = {.id = {3}, .owner = {5}}}},
            .removed_bodies = {{2}, {99}},
            .poses = {{{2}, {}}}});
  EXPECT_EQ(decoder_.get_body_count(), 1);
  EXPECT_EQ(decoder_.get_moving_body_count(), 0);
  EXPECT_EQ(decoder_.find_body({3})->owner, ParticipantId{5});
  EXPECT_FALSE(decoder_.find_pose({1}));
}

TEST_F(ViewCodec, PauseHoldsMovingBodiesStill) {
  transmit({.added_bodies = {{.body = {.id = kBodyId}}}});
  for (int tick = 0; tick < 20; ++tick) {
    transmit({.poses = {{kBodyId, {.x = tick << 15}}}});
  }
  const Pose expected_pose = decoder_.find_pose(kBodyId).value();
  for (int tick = 0; tick < 20; ++tick) {
    transmit({.properties = {.is_paused = true}});
    ASSERT_EQ(decoder_.find_pose(kBodyId), expected_pose);
  }
}

TEST_F(ViewCodec, RestingBodiesCostNoBytes) {
  TickChanges changes = SyntheticArena(3, 5000).step();
  changes.poses.clear();
  transmit(changes);
  EXPECT_LE(transmit({}).size(), 21);
}

TEST(ViewSnapshot, RestoredEncoderProducesTheSameFrames) {
  SyntheticArena arena(4, 100);
  View original = run_arena(arena, 1);
  for (int round = 0; round < 30; ++round) {
    View restored = View::load_snapshot(original.save_snapshot()).value();
    for (int tick = 0; tick < round; ++tick) {
      const TickChanges changes = arena.step();
      ASSERT_EQ(encode(restored, changes), encode(original, changes));
    }
    ASSERT_EQ(restored.save_snapshot(), original.save_snapshot());
  }
}

TEST(ViewFrame, DoesNotDependOnTheOrderOfPoses) {
  SyntheticArena arena(5, 100);
  View ascending;
  View descending;
  for (int tick = 0; tick < 200; ++tick) {
    TickChanges changes = arena.step();
    const Bytes expected = encode(ascending, changes);
    std::reverse(changes.poses.begin(), changes.poses.end());
    ASSERT_EQ(encode(descending, changes), expected);
  }
}

TEST(ViewFrame, IsRefusedOutOfOrderOrAfterAnotherState) {
  View encoder;
  encode(encoder, {.tick = {1}, .state_hash = 1});
  const Bytes second_frame = encode(encoder, {.tick = {2}, .state_hash = 2});
  EXPECT_EQ(View().apply_frame(second_frame).error().code, ErrorCode::kProtocolViolation);

  View forked;
  encode(forked, {.tick = {1}, .state_hash = 99});
  EXPECT_EQ(forked.apply_frame(second_frame).error().code, ErrorCode::kCorruptData);
}

TEST(ViewFrame, UnknownCodecVersionIsRefused) {
  Bytes bytes = View().save_snapshot();
  bytes[0] = kCodecVersion + 1;
  EXPECT_EQ(View::load_snapshot(bytes).error().code, ErrorCode::kUnsupportedVersion);
  EXPECT_EQ(View().apply_frame(bytes).error().code, ErrorCode::kUnsupportedVersion);
}

TEST(ViewHash, DetectsCorruptionOfAnyBody) {
  SyntheticArena arena(6, 40);
  const View original = run_arena(arena, 100);
  ASSERT_GT(original.get_moving_body_count(), 0);
  ASSERT_LT(original.get_moving_body_count(), 40);
  for (uint64_t body_index = 0; body_index < 40; ++body_index) {
    View corrupted = original;
    corrupted.inject_corruption(body_index);
    EXPECT_FALSE(corrupted.is_intact());
    EXPECT_EQ(View::load_snapshot(corrupted.save_snapshot()).error().code, ErrorCode::kCorruptData);
  }
}

TEST(ViewHash, InjectedCorruptionOfOneBodyDependsOnTheSeed) {
  SyntheticArena arena(6, 1);
  View first = run_arena(arena, 1);
  View second = first;
  first.inject_corruption(1);
  second.inject_corruption(2);
  EXPECT_NE(first.save_snapshot(), second.save_snapshot());
}

TEST(ViewBodies, AreVisitedInOrderOfIdWheneverTheViewerJoined) {
  TickChanges scene{.is_reset = true};
  for (const uint32_t id : {1, 2, 3, 4}) {
    scene.added_bodies.push_back({{.id = {id}}});
  }
  View view;
  encode(view, scene);
  encode(view, {.tick = {1}, .removed_bodies = {BodyId{1}}});
  for (const View& viewer : {view, View::load_snapshot(view.save_snapshot()).value()}) {
    std::vector<uint32_t> ids;
    viewer.visit_bodies([&](const Body& body, const Pose&) { ids.push_back(body.id.value); });
    EXPECT_EQ(ids, (std::vector<uint32_t>{2, 3, 4}));
  }
}

Bytes damage_bytes(Bytes bytes, Random& random) {
  const size_t offset = random.draw_below(bytes.size());
  if (random.draw_below(4) == 0) {
    bytes.resize(offset);
  } else {
    bytes[offset] = static_cast<char>(bytes[offset] ^ (1 + random.draw_below(255)));
  }
  return bytes;
}

TEST(ViewDecoder, DamagedInputIsRefusedOrYieldsTheSameView) {
  SyntheticArena arena(7, 30);
  View encoder = run_arena(arena, 50);
  Random random(7);
  for (int round = 0; round < 2000; ++round) {
    View decoder = encoder;
    const Bytes frame = encode(encoder, arena.step());
    const Bytes snapshot = encoder.save_snapshot();
    if (decoder.apply_frame(damage_bytes(frame, random))) {
      ASSERT_EQ(decoder.save_snapshot(), snapshot);
    }
    if (const Result<View> loaded = View::load_snapshot(damage_bytes(snapshot, random))) {
      ASSERT_EQ(loaded->save_snapshot(), snapshot);
    }
  }
}

}  // namespace
}  // namespace tickarena::view
