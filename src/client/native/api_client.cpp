#include "client/native/api_client.hpp"

#include <optional>

#include "net/api_message.hpp"

namespace tickarena {

Result<std::unique_ptr<ApiClient>> ApiClient::create(ApiEndpoint endpoint) {
  auto runtime =
      Runtime::create({.tls = {.trusted_certificate_file = endpoint.trusted_certificate_file}});
  TICKARENA_RETURN_IF_ERROR(runtime);
  return std::unique_ptr<ApiClient>(new ApiClient(std::move(endpoint), std::move(*runtime)));
}

ApiClient::ApiClient(ApiEndpoint endpoint, std::unique_ptr<Runtime> runtime)
    : endpoint_(std::move(endpoint)),
      runtime_(std::move(runtime)),
      http_client_(runtime_->get_environment()) {}

Result<Bytes> ApiClient::send_request(std::string method, std::string target, Bytes json_body,
                                      Duration timeout) {
  return send_request(
      make_api_request(std::move(method), std::move(target), endpoint_.token, std::move(json_body)),
      timeout);
}

Result<Bytes> ApiClient::send_request(const HttpRequest& request, Duration timeout,
                                      HttpClient::BodyObserver on_body) {
  std::optional<Result<HttpResponse>> outcome;
  http_client_.send_request(
      endpoint_.gateway_url, request, timeout,
      [&](Result<HttpResponse> response) { outcome = std::move(response); }, std::move(on_body));
  // The HTTP client enforces `timeout`, so the callback always runs.
  while (!runtime_->run_until([&] { return outcome.has_value(); }, timeout)) {
  }
  return std::move(*outcome).and_then(take_response_body);
}

}  // namespace tickarena
