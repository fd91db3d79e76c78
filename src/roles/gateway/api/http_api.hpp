#pragma once

#include "net/http_server.hpp"
#include "roles/gateway/api/endpoints.hpp"
#include "roles/gateway/api/http_routes.hpp"

namespace tickarena {

/// Authorizes the requests under /v1 (docs/http-api.md) and passes them to their endpoints. The
/// route table states who may call each one, and no endpoint runs before that is checked.
class HttpApi {
 public:
  HttpApi(Environment& environment, PeerNetwork& network, ClusterClient& cluster,
          const TokenAuthority& authority, size_t connection_count_max, OwnerQuotas quotas);

  /// Authorizes `request` from its header, so that only a permitted caller can upload a scene.
  [[nodiscard]] Result<BodyPolicy> admit_body(const HttpRequest& request,
                                              std::optional<uint64_t> body_size);
  /// Calls `respond` once, now or later.
  void handle_request(StreamId stream_id, HttpRequest request, ApiCall::Responder respond);

 private:
  struct Call : ApiCall {
    const ApiRoute* route = nullptr;
  };

  /// Finds the route and checks everything but ownership, which only the leader knows.
  [[nodiscard]] Result<Call> authorize_request(const HttpRequest& request) const;
  /// Makes the call count against its caller's limits until its response has left.
  [[nodiscard]] Result<void> lease_call(Call& call);
  void load_arena(const std::shared_ptr<Call>& call);
  void run_endpoint(const std::shared_ptr<Call>& call);

  Environment& environment_;
  ClusterClient& cluster_;
  const TokenAuthority& authority_;
  Endpoints endpoints_;
  UsageLimiter request_limiter_;
  UsageLimiter upload_limiter_{
      {.resource_name = "bytes of request bodies", .capacity = 96 << 20, .teacher_max = 24 << 20}};
  /// Students' uploads are counted before their leader has checked for a removal.
  UsageLimiter student_upload_limiter_{{.resource_name = "bytes of request bodies",
                                        .capacity = 96 << 20,
                                        .identity_max = 2 << 20,
                                        .link_max = 24 << 20,
                                        .teacher_max = 48 << 20}};
  UsageLimiter response_limiter_{{.resource_name = "bytes of unread responses",
                                  .capacity = 256 << 20,
                                  .identity_max = 64 << 20,
                                  .link_max = 64 << 20,
                                  .teacher_max = 128 << 20}};
};

}  // namespace tickarena
