#pragma once

#include "net/http_message.hpp"

namespace tickarena {

/// Returns the body of a 2xx response of the HTTP API, and otherwise the error that the body names.
[[nodiscard]] Result<Bytes> take_response_body(HttpResponse response);

}  // namespace tickarena
