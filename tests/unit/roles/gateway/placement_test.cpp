#include "roles/gateway/api/placement.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cluster/router_affinity.hpp"

namespace tickarena {
namespace {

using testing::AllOf;
using testing::Each;
using testing::Ge;
using testing::Le;
using testing::Pair;

constexpr ArenaId kArena{10001};

/// The URL of each router is its index in the map.
pb::ClusterMap make_router_map(int router_count) {
  pb::ClusterMap map;
  for (int index = 0; index < router_count; ++index) {
    pb::NodeEntry& node = *map.add_nodes();
    node.mutable_description()->set_node_id(index + 1);
    node.mutable_description()->set_role(pb::NODE_ROLE_ROUTER);
    node.mutable_description()->set_client_url(std::to_string(index));
    node.set_is_alive(true);
    node.mutable_load()->set_core_count(4);
    node.mutable_load()->set_viewer_capacity(10'000);
  }
  return map;
}

/// Returns the number of viewers by first URL.
std::map<std::string, int> join_viewers(RouterSelector& selector, const pb::ClusterMap& map,
                                        int viewer_count, Instant now = {},
                                        bool is_spectator = true) {
  std::map<std::string, int> counts;
  for (int index = 0; index < viewer_count; ++index) {
    ++counts[selector.select_routers(map, {}, kArena, is_spectator, now).front()];
  }
  return counts;
}

TEST(RouterSelector, CopyOfAClusterListsNoRouterOfItsOriginal) {
  pb::ClusterMap map = make_router_map(5);
  map.mutable_nodes(0)->mutable_description()->set_instance_digest(7);
  map.mutable_nodes(1)->mutable_description()->set_instance_digest(7);
  map.mutable_nodes(1)->set_is_alive(false);
  map.mutable_nodes(2)->mutable_description()->set_instance_digest(8);
  // The last two have the previous release.
  map.mutable_nodes(4)->set_is_alive(false);
  EXPECT_THAT(RouterSelector(1, 7).select_routers(map, {}, kArena, true, {}),
              testing::UnorderedElementsAre("0", "1", "3"));
}

TEST(RouterSelector, GatewaysKeepAClassOnTheSameRouter) {
  const pb::ClusterMap map = make_router_map(10);
  RouterSelector first_gateway(1);
  RouterSelector second_gateway(2);
  const auto counts = join_viewers(first_gateway, map, 30);
  EXPECT_EQ(counts.size(), 1);
  EXPECT_EQ(counts, join_viewers(second_gateway, map, 30));
}

TEST(RouterSelector, SecondRouterOfAStudentIsInAnotherZone) {
  pb::ClusterMap map = make_router_map(3);
  map.mutable_nodes(2)->mutable_description()->set_zone("other");
  RouterSelector selector(1);
  for (uint64_t serial_number = 1; serial_number <= 20; ++serial_number) {
    const ArenaId arena_id = make_arena_id(PartitionId{1}, serial_number);
    EXPECT_NE(selector.select_routers(map, {}, arena_id, false, {}).at(2), "2");
  }
}

TEST(RouterSelector, SpreadsArenasEvenly) {
  const pb::ClusterMap map = make_router_map(10);
  RouterSelector selector(1);
  std::map<std::string, int> counts;
  for (uint64_t serial_number = 1; serial_number <= 2'000; ++serial_number) {
    ++counts[selector
                 .select_routers(map, {}, make_arena_id(PartitionId{1}, serial_number), true, {})
                 .front()];
  }
  EXPECT_THAT(counts, Each(Pair(testing::_, AllOf(Ge(150), Le(250)))));
}

TEST(RouterSelector, SpreadsASurgeBeforeAnyLoadReportAndForgetsIt) {
  const pb::ClusterMap map = make_router_map(4);
  RouterSelector selector(1);
  EXPECT_THAT(join_viewers(selector, map, 20'000),
              Each(Pair(testing::_, AllOf(Ge(4'500), Le(5'500)))));
  EXPECT_EQ(join_viewers(selector, map, 30, Instant(1min)).size(), 1);
}

TEST(RouterSelector, KeepsStudentsOnTheFirstTier) {
  const pb::ClusterMap map = make_router_map(20);
  RouterSelector selector(1);
  EXPECT_EQ(join_viewers(selector, map, 20'000).size(), 13);
  EXPECT_EQ(join_viewers(selector, map, 300, {}, false).size(), kFirstTierRouterCount);
}

TEST(RouterSelector, SpreadsAReportedAudienceByCores) {
  pb::ClusterMap map = make_router_map(2);
  pb::NodeLoad& load = *map.mutable_nodes(0)->mutable_load();
  load.set_core_count(12);
  pb::ArenaAudience& audience = *load.add_audiences();
  audience.set_arena_id(kArena.value);
  audience.set_viewer_count(5'000);
  RouterSelector selector(1);
  EXPECT_NEAR(join_viewers(selector, map, 100).at("0"), 75, 12);
}

TEST(RouterSelector, ListsOverloadedAndDeadRoutersLast) {
  pb::ClusterMap map = make_router_map(4);
  map.mutable_nodes(0)->set_is_alive(false);
  map.mutable_nodes(1)->mutable_load()->set_viewer_count(9'000);
  map.mutable_nodes(2)->mutable_load()->set_busy_core_count(3.9F);
  RouterSelector selector(1);
  EXPECT_EQ(join_viewers(selector, map, 1'000).at("3"), 1'000);
  EXPECT_EQ(selector.select_routers(map, {}, kArena, true, {}).back(), "0");
}

TEST(RouterSelector, ListsDrainingRoutersAfterOverloadedOnes) {
  pb::ClusterMap map = make_router_map(3);
  map.mutable_nodes(0)->set_is_draining(true);
  map.mutable_nodes(1)->mutable_load()->set_is_overloaded(true);
  EXPECT_THAT(RouterSelector(1).select_routers(map, {}, kArena, true, {}),
              testing::ElementsAre("2", "1", "0"));
}

TEST(RouterSelector, KeepsTheArenasOfAPartitionInItsNeighborhood) {
  pb::ClusterMap map = make_router_map(40);
  for (uint32_t partition_id = 1; partition_id <= 40; ++partition_id) {
    map.add_partitions()->set_partition_id(partition_id);
  }
  const Neighborhoods neighborhoods(map, pb::NODE_ROLE_ROUTER);
  RouterSelector selector(1);
  std::map<std::string, int> counts;
  for (uint64_t serial_number = 1; serial_number <= 500; ++serial_number) {
    const ArenaId arena_id = make_arena_id(PartitionId{7}, serial_number);
    ++counts[selector.select_routers(map, neighborhoods, arena_id, true, {}).front()];
  }
  EXPECT_THAT(counts.size(), AllOf(Ge(4), Le(6)));
}

TEST(PartitionSelector, AvoidsPartitionsWithANearlyFullDisk) {
  pb::ClusterMap map;
  for (uint32_t id = 1; id <= 2; ++id) {
    map.add_nodes()->mutable_description()->set_node_id(id);
    map.add_partitions()->set_partition_id(id);
    map.mutable_partitions()->rbegin()->add_desired_node_ids(id);
  }
  map.mutable_partitions(1)->mutable_load()->set_arena_count(1000);
  const auto select_partition = [&](uint32_t first_percent, uint32_t second_percent) {
    map.mutable_nodes(0)->mutable_load()->set_disk_used_percent(first_percent);
    map.mutable_nodes(1)->mutable_load()->set_disk_used_percent(second_percent);
    return PartitionSelector(1)
        .select_partition(map, [](PartitionId) { return true; })
        .value()
        .value;
  };
  EXPECT_EQ(select_partition(80, 10), 1);
  EXPECT_EQ(select_partition(81, 10), 2);
  EXPECT_EQ(select_partition(95, 85), 2);
  EXPECT_EQ(select_partition(86, 85), 1);
}

TEST(PartitionSelector, FillsLightPartitionsThatHaveALeader) {
  pb::ClusterMap map;
  for (uint32_t partition_id = 1; partition_id <= 4; ++partition_id) {
    map.add_partitions()->set_partition_id(partition_id);
  }
  map.mutable_partitions(0)->mutable_load()->set_commands_per_s(9'000);
  PartitionSelector selector(1);
  std::map<uint32_t, int> counts;
  for (int index = 0; index < 100; ++index) {
    ++counts[selector.select_partition(map, [](PartitionId id) { return id.value != 2; })->value];
  }
  EXPECT_THAT(counts, testing::ElementsAre(Pair(3, 50), Pair(4, 50)));
}

}  // namespace
}  // namespace tickarena
