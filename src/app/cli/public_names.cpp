#include "app/cli/public_names.hpp"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <regex>

namespace tickarena::cli {
namespace {

HostAndPort parse_domain(const std::string& domain) {
  const std::string text = boost::algorithm::to_lower_copy(domain);
  return parse_host_and_port(text).value_or(HostAndPort{text, 443});
}

}  // namespace

std::string format_address(const std::string& host, int port) {
  return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port)
                                             : fmt::format("[{}]:{}", host, port);
}

std::string format_proxy_url(const std::string& proxy_address, const NodeConfig& config) {
  if (proxy_address.empty() || !serves_clients(config.role)) {
    return {};
  }
  return config.role == NodeRole::kGateway
             ? "https://" + proxy_address
             : fmt::format("wss://{}/router-{}", proxy_address, config.node_id);
}

std::string find_proxy_address(const std::vector<PlannedNode>& nodes) {
  for (const PlannedNode& node : nodes) {
    const std::string& url = node.config.client.public_url;
    if (url.ends_with(fmt::format("/router-{}", node.config.node_id))) {
      return url.substr(0, url.rfind('/')).substr(url.find("//") + 2);
    }
  }
  return {};
}

Result<void> validate_domain(const std::string& domain) {
  // Leaves room for a node's label in the 253 bytes of a name.
  constexpr size_t kDomainSizeMax = 230;
  const std::regex pattern(R"(([a-z0-9][a-z0-9-]*\.)+[a-z][a-z0-9-]*)");
  if (!domain.empty() &&
      (domain.size() > kDomainSizeMax || !std::regex_match(parse_domain(domain).host, pattern))) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "--domain={:?} must be a DNS name such as arena.example.org, with an optional port",
        domain);
  }
  return {};
}

Result<void> check_domain_is_no_host(const std::string& domain,
                                     const std::vector<PlannedNode>& nodes) {
  const auto has_domain_as_host = [name = parse_domain(domain).host](const PlannedNode& node) {
    return boost::algorithm::to_lower_copy(node.host) == name;
  };
  const auto serves_from_other_host = [&](const PlannedNode& node) {
    return serves_clients(node.config.role) && !has_domain_as_host(node);
  };
  if (std::ranges::any_of(nodes, has_domain_as_host) &&
      std::ranges::any_of(nodes, serves_from_other_host)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--domain={:?} is also the name of a host, which must have only that host's "
                      "address; choose another name",
                      domain);
  }
  return {};
}

void assign_domain(NodeConfig& config, const std::string& host, const std::string& domain,
                   uint16_t gateway_port) {
  const HostAndPort parts = parse_domain(domain);
  const std::string authority =
      parts.port == 443 ? parts.host : format_address(parts.host, parts.port);
  config.client.shared_address = format_address(host, parts.port);
  config.client.public_url = format_domain_url(authority, config);
  if (config.role == NodeRole::kGateway) {
    config.client.link_url = "https://" + authority;
  } else {
    config.client.fallback_address = format_address(parts.host, gateway_port);
  }
}

std::string format_domain_url(const std::string& domain, const NodeConfig& config) {
  return fmt::format("{}://{}-{}.{}", config.role == NodeRole::kGateway ? "https" : "wss",
                     get_role_name(config.role), config.node_id, domain);
}

std::string get_domain(const NodeConfig& config) {
  return config.client.public_url.substr(config.client.public_url.find('.') + 1);
}

std::vector<std::string> list_certificate_names(const std::vector<PlannedNode>& nodes,
                                                std::set<std::string> hosts) {
  for (const PlannedNode& node : nodes) {
    if (!node.config.client.shared_address.empty()) {
      const std::string domain = parse_domain(get_domain(node.config)).host;
      hosts.insert({domain, "*." + domain});
    }
  }
  return {hosts.begin(), hosts.end()};
}

std::string format_dns_records(const std::vector<PlannedNode>& nodes) {
  std::set<std::string> lines;
  for (const PlannedNode& node : nodes) {
    if (node.config.client.shared_address.empty()) {
      continue;
    }
    lines.insert("# NAME HOST: give NAME an A or AAAA record for each address of HOST.\n");
    for (const std::string& name : get_server_names(node.config)) {
      lines.insert(fmt::format("{} {}\n", name, node.host));
    }
  }
  return fmt::format("{}", fmt::join(lines, ""));
}

}  // namespace tickarena::cli
