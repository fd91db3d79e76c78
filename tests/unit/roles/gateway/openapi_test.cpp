#include <set>

#include "gateway_fixture.hpp"
#include "roles/gateway/api/http_routes.hpp"

namespace tickarena {
namespace {

using OpenApiTest = GatewayFixture;

TEST_F(OpenApiTest, DescribesExactlyTheRouteTable) {
  const nlohmann::json document = send_request({.target = "/v1/openapi.json"}).json;
  std::set<std::string> described;
  for (const auto& path : document.at("paths").items()) {
    for (const auto& operation : path.value().items()) {
      std::string method = operation.key();
      std::ranges::transform(method, method.begin(),
                             [](char letter) { return letter - 'a' + 'A'; });
      // Only the endpoints that need no token override `security`, and they are not in the table.
      if (!operation.value().contains("security")) {
        described.insert(fmt::format("{} {}", method, path.key()));
      }
    }
  }
  std::set<std::string> routed;
  for (const ApiRoute& route : get_api_routes()) {
    routed.insert(fmt::format("{} {}", route.method, route.path));
  }
  EXPECT_EQ(described, routed);
}

}  // namespace
}  // namespace tickarena
