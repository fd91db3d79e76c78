#include <gmock/gmock.h>

#include "roles/router/viewer_loop.hpp"
#include "router_fixture.hpp"

namespace tickarena {
namespace {

using protocol::SnapshotReason;
using protocol::StreamState;
using testing::ElementsAre;
using testing::IsEmpty;

/// Frames are large enough to fill a socket within a few seconds.
class SlowViewer : public RouterFixture {
 protected:
  SlowViewer() : RouterFixture(1'000) { start_router(kRouterA, {}, 0); }

  void stop_reading_for(RecordingViewer& viewer, Duration duration) {
    viewer.set_reading(false);
    simulation_.run_for(duration);
    viewer.set_reading(true);
  }
};

// uNetworking/uWebSockets.js#499: messages were dropped under backpressure.
TEST_F(SlowViewer, ShortStallIsStaleAndThenDeliversEveryTick) {
  RecordingViewer& viewer = join_viewer();
  stop_reading_for(viewer, 6s);
  ASSERT_TRUE(wait_until_live(viewer));
  EXPECT_THAT(viewer.snapshot_reasons, ElementsAre(SnapshotReason::kJoin));
  EXPECT_THAT(viewer.states, ElementsAre(StreamState::kStale, StreamState::kLive));
}

TEST_F(SlowViewer, StallBeyondTheRingIsStaleAndThenResynced) {
  RecordingViewer& viewer = join_viewer();
  stop_reading_for(viewer, 15s);
  ASSERT_TRUE(wait_until_live(viewer));
  EXPECT_THAT(viewer.snapshot_reasons,
              ElementsAre(SnapshotReason::kJoin, SnapshotReason::kSlowViewer));
  EXPECT_THAT(viewer.states, ElementsAre(StreamState::kStale, StreamState::kLive));
}

TEST_F(SlowViewer, RepeatedStallsSwitchToPeriodicSnapshotsAndLaterBack) {
  RecordingViewer& viewer = join_viewer();
  stop_reading_for(viewer, 12s);
  ASSERT_TRUE(wait_until_live(viewer));
  stop_reading_for(viewer, 12s);
  simulation_.run_for(1s);

  const uint64_t frame_count = viewer.frame_count;
  const size_t snapshot_count = viewer.snapshot_reasons.size();
  simulation_.run_for(10s);
  EXPECT_EQ(viewer.frame_count, frame_count);
  EXPECT_THAT(viewer.snapshot_reasons.size() - snapshot_count, testing::AnyOf(4, 5));
  EXPECT_EQ(viewer.states.back(), StreamState::kStale);
  EXPECT_TRUE(wait_until_live(viewer, ViewerWriter::kSlowViewerPeriod));
}

// nats-io/nats-server#2679: a suspended subscriber delayed the others.
TEST_F(SlowViewer, ViewerThatNeverReadsDelaysNobodyAndIsClosed) {
  RecordingViewer& stalled = join_viewer({.role = Role::kStudent});
  RecordingViewer& healthy = join_viewer();
  stalled.set_reading(false);
  const Instant end_time = simulation_.get_time() + ViewerLoop::kBlockedTimeout + 8s;
  while (simulation_.get_time() < end_time) {
    // Traffic keeps the connection from being closed as idle.
    stalled.send(protocol::encode(protocol::Probe{}));
    simulation_.run_for(500ms);
    ASSERT_TRUE(healthy.is_live());
  }
  EXPECT_THAT(healthy.states, IsEmpty());
  stalled.set_reading(true);
  ASSERT_TRUE(simulation_.run_until([&] { return stalled.is_closed; }, 1s));
  EXPECT_EQ(stalled.error_code, ErrorCode::kTimeout);
}

TEST_F(SlowViewer, LargeBacklogIsReplacedByASnapshotOnlyForSpectators) {
  const std::optional<view::FrameHeader> header = join_viewer().header;
  simulation_.run_for(5s);
  EXPECT_THAT(join_viewer({.resume_from = header}).snapshot_reasons,
              ElementsAre(SnapshotReason::kResumeUnavailable));
  EXPECT_THAT(join_viewer({.role = Role::kStudent, .resume_from = header}).snapshot_reasons,
              IsEmpty());
}

}  // namespace
}  // namespace tickarena
