#include <gtest/gtest.h>

#include <algorithm>

#include "classroom_cluster.hpp"

namespace tickarena {
namespace {

constexpr uint32_t kSequencerCount = 9;
constexpr uint32_t kPartitionCount = 4 * kSequencerCount;

dst::ClusterShape make_shape() {
  return {.partition_count_min = kPartitionCount, .router_count = 1, .gateway_count = 1};
}

/// Three sequencers with the partitions of nine.
class Growth : public testing::Test {
 protected:
  ClassroomCluster::Nodes get_sequencers() {
    return test_.cluster.select_nodes(NodeRole::kSequencer);
  }

  uint32_t count_led_partitions(const dst::SimulatedNode* node) {
    uint32_t count = 0;
    for (uint32_t id = 1; id <= kPartitionCount; ++id) {
      count += test_.cluster.find_leader({id}) == node ? 1 : 0;
    }
    return count;
  }

  void wait_until(const std::function<bool()>& condition) {
    for (int second_count = 0; second_count < 300 && !condition(); ++second_count) {
      test_.simulation.run_for(1s);
    }
    ASSERT_TRUE(condition());
  }

  /// Kills `count` random sequencers in turn, each for a moment.
  void restart_sequencers(int count) {
    Random& random = test_.simulation.get_random();
    for (int index = 0; index < count; ++index) {
      test_.simulation.run_for(random.draw_duration(1s, 4s));
      dst::SimulatedNode& node = *get_sequencers()[random.draw_below(kSequencerCount)];
      node.machine->kill_process();
      test_.simulation.run_for(random.draw_duration(0s, 1s));
      test_.cluster.start_node(node);
    }
  }

  void drain_node(const dst::SimulatedNode& node) {
    std::optional<Result<void>> result;
    test_.cluster.select_nodes(NodeRole::kGateway)[0]->node->get_cluster().send_node_request(
        node.config.node_id, pb::NODE_ACTION_DRAIN,
        [&](Result<void> response) { result = std::move(response); });
    test_.run_until([&] { return result.has_value(); });
    EXPECT_TRUE(*result) << result->error().message;
  }

  ClassroomCluster test_{1, make_shape(), 5};
};

TEST_F(Growth, ExistingPartitionsSpreadAndReturnThroughKills) {
  for (uint32_t count = 3; count < kSequencerCount; ++count) {
    test_.cluster.add_node(NodeRole::kSequencer);
  }
  restart_sequencers(10);
  wait_until([&] {
    return std::ranges::all_of(get_sequencers(), [&](const dst::SimulatedNode* node) {
      return count_led_partitions(node) >= 3 && count_led_partitions(node) <= 5;
    });
  });
  EXPECT_EQ(
      get_sequencers()[0]->node->get_cluster().get_map().partitions().rbegin()->partition_id(),
      kPartitionCount);

  for (uint32_t index = 3; index < kSequencerCount; ++index) {
    drain_node(*get_sequencers()[index]);
  }
  restart_sequencers(3);
  wait_until([&] {
    return std::ranges::all_of(get_sequencers(), [](const dst::SimulatedNode* node) {
      return node->node->get_cluster().get_load().member_count() ==
             (node->config.node_id <= NodeId{3} ? kPartitionCount : 0);
    });
  });
  test_.simulation.run_for(2s);
  EXPECT_TRUE(test_.are_all_students_live());
  for (const RecordingStudent* student : test_.students) {
    EXPECT_GT(student->acknowledgement_times.back(), test_.simulation.get_time() - 1s);
    const std::map<Tick, uint64_t> hashes = test_.read_logged_hashes(student->arena_id);
    for (const client::ViewUpdate& update : student->updates) {
      if (update.header.tick <= hashes.rbegin()->first) {
        ASSERT_EQ(update.header.state_hash, hashes.at(update.header.tick));
      }
    }
  }
}

}  // namespace
}  // namespace tickarena
