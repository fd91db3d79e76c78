#include "app/cli/json_api.hpp"

namespace tickarena::cli {

Result<Json> request_json(ApiClient& client, std::string method, std::string target,
                          const Json& body) {
  const auto response = body.is_null() ? client.send_request(std::move(method), std::move(target))
                                       : client.send_request(std::move(method), std::move(target),
                                                             body.dump(), kRequestTimeout);
  TICKARENA_RETURN_IF_ERROR(response);
  if (response->empty()) {
    return Json();
  }
  Json parsed = Json::parse(*response, nullptr, /*allow_exceptions=*/false);
  if (parsed.is_discarded()) {
    return make_error(ErrorCode::kMalformed, "the server's response is not JSON");
  }
  return parsed;
}

Result<Json> list_all_items(ApiClient& client, const std::string& path, const std::string& key) {
  Json items = Json::array();
  std::string query;
  while (true) {
    const auto page = request_json(client, "GET", path + query);
    TICKARENA_RETURN_IF_ERROR(page);
    items.insert(items.end(), page->at(key).begin(), page->at(key).end());
    if (page->at("next_after").is_null()) {
      return items;
    }
    query = "?after=" + page->at("next_after").dump();
  }
}

Result<Json> list_all_arenas(ApiClient& client) {
  return list_all_items(client, "/v1/arenas", "arenas");
}

}  // namespace tickarena::cli
