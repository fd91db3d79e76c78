#include <gmock/gmock.h>

#include "base/limits.hpp"
#include "router_fixture.hpp"

namespace tickarena {
namespace {

using protocol::SnapshotReason;
using protocol::StreamState;
using testing::ElementsAre;
using testing::IsEmpty;

class UpstreamFault : public RouterFixture {
 protected:
  /// Checks that `viewer` is live and has seen every tick since it joined.
  static void expect_contiguous_stream(const RecordingViewer& viewer) {
    EXPECT_TRUE(viewer.is_live());
    EXPECT_THAT(viewer.snapshot_reasons, ElementsAre(SnapshotReason::kJoin));
  }

  Router& router_ = start_router(kRouterA);
};

TEST_F(UpstreamFault, DeadOrDivergedReplicaIsInvisible) {
  RecordingViewer& viewer = join_viewer();
  simulators_[kSimulatorA]->divergence = "x";
  simulation_.run_for(1s);
  simulators_[kSpareSimulator]->replica_id = replace_replica(kSimulatorA, kSpareSimulator);
  simulation_.run_for(1s);
  EXPECT_THAT(simulators_[kSimulatorA]->subscriptions, IsEmpty());
  kill_node(kSimulatorB);
  simulation_.run_for(1s);
  expect_contiguous_stream(viewer);
  EXPECT_THAT(viewer.states, IsEmpty());
}

TEST_F(UpstreamFault, OneAgainstOneIsStaleUntilAThirdReplicaDecides) {
  RecordingViewer& viewer = join_viewer();
  kill_node(kSimulatorC);
  // The log names the replica before its simulator has started it.
  const ReplicaId replica_id = replace_replica(kSimulatorC, kSpareSimulator);
  simulators_[kSimulatorA]->divergence = "x";
  const Tick last_agreed_tick = stream_.get_newest_tick();
  simulation_.run_for(1s);
  EXPECT_EQ(viewer.header->tick, last_agreed_tick);
  EXPECT_THAT(viewer.states, ElementsAre(StreamState::kStale));

  simulators_[kSpareSimulator]->replica_id = replica_id;
  ASSERT_TRUE(wait_until_live(viewer));
  expect_contiguous_stream(viewer);
}

TEST_F(UpstreamFault, FencedReplicaCannotPairWithALaterDivergence) {
  RecordingViewer& viewer = join_viewer();
  simulators_[kSimulatorA]->divergence = "x";
  simulators_[kSpareSimulator]->replica_id = replace_replica(kSimulatorA, kSpareSimulator);
  simulation_.run_for(100ms);
  simulators_[kSimulatorA]->subscriptions[kRouterA] = stream_.get_newest_tick();
  simulators_[kSimulatorB]->divergence = "x";
  simulation_.run_for(1s);
  expect_contiguous_stream(viewer);
}

TEST_F(UpstreamFault, LeaderChangeLeavesNoGapAndMovesTheWatch) {
  RecordingViewer& viewer = join_viewer();
  kill_node(kLeaderId);
  simulation_.run_for(100ms);
  set_leader(kFollowerId, true);
  simulation_.run_for(1s);
  EXPECT_THAT(sequencers_[kFollowerId]->watcher_ids, ElementsAre(kRouterA));
  expect_contiguous_stream(viewer);
  EXPECT_THAT(viewer.states, IsEmpty());
}

TEST_F(UpstreamFault, StatusFromADeposedLeaderIsIgnored) {
  RecordingViewer& viewer = join_viewer();
  set_leader(kFollowerId, true);
  simulation_.run_for(100ms);
  status_.set_state(pb::ARENA_STATE_OVERLOADED);
  ASSERT_THAT(sequencers_[kLeaderId]->watcher_ids, ElementsAre(kRouterA));
  sequencers_[kLeaderId]->publish_status();
  simulation_.run_for(1s);
  EXPECT_THAT(viewer.states, IsEmpty());
}

TEST_F(UpstreamFault, LostQuorumIsReportedInTimeAndResumesAtTheNextTick) {
  RecordingViewer& viewer = join_viewer();
  is_ticking_ = false;
  set_leader(kLeaderId, false);
  simulation_.run_for(stream_.closing_times.back() + limits::kStaleAge - simulation_.get_time());
  EXPECT_THAT(viewer.states, ElementsAre(StreamState::kPaused));

  RecordingViewer& late_viewer = connect_viewer();
  simulation_.run_for(10s);
  EXPECT_EQ(late_viewer.header, viewer.header);
  EXPECT_THAT(late_viewer.states, ElementsAre(StreamState::kPaused));

  set_leader(kFollowerId, true);
  is_ticking_ = true;
  ASSERT_TRUE(wait_until_live(viewer));
  expect_contiguous_stream(viewer);
}

TEST_F(UpstreamFault, SteadyButLateFramesAreStale) {
  block_relays();
  RecordingViewer& viewer = join_viewer();
  for (const NodeId node_id : {kSimulatorA, kSimulatorB}) {
    simulation_.get_network().set_delay(get_host(node_id), get_host(kRouterA), 300ms);
  }
  simulation_.run_for(20s);
  EXPECT_GT(viewer.frame_count, 1000);
  EXPECT_THAT(viewer.states, ElementsAre(StreamState::kStale));
  simulation_.get_network().heal();
  ASSERT_TRUE(wait_until_live(viewer));
  expect_contiguous_stream(viewer);
}

TEST_F(UpstreamFault, BrokenLinksAreRefilledFromTheReplicasRings) {
  RecordingViewer& viewer = join_viewer();
  for (int round = 0; round < 20; ++round) {
    for (const NodeId node_id : {kSimulatorA, kSimulatorB, kSimulatorC}) {
      simulation_.get_network().reset_random_stream(get_host(node_id));
    }
    simulation_.run_for(700ms);
  }
  ASSERT_TRUE(wait_until_live(viewer));
  expect_contiguous_stream(viewer);
}

// centrifugal/centrifugo#165: a client could not detect an incomplete recovery.
TEST_F(UpstreamFault, OutageLongerThanTheReplicasRingsEndsInAnExplicitResync) {
  RecordingViewer& viewer = join_viewer();
  machines_[kRouterA]->set_paused(true);
  simulation_.run_for(8s);
  machines_[kRouterA]->set_paused(false);
  simulation_.run_for(3s);
  EXPECT_TRUE(viewer.is_live());
  EXPECT_THAT(viewer.snapshot_reasons,
              ElementsAre(SnapshotReason::kJoin, SnapshotReason::kRouterResync));
}

TEST_F(UpstreamFault, CorruptSnapshotOfAReplicaNeverReachesAViewer) {
  for (const NodeId node_id : {kSimulatorA, kSimulatorB, kSimulatorC}) {
    simulators_[node_id]->has_corrupt_snapshots = true;
  }
  RecordingViewer& viewer = connect_viewer();
  simulation_.run_for(1s);
  EXPECT_FALSE(viewer.header);
  simulators_[kSimulatorB]->has_corrupt_snapshots = false;
  EXPECT_TRUE(wait_until_live(viewer));
}

TEST_F(UpstreamFault, CorruptRouterViewIsRebuiltBeforeItServesASnapshot) {
  RecordingViewer& first_viewer = join_viewer();
  for (int round = 1; round <= 10; ++round) {
    router_.corrupt_view(kArenaId);
    simulation_.run_for(1s);
    expect_contiguous_stream(join_viewer());
    EXPECT_EQ(count_source_snapshots(), 1 + round);
  }
  expect_contiguous_stream(first_viewer);
}

TEST_F(UpstreamFault, ViewIsKeptOnlyWhileViewersNeedSnapshots) {
  RecordingViewer& first_viewer = join_viewer();
  for (int round = 0; round < 3; ++round) {
    simulation_.run_for(4s);
    expect_contiguous_stream(join_viewer());
  }
  EXPECT_EQ(count_source_snapshots(), 1);
  simulation_.run_for(7s);
  EXPECT_EQ(count_source_snapshots(), 1);
  expect_contiguous_stream(join_viewer());
  EXPECT_EQ(count_source_snapshots(), 2);
  expect_contiguous_stream(first_viewer);
}

TEST_F(UpstreamFault, LastingBacklogIsReportedToTheLeaderUntilItEnds) {
  const RecordingViewer& viewer = join_viewer();
  const std::vector<uint64_t>& backlog_ticks = sequencers_[kLeaderId]->backlog_ticks;
  const auto run_with_delay = [&](uint64_t tick_count, Duration duration) {
    for (const auto& [node_id, simulator] : simulators_) {
      simulator->delay_tick_count = tick_count;
    }
    simulation_.run_for(duration);
  };
  run_with_delay(0, 1s);
  run_with_delay(20, 400ms);
  run_with_delay(0, 1s);
  EXPECT_THAT(backlog_ticks, IsEmpty());

  run_with_delay(20, 2s);
  ASSERT_FALSE(backlog_ticks.empty());
  EXPECT_NEAR(backlog_ticks.back(), stream_.get_newest_tick().value - 22, 3);
  run_with_delay(0, 1s);
  EXPECT_EQ(backlog_ticks.back(), 0);
  EXPECT_EQ(std::ranges::count(backlog_ticks, 0), 1);
  expect_contiguous_stream(viewer);
}

TEST_F(UpstreamFault, OverloadAndSuspensionArePassedOn) {
  RecordingViewer& viewer = join_viewer();
  for (const pb::ArenaState state :
       {pb::ARENA_STATE_OVERLOADED, pb::ARENA_STATE_SUSPENDED, pb::ARENA_STATE_LIVE}) {
    status_.set_state(state);
    publish_status();
    simulation_.run_for(100ms);
  }
  EXPECT_THAT(viewer.states,
              ElementsAre(StreamState::kOverloaded, StreamState::kSuspended, StreamState::kLive));
}

TEST_F(UpstreamFault, PauseThatTheLeaderReportsIsPassedOn) {
  RecordingViewer& viewer = join_viewer();
  is_ticking_ = false;
  status_.set_state(pb::ARENA_STATE_PAUSED);
  publish_status();
  simulation_.run_for(1s);
  EXPECT_THAT(viewer.states, ElementsAre(StreamState::kPaused));

  is_ticking_ = true;
  status_.set_state(pb::ARENA_STATE_LIVE);
  publish_status();
  ASSERT_TRUE(wait_until_live(viewer));
  expect_contiguous_stream(viewer);
}

TEST_F(UpstreamFault, LostBlobClosesTheViewersWithCorruptData) {
  RecordingViewer& viewer = join_viewer();
  status_.set_state(pb::ARENA_STATE_NOT_FOUND);
  status_.set_loss_message("arena_id=10001 has lost ticks 1 to 1");
  status_.clear_replicas();
  publish_status();
  simulation_.run_for(100ms);
  RecordingViewer& late_viewer = connect_viewer();
  simulation_.run_for(100ms);
  EXPECT_EQ(viewer.error_code, ErrorCode::kCorruptData);
  EXPECT_EQ(late_viewer.error_code, ErrorCode::kCorruptData);
}

TEST_F(UpstreamFault, TimelyFramesAreLiveAfterTheLeaderThatReportedOverloadIsLost) {
  RecordingViewer& viewer = join_viewer();
  status_.set_state(pb::ARENA_STATE_OVERLOADED);
  publish_status();
  simulation_.run_for(100ms);
  kill_node(kLeaderId);
  simulation_.run_for(1s);
  EXPECT_THAT(viewer.states, ElementsAre(StreamState::kOverloaded, StreamState::kLive));
}

TEST_F(UpstreamFault, DeletedArenaClosesItsViewers) {
  RecordingViewer& viewer = join_viewer();
  status_.set_state(pb::ARENA_STATE_NOT_FOUND);
  status_.clear_replicas();
  publish_status();
  simulation_.run_for(100ms);
  EXPECT_EQ(viewer.error_code, ErrorCode::kNotFound);
  for (int round = 0; round < 4; ++round) {
    RecordingViewer& late_viewer = connect_viewer();
    simulation_.run_for(100ms);
    EXPECT_EQ(late_viewer.error_code, ErrorCode::kNotFound);
    EXPECT_FALSE(late_viewer.header);
  }
}

}  // namespace
}  // namespace tickarena
