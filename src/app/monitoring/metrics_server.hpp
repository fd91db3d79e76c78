#pragma once

#include <functional>

#include "app/monitoring/metric_writer.hpp"
#include "net/http_server.hpp"

namespace tickarena {

/// Serves /metrics, /healthz and /readyz. It runs on the node's main event loop, so an answer also
/// proves that this loop runs.
class MetricsServer final : private HttpHandler {
 public:
  struct Callbacks {
    std::function<void(MetricWriter& writer)> write_metrics;
    std::function<Result<void>()> check_readiness;
  };

  /// Registers with `environment`, so it must live until the event loop stops.
  MetricsServer(Environment& environment, Callbacks callbacks);

  Result<void> listen(const std::string& address) { return server_.listen(address, {}); }

 private:
  void on_http_request(StreamId stream_id, HttpRequest request) override;
  Result<HttpResponse> handle_request(const HttpRequest& request);

  Callbacks callbacks_;
  HttpServer server_;
};

}  // namespace tickarena
