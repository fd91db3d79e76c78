#include "net/api_message.hpp"

#include <nlohmann/json.hpp>

namespace tickarena {

HttpRequest make_api_request(std::string method, std::string target, std::string_view token,
                             Bytes json_body) {
  HttpRequest request{
      .method = std::move(method), .target = std::move(target), .body = std::move(json_body)};
  if (!token.empty()) {
    request.headers.push_back({"Authorization", fmt::format("Bearer {}", token)});
  }
  if (!request.body.empty()) {
    request.headers.push_back({"Content-Type", "application/json"});
  }
  return request;
}

Result<Bytes> take_response_body(HttpResponse response) {
  if (response.status / 100 == 2) {
    return std::move(response.body);
  }
  try {
    const nlohmann::json error = nlohmann::json::parse(response.body).at("error");
    const auto code = parse_error_name(error.at("code").get<std::string>());
    return make_error(code.value_or(ErrorCode::kUnavailable), "{}",
                      error.at("message").get<std::string>());
  } catch (const nlohmann::json::exception&) {
    // A proxy, or a server that is not a gateway, answers in its own format.
    return make_error(ErrorCode::kUnavailable, "the server answered with HTTP status {}",
                      response.status);
  }
}

Result<pb::HistoryPage> parse_history_page(ByteView bytes) {
  pb::HistoryPage page;
  if (!page.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return make_error(ErrorCode::kMalformed, "history page of {} bytes does not parse",
                      bytes.size());
  }
  return page;
}

}  // namespace tickarena
