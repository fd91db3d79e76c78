#pragma once

#include "dst/harness.hpp"

namespace tickarena::dst {

/// Calls the HTTP API with an admin token, from a machine that no fault affects.
class AdminClient {
 public:
  AdminClient(Harness& harness, const std::string& host);
  /// Uses only `gateway_urls`, with a token of `subject` and `role`.
  AdminClient(Harness& harness, const std::string& host, std::vector<std::string> gateway_urls,
              const std::string& subject, Role role = Role::kAdmin);

  /// Sends one request to a random gateway. `callback` gets the body of a 2xx response.
  void send_request(const std::string& method, const std::string& target, Bytes body,
                    GatewayApi::Callback<Bytes> callback);
  /// Advances the harness, and repeats the request while it fails with a retryable error, for up to
  /// kProgressTimeout.
  Result<Bytes> call_api(const std::string& method, const std::string& target,
                         const Bytes& body = {});

  // These repeat their requests as call_api() does.
  Result<ArenaId> create_arena(const std::string& scene);
  /// The arena starts with the oldest engine version, and changes to the newest when it wakes.
  Result<ArenaId> create_old_engine_arena(const std::string& scene);
  Result<JoinResponse> join_arena(const std::string& token);
  Result<History> export_history(ArenaId arena_id);

 private:
  template <typename Value>
  Result<Value> repeat_request(
      const std::function<void(GatewayApi::Callback<Value>)>& send_attempt);

  Harness& harness_;
  SimulatedMachine& machine_;
  Environment& environment_;
  std::vector<std::string> gateway_urls_;
  std::string token_;
  HttpClient& http_client_;
  GatewayApi& api_;
};

}  // namespace tickarena::dst
