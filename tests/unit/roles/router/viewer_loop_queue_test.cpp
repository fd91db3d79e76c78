#include "roles/router/viewer_loop_queue.hpp"

#include <gmock/gmock.h>

#include "router_fixture.hpp"

namespace tickarena {
namespace {

using protocol::SnapshotReason;
using testing::ElementsAre;

TEST(ViewerLoopQueue, HoldsAtMostTwoStallTimeoutsOfTasks) {
  Simulation simulation;
  SimulatedMachine& machine = simulation.add_machine("router");
  ViewerLoopQueue queue(machine.start_process());
  machine.set_paused(true);
  int finished_count = 0;
  for (int index = 0; index < 600; ++index) {
    ASSERT_NE(queue.check_progress(simulation.get_time()), ViewerLoopQueue::Progress::kResumed);
    queue.post([&] { ++finished_count; });
    simulation.run_for(100ms);
  }
  machine.set_paused(false);
  simulation.run_for(1ms);
  EXPECT_GE(finished_count, ViewerLoopQueue::kStallTimeout / 100ms);
  EXPECT_LE(finished_count, 2 * ViewerLoopQueue::kStallTimeout / 100ms);
  EXPECT_EQ(queue.check_progress(simulation.get_time()), ViewerLoopQueue::Progress::kResumed);
  EXPECT_EQ(queue.check_progress(simulation.get_time()), ViewerLoopQueue::Progress::kRunning);
}

class StalledViewerLoop : public RouterFixture {
 protected:
  StalledViewerLoop() { start_split_router(kRouterA, loop_machine_); }

  /// Viewers reach the loop as kRouterB.
  SimulatedMachine& loop_machine_ = simulation_.add_machine(get_host(kRouterB));
};

TEST_F(StalledViewerLoop, ContinuesFromTheRingOrWithASnapshot) {
  RecordingViewer& viewer = join_viewer({.router_id = kRouterB});
  for (const Duration stall_duration : {4s, 60s}) {
    EXPECT_THAT(viewer.snapshot_reasons, ElementsAre(SnapshotReason::kJoin));
    loop_machine_.set_paused(true);
    simulation_.run_for(stall_duration);
    loop_machine_.set_paused(false);
    EXPECT_TRUE(wait_until_live(viewer));
  }
  EXPECT_THAT(viewer.snapshot_reasons,
              ElementsAre(SnapshotReason::kJoin, SnapshotReason::kRouterResync));
}

TEST_F(StalledViewerLoop, AppliesARevocationThatItsQueueDiscarded) {
  RecordingViewer& viewer =
      join_viewer({.role = Role::kStudent, .router_id = kRouterB, .subject = "subject"});
  loop_machine_.set_paused(true);
  simulation_.run_for(3s);
  sequencers_[kLeaderId]->removed_subjects = {"subject"};
  publish_status();
  simulation_.run_for(1s);
  loop_machine_.set_paused(false);
  simulation_.run_for(100ms);
  EXPECT_EQ(viewer.error_code, ErrorCode::kTokenRevoked);
}

}  // namespace
}  // namespace tickarena
