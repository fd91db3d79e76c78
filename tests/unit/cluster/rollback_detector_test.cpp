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

}  // namespace
}  // namespace tickarena
