#include <gmock/gmock.h>

#include <algorithm>

#include "cluster/router_affinity.hpp"
#include "router_fixture.hpp"

namespace tickarena {
namespace {

using protocol::SnapshotReason;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

class SecondTier : public RouterFixture {
 protected:
  SecondTier() {
    for (NodeId node_id = kRouterA; router_ids_.size() < 6; node_id = node_id.next()) {
      start_router(node_id, {}, 0);
      router_ids_.push_back(node_id);
    }
    std::ranges::sort(router_ids_, {},
                      [](NodeId id) { return get_affinity_key({}, kArenaId, id); });
  }

  /// Returns the routers to which a simulator sends frames, as indices into `router_ids_`.
  std::vector<ptrdiff_t> get_direct_ranks() {
    std::vector<ptrdiff_t> ranks;
    for (const auto& [node_id, next_tick] : simulators_[kSimulatorA]->subscriptions) {
      ranks.push_back(std::ranges::find(router_ids_, node_id) - router_ids_.begin());
    }
    return ranks;
  }

  static void expect_undisturbed(const RecordingViewer& viewer) {
    EXPECT_TRUE(viewer.is_live());
    EXPECT_THAT(viewer.snapshot_reasons, ElementsAre(SnapshotReason::kJoin));
    EXPECT_THAT(viewer.states, IsEmpty());
  }

  /// In order of affinity to the arena.
  std::vector<NodeId> router_ids_;
};

TEST_F(SecondTier, SimulatorsFeedThreeRoutersWhateverTheAudience) {
  std::vector<RecordingViewer*> viewers;
  for (const NodeId router_id : std::vector(router_ids_.rbegin(), router_ids_.rend())) {
    viewers.push_back(&join_viewer({.router_id = router_id}));
  }
  simulation_.run_for(2s);
  EXPECT_THAT(get_direct_ranks(), UnorderedElementsAre(0, 1, 2));
  EXPECT_EQ(count_source_snapshots(), 3);
  for (RecordingViewer* viewer : viewers) {
    expect_undisturbed(*viewer);
    viewer->close();
  }
  simulation_.run_for(7s);
  EXPECT_THAT(get_direct_ranks(), IsEmpty());
}

TEST_F(SecondTier, StudentMovesItsRouterToTheReplicasWithoutAGap) {
  RecordingViewer& spectator = join_viewer({.router_id = router_ids_[5]});
  join_viewer({.role = Role::kStudent, .router_id = router_ids_[5]});
  simulation_.run_for(1s);
  EXPECT_THAT(get_direct_ranks(), ElementsAre(5));
  expect_undisturbed(spectator);
}

TEST_F(SecondTier, LosingFirstTierRoutersLeavesNoGap) {
  RecordingViewer& viewer = join_viewer({.router_id = router_ids_[5]});
  kill_node(router_ids_[0]);
  kill_node(router_ids_[1]);
  simulation_.run_for(1s);
  EXPECT_THAT(get_direct_ranks(), UnorderedElementsAre(2, 3, 4));
  kill_node(router_ids_[2]);
  simulation_.run_for(1s);
  EXPECT_THAT(get_direct_ranks(), ElementsAre(5));
  expect_undisturbed(viewer);
}

TEST_F(SecondTier, FirstTierThatStopsDeliveringIsBypassedAndLaterUsedAgain) {
  RecordingViewer& viewer = join_viewer({.router_id = router_ids_[5]});
  simulation_.run_for(1s);
  machines_[router_ids_[0]]->set_paused(true);
  machines_[router_ids_[1]]->set_paused(true);
  simulation_.run_for(1s);
  expect_undisturbed(viewer);
  machines_[router_ids_[0]]->set_paused(false);
  machines_[router_ids_[1]]->set_paused(false);
  simulation_.run_for(12s);
  EXPECT_THAT(get_direct_ranks(), UnorderedElementsAre(0, 1, 2));
  expect_undisturbed(viewer);
}

TEST_F(SecondTier, RoutersThatSubscribedToEachOtherStopAfterTheirLastViewers) {
  std::vector<RecordingViewer*> viewers;
  viewers.reserve(router_ids_.size());
  for (const NodeId router_id : router_ids_) {
    viewers.push_back(&join_viewer({.router_id = router_id}));
  }
  // Further partitions give the arena a neighborhood, which changes the routers' order.
  while (map_.partitions_size() < 12) {
    const uint32_t partition_id = map_.partitions_size() + 1;
    map_.add_partitions()->set_partition_id(partition_id);
  }
  publish_map();
  simulation_.run_for(1s);
  const Neighborhoods neighborhoods(map_, pb::NODE_ROLE_ROUTER);
  const auto displaced = std::ranges::find_if(
      router_ids_, [&](NodeId router_id) { return !neighborhoods.has_node(kArenaId, router_id); });
  ASSERT_LT(displaced - router_ids_.begin(), kFirstTierRouterCount);
  // Only that router gets a status, and selects its sources again.
  sequencers_[kLeaderId]->watcher_ids = {*displaced};
  publish_status();
  simulation_.run_for(1s);
  for (RecordingViewer* viewer : viewers) {
    EXPECT_TRUE(viewer->is_live());
    viewer->close();
  }
  simulation_.run_for(7s);
  EXPECT_THAT(get_direct_ranks(), IsEmpty());
}

TEST_F(SecondTier, RelaysOnlyTheFramesOfTheCurrentLogGeneration) {
  RecordingViewer& viewer = join_viewer({.router_id = router_ids_[5]});
  start_generation(viewer);
  simulation_.run_for(12s);
  EXPECT_THAT(get_direct_ranks(), UnorderedElementsAre(0, 1, 2));
  EXPECT_TRUE(viewer.is_live());
  EXPECT_THAT(viewer.snapshot_reasons,
              ElementsAre(SnapshotReason::kJoin, SnapshotReason::kRouterResync));
}

}  // namespace
}  // namespace tickarena
