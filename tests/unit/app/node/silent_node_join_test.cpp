#include <gtest/gtest.h>

#include "classroom_cluster.hpp"

namespace tickarena {
namespace {

class SilentNodeJoin : public testing::TestWithParam<std::tuple<NodeRole, size_t>> {};

TEST_P(SilentNodeJoin, StudentIsLiveWithin350Ms) {
  const auto [role, node_index] = GetParam();
  ClassroomCluster test{1, {.router_count = 3, .gateway_count = 3}, 1};
  // The routers drop the decoded view of the first joins.
  test.simulation.run_for(30s);
  test.cluster.select_nodes(role).at(node_index)->machine->set_paused(true);
  test.simulation.run_for(100ms);

  // Successive joins start at successive gateways.
  for (int join_index = 0; join_index < 3; ++join_index) {
    const Instant started_at = test.simulation.get_time();
    const RecordingStudent& student = test.add_student();
    test.run_until([&] { return student.client.get_view_status() == client::ViewStatus::kLive; });
    EXPECT_LT((test.simulation.get_time() - started_at) / 1ms, 350);
  }
}

INSTANTIATE_TEST_SUITE_P(Roles, SilentNodeJoin,
                         testing::Combine(testing::Values(NodeRole::kGateway, NodeRole::kRouter,
                                                          NodeRole::kSimulator),
                                          testing::Values(0, 1, 2)));

}  // namespace
}  // namespace tickarena
