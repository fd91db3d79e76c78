#pragma once

#include <string>
#include <vector>

namespace tickarena::bench {

/// WebSocket URLs in the form of a join response.
struct NodeUrls {
  std::vector<std::string> gateway_urls;
  std::vector<std::string> router_urls;
};

}  // namespace tickarena::bench
