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

class VersionOneViewer : public RouterFixture {
 protected:
  VersionOneViewer() { start_router(kRouterA); }

  RecordingViewer& subscribe_viewer(Role role, std::optional<Tick> resume_tick = {}) {
    const std::string token =
        sign_token({role, kArenaId, "ada", viewer_environment_->get_wall_time() + 1h});
    RecordingViewer& viewer = connect_raw_viewer(protocol::encode(
        protocol::Subscribe{.resume_tick = resume_tick, .token = token, .version = 1}));
    simulation_.run_for(300ms);
    return viewer;
  }

  void publish_generation(uint64_t committed_tick) {
    status_.set_log_generation(1);
    status_.set_committed_tick(committed_tick);
    publish_status();
    for (const auto& [node_id, simulator] : simulators_) {
      simulator->log_generation = 1;
    }
    simulation_.run_for(300ms);
  }
};

TEST_F(VersionOneViewer, OpenViewsWithManyAbandonedTicksBecomeLiveAgain) {
  const RecordingViewer& student = subscribe_viewer(Role::kStudent);
  const RecordingViewer& spectator = subscribe_viewer(Role::kSpectator);
  simulation_.run_for(6s);
  publish_generation(1);
  for (const RecordingViewer* viewer : {&student, &spectator}) {
    EXPECT_TRUE(wait_until_live(*viewer, 5s));
    EXPECT_EQ(viewer->error_code, std::nullopt);
    EXPECT_EQ(viewer->snapshot_reasons.size(), 2);
  }
}

TEST_F(VersionOneViewer, ViewWaitsUntilTheNewGenerationReachesItsTick) {
  const uint64_t tick = stream_.get_newest_tick().value;
  publish_generation(tick);
  const RecordingViewer& student = subscribe_viewer(Role::kStudent, Tick{tick + 400});
  // The router already watches the arena now.
  const RecordingViewer& spectator = subscribe_viewer(Role::kSpectator, Tick{tick + 400});
  const RecordingViewer& distant_viewer = subscribe_viewer(Role::kSpectator, Tick{tick + 6000});
  ASSERT_TRUE(
      simulation_.run_until([&] { return stream_.get_newest_tick().value >= tick + 399; }, 10s));
  EXPECT_FALSE(student.header || spectator.header);
  simulation_.run_for(4s);
  EXPECT_FALSE(distant_viewer.header);
  for (const RecordingViewer* viewer : {&student, &spectator, &distant_viewer}) {
    EXPECT_EQ(viewer->error_code, std::nullopt);
    EXPECT_FALSE(viewer->is_closed);
  }
  EXPECT_TRUE(wait_until_live(student));
  EXPECT_TRUE(wait_until_live(spectator));
  EXPECT_TRUE(wait_until_live(subscribe_viewer(Role::kStudent, Tick{tick + 400})));
}

TEST_F(VersionOneViewer, StudentWhoIsOnlyAheadOfTheRouterResumes) {
  join_viewer();
  publish_generation(stream_.get_newest_tick().value);
  const Tick resume_tick{stream_.get_newest_tick().value + 60};
  status_.set_committed_tick(resume_tick.value);
  EXPECT_TRUE(wait_until_live(subscribe_viewer(Role::kStudent, resume_tick), 5s));
}

TEST_F(VersionOneViewer, StudentGetsNoFrameOfATickForWhichALostCommandMayBeScheduled) {
  const RecordingViewer& student = subscribe_viewer(Role::kStudent);
  const uint64_t tick = stream_.get_newest_tick().value;
  publish_generation(tick + 1);
  ASSERT_TRUE(simulation_.run_until([&] { return student.snapshot_reasons.size() == 2; }, 5s));
  EXPECT_GT(student.header->tick.value, tick + limits::kScheduleAheadTicksMax);
  EXPECT_TRUE(wait_until_live(student));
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
