#include "roles/gateway/gateway.hpp"

#include <algorithm>

#include "cluster/cluster_health.hpp"
#include "net/http_server.hpp"
#include "openapi_text.hpp"
#include "roles/gateway/api/http_api.hpp"
#include "roles/gateway/command_sockets.hpp"

namespace tickarena {
namespace {

/// The shares of the open file limit. The rest is for peer links and for streams that are closing.
constexpr double kHttpFileShare = 0.2;
constexpr double kWebSocketFileShare = 0.7;
/// Bounds the input that one client can deliver in one iteration of the event loop.
constexpr uint32_t kReadSizeMax = 32 << 10;
constexpr size_t kSendBufferBytes = 128 << 10;
/// The start of a link whose "#" mail software has encoded.
constexpr std::string_view kEncodedFragment = "/%23";

size_t get_file_share(const Environment& environment, double share) {
  return static_cast<size_t>(environment.get_process_usage().open_file_limit * share);
}

HttpServerOptions make_server_options(const Environment& environment) {
  // Any origin may call the API: it is authorized by a header that browsers never add themselves.
  return {.connection_count_max = get_file_share(environment, kHttpFileShare),
          .response_headers = {{"Access-Control-Allow-Origin", "*"},
                               {"X-Content-Type-Options", "nosniff"}}};
}

HttpResponse make_preflight_response() {
  return {.status = 204,
          .headers = {{"Access-Control-Allow-Methods", "GET, POST, DELETE"},
                      {"Access-Control-Allow-Headers", "Authorization, Content-Type"},
                      {"Access-Control-Max-Age", "7200"}}};
}

HttpResponse make_health_response() {
  return {.headers = {{"Content-Type", "text/plain"}, {"Cache-Control", "no-store"}},
          .body = "ok\n"};
}

/// Returns the path of `url`, such as "/lab", or an empty string.
std::string get_url_path(const std::string& url) {
  return url.substr(std::min(url.size(), url.find('/', url.find("//") + 2)));
}

/// A proxy may or may not have removed `base_path` already.
HttpRequest remove_base_path(HttpRequest request, const std::string& base_path) {
  if (request.target.starts_with(base_path + "/")) {
    request.target.erase(0, base_path.size());
  }
  return request;
}

HttpResponse make_redirect_response(std::string location) {
  return {.status = 302,
          .headers = {{"Location", std::move(location)}, {"Cache-Control", "no-store"}}};
}

Result<void> check_readiness(const ClusterClient& cluster) {
  const pb::ClusterMap& map = cluster.get_map();
  if (cluster.is_draining()) {
    return cluster.check_readiness();
  }
  if (map.partitions().empty()) {
    return make_error(ErrorCode::kUnavailable, "the gateway knows no partition yet: {}",
                      cluster.get_load().problem());
  }
  for (const pb::PartitionEntry& partition : map.partitions()) {
    if (!cluster.find_known_leader(PartitionId{partition.partition_id()})) {
      return make_error(ErrorCode::kNoQuorum, "partition_id={} has no leader",
                        partition.partition_id());
    }
  }
  return check_role_counts(cluster);
}

}  // namespace

class Gateway::Implementation final : private HttpHandler {
 public:
  Implementation(Environment& environment, PeerNetwork& network, ClusterClient& cluster,
                 TokenAuthority authority, GatewayOptions options)
      : cluster_(cluster),
        authority_(std::move(authority)),
        options_(std::move(options)),
        server_(environment, make_server_options(environment), *this),
        api_(environment, network, cluster, authority_, get_file_share(environment, kHttpFileShare),
             options_.quotas),
        sockets_(environment, network, cluster, authority_,
                 get_file_share(environment, kWebSocketFileShare)) {}

  Result<void> listen() {
    return server_.listen(options_.listen_address, {.uses_tls = options_.uses_tls,
                                                    .send_buffer_bytes = kSendBufferBytes,
                                                    .read_size_max = kReadSizeMax});
  }

 private:
  Result<BodyPolicy> admit_body(const HttpRequest& request,
                                std::optional<uint64_t> body_size) override {
    return api_.admit_body(remove_base_path(request, base_path_), body_size);
  }

  void on_http_request(StreamId stream_id, HttpRequest request) override {
    const auto respond = [this, stream_id](Result<HttpResponse> response) {
      server_.respond(stream_id,
                      response ? std::move(*response) : make_error_response(response.error()));
    };
    request = remove_base_path(std::move(request), base_path_);
    const std::string_view path = request.get_path();
    const bool is_read = request.method == "GET" || request.method == "HEAD";
    if (request.method == "OPTIONS") {
      respond(make_preflight_response());
    } else if (path == kCommandPath) {
      server_.upgrade(stream_id, request, sockets_.get_transport());
    } else if (path == "/v1/openapi.json" && is_read) {
      respond(
          HttpResponse{.headers = {{"Content-Type", "application/json"}}, .body = kOpenApiText});
    } else if (path.starts_with("/v1/") || !is_read) {
      api_.handle_request(stream_id, std::move(request), respond);
    } else if (path == "/healthz") {
      respond(make_health_response());
    } else if (path == "/readyz") {
      respond(authority_.get_revocations()
                  ->get_keys()
                  .check_readiness()
                  .and_then([this] { return check_readiness(cluster_); })
                  .map(make_health_response));
    } else if (path == base_path_) {
      respond(make_redirect_response(base_path_ + "/"));
    } else if (path.starts_with(kEncodedFragment)) {
      respond(make_redirect_response(base_path_ + "/#" +
                                     request.target.substr(kEncodedFragment.size())));
    } else {
      respond(serve_static_file(options_.static_files, request));
    }
  }

  const ClusterClient& cluster_;
  const std::string base_path_ = get_url_path(cluster_.get_description().client_url());
  const TokenAuthority authority_;
  const GatewayOptions options_;
  HttpServer server_;
  HttpApi api_;
  CommandSockets sockets_;
};

Gateway::Gateway(Environment& environment, PeerNetwork& network, ClusterClient& cluster,
                 TokenAuthority authority, GatewayOptions options)
    : implementation_(std::make_unique<Implementation>(environment, network, cluster,
                                                       std::move(authority), std::move(options))) {}

Gateway::~Gateway() = default;

Result<void> Gateway::listen() {
  return implementation_->listen();
}

}  // namespace tickarena
