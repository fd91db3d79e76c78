#include "app/monitoring/metrics_server.hpp"

namespace tickarena {
namespace {

constexpr size_t kConnectionCountMax = 32;

HttpResponse make_text_response(std::string body) {
  return {.headers = {{"Content-Type", "text/plain; version=0.0.4; charset=utf-8"}},
          .body = std::move(body)};
}

}  // namespace

MetricsServer::MetricsServer(Environment& environment, Callbacks callbacks)
    : callbacks_(std::move(callbacks)),
      server_(environment, {.connection_count_max = kConnectionCountMax}, *this) {}

void MetricsServer::on_http_request(StreamId stream_id, HttpRequest request) {
  Result<HttpResponse> response = handle_request(request);
  server_.respond(stream_id,
                  response ? std::move(*response) : make_error_response(response.error()));
}

Result<HttpResponse> MetricsServer::handle_request(const HttpRequest& request) {
  const std::string_view path = request.method == "GET" ? request.get_path() : "";
  if (path == "/metrics") {
    MetricWriter writer;
    callbacks_.write_metrics(writer);
    return make_text_response(writer.format_text());
  }
  if (path == "/readyz") {
    TICKARENA_RETURN_IF_ERROR(callbacks_.check_readiness());
  } else if (path != "/healthz") {
    return make_error(ErrorCode::kNotFound, "expected GET /metrics, /healthz or /readyz");
  }
  return make_text_response("ok\n");
}

}  // namespace tickarena
