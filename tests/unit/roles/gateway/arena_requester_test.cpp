#include "gateway_fixture.hpp"

namespace tickarena {
namespace {

class RepeatedRequest : public GatewayFixture {
 protected:
  /// Sends a creation whose leader changes before it answers. The next leader is overloaded.
  void send_interrupted_creation() {
    sequencer.is_answering = false;
    http_client.send_request(
        "http://gateway", creation, 20s,
        [this](const Result<HttpResponse>& result) { status = result->status; });
    simulation.run_for(100ms);
    sequencer.is_answering = true;
    sequencer.is_overloaded = true;
    sequencer.set_leadership(true);
    simulation.run_for(1s);
  }

  HttpRequest creation{"POST",
                       "/v1/arenas",
                       {{"Authorization", "Bearer " + sign_token(Role::kAdmin, {}, "admin")}},
                       R"({"name": "New", "scene": {}})"};
  unsigned status = 0;
};

TEST_F(RepeatedRequest, RefusalOfTheOnlyCopyIsFinal) {
  sequencer.is_overloaded = true;
  EXPECT_EQ(send_request(creation).status, 503);
  EXPECT_EQ(sequencer.arena_requests.size(), 1);
}

TEST_F(RepeatedRequest, RefusalOfALaterCopyLeavesTheOutcomeUnknown) {
  send_interrupted_creation();
  simulation.run_for(5s);
  EXPECT_EQ(status, 504);
}

TEST_F(RepeatedRequest, LaterCopyIsRepeatedUntilTheLogDecides) {
  send_interrupted_creation();
  sequencer.is_overloaded = false;
  simulation.run_for(1s);
  EXPECT_EQ(status, 201);
}

}  // namespace
}  // namespace tickarena
