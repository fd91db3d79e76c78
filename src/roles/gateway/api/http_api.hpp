#pragma once

#include "roles/gateway/api/endpoints.hpp"
#include "roles/gateway/api/http_routes.hpp"

namespace tickarena {

/// Authorizes the requests under /v1 (docs/http-api.md) and passes them to their endpoints. The
/// route table states who may call each one, and no endpoint runs before that is checked.
class HttpApi {
 public:
  HttpApi(Environment& environment, PeerNetwork& network, ClusterClient& cluster,
          const TokenAuthority& authority);

  /// Authorizes `request` from its header, so that only a permitted caller can upload a scene.
  [[nodiscard]] Result<size_t> get_body_limit(const HttpRequest& request) const;
  /// Calls `respond` once, now or later.
  void handle_request(HttpRequest request, ApiCall::Responder respond);

 private:
  struct Call : ApiCall {
    const ApiRoute* route = nullptr;
  };

  /// Finds the route and checks everything but ownership, which only the leader knows.
  [[nodiscard]] Result<Call> authorize_request(const HttpRequest& request) const;
  void load_arena(const std::shared_ptr<Call>& call);
  void run_endpoint(const std::shared_ptr<Call>& call);

  Environment& environment_;
  ClusterClient& cluster_;
  const TokenAuthority& authority_;
  Endpoints endpoints_;
};

}  // namespace tickarena
