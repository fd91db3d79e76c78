#include <gmock/gmock.h>

#include "classroom_cluster.hpp"
#include "net/http_client.hpp"

namespace tickarena {
namespace {

using testing::HasSubstr;

TEST(NodeRemoval, SequencerThatIsCutFromTheControllerLeaderMustStopFirst) {
  ClassroomCluster test{1, {.sequencer_count = 4}, 1};
  auto& http_client = test.client_machine.emplace<HttpClient>(test.client_environment);
  const std::string token = test.cluster.sign_token(Role::kAdmin, std::nullopt, "admin");
  const auto send_request = [&](const std::string& method, const std::string& path) {
    std::optional<HttpResponse> response;
    http_client.send_request(
        test.cluster.get_client_urls(NodeRole::kGateway).front(),
        {method, path, {{"Authorization", "Bearer " + token}}}, 20s,
        [&](const Result<HttpResponse>& result) { response = result.value(); });
    test.run_until([&] { return response.has_value(); });
    return response.value();
  };
  ASSERT_EQ(send_request("POST", "/v1/nodes/4/drain").status, 200);
  test.simulation.run_for(10s);
  dst::SimulatedNode* sequencer = test.cluster.select_nodes(NodeRole::kSequencer).back();
  dst::SimulatedNode* leader = test.cluster.find_leader(kControllerPartitionId);
  test.set_blocked({sequencer}, {leader});
  test.set_blocked({leader}, {sequencer});
  test.simulation.run_for(5s);
  const std::string drain_status = send_request("GET", "/v1/nodes/4/drain").body;
  ASSERT_THAT(drain_status, HasSubstr(R"("state":"drained")"));
  ASSERT_THAT(drain_status, HasSubstr(R"("is_alive":false)"));

  const HttpResponse refusal = send_request("DELETE", "/v1/nodes/4");
  EXPECT_EQ(refusal.status, 409);
  EXPECT_THAT(refusal.body, HasSubstr("stop it first"));

  sequencer->machine->kill_process();
  test.simulation.run_for(1s);
  EXPECT_EQ(send_request("DELETE", "/v1/nodes/4").status, 204);
  const pb::ClusterMap& map =
      test.cluster.select_nodes(NodeRole::kGateway).front()->node->get_cluster().get_map();
  EXPECT_THAT(map.decommissioned_node_ids(), testing::ElementsAre(4));
  test.simulation.get_network().heal();
  test.cluster.start_all_nodes();
  test.run_until([&] { return map.decommissioned_node_ids().empty(); });
}

TEST(NodeRemoval, GatewayWithAnOutdatedMapDoesNotReportADrainAsCancelled) {
  ClassroomCluster test{1, {.sequencer_count = 4}, 1};
  auto& http_client = test.client_machine.emplace<HttpClient>(test.client_environment);
  const std::string token = test.cluster.sign_token(Role::kAdmin, std::nullopt, "admin");
  const auto send_request = [&](size_t gateway_index, const std::string& method) {
    std::optional<HttpResponse> response;
    http_client.send_request(
        test.cluster.get_client_urls(NodeRole::kGateway).at(gateway_index),
        {method, "/v1/nodes/4/drain", {{"Authorization", "Bearer " + token}}}, 20s,
        [&](const Result<HttpResponse>& result) { response = result.value(); });
    test.run_until([&] { return response.has_value(); });
    return response.value();
  };
  ASSERT_THAT(send_request(1, "GET").body, HasSubstr(R"("state":"in_service")"));
  test.set_blocked(test.cluster.select_nodes(NodeRole::kSequencer),
                   {test.cluster.select_nodes(NodeRole::kGateway).at(1)});
  ASSERT_EQ(send_request(0, "POST").status, 200);
  EXPECT_EQ(send_request(1, "GET").status, 503);

  test.simulation.get_network().heal();
  test.simulation.run_for(10s);
  EXPECT_THAT(send_request(1, "GET").body, HasSubstr(R"("state":"drained")"));
}

}  // namespace
}  // namespace tickarena
