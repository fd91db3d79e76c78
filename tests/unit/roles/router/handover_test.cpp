#include "roles/router/handover.hpp"

#include <gmock/gmock.h>

#include <algorithm>
#include <set>

#include "router_fixture.hpp"

namespace tickarena {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::IsEmpty;
using testing::Le;
using Viewers = std::vector<RecordingViewer*>;

constexpr std::string_view kUrlB = "ws://simulated-22:80/v1/view";

class HandoverTest : public RouterFixture {
 protected:
  HandoverTest() : RouterFixture(10), router_(start_router(kRouterA)) { start_router(kRouterB); }

  Viewers join_viewers(size_t count, const ViewerOptions& options = {}) {
    Viewers viewers(count);
    std::ranges::generate(viewers, [&] { return &connect_viewer(options); });
    simulation_.run_for(300ms);
    const size_t audience_size =
        options.role == Role::kSpectator ? spectator_counts_[options.router_id] += count : 1;
    EXPECT_TRUE(std::ranges::all_of(viewers, [&](const RecordingViewer* viewer) {
      return viewer->is_live_among(audience_size);
    }));
    return viewers;
  }

  void report_load(NodeId node_id, uint32_t viewer_count, uint32_t viewer_capacity = 400) {
    pb::NodeLoad& load = *get_map_entry(node_id).mutable_load();
    load.set_viewer_count(viewer_count);
    load.set_viewer_capacity(viewer_capacity);
    publish_map();
    simulation_.run_for(10ms);
  }

  static uint32_t count_moved(const Viewers& viewers) {
    return std::ranges::count_if(
        viewers, [](const RecordingViewer* viewer) { return viewer->redirect_url == kUrlB; });
  }

  Router& router_;
  std::map<NodeId, size_t> spectator_counts_;
};

TEST_F(HandoverTest, DrainMovesStudentsFirstAndEveryoneGraduallyWithoutASnapshot) {
  const Viewers spectators = join_viewers(200);
  const Viewers students = join_viewers(10, {.role = Role::kStudent});
  report_load(kRouterB, 0);
  router_.set_draining(true);
  ASSERT_TRUE(simulation_.run_until([&] { return count_moved(students) == 10; }, 1s));
  EXPECT_LT(count_moved(spectators), 20);
  const RecordingViewer& resumed = join_viewer(
      {.role = Role::kStudent, .router_id = kRouterB, .resume_from = students[0]->header});
  EXPECT_THAT(resumed.snapshot_reasons, IsEmpty());

  RecordingViewer& newcomer = connect_viewer();
  simulation_.run_for(Handover::kDrainDuration);
  EXPECT_EQ(count_moved(spectators), 200);
  EXPECT_EQ(newcomer.redirect_url, kUrlB);
  EXPECT_FALSE(newcomer.header);

  router_.set_draining(false);
  EXPECT_TRUE(join_viewer().is_live());
}

TEST_F(HandoverTest, DrainingRouterKeepsServingWhileNoOtherHasRoom) {
  RecordingViewer& viewer = join_viewer();
  report_load(kRouterB, 400);
  router_.set_draining(true);
  simulation_.run_for(5s);
  get_map_entry(kRouterB).set_is_draining(true);
  report_load(kRouterB, 0);
  simulation_.run_for(5s);
  EXPECT_TRUE(viewer.is_live());
  EXPECT_TRUE(join_viewer().is_live());

  get_map_entry(kRouterB).set_is_draining(false);
  publish_map();
  simulation_.run_for(100ms);
  EXPECT_EQ(viewer.redirect_url, kUrlB);
}

TEST_F(HandoverTest, UnreadyRouterGetsViewersOnlyFromOneWithTheSameProblem) {
  const Viewers spectators = join_viewers(280);
  const std::string problem = "partition_id=1 has no leader that the node reaches";
  get_map_entry(kRouterB).mutable_load()->set_problem(problem);
  report_load(kRouterA, 280);
  report_load(kRouterB, 0);
  simulation_.run_for(15s);
  EXPECT_EQ(count_moved(spectators), 0);
  router_.set_draining(true);
  simulation_.run_for(5s);
  EXPECT_EQ(count_moved(spectators), 0);

  get_map_entry(kRouterA).mutable_load()->set_problem(problem);
  publish_map();
  simulation_.run_for(5s);
  EXPECT_EQ(count_moved(spectators), 280);
}

TEST_F(HandoverTest, LargeAudienceSpreadsOntoAnEmptyRouterAndThenStays) {
  const Viewers spectators = join_viewers(280);
  const Viewers pinned = join_viewers(20, {.is_pinned = true});
  const Viewers students = join_viewers(20, {.role = Role::kStudent});
  for (int report_index = 0; report_index < 30; ++report_index) {
    const uint32_t moved_count = count_moved(spectators);
    // The reports are half a second old when they take effect.
    simulation_.run_for(500ms);
    report_load(kRouterA, 320 - moved_count);
    report_load(kRouterB, moved_count);
  }
  EXPECT_THAT(count_moved(spectators), AllOf(Ge(130), Le(175)));
  EXPECT_EQ(count_moved(pinned), 0);
  EXPECT_EQ(count_moved(students), 0);
}

TEST_F(HandoverTest, NobodyIsMovedForBalanceDuringASurge) {
  const Viewers spectators = join_viewers(150);
  simulation_.run_for(Handover::kStayMin);
  join_viewers(100);
  report_load(kRouterA, 250);
  report_load(kRouterB, 0);
  simulation_.run_for(2s);
  EXPECT_EQ(count_moved(spectators), 0);
  simulation_.run_for(2s);
  EXPECT_GT(count_moved(spectators), 0);
}

TEST_F(HandoverTest, NobodyIsSentToACrashedRouterThatTheMapStillLists) {
  const Viewers spectators = join_viewers(280);
  report_load(kRouterA, 280);
  report_load(kRouterB, 0);
  kill_node(kRouterB);
  simulation_.run_for(Handover::kStayMin + 2s);
  EXPECT_EQ(count_moved(spectators), 0);
}

TEST_F(HandoverTest, SmallAudiencesAndLightLoadsAreNotMoved) {
  const Viewers spectators = join_viewers(60);
  report_load(kRouterA, 300);
  report_load(kRouterB, 0);
  simulation_.run_for(Handover::kStayMin + 2s);
  report_load(kRouterA, 300, 19'000);
  const Viewers later_spectators = join_viewers(240);
  simulation_.run_for(Handover::kStayMin + 2s);
  EXPECT_EQ(count_moved(spectators) + count_moved(later_spectators), 0);
}

using FullRouter = RouterFixture;

TEST_F(FullRouter, RedirectsAStudentToADrainedRouterUnlessThatIsStopping) {
  start_router(kRouterA, {.viewer_capacity = 4}, 0);
  start_router(kRouterB).set_draining(true);
  for (int index = 0; index < 4; ++index) {
    join_viewer({.role = Role::kStudent, .subject = std::to_string(index)});
  }
  get_map_entry(kRouterA).mutable_load()->set_viewer_capacity(4);
  get_map_entry(kRouterA).mutable_load()->set_viewer_count(4);
  get_map_entry(kRouterB).mutable_load()->set_viewer_capacity(400);
  get_map_entry(kRouterB).set_is_drain_requested(true);
  get_map_entry(kRouterB).set_is_draining(true);
  const auto get_redirect_url = [&] {
    publish_map();
    simulation_.run_for(10ms);
    const RecordingViewer& student = connect_viewer({.role = Role::kStudent});
    simulation_.run_for(100ms);
    return student.redirect_url;
  };
  EXPECT_EQ(get_redirect_url(), kUrlB);
  EXPECT_TRUE(join_viewer({.role = Role::kStudent, .router_id = kRouterB}).is_live());

  get_map_entry(kRouterB).mutable_load()->set_is_stopping(true);
  EXPECT_EQ(get_redirect_url(), "");
}

TEST(Handover, RefusalsKeepAClassTogetherAndSpreadALargeAudienceByRoom) {
  Handover handover(/*seed=*/1, /*loop_count=*/1);
  handover.set_plan({.targets = {{{1}, "a", 100}, {{2}, "b", 100}, {{3}, "c", 800}}}, {});
  std::set<std::string_view> class_urls;
  std::multiset<std::string_view> audience_urls;
  for (int index = 0; index < 1'000; ++index) {
    class_urls.insert(handover.select_refusal_url(kArenaId, 30, kStudentPriority));
    audience_urls.insert(handover.select_refusal_url(kArenaId, 5'000, kSpectatorPriority));
  }
  EXPECT_EQ(class_urls.size(), 1);
  EXPECT_NEAR(audience_urls.count("a"), 100, 30);
  EXPECT_NEAR(audience_urls.count("c"), 800, 50);
}

}  // namespace
}  // namespace tickarena
