#include <gmock/gmock.h>

#include "gateway_fixture.hpp"

namespace tickarena {
namespace {

using Admission = GatewayFixture;

TEST_F(Admission, ForksAndImportsAreRefusedWhileMemoryIsShort) {
  const std::string token = sign_token(Role::kTeacher, std::nullopt, "ada");
  sequencer.load.set_memory_utilization(0.9F);
  sequencer.publish_map();
  simulation.run_for(100ms);
  for (const char* target :
       {"/v1/arenas/10001/fork", "/v1/arenas/10001/experiments/1/fork", "/v1/experiments"}) {
    const ApiResponse response = call_api(token, "POST", target, R"({"name": "Copy"})");
    EXPECT_EQ(response.status, 503) << target;
    EXPECT_THAT(response.raw.body, testing::HasSubstr("of their memory limit")) << target;
  }
}

}  // namespace
}  // namespace tickarena
