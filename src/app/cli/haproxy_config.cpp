#include "app/cli/haproxy_config.hpp"

#include "haproxy_text.hpp"

namespace tickarena::cli {

std::string format_haproxy_config(const std::vector<NodeConfig>& nodes, uint16_t port) {
  std::string text(kHaproxyExample.substr(0, kHaproxyExample.find("    server ")));
  constexpr std::string_view kExampleBind = "bind :443";
  text.replace(text.find(kExampleBind), kExampleBind.size(), fmt::format("bind :{}", port));
  std::string liveness_backend =
      "\nbackend liveness\n    option httpchk GET /healthz\n"
      "    # Gateways that are only slow remain backups.\n    default-server fall 8\n";
  std::string router_backends;
  for (const NodeConfig& node : nodes) {
    const std::string server = fmt::format("    server {}-{} {}\n", get_role_name(node.role),
                                           node.node_id, node.client.listen_address);
    if (node.role == NodeRole::kGateway) {
      text += server +
              fmt::format("    server backup-{0} {1} backup no-check track liveness/liveness-{0}\n",
                          node.node_id, node.client.listen_address);
      liveness_backend +=
          fmt::format("    server liveness-{} {}\n", node.node_id, node.client.listen_address);
    }
    if (node.role == NodeRole::kRouter) {
      router_backends +=
          fmt::format("\nbackend router-{}\n    http-request replace-path /[^/]+(/.*) \\1\n{}",
                      node.node_id, server);
    }
  }
  return text + liveness_backend + router_backends;
}

}  // namespace tickarena::cli
