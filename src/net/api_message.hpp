#pragma once

#include "net/http_message.hpp"
#include "proto/history.pb.h"

namespace tickarena {

/// Builds a request to the HTTP API. An empty `token` or `json_body` is omitted.
[[nodiscard]] HttpRequest make_api_request(std::string method, std::string target,
                                           std::string_view token, Bytes json_body = {});

/// Returns the body of a 2xx response of the HTTP API, and otherwise the error that the body names.
[[nodiscard]] Result<Bytes> take_response_body(HttpResponse response);

[[nodiscard]] Result<pb::HistoryPage> parse_history_page(ByteView bytes);

}  // namespace tickarena
