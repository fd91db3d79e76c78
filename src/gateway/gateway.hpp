#pragma once

#include <map>
#include <memory>
#include <string>

#include "auth/token.hpp"
#include "cluster/cluster_client.hpp"

namespace tickarena {

/// The web app: file contents by URL path, such as "/index.html".
using StaticFiles = std::map<std::string, Bytes, std::less<>>;

/// Reads the regular files below `directory`. Blocks, so it belongs in start-up code.
[[nodiscard]] Result<StaticFiles> load_static_files(const std::string& directory);

struct GatewayOptions {
  /// "host:port" for HTTP and the command WebSocket.
  std::string listen_address;
  bool uses_tls = false;
  StaticFiles static_files;
};

/// The stateless entry point of clients: the HTTP API (docs/http-api.md), the web app and the
/// command WebSocket (docs/protocol.md).
class Gateway {
 public:
  Gateway(Environment& environment, PeerNetwork& network, ClusterClient& cluster,
          TokenAuthority authority, GatewayOptions options);
  ~Gateway();

  /// Starts accepting clients.
  Result<void> listen();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tickarena
