#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "classroom_cluster.hpp"

namespace tickarena {
namespace {

constexpr Duration kTimeout = RevocationObserver::kIsolationTimeout;

class Isolation : public testing::Test {
 protected:
  /// Counts the gateways and routers that accept an admin's token. The others must be unavailable.
  size_t count_accepting_nodes() {
    return std::ranges::count_if(test_.cluster.get_nodes(), [&](const dst::SimulatedNode& node) {
      if (!serves_clients(node.config.role)) {
        return false;
      }
      const Result<TokenClaims> claims = node.node->find_token_authority()->verify_token(
          test_.cluster.sign_token(Role::kAdmin, std::nullopt, "admin"), {});
      EXPECT_TRUE(claims || claims.error().code == ErrorCode::kUnavailable);
      return claims.has_value();
    });
  }

  ClassroomCluster test_{1, {}, 1};
  ClassroomCluster::Nodes sequencers_ = test_.cluster.select_nodes(NodeRole::kSequencer);
};

TEST_F(Isolation, FrozenSequencersSuspendAccessAndClientsResumeByThemselves) {
  for (const dst::SimulatedNode* sequencer : sequencers_) {
    sequencer->machine->set_paused(true);
  }
  test_.simulation.run_for(kTimeout - 1s);
  EXPECT_EQ(count_accepting_nodes(), 4);
  test_.simulation.run_for(4s);
  EXPECT_EQ(count_accepting_nodes(), 0);
  test_.simulation.run_for(5min);
  for (const RecordingStudent* student : test_.students) {
    EXPECT_EQ(student->client.get_view_status(), client::ViewStatus::kStale);
  }
  for (const dst::SimulatedNode* sequencer : sequencers_) {
    sequencer->machine->set_paused(false);
  }
  test_.run_until([&] { return test_.are_all_students_live(); }, 10s);
  test_.simulation.run_for(3s);
  EXPECT_EQ(count_accepting_nodes(), 4);
  EXPECT_LT(test_.measure_gap_ms(1s), 250);
}

TEST_F(Isolation, ControllerOutageSuspendsNothingAndOneSequencerEndsASuspension) {
  sequencers_[0]->machine->kill_process();
  sequencers_[1]->machine->kill_process();
  test_.simulation.run_for(2 * kTimeout);
  EXPECT_EQ(count_accepting_nodes(), 4);
  sequencers_[2]->machine->kill_process();
  test_.simulation.run_for(kTimeout + 1s);
  EXPECT_EQ(count_accepting_nodes(), 0);
  test_.cluster.start_node(*sequencers_[2]);
  test_.simulation.run_for(5s);
  EXPECT_EQ(count_accepting_nodes(), 4);
}

TEST_F(Isolation, PauseBelowTheTimeoutDoesNotRestartIt) {
  const ClassroomCluster::Nodes gateways = test_.cluster.select_nodes(NodeRole::kGateway);
  for (const dst::SimulatedNode* gateway : gateways) {
    gateway->machine->set_paused(true);
  }
  // Maps from before the cut wait in the socket buffers.
  test_.simulation.run_for(1s);
  test_.set_blocked(sequencers_, {gateways[0]});
  test_.set_blocked({gateways[0]}, sequencers_);
  test_.simulation.run_for(kTimeout - 10s);
  for (const dst::SimulatedNode* gateway : gateways) {
    gateway->machine->set_paused(false);
  }
  test_.simulation.run_for(5s);
  EXPECT_EQ(count_accepting_nodes(), 4);
  test_.simulation.run_for(7s);
  EXPECT_EQ(count_accepting_nodes(), 3);
}

TEST_F(Isolation, GatewayThatIsCutFromRunningSequencersAdvisesNoForcedRecovery) {
  dst::SimulatedNode* gateway = test_.cluster.select_nodes(NodeRole::kGateway).front();
  test_.set_blocked(sequencers_, {gateway});
  test_.simulation.run_for(5s);
  const std::string problems =
      test_
          .send_request(*gateway, test_.cluster.sign_token(Role::kAdmin, std::nullopt, "admin"),
                        {"GET", "/v1/cluster/redundancy"})
          .body;
  EXPECT_THAT(problems, testing::HasSubstr("sequencers [1, 2, 3] are unreachable"));
  EXPECT_THAT(problems, testing::Not(testing::HasSubstr("force-recovery")));
}

}  // namespace
}  // namespace tickarena
