#include <gtest/gtest.h>

#include <algorithm>

#include "base/coverage.hpp"
#include "classroom_cluster.hpp"

namespace tickarena {
namespace {

/// Students who know every router. The first one is on the first router.
class TwoPaths : public testing::TestWithParam<uint64_t> {
 protected:
  TwoPaths() {
    for (RecordingStudent* student : test_.students) {
      JoinResponse join{.token = student->client.get_view_session().get_identity_token()};
      for (const std::string& url : test_.cluster.get_client_urls(NodeRole::kRouter)) {
        join.router_urls.push_back(url + "/v1/view");
      }
      student->client.set_credentials(join);
    }
    test_.simulation.run_for(3s);
    set_coverage_observer([this](std::string_view name) { ++event_counts_[std::string(name)]; });
  }
  ~TwoPaths() override { set_coverage_observer({}); }

  [[nodiscard]] bool uses_both_paths() const {
    return test_.students[0]->client.get_view_session().uses_both_paths();
  }

  [[nodiscard]] size_t count_viewers() {
    size_t viewer_count = 0;
    for (const pb::NodeEntry& node :
         test_.cluster.get_nodes()[0].node->get_cluster().get_map().nodes()) {
      viewer_count += node.load().viewer_count();
    }
    return viewer_count;
  }

  void expect_short_wait() {
    const double gap_ms = test_.measure_gap_ms(10s);
    RecordProperty("gap_ms", static_cast<int>(gap_ms));
    EXPECT_LE(gap_ms, 100);
  }

  ClassroomCluster test_{GetParam(), {}, 1};
  SimulatedMachine& router_ = *test_.cluster.select_nodes(NodeRole::kRouter)[0]->machine;
  std::map<std::string, int> event_counts_;
};

TEST_P(TwoPaths, IdleStandbyIsUnusedAndNoViewer) {
  test_.simulation.run_for(12s);
  EXPECT_EQ(event_counts_["client.standby_activated"], 0);
  EXPECT_EQ(event_counts_["client.duplicate_tick"], 0);
  EXPECT_EQ(event_counts_["client.server_timeout"], 0);
  EXPECT_EQ(count_viewers(), test_.students.size());
}

TEST_P(TwoPaths, StudentOnBothPathsIsOneViewer) {
  router_.set_paused(true);
  test_.simulation.run_for(120ms);
  router_.set_paused(false);
  test_.simulation.run_for(3s);
  ASSERT_TRUE(uses_both_paths());
  EXPECT_EQ(count_viewers(), test_.students.size());
}

TEST_P(TwoPaths, HidesAKilledRouter) {
  router_.kill_process();
  expect_short_wait();
}

TEST_P(TwoPaths, HidesAFrozenRouter) {
  router_.set_paused(true);
  expect_short_wait();
}

TEST_P(TwoPaths, StallOfTheServersLeavesOnePathInUse) {
  for (const NodeRole role : {NodeRole::kSimulator, NodeRole::kSequencer, NodeRole::kRouter}) {
    for (const bool is_paused : {true, false}) {
      for (const dst::SimulatedNode* node : test_.cluster.select_nodes(role)) {
        node->machine->set_paused(is_paused);
      }
      test_.simulation.run_for(120ms);
      EXPECT_EQ(uses_both_paths(), is_paused) << "role=" << static_cast<int>(role);
    }
    test_.simulation.run_for(1s);
  }
}

TEST_P(TwoPaths, LeavesAPathThatCarriesOnlyFrames) {
  test_.simulation.get_network().set_blocked(test_.client_machine.get_host(), router_.get_host(),
                                             true);
  // A command is due only every 40 ms.
  EXPECT_LE(test_.measure_gap_ms(1s), 100 + 40);
  EXPECT_LE(test_.measure_gap_ms(10s), 70);
}

TEST_P(TwoPaths, CopiesCostNoRateTokenAndEndWithTheDelays) {
  SimulatedNetwork& network = test_.simulation.get_network();
  for (int round = 0; round < 14; ++round) {
    network.set_delay(router_.get_host(), test_.client_machine.get_host(), 80ms);
    test_.simulation.run_for(40ms);
    network.set_delay(router_.get_host(), test_.client_machine.get_host(), 0ms);
    EXPECT_LE(test_.measure_gap_ms(1s), round == 0 ? 100 + 40 : 70);
    EXPECT_TRUE(uses_both_paths());
  }
  EXPECT_GT(event_counts_["sequencer.command_copy_ignored"], 300);
  EXPECT_EQ(event_counts_["sequencer.rate_limited"], 0);
  EXPECT_LE(test_.measure_gap_ms(client::RedundancyPolicy::kHoldDuration), 70);
  EXPECT_FALSE(uses_both_paths());
  EXPECT_EQ(event_counts_["client.epoch_ended"], 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, TwoPaths, testing::Values(1, 2, 3));

}  // namespace
}  // namespace tickarena
