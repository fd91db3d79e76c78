#include "base/object_store.hpp"
#include "gateway_fixture.hpp"
#include "net/api_message.hpp"

namespace tickarena {
namespace {

using Exports = GatewayFixture;

TEST_F(Exports, LocalHistoryDoesNotWaitForReadsThatTheStoreFails) {
  const pb::ArenaDescription arena = sequencer.arenas.at(kArena);
  sequencer.answer_request = [&](const pb::ArenaRequest& request) {
    pb::ArenaResponse response;
    response.set_request_id(request.request_id());
    if (!request.has_export_history()) {
      *response.mutable_arena() = arena;
    } else if (request.export_history().first_tick() == 1) {
      response.set_error_code(static_cast<uint32_t>(ErrorCode::kUnavailable));
      response.set_error_message(fmt::format("{}down", kObjectStoreErrorPrefix));
    } else {
      response.set_history("");
    }
    return response;
  };
  const std::string token = sign_token(Role::kAdmin, {}, "root");
  const std::string target = fmt::format("/v1/arenas/{}/history?from_tick=", kArena);
  int failed_count = 0;
  for (int index = 0; index < 6; ++index) {
    http_client.send_request("http://gateway", make_api_request("GET", target + "1", token, {}),
                             60s, [&](const Result<HttpResponse>& response) {
                               failed_count += response.value().status == 503 ? 1 : 0;
                             });
  }
  simulation.run_for(100ms);
  const ApiResponse local = call_api(token, "GET", target + "1000");
  EXPECT_EQ(local.status, 200) << local.raw.body;
  EXPECT_EQ(failed_count, 0);
  simulation.run_for(60s);
  EXPECT_EQ(failed_count, 6);
}

}  // namespace
}  // namespace tickarena
