#include "base/limits.hpp"
#include "router_fixture.hpp"

namespace tickarena {
namespace {

class NewLogGeneration : public RouterFixture {};

TEST_F(NewLogGeneration, SensorFollowsItsSubjectToAnotherParticipantId) {
  start_router(kRouterA);
  sequencers_[kLeaderId]->participant_ids = {{"subject", 1}};
  RecordingViewer& viewer = join_viewer({.role = Role::kStudent, .subject = "subject"});
  viewer.send(protocol::encode(protocol::SetSensor{1, {100, {0}}}));
  simulation_.run_for(300ms);
  ASSERT_EQ(viewer.readings.at(0).rover_id, BodyId{1});

  sequencers_[kLeaderId]->participant_ids = {{"other", 1}, {"subject", 2}};
  start_generation(viewer);
  viewer.readings.clear();
  simulation_.run_for(300ms);
  EXPECT_EQ(viewer.readings.at(0).rover_id, BodyId{2});
}

TEST_F(NewLogGeneration, RouterInAnOlderGenerationSendsItsViewerOn) {
  start_router(kRouterA);
  const view::FrameHeader header = *join_viewer().header;
  const std::string token =
      sign_token({Role::kSpectator, kArenaId, "", viewer_environment_->get_wall_time() + 1h});
  const Bytes subscribe =
      protocol::encode(protocol::Subscribe{header.tick, header.view_hash, token, LogGeneration{1}});
  // No majority confirms the leader of a generation that has ended.
  set_leader(kLeaderId, false);
  simulation_.run_for(50ms);
  const RecordingViewer& viewer = connect_raw_viewer(subscribe);
  simulation_.run_for(4s);
  EXPECT_FALSE(viewer.header);
  EXPECT_EQ(viewer.redirect_url, "");

  // An abandoned majority has a leader, but lacks the controller or the forced survivor.
  set_leader(kLeaderId, true);
  join_viewer();
  for (const bool has_controller : {false, true}) {
    sequencers_.at(kLeaderId)->links.cluster.announce_leadership(kControllerPartitionId, {1},
                                                                 has_controller);
    get_map_entry(kFollowerId).set_is_alive(!has_controller);
    publish_map();
    simulation_.run_for(1s);
    const RecordingViewer& valid_viewer = connect_raw_viewer(subscribe);
    simulation_.run_for(4s);
    EXPECT_FALSE(valid_viewer.header);
    EXPECT_EQ(valid_viewer.error_code, std::nullopt);
    EXPECT_EQ(valid_viewer.redirect_url, "");
  }

  // Otherwise the cluster has returned to its earlier disks.
  get_map_entry(kFollowerId).set_is_alive(true);
  publish_map();
  simulation_.run_for(1s);
  const RecordingViewer& later_viewer = connect_raw_viewer(subscribe);
  simulation_.run_for(1s);
  EXPECT_FALSE(later_viewer.header);
  EXPECT_EQ(later_viewer.error_code, ErrorCode::kConflict);
}

class RollbackWithinGeneration : public RouterFixture {
 protected:
  RollbackWithinGeneration() { start_router(kRouterA); }

  /// Gives the frame of `tick` the state hash of another history.
  void replace_frame(Tick tick) {
    Bytes& frame = stream_.frames.at(tick.value);
    view::FrameHeader header = view::parse_frame_header(frame).value();
    ++header.state_hash;
    Bytes prefix;
    ByteWriter writer(prefix);
    view::write_frame_header(header, writer);
    frame.replace(0, prefix.size(), prefix);
  }

  /// Returns true if a view continues with the frames of three replicas of another history, whose
  /// oldest frame is `oldest_tick_offset` ticks after the view's.
  bool continues_view_in_other_history(uint64_t oldest_tick_offset) {
    const RecordingViewer& viewer = join_viewer();
    is_ticking_ = false;
    simulation_.run_for(50ms);
    const uint64_t frame_count = viewer.frame_count;
    replace_frame(viewer.header->tick);
    replace_all_replicas(oldest_tick_offset);
    return viewer.frame_count > frame_count;
  }

  /// The new replicas' oldest frame is `oldest_tick_offset` ticks after the current one.
  void replace_all_replicas(uint64_t oldest_tick_offset) {
    for (const NodeId node_id : {kSimulatorA, kSimulatorB, kSimulatorC}) {
      simulators_.at(node_id)->replica_id = replace_replica(node_id, node_id);
      simulators_.at(node_id)->subscriptions.clear();
    }
    // A replica retains 128 frames.
    for (uint64_t count = 0; count < 127 + oldest_tick_offset; ++count) {
      stream_.add_tick(simulation_.get_time());
    }
    simulation_.run_for(1s);
  }
};

TEST_F(RollbackWithinGeneration, ReplicasOfAnotherHistoryContinueNoView) {
  EXPECT_FALSE(continues_view_in_other_history(0));
  is_ticking_ = true;
  join_viewer();
}

TEST_F(RollbackWithinGeneration, ReplicasThatBeginAtTheNextTickContinueNoView) {
  EXPECT_FALSE(continues_view_in_other_history(1));
  is_ticking_ = true;
  join_viewer();
}

TEST_F(RollbackWithinGeneration, ReplicasOfTheSameHistoryThatBeginAtTheNextTickCauseNoSnapshot) {
  const RecordingViewer& viewer = join_viewer();
  is_ticking_ = false;
  simulation_.run_for(50ms);
  const uint64_t frame_count = viewer.frame_count;
  replace_all_replicas(1);
  EXPECT_EQ(viewer.frame_count, frame_count + 128);
  EXPECT_EQ(viewer.snapshot_reasons.size(), 1);
}

TEST_F(RollbackWithinGeneration, ViewerGetsNoAbandonedTickFromReplicasThatMissedTheRollback) {
  simulation_.run_for(3s);
  is_ticking_ = false;
  simulation_.run_for(1s);
  status_.set_committed_tick(1);
  // The announcement of a leader whose process has just started.
  NodeLinks& links = sequencers_.at(kLeaderId)->links;
  pb::ClusterMessage message;
  pb::LeaderAnnouncement& announcement = *message.mutable_announcement();
  announcement.set_partition_id(get_partition_id(kArenaId).value);
  announcement.set_term(100);
  announcement.set_is_leader(true);
  announcement.set_process_started_at_ns(to_nanoseconds(links.environment.get_time()));
  links.network.send(kRouterA, Channel::kCluster, message);
  links.network.flush();
  simulation_.run_for(100ms);

  const RecordingViewer& viewer = connect_viewer();
  simulation_.run_for(1s);
  EXPECT_FALSE(viewer.header);
  is_ticking_ = true;
  EXPECT_TRUE(wait_until_live(viewer));
}

TEST_F(RollbackWithinGeneration, OnlyAViewerBeyondTheCommittedTickMustJoinAgain) {
  sequencers_.at(kLeaderId)->links.cluster.announce_leadership(kControllerPartitionId, {1}, true);
  view::FrameHeader header = *join_viewer().header;
  is_ticking_ = false;
  header.tick.value += 5;
  status_.set_committed_tick(header.tick.value);
  const RecordingViewer& valid_viewer = connect_viewer({.resume_from = header});
  header.tick = header.tick.next();
  const RecordingViewer& abandoned_viewer = connect_viewer({.resume_from = header});
  simulation_.run_for(500ms);
  EXPECT_EQ(valid_viewer.error_code, std::nullopt);
  EXPECT_EQ(abandoned_viewer.error_code, ErrorCode::kConflict);
}

TEST_F(RollbackWithinGeneration, LeaderWhoseClockWasSuspendedClosesNoView) {
  sequencers_.at(kLeaderId)->links.cluster.announce_leadership(kControllerPartitionId, {1}, true);
  const RecordingViewer& viewer = join_viewer();
  SimulatedMachine& machine = *machines_.at(kLeaderId);
  machine.set_paused(true);
  simulation_.run_for(20s);
  machine.shift_monotonic_clock(-20s);
  machine.set_paused(false);
  sequencers_.at(kLeaderId)->links.network.reset_link(kRouterA);
  simulation_.run_for(2s);
  EXPECT_EQ(viewer.error_code, std::nullopt);
  EXPECT_TRUE(wait_until_live(viewer));
}

struct FixedHistoryStore final : HistoryStore {
  [[nodiscard]] ClusterHistoryId get_history_id() const override { return {4}; }
  void observe_history(ClusterHistoryId /*history_id*/, bool /*is_current*/) override {}
};

TEST_F(NewLogGeneration, RouterForgetsTheGenerationOfAnotherClusterHistory) {
  map_.set_cluster_history_id(2);
  start_router(kRouterA);
  const RecordingViewer& viewer = join_viewer();
  start_generation(viewer);

  status_.set_log_generation(0);
  for (const auto& [node_id, simulator] : simulators_) {
    simulator->log_generation = 0;
  }
  for (const auto& [node_id, sequencer] : sequencers_) {
    sequencer->links.cluster.set_history_store(machines_[node_id]->emplace<FixedHistoryStore>());
  }
  map_.set_cluster_history_id(4);
  sequencers_[kLeaderId]->links.cluster.announce_leadership(kControllerPartitionId, {1}, true);
  publish_map();
  simulation_.run_for(1s);
  EXPECT_TRUE(viewer.is_closed);
  EXPECT_TRUE(wait_until_live(connect_viewer()));
}

}  // namespace
}  // namespace tickarena
