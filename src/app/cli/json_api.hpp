#pragma once

#include <nlohmann/json.hpp>

#include <functional>
#include <string>

#include "client/native/api_client.hpp"

namespace tickarena::cli {

using Json = nlohmann::ordered_json;

/// Saving and forking replay ticks on the gateway before it answers.
inline constexpr Duration kRequestTimeout = 600s;

/// Sends `body` unless it is null, and parses the response. An empty response gives null.
Result<Json> request_json(ApiClient& client, std::string method, std::string target,
                          const Json& body = nullptr);

/// Concatenates the array `key` of all pages of `path`.
Result<Json> list_all_items(ApiClient& client, const std::string& path, const std::string& key);

/// Returns all arenas that the client's token may list, as an array.
Result<Json> list_all_arenas(ApiClient& client);

}  // namespace tickarena::cli
