#pragma once

#include <string>
#include <vector>

#include "base/node_config.hpp"

namespace tickarena::cli {

/// Returns deploy/haproxy/haproxy.cfg for a proxy that serves `nodes` on `port`.
[[nodiscard]] std::string format_haproxy_config(const std::vector<NodeConfig>& nodes,
                                                uint16_t port);

}  // namespace tickarena::cli
