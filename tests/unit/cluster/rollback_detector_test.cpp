#include "cluster/rollback_detector.hpp"

#include <gtest/gtest.h>

namespace tickarena {
namespace {

class RollbackDetectorTest : public testing::Test {
 protected:
  bool add_leader(uint64_t term, Duration process_start_time, Duration now,
                  PartitionId partition_id = {1}) {
    return detector.add_leader(partition_id, {term}, Instant{} + process_start_time,
                               Instant{} + now);
  }

  RollbackDetector detector;
};

TEST_F(RollbackDetectorTest, RepeatedOrDeposedLeaderIsNoRollback) {
  EXPECT_FALSE(add_leader(5, 1s, 10s));
  EXPECT_FALSE(add_leader(5, 1s, 20s));
  EXPECT_FALSE(add_leader(4, 9s, 30s));
  EXPECT_FALSE(add_leader(6, 35s, 40s));
}

TEST_F(RollbackDetectorTest, LaterProcessWithAnEqualOrLowerTermIsReportedOnce) {
  EXPECT_FALSE(add_leader(5, 1s, 10s));
  EXPECT_FALSE(add_leader(5, 1s, 10s, {2}));
  EXPECT_TRUE(add_leader(5, 15s, 20s));
  EXPECT_FALSE(add_leader(5, 15s, 21s));
  EXPECT_FALSE(add_leader(3, 15s, 21s, {2}));
  EXPECT_TRUE(add_leader(4, 25s, 30s));
}

TEST_F(RollbackDetectorTest, LeaderOfAnAbandonedGenerationIsNoRollback) {
  EXPECT_FALSE(add_leader(uint64_t{1} << kGenerationShift, 1s, 10s));
  EXPECT_FALSE(add_leader(5, 15s, 20s));
}

TEST_F(RollbackDetectorTest, MapWithoutAPlanIsARollbackOnceAMajorityIsHealthy) {
  pb::ClusterMap map;
  pb::PartitionEntry& partition = *map.add_partitions();
  partition.mutable_recovery_plan()->set_generation(7);
  for (const uint32_t node_id : {1, 2, 3}) {
    partition.add_desired_node_ids(node_id);
    pb::NodeEntry& node = *map.add_nodes();
    node.mutable_description()->set_node_id(node_id);
    node.set_is_alive(node_id != 3);
  }
  EXPECT_FALSE(detector.add_map(map));
  partition.clear_recovery_plan();
  map.mutable_nodes(1)->mutable_load()->set_is_degraded(true);
  EXPECT_FALSE(detector.add_map(map));
  map.mutable_nodes(1)->clear_load();
  EXPECT_TRUE(detector.add_map(map));
  EXPECT_FALSE(detector.add_map(map));
}

}  // namespace
}  // namespace tickarena
