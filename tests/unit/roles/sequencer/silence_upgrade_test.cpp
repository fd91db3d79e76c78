#include <gtest/gtest.h>

#include "sequencer_fixture.hpp"

namespace tickarena {
namespace {

/// The arena has engine version 4, and all nodes support version 5.
class SilenceAfterUpgrade : public SequencerFixture {
 protected:
  void SetUp() override {
    release = {.formats = {kFirstFormats}};
    start_cluster();
    release = {};
    for (const auto& [node_id, cluster] : clusters) {
      get_machine(node_id).kill_process();
      start_node(node_id);
    }
    ASSERT_EQ(inspect_arena().engine_version(), 4);
    simulation.run_for(log_options.transfer_delay + 3s);
  }

  void finalize_upgrade() {
    for (const auto& [node_id, cluster] : clusters) {
      ASSERT_EQ(cluster->get_version(), kFirstClusterVersion);
    }
    for (const auto& [node_id, cluster] : clusters) {
      cluster->raise_version(kSecondClusterVersion);
    }
    simulation.run_for(1s);
  }
};

TEST_F(SilenceAfterUpgrade, IsReportedForTheStudentWhoWakesTheArena) {
  finalize_upgrade();
  EXPECT_TRUE(open_session({}).opened.value().needs_silence_changes());
}

TEST_F(SilenceAfterUpgrade, IsReportedForAStudentWhoIsConnectedDuringTheFinalization) {
  const FakeGateway::Handle& handle = open_session({});
  finalize_upgrade();
  ASSERT_EQ(inspect_arena().engine_version(), 5);
  EXPECT_TRUE(handle.opened.value().needs_silence_changes());
}

}  // namespace
}  // namespace tickarena
