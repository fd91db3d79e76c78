#pragma once

#include "net/http_message.hpp"

/// The opening handshake of RFC 6455 section 4.
namespace tickarena {

/// `nonce` is 16 random bytes.
[[nodiscard]] HttpRequest make_upgrade_request(std::string target, ByteView nonce);

/// Returns the 101 response to `request`, or the reason why it is not a valid handshake.
[[nodiscard]] Result<HttpResponse> make_upgrade_response(const HttpRequest& request);

[[nodiscard]] bool is_upgrade_accepted(const HttpRequest& request, const HttpResponse& response);

}  // namespace tickarena
