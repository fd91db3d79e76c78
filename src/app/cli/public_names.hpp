#pragma once

#include <set>
#include <string>
#include <vector>

#include "base/address.hpp"
#include "base/node_config.hpp"

// The names under which clients reach the gateways and routers that `init` generates.
namespace tickarena::cli {

struct PlannedNode {
  std::string host;
  NodeConfig config;
  /// False if its files exist.
  bool is_new = true;
};

[[nodiscard]] std::string format_address(const std::string& host, int port);

/// Returns an empty string without `proxy_address`, and for a role without clients.
[[nodiscard]] std::string format_proxy_url(const std::string& proxy_address,
                                           const NodeConfig& config);
/// Returns the InitOptions::proxy_address with which `nodes` were generated.
[[nodiscard]] std::string find_proxy_address(const std::vector<PlannedNode>& nodes);

/// `domain` is an InitOptions::domain, and may be empty.
Result<void> validate_domain(const std::string& domain);
/// Fails if `domain` is the name of a host, and its records would also lead to other hosts.
Result<void> check_domain_is_no_host(const std::string& domain,
                                     const std::vector<PlannedNode>& nodes);
/// Gives a gateway or router its name below `domain`, and the shared port of `host`.
void assign_domain(NodeConfig& config, const std::string& host, const std::string& domain,
                   uint16_t gateway_port);
[[nodiscard]] std::string format_domain_url(const std::string& domain, const NodeConfig& config);
/// The inverse of format_domain_url().
[[nodiscard]] std::string get_domain(const NodeConfig& config);

/// Returns `hosts`, and the domain of `nodes` with its wildcard.
[[nodiscard]] std::vector<std::string> list_certificate_names(const std::vector<PlannedNode>& nodes,
                                                              std::set<std::string> hosts);
/// Returns an empty string if `nodes` have no domain.
[[nodiscard]] std::string format_dns_records(const std::vector<PlannedNode>& nodes);

}  // namespace tickarena::cli
