#include "net/api_response.hpp"

#include <nlohmann/json.hpp>

namespace tickarena {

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

}  // namespace tickarena
