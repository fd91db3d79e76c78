#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "classroom_cluster.hpp"
#include "cluster/cluster_health.hpp"
#include "net/http_client.hpp"

namespace tickarena {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using Nodes = ClassroomCluster::Nodes;

class RedundancyReport : public testing::Test {
 protected:
  void SetUp() override {
    test_.simulation.run_for(2s);
    ASSERT_THAT(request_problems(), IsEmpty());
  }

  std::vector<std::string> request_problems() {
    const std::string token = test_.cluster.sign_token(Role::kAdmin, std::nullopt, "admin");
    std::optional<HttpResponse> response;
    http_client_.send_request(
        test_.cluster.get_client_urls(NodeRole::kGateway).front(),
        {"GET", "/v1/cluster/redundancy", {{"Authorization", "Bearer " + token}}}, 20s,
        [&](const Result<HttpResponse>& result) { response = result.value(); });
    test_.run_until([&] { return response.has_value(); });
    return nlohmann::json::parse(response.value().body).at("problems");
  }

  void cut_links(const Nodes& first_nodes, const Nodes& second_nodes) {
    test_.set_blocked(first_nodes, second_nodes);
    test_.set_blocked(second_nodes, first_nodes);
    test_.simulation.run_for(10s);
  }

  void expect_recovery() {
    test_.simulation.run_for(10s);
    EXPECT_THAT(request_problems(), IsEmpty());
  }

  ClassroomCluster test_{1, {}, 1};
  HttpClient& http_client_ = test_.client_machine.emplace<HttpClient>(test_.client_environment);
  Nodes sequencers_ = test_.cluster.select_nodes(NodeRole::kSequencer);
  Nodes simulators_ = test_.cluster.select_nodes(NodeRole::kSimulator);
};

TEST_F(RedundancyReport, ListsANodeThatFrozeJustBeforeTheRequest) {
  for (const dst::SimulatedNode* node :
       {sequencers_[0], sequencers_[1], sequencers_[2], simulators_[0]}) {
    node->machine->set_paused(true);
    EXPECT_THAT(request_problems(),
                Contains(fmt::format("node_id={} is down", node->config.node_id)));
    node->machine->set_paused(false);
    expect_recovery();
  }
}

TEST_F(RedundancyReport, ListsAReplicaThatFellBehindAfterItHadCaughtUp) {
  simulators_[0]->machine->set_compute_delay(3s);
  test_.simulation.run_for(2s);
  EXPECT_THAT(request_problems(), Contains(HasSubstr("1 arenas that lack a replica")));
  simulators_[0]->machine->set_compute_delay({});
  expect_recovery();
}

TEST_F(RedundancyReport, ListsLinksThatDependOnOneRelay) {
  cut_links({simulators_[0], simulators_[1]}, {sequencers_[0], sequencers_[1]});
  EXPECT_THAT(request_problems(), Contains(HasSubstr("has no direct link")));
  test_.simulation.get_network().heal();
  expect_recovery();
}

TEST_F(RedundancyReport, ListsACutBetweenTwoOfThreeSequencers) {
  cut_links({sequencers_[0]}, {sequencers_[1]});
  EXPECT_THAT(request_problems(), testing::Not(IsEmpty()));
}

TEST_F(RedundancyReport, IgnoresACutLinkWithTwoPossibleRelays) {
  cut_links({simulators_[0]}, {sequencers_[0]});
  EXPECT_THAT(request_problems(), IsEmpty());
}

TEST_F(RedundancyReport, ListsAControllerHostThatIsNotInTheMap) {
  pb::ClusterMap map = sequencers_[0]->node->get_cluster().get_map();
  map.mutable_nodes()->DeleteSubrange(2, 1);
  EXPECT_THAT(find_cluster_problems(map), Contains("node_id=3 is down"));
}

}  // namespace
}  // namespace tickarena
