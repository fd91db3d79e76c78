#include "cluster/neighborhood.hpp"

#include <gtest/gtest.h>

#include <set>

#include "proto/cluster.pb.h"

namespace tickarena {
namespace {

constexpr uint32_t kArenasPerPartition = 200;

/// Consecutive node ids share one of three zones.
pb::ClusterMap make_map(uint32_t node_count, uint32_t partition_count) {
  pb::ClusterMap map;
  for (uint32_t index = 0; index < node_count; ++index) {
    pb::NodeDescription& description = *map.add_nodes()->mutable_description();
    description.set_node_id(index + 1);
    description.set_role(pb::NODE_ROLE_ROUTER);
    description.set_zone(std::to_string(index * 3 / node_count));
  }
  for (uint32_t id = 1; id <= partition_count; ++id) {
    pb::PartitionEntry& partition = *map.add_partitions();
    partition.set_partition_id(id);
    partition.mutable_load()->set_arena_count(kArenasPerPartition);
  }
  return map;
}

/// Returns the arenas in whose neighborhood each node is.
std::map<NodeId, std::set<ArenaId>> assign_arenas(const pb::ClusterMap& map) {
  const Neighborhoods neighborhoods(map, pb::NODE_ROLE_ROUTER);
  std::map<NodeId, std::set<ArenaId>> arenas;
  for (const pb::PartitionEntry& partition : map.partitions()) {
    for (uint64_t serial = 1; serial <= partition.load().arena_count(); ++serial) {
      const ArenaId arena_id = make_arena_id({partition.partition_id()}, serial);
      for (const pb::NodeEntry& node : map.nodes()) {
        if (const NodeId node_id{node.description().node_id()};
            neighborhoods.has_node(arena_id, node_id)) {
          arenas[node_id].insert(arena_id);
        }
      }
    }
  }
  return arenas;
}

TEST(Neighborhoods, SmallClusterIsOneNeighborhood) {
  const auto arenas = assign_arenas(make_map(4, 12));
  ASSERT_EQ(arenas.size(), 4);
  for (const auto& [node_id, arena_ids] : arenas) {
    EXPECT_EQ(arena_ids.size(), 12 * kArenasPerPartition);
  }
}

TEST(Neighborhoods, PartitionsPerNodeDoNotGrowWithTheCluster) {
  for (const uint32_t size : {24, 96}) {
    const auto arenas = assign_arenas(make_map(size, size));
    ASSERT_EQ(arenas.size(), size);
    for (const auto& [node_id, arena_ids] : arenas) {
      std::set<PartitionId> partition_ids;
      for (const ArenaId arena_id : arena_ids) {
        partition_ids.insert(get_partition_id(arena_id));
      }
      EXPECT_LE(partition_ids.size(), 5);
      EXPECT_NEAR(arena_ids.size(), 4 * kArenasPerPartition, 60);
    }
  }
}

TEST(Neighborhoods, EveryArenaHasNodesInAllZones) {
  const pb::ClusterMap map = make_map(24, 48);
  std::map<ArenaId, std::set<std::string>> zones;
  for (const auto& [node_id, arena_ids] : assign_arenas(map)) {
    for (const ArenaId arena_id : arena_ids) {
      zones[arena_id].insert(map.nodes(static_cast<int>(node_id.value) - 1).description().zone());
    }
  }
  ASSERT_EQ(zones.size(), 48 * kArenasPerPartition);
  for (const auto& [arena_id, arena_zones] : zones) {
    EXPECT_EQ(arena_zones.size(), 3);
  }
}

TEST(Neighborhoods, EmptyNewPartitionsLeaveNoNodeIdle) {
  pb::ClusterMap map = make_map(24, 24);
  for (int index = 12; index < 24; ++index) {
    map.mutable_partitions(index)->clear_load();
  }
  EXPECT_EQ(assign_arenas(map).size(), 24);
}

}  // namespace
}  // namespace tickarena
