#pragma once

#include <cstdint>
#include <string>

namespace tickarena {

struct RouterOptions {
  /// "host:port" on which viewers connect.
  std::string listen_address;
  bool uses_tls = false;
  /// Further viewers are redirected or refused. 0 derives it from the open file limit.
  uint32_t viewer_capacity = 0;
};

}  // namespace tickarena
