#include "gateway_fixture.hpp"

namespace tickarena {
namespace {

using GatewayReadiness = GatewayFixture;

// Only the map lists simulators and routers here, and none of them runs.
TEST_F(GatewayReadiness, FailsWithoutSimulatorsWhileTheControllerHasNoLeader) {
  ASSERT_EQ(send_request({.target = "/readyz"}).status, 200);
  sequencer.resign_controller();
  simulation.run_for(30s);
  EXPECT_EQ(send_request({.target = "/readyz"}).status, 503);
}

}  // namespace
}  // namespace tickarena
