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

std::string format_key_subject(uint64_t fingerprint) {
  return "token-key-" + format_fingerprint(fingerprint);
}

TEST_F(ClusterMapApi, RevokedSubjectsAndDeletedKeysHaveSeparateLimits) {
  const auto exceeds_limit = [&](const std::string& subject) {
    sequencer.publish_map();
    simulation.run_for(100ms);
    return call_api(sign_token(Role::kAdmin, {}, "root"), "POST", "/v1/revocations",
                    fmt::format(R"({{"subject": "{}"}})", subject))
               .status == 429;
  };
  for (uint64_t index = 1; index < 4'096; ++index) {
    sequencer.revoked_subjects.insert({std::to_string(index), format_key_subject(index)});
  }
  EXPECT_FALSE(exceeds_limit("ada"));
  sequencer.revoked_subjects.insert("ada");
  EXPECT_TRUE(exceeds_limit("bob"));
  EXPECT_FALSE(exceeds_limit(format_key_subject(4'096)));
  sequencer.revoked_subjects.insert(format_key_subject(4'096));
  EXPECT_TRUE(exceeds_limit(format_key_subject(4'097)));
}

}  // namespace
}  // namespace tickarena
