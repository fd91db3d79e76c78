#include <gtest/gtest.h>

#include <algorithm>

#include "classroom_cluster.hpp"

namespace tickarena {
namespace {

/// The parameter is the time by which the survivor's log is behind.
class AbandonedTicks : public testing::TestWithParam<int> {
 protected:
  /// Leaves the first sequencer behind, then destroys the other two with their disks.
  void lose_majority() {
    test_.set_blocked(lost_nodes_, {&survivor_});
    test_.simulation.run_for(GetParam() * 1ms);
    for (dst::SimulatedNode* node : lost_nodes_) {
      node->machine->cut_power();
      node->machine->get_disk().restore_image({});
    }
    test_.simulation.run_for(8s);
    test_.simulation.get_network().heal();
  }

  void force_recovery() {
    LogHost& log_host = *survivor_.node->find_log_host();
    for (const PartitionStatus& status : log_host.get_statuses()) {
      ASSERT_TRUE(log_host.force_recovery(status.partition_id, /*is_dry_run=*/false));
    }
    for (dst::SimulatedNode* node : lost_nodes_) {
      test_.cluster.start_node(*node);
    }
    test_.simulation.run_for(8s);
  }

  /// Expects one rewind, by a snapshot, and from then on only ticks that the log has.
  void expect_recovered_history(const RecordingStudent& student) {
    SCOPED_TRACE(fmt::format("arena_id={}", student.arena_id));
    EXPECT_EQ(student.client.get_view_status(), client::ViewStatus::kLive);
    const std::vector<client::ViewUpdate> updates = student.updates;
    test_.simulation.run_for(100ms);
    const std::map<Tick, uint64_t> hashes = test_.read_logged_hashes(student.arena_id);
    const auto first =
        std::ranges::upper_bound(updates, LogGeneration{}, {}, &client::ViewUpdate::generation);
    ASSERT_GT(updates.end() - first, kTicksPerSecond);
    EXPECT_TRUE(first->snapshot_reason);
    for (const client::ViewUpdate& update : std::span(first, updates.end())) {
      ASSERT_EQ(update.header.state_hash, hashes.at(update.header.tick));
    }
    const view::FrameHeader& last_old_header = std::prev(first)->header;
    abandoned_view_count_ += last_old_header.state_hash != hashes.at(last_old_header.tick) ? 1 : 0;
  }

  ClassroomCluster test_{1, {}, 4};
  dst::SimulatedNode& survivor_ = test_.cluster.get_nodes()[0];
  ClassroomCluster::Nodes lost_nodes_{&test_.cluster.get_nodes()[1], &test_.cluster.get_nodes()[2]};
  int abandoned_view_count_ = 0;
};

TEST_P(AbandonedTicks, StudentsContinueFromASnapshotOfTheRecoveredLog) {
  lose_majority();
  force_recovery();
  for (const RecordingStudent* student : test_.students) {
    expect_recovered_history(*student);
    EXPECT_GT(student->acknowledgement_times.back(), test_.simulation.get_time() - 100ms);
    EXPECT_EQ(student->client.get_command_session()->get_generation(),
              student->updates.back().generation);
  }
  EXPECT_GT(abandoned_view_count_, 0);
}

INSTANTIATE_TEST_SUITE_P(LagMs, AbandonedTicks, testing::Values(70, 3'000),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace tickarena
