#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "classroom_cluster.hpp"

namespace tickarena {
namespace {

/// Saturated simulators, and six sequencers, so that some partitions outlast the controller.
class ControllerOutage : public testing::Test, private ClusterObserver {
 protected:
  ControllerOutage() {
    test_.simulation.run_for(10s);
    for (dst::SimulatedNode* simulator : test_.cluster.select_nodes(NodeRole::kSimulator)) {
      simulator->node->get_cluster().add_observer(*this);
    }
    test_.simulation.run_for(3s);
    EXPECT_FALSE(try_create_arena());
  }

  void stop_controller() {
    const auto sequencers = test_.cluster.select_nodes(NodeRole::kSequencer);
    sequencers[0]->machine->kill_process();
    sequencers[1]->machine->kill_process();
    test_.simulation.run_for(5s);
    EXPECT_EQ(test_.cluster.find_leader(kControllerPartitionId), nullptr);
  }

  void end_load() {
    used_core_count_ = 0;
    test_.simulation.run_for(60s);
  }

  bool try_create_arena() {
    std::optional<Result<ArenaId>> result;
    api_.create_arena(test_.cluster.sign_token(Role::kAdmin, std::nullopt, "admin"), "arena",
                      R"({"kind": "empty"})",
                      [&](Result<ArenaId> response) { result = std::move(response); });
    test_.run_until([&] { return result.has_value(); });
    return result->has_value();
  }

 private:
  void add_load(pb::NodeReport& report) override {
    report.mutable_load()->set_replica_core_count(used_core_count_);
    report.mutable_load()->set_busy_core_count(used_core_count_);
  }

  float used_core_count_ = 100;
  ClassroomCluster test_{1, {.sequencer_count = 6}, 0};
  GatewayApi& api_ = test_.client_machine.emplace<GatewayApi>(
      test_.client_environment, test_.cluster.get_client_urls(NodeRole::kGateway));
};

TEST_F(ControllerOutage, ArenaIsCreatedIfTheLoadEndedBeforeIt) {
  end_load();
  stop_controller();
  EXPECT_TRUE(try_create_arena());
}

/// A known issue: admission uses the loads in the controller's last map.
TEST_F(ControllerOutage, ArenaIsCreatedIfTheLoadEndsDuringIt) {
  stop_controller();
  end_load();
  const bool is_created = try_create_arena();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_created), "is_created");
}

}  // namespace
}  // namespace tickarena
