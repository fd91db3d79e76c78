#pragma once

#include <memory>
#include <string>

#include "cluster/auth/token.hpp"
#include "cluster/cluster_client.hpp"
#include "roles/gateway/api/owner_quotas.hpp"
#include "roles/gateway/static_files.hpp"

namespace tickarena {

struct GatewayOptions {
  /// "host:port" for HTTP and the command WebSocket.
  std::string listen_address;
  bool uses_tls = false;
  StaticFiles static_files;
  OwnerQuotas quotas = {};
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
