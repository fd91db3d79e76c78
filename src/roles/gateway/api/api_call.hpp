#pragma once

#include <functional>
#include <memory>

#include "base/environment.hpp"
#include "cluster/auth/token.hpp"
#include "net/http_message.hpp"
#include "proto/arena.pb.h"
#include "roles/gateway/jobs/replay_jobs.hpp"

namespace tickarena {

/// A request that HttpApi has authorized. Its endpoint either returns an error or responds, now or
/// later.
struct ApiCall {
  using Responder = std::function<void(Result<HttpResponse> response)>;

  TokenClaims claims;
  /// These two are set unless the route's scope is kAccount.
  ArenaId arena_id;
  pb::ArenaDescription arena;
  /// The experiment, link or other item that the path names, if `has_item`.
  uint64_t item_id = 0;
  bool has_item = false;
  /// Of the caller; 0 for a spectator.
  ClientNetworkId student_network_id;
  HttpRequest request;
  Responder respond;

  void hold_until_response(UsageLease lease) {
    respond = [lease = std::move(lease),
               respond = std::move(respond)](Result<HttpResponse> response) mutable {
      lease.reset();
      respond(std::move(response));
    };
  }
};

using CallPointer = std::shared_ptr<ApiCall>;

[[nodiscard]] inline tl::unexpected<Error> make_no_partition_error() {
  return make_error(ErrorCode::kUnavailable, "the gateway knows no partition yet");
}

/// Returns 96 random bits as text.
[[nodiscard]] inline std::string generate_identifier(Environment& environment) {
  const uint64_t high_bits = environment.generate_random();
  return fmt::format("{:016x}{:08x}", high_bits,
                     static_cast<uint32_t>(environment.generate_random()));
}

/// Returns a request for the world after `tick` of the call's arena. A read ends with its client; a
/// change continues, so that a repetition finds it done.
[[nodiscard]] inline ReplayRequest make_replay_request(const ApiCall& call, Tick tick) {
  return {.source = {call.arena_id},
          .tick = tick,
          .poll_client = call.request.method != "POST" ? call.request.poll_client : nullptr};
}

/// Returns a request that has the effect of `change` once, however often it is sent.
[[nodiscard]] inline pb::ArenaRequest make_access_request(Environment& environment,
                                                          const ApiCall& call,
                                                          pb::AccessChange change) {
  change.set_idempotency_key(generate_identifier(environment));
  change.set_base_revision(call.arena.revision());
  change.set_base_tick(call.arena.committed_tick());
  pb::ArenaRequest request;
  request.mutable_change_access()->set_arena_id(call.arena_id.value);
  *request.mutable_change_access()->mutable_change() = std::move(change);
  return request;
}

}  // namespace tickarena
