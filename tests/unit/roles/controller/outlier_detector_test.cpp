#include "roles/controller/outlier_detector.hpp"

#include <gmock/gmock.h>

#include <functional>

#include "base/random.hpp"
#include "base/release.hpp"
#include "cluster/eviction.hpp"

namespace tickarena {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::IsSupersetOf;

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

/// Nodes of one role, each on a virtual machine of its own.
class SeparateHostOutliers : public testing::Test {
 protected:
  using StallShares = std::function<float(uint32_t node_id)>;
  static constexpr Duration kReportInterval = 100ms;
  static constexpr float kSlowShare = 0.44F;

  void add_nodes(pb::NodeRole role, uint32_t node_count) {
    map.set_cluster_version(kSecondClusterVersion);
    for (uint32_t node_id = 1; node_id <= node_count; ++node_id) {
      pb::NodeEntry& node = *map.add_nodes();
      node.mutable_description()->set_node_id(node_id);
      node.mutable_description()->set_role(role);
      node.mutable_load()->set_core_count(4);
      node.set_is_alive(true);
    }
  }

  void report_for(Duration duration, const StallShares& get_share) {
    for (const Instant end_time = now + duration; now < end_time;) {
      for (const pb::NodeEntry& node : map.nodes()) {
        pb::HealthReport report;
        report.set_stall_share(get_share(node.description().node_id()));
        report.set_suspension_share(report.stall_share());
        detector.record_report({node.description().node_id()}, report, now);
      }
      now += kReportInterval;
      while (detector.get_deadline() <= now) {
        detector.update_evictions(map, detector.get_deadline());
      }
      for (pb::NodeEntry& node : *map.mutable_nodes()) {
        const pb::NodeEntry previous = node;
        node.clear_eviction();
        detector.write_eviction(node);
        eviction_count += is_evicted(&node) && !is_evicted(&previous) ? 1 : 0;
        noise_change_count += is_noisy(&node) != is_noisy(&previous) ? 1 : 0;
      }
    }
  }

  void report_slow_node(Duration duration, uint32_t slow_id) {
    report_for(duration, [&](uint32_t node_id) { return node_id == slow_id ? kSlowShare : 0; });
  }

  std::vector<uint32_t> select_ids(bool (*predicate)(const pb::NodeEntry*)) const {
    std::vector<uint32_t> node_ids;
    for (const pb::NodeEntry& node : map.nodes()) {
      if (predicate(&node)) {
        node_ids.push_back(node.description().node_id());
      }
    }
    return node_ids;
  }

  pb::ClusterMap map;
  OutlierDetector detector;
  Instant now{1h};
  int eviction_count = 0;
  int noise_change_count = 0;
};

TEST_F(SeparateHostOutliers, AfterTwoBurstsOnlyLastingStallsEvict) {
  add_nodes(pb::NODE_ROLE_ROUTER, 12);
  for (uint32_t node_id = 1; node_id <= 11; ++node_id) {
    report_slow_node(1s, node_id);
    report_slow_node(9s, 0);
  }
  EXPECT_EQ(eviction_count, 2);
  report_slow_node(2200ms, 12);
  EXPECT_THAT(select_ids(is_evicted), ElementsAre(12));
}

TEST_F(SeparateHostOutliers, FurtherOutlierDoesNotShortenAnEviction) {
  add_nodes(pb::NODE_ROLE_SEQUENCER, 3);
  report_slow_node(3s, 1);
  report_slow_node(4s, 2);
  EXPECT_THAT(select_ids(is_evicted), ElementsAre(1));
  report_slow_node(2s, 2);
  EXPECT_THAT(select_ids(is_evicted), ElementsAre(2));
}

TEST_F(SeparateHostOutliers, LastingOutlierDoesNotWaitForTheBackoffOfARecoveredNode) {
  add_nodes(pb::NODE_ROLE_SEQUENCER, 3);
  for (const Duration return_delay : {5s, 10s, 20s, 40s}) {
    report_slow_node(3s, 1);
    report_slow_node(return_delay + 1s, 0);
  }
  report_slow_node(3s, 1);
  report_slow_node(10s, 0);
  report_slow_node(1s, 2);
  EXPECT_THAT(select_ids(is_evicted), ElementsAre(1));
  report_slow_node(2s, 2);
  EXPECT_THAT(select_ids(is_evicted), ElementsAre(2));
}

TEST_F(SeparateHostOutliers, TwoNodesThatStallUnlessEvictedDisplaceEachOtherEverMoreRarely) {
  add_nodes(pb::NODE_ROLE_SEQUENCER, 3);
  const StallShares get_share = [&](uint32_t node_id) {
    const uint32_t slow_id = is_evicted(&map.nodes(0)) ? 2 : 1;
    return node_id == slow_id ? kSlowShare : 0;
  };
  report_for(10min, get_share);
  eviction_count = 0;
  report_for(10min, get_share);
  EXPECT_LE(eviction_count, 5);
}

TEST_F(SeparateHostOutliers, UnevenRandomStallsSettleWithTheNoisiestNodesMarked) {
  add_nodes(pb::NODE_ROLE_SEQUENCER, 25);
  Random random(1);
  std::map<uint32_t, Instant> burst_end_times;
  // Node n has a burst of 0.5 s every 5n seconds on average.
  const StallShares get_share = [&](uint32_t node_id) {
    if (random.draw_below(uint64_t{50} * node_id) == 0) {
      burst_end_times[node_id] = now + 500ms;
    }
    return now < burst_end_times[node_id] ? kSlowShare : 0.1F / static_cast<float>(node_id);
  };
  report_for(3min, get_share);
  eviction_count = noise_change_count = 0;
  report_for(20min, get_share);
  EXPECT_EQ(eviction_count, 0);
  EXPECT_LE(noise_change_count, 4);
  EXPECT_THAT(select_ids(is_noisy), IsSupersetOf({1, 2, 3, 4, 5, 6}));
  EXPECT_LE(select_ids(is_noisy).size(), 8);

  const std::vector<uint32_t> noisy_ids = select_ids(is_noisy);
  detector = {};
  detector.adopt_evictions(map, now);
  report_for(1s, [](uint32_t /*node_id*/) { return 0; });
  EXPECT_EQ(select_ids(is_noisy), noisy_ids);
  report_for(13min, [](uint32_t /*node_id*/) { return 0; });
  EXPECT_THAT(select_ids(is_noisy), IsEmpty());
}

TEST_F(SeparateHostOutliers, MuchNoisierNodeReplacesAMarkedOne) {
  add_nodes(pb::NODE_ROLE_SEQUENCER, 5);
  float second_share = 0;
  const StallShares get_share = [&](uint32_t node_id) {
    return node_id == 1 ? 0.05F : (node_id == 2 ? second_share : 0);
  };
  for (const float share : {0.0F, 0.1F, 0.25F}) {
    second_share = share;
    report_for(3min, get_share);
    EXPECT_THAT(select_ids(is_noisy), ElementsAre(share < 0.2F ? 1 : 2)) << "share=" << share;
  }
}

TEST_F(SeparateHostOutliers, NodeThatSharesCoresWithItsPeersNeedsMoreStallsToBeMarked) {
  add_nodes(pb::NODE_ROLE_SEQUENCER, 3);
  for (pb::NodeEntry& node : *map.mutable_nodes()) {
    node.mutable_load()->set_cpu_set_id(1);
  }
  for (const float share : {0.05F, 0.15F}) {
    report_for(3min, [&](uint32_t node_id) { return node_id == 1 ? share : 0; });
    EXPECT_EQ(select_ids(is_noisy).size(), share > 0.1F ? 1 : 0) << "share=" << share;
  }
}

TEST_F(SeparateHostOutliers, SaturatedSequencerEndsThePreferenceForQuietLeaders) {
  add_nodes(pb::NODE_ROLE_SEQUENCER, 3);
  const StallShares get_share = [](uint32_t node_id) { return node_id == 1 ? 0.1F : 0; };
  report_for(1min, get_share);
  EXPECT_THAT(select_ids(is_noisy), ElementsAre(1));
  for (const float utilization : {0.7F, 0.3F}) {
    map.mutable_nodes(1)->mutable_load()->set_main_loop_utilization(utilization);
    report_for(1min, get_share);
    EXPECT_THAT(select_ids(is_noisy), IsEmpty());
  }
}

}  // namespace
}  // namespace tickarena
