#include <gtest/gtest.h>

#include "base/coverage.hpp"
#include "classroom_cluster.hpp"

namespace tickarena {
namespace {

/// The arenas have run for some seconds, and have no stored checkpoint yet.
class Rebuild : public testing::Test {
 protected:
  static constexpr int kArenaCount = 4;

  Rebuild() {
    test_.simulation.run_for(3s);
    set_coverage_observer([this](std::string_view name) { ++event_counts_[std::string(name)]; });
  }
  ~Rebuild() override { set_coverage_observer({}); }

  ClassroomCluster test_{1, {}, kArenaCount};
  std::map<std::string, int> event_counts_;
};

TEST_F(Rebuild, RestartedSimulatorLoadsRecentCheckpointsAndThenMasksTheNextFailure) {
  const ClassroomCluster::Nodes simulators = test_.cluster.select_nodes(NodeRole::kSimulator);
  simulators[0]->machine->kill_process();
  test_.cluster.start_node(*simulators[0]);
  EXPECT_LE(test_.measure_gap_ms(2s), 70);
  EXPECT_EQ(event_counts_["simulator.checkpoint_loaded"], kArenaCount);

  simulators[1]->machine->kill_process();
  EXPECT_LE(test_.measure_gap_ms(1s), 70);
  test_.cluster.find_leader(get_partition_id(test_.arena_ids[0]))->machine->kill_process();
  EXPECT_LE(test_.measure_gap_ms(1s), 120);
  EXPECT_EQ(event_counts_["simulator.rebuild_for_old_hashes"], 0);
}

}  // namespace
}  // namespace tickarena
