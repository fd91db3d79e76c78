#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "base/coverage.hpp"
#include "classroom_cluster.hpp"

namespace tickarena {
namespace {

using Nodes = ClassroomCluster::Nodes;

enum class Direction { kBoth, kForward, kBackward };

/// Twelve arenas on five simulators.
class LinkFault : public testing::Test {
 protected:
  explicit LinkFault(uint32_t sequencer_count = 3)
      : test_(1, {.sequencer_count = sequencer_count, .simulator_count = 5}, 12) {
    set_coverage_observer([this](std::string_view name) { ++event_counts_[std::string(name)]; });
  }
  ~LinkFault() override { set_coverage_observer({}); }

  Nodes select_nodes(NodeRole role) { return test_.cluster.select_nodes(role); }

  ClassroomCluster test_;
  Nodes leader_{test_.cluster.find_leader(get_partition_id(test_.arena_ids[0]))};
  Nodes simulators_ = select_nodes(NodeRole::kSimulator);
  Nodes routers_ = select_nodes(NodeRole::kRouter);
  std::map<std::string, int> event_counts_;
};

class LinkCut : public LinkFault, public testing::WithParamInterface<Direction> {
 protected:
  void cut_links(const Nodes& first_nodes, const Nodes& second_nodes) {
    test_.set_blocked(first_nodes, second_nodes, GetParam() != Direction::kBackward);
    test_.set_blocked(second_nodes, first_nodes, GetParam() != Direction::kForward);
  }

  /// Expects one short stall, no further change while the cut lasts, and a smooth return.
  void expect_short_stall() {
    const double gap_ms = test_.measure_gap_ms(1500ms);
    RecordProperty("gap_ms", static_cast<int>(gap_ms));
    EXPECT_LE(gap_ms, 500);
    const int relayed_count = event_counts_["peer.link_relayed"];
    EXPECT_GT(relayed_count, 0);
    EXPECT_LE(test_.measure_gap_ms(6s), 70);
    test_.simulation.get_network().heal();
    EXPECT_LE(test_.measure_gap_ms(3s), 150);
    EXPECT_EQ(event_counts_["peer.link_relayed"], relayed_count);
    EXPECT_EQ(event_counts_["sequencer.replica_disconnected"], 0);
  }
};

TEST_P(LinkCut, RoutersFromTwoSimulators) {
  cut_links(routers_, {simulators_[0], simulators_[1]});
  expect_short_stall();
}

TEST_P(LinkCut, LeaderFromOneSimulatorAndRoutersFromAnother) {
  cut_links(leader_, {simulators_[0]});
  cut_links(routers_, {simulators_[1]});
  expect_short_stall();
}

TEST_P(LinkCut, LeaderFromSimulators) {
  cut_links(leader_, simulators_);
  expect_short_stall();
}

TEST_P(LinkCut, LeaderFromOneRouter) {
  cut_links(leader_, {routers_[0]});
  expect_short_stall();
}

TEST_P(LinkCut, LeaderFromRouters) {
  cut_links(leader_, routers_);
  expect_short_stall();
}

TEST_P(LinkCut, TwoSimulatorsFromEverySequencerAreReplaced) {
  cut_links(select_nodes(NodeRole::kSequencer), {simulators_[0], simulators_[1]});
  const double gap_ms = test_.measure_gap_ms(5s);
  RecordProperty("gap_ms", static_cast<int>(gap_ms));
  EXPECT_LE(gap_ms, 2'000);
}

INSTANTIATE_TEST_SUITE_P(Directions, LinkCut,
                         testing::Values(Direction::kBoth, Direction::kForward,
                                         Direction::kBackward));

TEST_F(LinkFault, TunnelsSurviveTheLossOfEachRelay) {
  test_.set_blocked(simulators_, routers_);
  for (dst::SimulatedNode* relay : select_nodes(NodeRole::kSequencer)) {
    test_.simulation.run_for(3s);
    relay->machine->kill_process();
    EXPECT_LE(test_.measure_gap_ms(3s), 1'000);
    test_.cluster.start_node(*relay);
  }
}

TEST_F(LinkFault, PausedNodesGetNoTunnelAndKeepTheirReplicas) {
  Random& random = test_.simulation.get_random();
  std::deque<dst::SimulatedNode>& nodes = test_.cluster.get_nodes();
  for (int round = 0; round < 40; ++round) {
    const std::array machines{nodes[random.draw_below(nodes.size())].machine,
                              nodes[random.draw_below(nodes.size())].machine};
    for (const bool is_paused : {true, false}) {
      for (SimulatedMachine* machine : machines) {
        machine->set_paused(is_paused);
        test_.simulation.run_for(random.draw_duration(5ms, 350ms));
      }
    }
  }
  EXPECT_EQ(event_counts_["peer.link_relayed"], 0);
  EXPECT_EQ(event_counts_["sequencer.replica_disconnected"], 0);
}

/// Some simulators reach only one sequencer, and the routers reach neither them nor that sequencer.
class UnreachableReplicas : public LinkFault {
 protected:
  using LinkFault::LinkFault;

  void cut_simulators(int count) {
    const Nodes simulators(simulators_.begin(), simulators_.begin() + count);
    Nodes majority = select_nodes(NodeRole::kSequencer);
    const Nodes follower{follower_};
    std::erase(majority, follower[0]);
    for (const auto& [first_nodes, second_nodes] :
         {std::pair(routers_, simulators), std::pair(routers_, follower),
          std::pair(simulators, majority)}) {
      test_.set_blocked(first_nodes, second_nodes);
      test_.set_blocked(second_nodes, first_nodes);
    }
    test_.simulation.run_for(15s);
  }

  /// Expects the views to have resumed, and no later move to interrupt them.
  void expect_frames() {
    EXPECT_TRUE(test_.are_all_students_live());
    EXPECT_LE(test_.measure_gap_ms(15s), 500);
    test_.simulation.get_network().heal();
    EXPECT_LE(test_.measure_gap_ms(5s), 500);
  }

  void drain_node(const dst::SimulatedNode& node) {
    std::optional<Result<void>> result;
    select_nodes(NodeRole::kGateway)[0]->node->get_cluster().send_node_request(
        node.config.node_id, pb::NODE_ACTION_DRAIN,
        [&](Result<void> response) { result = std::move(response); });
    test_.run_until([&] { return result.has_value(); });
    EXPECT_TRUE(*result) << result->error().message;
  }

  /// Gives the first two simulators a zone each. The other three share one.
  void assign_zones() {
    for (size_t index = 0; index < simulators_.size(); ++index) {
      simulators_[index]->machine->kill_process();
      simulators_[index]->config.zone = std::to_string(std::min<size_t>(index, 2));
      test_.cluster.start_node(*simulators_[index]);
      test_.simulation.run_for(1s);
    }
  }

  /// Returns true if the first two simulators have more replicas than there are arenas.
  bool has_arena_on_first_two_simulators() {
    return simulators_[0]->node->get_cluster().get_load().replica_count() +
               simulators_[1]->node->get_cluster().get_load().replica_count() >
           test_.arena_ids.size();
  }

  Nodes sequencers_ = select_nodes(NodeRole::kSequencer);
  dst::SimulatedNode* follower_ = sequencers_[sequencers_[0] == leader_[0] ? 1 : 0];
};

TEST_F(UnreachableReplicas, ViewsResumeWithTwoOfFiveSimulatorsCut) {
  cut_simulators(2);
  expect_frames();
}

TEST_F(UnreachableReplicas, ViewsResumeWithThreeOfFiveSimulatorsCut) {
  cut_simulators(3);
  expect_frames();
}

TEST_F(UnreachableReplicas, CommandsAreSavedWithAllSimulatorsCut) {
  cut_simulators(5);
  for (const RecordingStudent* student : test_.students) {
    EXPECT_GT(student->acknowledgement_times.back(), test_.simulation.get_time() - 1s);
  }
  test_.simulation.get_network().heal();
  test_.run_until([&] { return test_.are_all_students_live(); });
}

TEST_F(UnreachableReplicas, ViewsResumeIfOnlyADrainedRouterReachesTheSimulators) {
  drain_node(*routers_.back());
  routers_.pop_back();
  cut_simulators(2);
  // The students of the first router.
  for (size_t index = 0; index < test_.students.size(); index += 2) {
    EXPECT_GT(test_.students[index]->update_times.back(), test_.simulation.get_time() - 1s);
  }
}

TEST_F(UnreachableReplicas, ViewsResumeIfAnotherRouterReachesTheSimulators) {
  routers_.pop_back();
  cut_simulators(2);
  EXPECT_GT(event_counts_["router.replica_substituted"], 0);
  expect_frames();
}

/// Known issue U27: routers relay frames to each other, but no sensor readings.
TEST_F(UnreachableReplicas, SensorReadingsResumeIfAnotherRouterReachesTheSimulators) {
  std::vector<const client::ViewSession*> views;
  for (const RecordingStudent* student : test_.students) {
    // NativeClient has no sensor interface.
    auto& view = const_cast<client::ViewSession&>(student->client.get_view_session());
    view.set_sensor(protocol::SensorSettings{});
    views.push_back(&view);
  }
  const auto has_current_reading = [](const client::ViewSession* view) {
    return view->find_reading() != nullptr;
  };
  test_.run_until([&] { return std::ranges::all_of(views, has_current_reading); });
  routers_.pop_back();
  cut_simulators(2);
  ASSERT_TRUE(test_.are_all_students_live());
  const bool have_readings = std::ranges::all_of(views, has_current_reading);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(have_readings), "have_readings");
}

TEST_F(UnreachableReplicas, ViewsResumeIfTwoOtherRoutersReachAllSimulators) {
  test_.cluster.add_node(NodeRole::kRouter);
  test_.simulation.run_for(2s);
  routers_.pop_back();
  cut_simulators(5);
  expect_frames();
}

/// Known issue U27: two sources must agree, and one other router is only one.
TEST_F(UnreachableReplicas, ViewsResumeIfOneOtherRouterReachesAllSimulators) {
  routers_.pop_back();
  cut_simulators(5);
  const bool are_live = test_.are_all_students_live();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(are_live), "are_live");
}

TEST_F(UnreachableReplicas, DrainKeepsTwoReachableReplicas) {
  cut_simulators(3);
  ASSERT_TRUE(test_.are_all_students_live());
  drain_node(*simulators_.back());
  EXPECT_LE(test_.measure_gap_ms(5s), 500);
}

TEST_F(UnreachableReplicas, ReplicasDoNotReturnWhileAllRoutersArePaused) {
  assign_zones();
  cut_simulators(2);
  ASSERT_FALSE(has_arena_on_first_two_simulators());
  for (dst::SimulatedNode* router : routers_) {
    router->machine->set_paused(true);
  }
  test_.simulation.run_for(15s);
  for (dst::SimulatedNode* router : routers_) {
    router->machine->set_paused(false);
  }
  test_.simulation.run_for(2s);
  EXPECT_FALSE(has_arena_on_first_two_simulators());
}

/// Six sequencers. Only the arenas that need none of the controller's three hosts are checked.
class UnreachableReplicasWithoutController : public UnreachableReplicas {
 protected:
  UnreachableReplicasWithoutController() : UnreachableReplicas(6) {
    test_.simulation.run_for(10s);
    std::erase_if(test_.students, [&](const RecordingStudent* student) {
      return std::count_if(
                 sequencers_.begin(), sequencers_.begin() + 3, [&](const dst::SimulatedNode* host) {
                   return host->find_member_status(get_partition_id(student->arena_id)).has_value();
                 }) > 1;
    });
    EXPECT_FALSE(test_.students.empty());
  }

  void stop_controller() {
    for (size_t index = 0; index < 3; ++index) {
      if (sequencers_[index] != follower_) {
        sequencers_[index]->machine->kill_process();
      }
    }
    test_.simulation.run_for(5s);
    EXPECT_EQ(test_.cluster.find_leader(kControllerPartitionId), nullptr);
    EXPECT_TRUE(test_.are_all_students_live());
  }
};

TEST_F(UnreachableReplicasWithoutController, ZonesAreSeparatedOnlyAfterTheCutEnds) {
  assign_zones();
  cut_simulators(2);
  stop_controller();
  EXPECT_LE(test_.measure_gap_ms(15s), 500);
  EXPECT_FALSE(has_arena_on_first_two_simulators());
  test_.simulation.get_network().heal();
  test_.simulation.run_for(30s);
  EXPECT_TRUE(has_arena_on_first_two_simulators());
}

TEST_F(UnreachableReplicasWithoutController, ViewsResume) {
  stop_controller();
  cut_simulators(3);
  const bool are_live = test_.are_all_students_live();
  EXPECT_TRUE(are_live);
}

}  // namespace
}  // namespace tickarena
