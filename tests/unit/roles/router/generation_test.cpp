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
  RecordingViewer& viewer = connect_raw_viewer(protocol::encode(
      protocol::Subscribe{header.tick, header.view_hash, token, LogGeneration{1}}));
  simulation_.run_for(4s);
  EXPECT_FALSE(viewer.header);
  EXPECT_EQ(viewer.redirect_url, "");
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
