#include "gateway_fixture.hpp"

namespace tickarena {
namespace {

using ClusterMapApi = GatewayFixture;

TEST_F(ClusterMapApi, PartitionWithoutLeaderListsTheMembersThatHoldItsLog) {
  for (const uint32_t node_id : {1, 7, 8}) {
    sequencer.first_partition.mutable_load()->add_member_node_ids(node_id);
  }
  sequencer.first_partition.add_desired_node_ids(1);
  sequencer.publish_map();
  sequencer.set_leadership(false);
  simulation.run_for(100ms);
  const ApiResponse response = call_api(sign_token(Role::kAdmin, {}, "root"), "GET", "/v1/cluster");
  EXPECT_EQ(response.json.at("partitions").at(1).at("member_node_ids").dump(), "[1,7,8]");
}

TEST_F(ClusterMapApi, ListsWaitForTheControllersConfirmation) {
  sequencer.is_controller_answering = false;
  const std::string token = sign_token(Role::kAdmin, {}, "root");
  for (const char* target : {"/v1/arenas", "/v1/revocations?is_confirmed=true"}) {
    EXPECT_EQ(call_api(token, "GET", target).status, 503);
  }
}

}  // namespace
}  // namespace tickarena
