#pragma once

#include <memory>
#include <string>

#include "net/http_client.hpp"
#include "runtime/runtime.hpp"

namespace tickarena {

struct ApiEndpoint {
  /// For example "http://127.0.0.1:8080".
  std::string gateway_url;
  /// Sent as the bearer token unless empty.
  std::string token;
  /// For https: the PEM certificates to trust; the system's if empty.
  std::string trusted_certificate_file;
};

/// A blocking client of a gateway's HTTP API (docs/http-api.md), for tools and tests.
class ApiClient {
 public:
  static Result<std::unique_ptr<ApiClient>> create(ApiEndpoint endpoint);

  /// Returns the body of a 2xx response. Any other response becomes the error that its body names.
  Result<Bytes> send_request(std::string method, std::string target, Bytes json_body = {},
                             Duration timeout = 30s);
  /// The same for a `request` from make_api_request().
  Result<Bytes> send_request(const HttpRequest& request, Duration timeout,
                             HttpClient::BodyObserver on_body = {});

  [[nodiscard]] const ApiEndpoint& get_endpoint() const { return endpoint_; }

 private:
  ApiClient(ApiEndpoint endpoint, std::unique_ptr<Runtime> runtime);

  ApiEndpoint endpoint_;
  std::unique_ptr<Runtime> runtime_;
  HttpClient http_client_;
};

}  // namespace tickarena
