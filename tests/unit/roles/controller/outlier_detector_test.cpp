#include "roles/controller/outlier_detector.hpp"

#include <gtest/gtest.h>

#include "cluster/eviction.hpp"

namespace tickarena {
namespace {

/// Three sequencers that share the cores of one virtual machine.
class SharedCoreOutliers : public testing::Test {
 protected:
  static constexpr uint32_t kNodeCount = 3;
  static constexpr Duration kReportInterval = 500ms;
  /// Of a node that runs for 15 of every 50 ms.
  static constexpr float kSlowShare = 0.44F;
  static constexpr float kStolenShare = 0.2F;

  SharedCoreOutliers() {
    for (uint32_t node_id = 1; node_id <= kNodeCount; ++node_id) {
      pb::NodeEntry& node = *map_.add_nodes();
      node.mutable_description()->set_node_id(node_id);
      node.mutable_description()->set_role(pb::NODE_ROLE_SEQUENCER);
      node.mutable_load()->set_cpu_set_id(1);
      node.set_is_alive(true);
    }
  }

  void send_report(uint32_t node_id, float stall_share, float suspension_share,
                   float stolen_share = kStolenShare) {
    pb::HealthReport report;
    report.set_stall_share(stall_share);
    report.set_suspension_share(suspension_share);
    report.set_stolen_share(stolen_share);
    detector_.record_report({node_id}, report, now_);
  }

  /// Advances the time by `duration`, and returns the number of nodes that are evicted then.
  size_t count_evictions_after(Duration duration) {
    now_ += duration;
    while (detector_.get_deadline() <= now_) {
      detector_.update_evictions(map_, detector_.get_deadline());
    }
    size_t evicted_count = 0;
    for (pb::NodeEntry node : map_.nodes()) {
      detector_.write_eviction(node);
      evicted_count += is_evicted(&node) ? 1 : 0;
    }
    return evicted_count;
  }

 private:
  pb::ClusterMap map_;
  OutlierDetector detector_;
  Instant now_{1h};
};

TEST_F(SharedCoreOutliers, FirstReportEvictsWithoutStolenTime) {
  send_report(1, kSlowShare, kSlowShare, 0);
  EXPECT_EQ(count_evictions_after(100ms), 1);
}

TEST_F(SharedCoreOutliers, SustainedSuspensionEvictsDespiteStolenTime) {
  send_report(1, kSlowShare, kSlowShare);
  EXPECT_EQ(count_evictions_after(kReportInterval), 0);
  for (int index = 0; index < 30; ++index) {
    send_report(1, kSlowShare, kSlowShare);
    ASSERT_EQ(count_evictions_after(kReportInterval), 1) << "index=" << index;
  }
}

TEST_F(SharedCoreOutliers, SeparateBurstsOfStolenTimeEvictNoNode) {
  for (int index = 0; index < 3; ++index) {
    send_report(1, 0.3F, 0.3F);
    EXPECT_EQ(count_evictions_after(200ms), 0);
    send_report(1, kSlowShare, kSlowShare);
    EXPECT_EQ(count_evictions_after(kReportInterval), 0);
    send_report(1, 0.1F, 0.1F);
    EXPECT_EQ(count_evictions_after(kReportInterval), 0);
  }
}

TEST_F(SharedCoreOutliers, SustainedStolenTimeOfAllNodesEvictsNoNode) {
  for (int index = 0; index < 10; ++index) {
    for (uint32_t node_id = 1; node_id <= kNodeCount; ++node_id) {
      const float share = node_id == 1 ? kSlowShare : 0.2F;
      send_report(node_id, share, share);
    }
    EXPECT_EQ(count_evictions_after(kReportInterval), 0);
  }
}

TEST_F(SharedCoreOutliers, SustainedRunQueueWaitsEvictNoNode) {
  for (int index = 0; index < 10; ++index) {
    send_report(1, kSlowShare, 0.1F, 0);
    EXPECT_EQ(count_evictions_after(kReportInterval), 0);
  }
}

}  // namespace
}  // namespace tickarena
