#include <gtest/gtest-spi.h>

#include "gateway_fixture.hpp"

namespace tickarena {
namespace {

using GatewayReadiness = GatewayFixture;

// Expected to fail: only the map lists simulators and routers here, and none of them runs.
TEST_F(GatewayReadiness, FailsWithoutSimulatorsWhileTheControllerHasNoLeader) {
  ASSERT_EQ(send_request({.target = "/readyz"}).status, 200);
  sequencer.resign_controller();
  simulation.run_for(30s);
  const auto status = send_request({.target = "/readyz"}).status;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, 503), "200");
}

}  // namespace
}  // namespace tickarena
