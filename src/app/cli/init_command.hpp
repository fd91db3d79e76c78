#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/node_config.hpp"

namespace tickarena::cli {

struct InitOptions {
  std::filesystem::path output_directory;
  /// Adds the nodes to the cluster that `output_directory` holds.
  bool adds_nodes = false;
  /// The hosts of every role whose list in `role_hosts` is missing or empty.
  std::vector<std::string> hosts;
  std::map<NodeRole, std::vector<std::string>> role_hosts;
  /// Also the number of sequencers that host the controller. By default 5 if there are as many
  /// sequencers, and otherwise 3.
  std::optional<uint32_t> replication_factor;
  uint32_t partition_count_min = 0;
  std::string state_directory = "/var/lib/tickarena";
  /// A sequencer's peer port. Simulators, routers and gateways use the next three.
  uint16_t peer_port = 7001;
  /// A sequencer's metrics port, followed by those of the other roles.
  uint16_t metrics_port = 7011;
  bool is_metrics_network_trusted = false;
  uint16_t gateway_port = 8443;
  uint16_t router_port = 8444;
  /// "name" or "name:port", under which gateways and routers share a port, by default 443.
  std::string domain;
  /// "host" or "host:port" of a proxy configured as deploy/haproxy. Empty: clients reach the nodes.
  std::string proxy_address;
};

/// Creates or extends `output_directory` with files that only their owner can read:
///
///     ca.crt, ca.key, prometheus-targets.json
///     hosts/<host>/ca.crt, <role>.toml, <role>.crt, <role>.key
///     hosts/<host>/token.key, tls.crt, tls.key    (hosts of a gateway or router)
///     dns-records.txt                             (with a domain)
///     proxy/haproxy.cfg, tickarena-nodes.crt      (with a proxy)
Result<void> initialize_cluster(const InitOptions& options, bool prints_json);

struct CertificateOptions {
  /// Holds ca.crt and ca.key.
  std::filesystem::path ca_directory;
  NodeId node_id;
  std::string output_prefix;
};

/// Writes `<output_prefix>.crt` and `<output_prefix>.key`, unless either exists.
Result<void> issue_certificate(const CertificateOptions& options, bool prints_json);

}  // namespace tickarena::cli
