#include "gateway_fixture.hpp"

namespace tickarena {
namespace {

using GatewayReadiness = GatewayFixture;

TEST_F(GatewayReadiness, FailsWhileNoControllerConfirmsWhichNodesAreAlive) {
  ASSERT_EQ(send_request({.target = "/readyz"}).status, 200);
  sequencer.resign_controller();
  simulation.run_for(300ms);
  EXPECT_EQ(send_request({.target = "/readyz"}).status, 503);
  sequencer.set_leadership(true);
  simulation.run_for(300ms);
  EXPECT_EQ(send_request({.target = "/readyz"}).status, 200);
}

}  // namespace
}  // namespace tickarena
