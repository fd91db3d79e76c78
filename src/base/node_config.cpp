#include "base/node_config.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/case_conv.hpp>
#include <set>

#include "base/address.hpp"
#include "base/node_identity.hpp"

namespace tickarena {
namespace {

constexpr uint32_t kThreadCountMax = 256;
constexpr uint32_t kArenasPerTeacherMax = 10'000;
constexpr std::array<std::string_view, 4> kLogLevels = {"debug", "info", "warning", "error"};

template <typename Value>
tl::unexpected<Error> reject_value(std::string_view key, const Value& value,
                                   std::string_view reason) {
  const char* quote = std::is_convertible_v<Value, std::string_view> ? "\"" : "";
  return make_error(ErrorCode::kInvalidArgument, "{} = {}{}{} {}", key, quote, value, quote,
                    reason);
}

Result<HostAndPort> parse_address_value(std::string_view key, const std::string& address) {
  if (auto parsed = parse_host_and_port(address)) {
    return *parsed;
  }
  return reject_value(key, address, "must have the form \"host:port\"");
}

Result<void> validate_peer_address(std::string_view key, const std::string& address,
                                   const ClusterConfig& cluster) {
  const auto parsed = parse_address_value(key, address);
  TICKARENA_RETURN_IF_ERROR(parsed);
  if (!parsed->is_loopback() && cluster.ca_file.empty()) {
    return reject_value(key, address,
                        "is not a loopback address; set cluster.ca_file for mutual TLS");
  }
  return {};
}

Result<void> validate_node_table(const NodeConfig& config) {
  if (config.node_id == NodeId{}) {
    return reject_value("node.id", 0, "must be at least 1");
  }
  if (is_operator_id(config.node_id)) {
    return reject_value("node.id", config.node_id,
                        fmt::format("exceeds the maximum of {}", kOperatorNodeIdBit - 1));
  }
  if (config.tls_certificate_file.empty() != config.cluster.ca_file.empty() ||
      config.tls_private_key_file.empty() != config.cluster.ca_file.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cluster.ca_file, node.tls_certificate_file and node.tls_private_key_file "
                      "must be set together");
  }
  if (config.role == NodeRole::kSequencer && config.data_directory.empty()) {
    return reject_value("node.data_directory", "", "must be set on a sequencer");
  }
  TICKARENA_RETURN_IF_ERROR(
      validate_peer_address("node.peer_address", config.peer_address, config.cluster));
  if (parse_host_and_port(config.peer_address)->is_wildcard()) {
    return reject_value("node.peer_address", config.peer_address,
                        "cannot be dialled; use node.peer_listen_address for a wildcard");
  }
  if (!config.peer_listen_address.empty()) {
    TICKARENA_RETURN_IF_ERROR(validate_peer_address("node.peer_listen_address",
                                                    config.peer_listen_address, config.cluster));
  }
  if (config.thread_count > kThreadCountMax) {
    return reject_value("node.thread_count", config.thread_count,
                        fmt::format("exceeds the maximum of {}", kThreadCountMax));
  }
  if (std::ranges::find(kLogLevels, config.log_level) == kLogLevels.end()) {
    return reject_value("node.log_level", config.log_level,
                        fmt::format("must be one of {}", fmt::join(kLogLevels, ", ")));
  }
  return {};
}

Result<void> validate_cluster_table(const NodeConfig& config) {
  const ClusterConfig& cluster = config.cluster;
  if (cluster.id.empty()) {
    return reject_value("cluster.id", "", "must not be empty");
  }
  if (cluster.replication_factor != 3 && cluster.replication_factor != 5) {
    return reject_value("cluster.replication_factor", cluster.replication_factor, "must be 3 or 5");
  }
  // Partitions are never removed, and the smallest cluster must be able to host them all.
  if (constexpr uint32_t kCountMax = 512; cluster.partition_count_min > kCountMax) {
    return reject_value("cluster.partition_count_min", cluster.partition_count_min,
                        fmt::format("must be at most {}", kCountMax));
  }
  if (cluster.controllers.size() != 3 && cluster.controllers.size() != 5) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cluster.controllers has {} entries, but must have 3 or 5",
                      cluster.controllers.size());
  }
  std::set<NodeId> node_ids;
  std::set<std::string> addresses;
  for (const ControllerConfig& controller : cluster.controllers) {
    const std::string key = fmt::format("cluster.controllers[{}]", node_ids.size());
    if (controller.node_id == NodeId{} || !node_ids.insert(controller.node_id).second) {
      return reject_value(key + ".id", controller.node_id, "must be unique and at least 1");
    }
    TICKARENA_RETURN_IF_ERROR(
        validate_peer_address(key + ".peer_address", controller.peer_address, cluster));
    if (!addresses.insert(controller.peer_address).second) {
      return reject_value(key + ".peer_address", controller.peer_address, "must be unique");
    }
  }
  if (node_ids.contains(config.node_id) && config.role != NodeRole::kSequencer) {
    return reject_value("node.id", config.node_id,
                        "is in cluster.controllers, so node.role must be \"sequencer\"");
  }
  return {};
}

bool is_protected(const ClientEndpointConfig& client) {
  return !client.tls_certificate_file.empty() || client.is_behind_tls_proxy;
}

std::string get_url_prefix(const NodeConfig& config) {
  return fmt::format("{}{}://", config.role == NodeRole::kGateway ? "http" : "ws",
                     is_protected(config.client) ? "s" : "");
}

Result<void> validate_client_url(const NodeConfig& config, std::string_view key,
                                 const std::string& url) {
  if (const std::string prefix = get_url_prefix(config);
      !url.empty() && (!url.starts_with(prefix) || url.ends_with('/'))) {
    return reject_value(key, url,
                        fmt::format("must start with \"{}\" and not end with \"/\"", prefix));
  }
  if (std::ranges::any_of(url, [](unsigned char byte) {
        return byte <= ' ' || byte > '~' || byte == '?' || byte == '#';
      })) {
    return reject_value(key, url, "must be printable ASCII without a space, query or fragment");
  }
  return {};
}

Result<void> validate_shared_address(const NodeConfig& config) {
  const ClientEndpointConfig& client = config.client;
  if (client.shared_address.empty()) {
    if (!client.fallback_address.empty()) {
      return reject_value("client.fallback_address", client.fallback_address,
                          "needs client.shared_address");
    }
    return {};
  }
  TICKARENA_RETURN_IF_ERROR(parse_address_value("client.shared_address", client.shared_address));
  if (client.tls_certificate_file.empty() || client.public_url.empty()) {
    return reject_value("client.shared_address", client.shared_address,
                        "needs client.tls_certificate_file and client.public_url");
  }
  for (const std::string& name : get_server_names(config)) {
    // Clients send no server name for an IP address.
    if (name.starts_with('[') || name.find_first_not_of("0123456789.") == std::string::npos) {
      return reject_value("client.shared_address", client.shared_address,
                          "needs a DNS name in client.public_url and client.link_url");
    }
  }
  if (!client.fallback_address.empty()) {
    TICKARENA_RETURN_IF_ERROR(
        parse_address_value("client.fallback_address", client.fallback_address));
  }
  return {};
}

Result<void> validate_client_table(const NodeConfig& config) {
  const ClientEndpointConfig& client = config.client;
  if (!serves_clients(config.role)) {
    if (client != ClientEndpointConfig{}) {
      return reject_value("node.role", get_role_name(config.role), "takes no [client] table");
    }
    return {};
  }
  const auto address = parse_address_value("client.listen_address", client.listen_address);
  TICKARENA_RETURN_IF_ERROR(address);
  if (const uint32_t count = client.arenas_per_teacher.value_or(1);
      count == 0 || count > kArenasPerTeacherMax) {
    return reject_value("client.arenas_per_teacher", count,
                        fmt::format("must be 1 to {}", kArenasPerTeacherMax));
  }
  if (client.token_key_file.empty()) {
    return reject_value("client.token_key_file", "", "must be set on a gateway or router");
  }
  if (client.tls_certificate_file.empty() != client.tls_private_key_file.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "client.tls_certificate_file and client.tls_private_key_file must be set "
                      "together");
  }
  if (!address->is_loopback() && !is_protected(client)) {
    return reject_value("client.listen_address", client.listen_address,
                        "is not a loopback address; set client.tls_certificate_file or "
                        "client.behind_tls_proxy");
  }
  if (client.public_url.empty() && (address->is_wildcard() || client.is_behind_tls_proxy)) {
    return reject_value("client.public_url", "",
                        "must be set with a wildcard client.listen_address or a TLS proxy");
  }
  if (!client.link_url.empty() && config.role != NodeRole::kGateway) {
    return reject_value("client.link_url", client.link_url, "is only for a gateway");
  }
  TICKARENA_RETURN_IF_ERROR(validate_client_url(config, "client.public_url", client.public_url));
  TICKARENA_RETURN_IF_ERROR(validate_client_url(config, "client.link_url", client.link_url));
  return validate_shared_address(config);
}

Result<void> validate_distinct_listeners(const NodeConfig& config) {
  std::set<std::string> addresses = {
      config.peer_listen_address.empty() ? config.peer_address : config.peer_listen_address};
  for (const auto& [key, address] :
       {std::pair{"client.listen_address", config.client.listen_address},
        {"client.shared_address", config.client.shared_address},
        {"metrics.listen_address", config.metrics.listen_address}}) {
    if (!address.empty() && !addresses.insert(address).second) {
      return reject_value(key, address, "is also the address of another listener of this node");
    }
  }
  return {};
}

Result<void> validate_metrics_table(const MetricsConfig& metrics) {
  if (metrics.listen_address.empty()) {
    return {};
  }
  const auto address = parse_address_value("metrics.listen_address", metrics.listen_address);
  TICKARENA_RETURN_IF_ERROR(address);
  if (!address->is_loopback() && !metrics.is_network_trusted) {
    return reject_value("metrics.listen_address", metrics.listen_address,
                        "is not a loopback address; set metrics.trusted_network = true if only "
                        "operators can reach it");
  }
  return {};
}

bool is_dns_name(std::string_view text) {
  return !text.empty() &&
         text.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789.-") == std::string_view::npos;
}

Result<void> validate_object_store_table(const ObjectStoreConfig& store) {
  if (store == ObjectStoreConfig{}) {
    return {};
  }
  const bool is_plain = store.endpoint.starts_with("http://");
  const std::string authority = store.endpoint.substr(
      std::min(store.endpoint.size(), std::string_view(is_plain ? "http://" : "https://").size()));
  auto address = parse_host_and_port(authority);
  address = address ? address : parse_host_and_port(authority + ":1");
  // The value is not repeated, because a URL can contain a password.
  if ((!is_plain && !store.endpoint.starts_with("https://")) || !address ||
      authority.find_first_of("/@?# ") != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "object_store.endpoint must have the form \"https://host\" or "
                      "\"https://host:port\", without a user or a path");
  }
  if (is_plain && !address->is_loopback() && !store.is_network_trusted) {
    return reject_value("object_store.endpoint", store.endpoint,
                        "is not encrypted; use https, or set object_store.trusted_network = true");
  }
  for (const auto& [key, value] :
       {std::pair{"object_store.bucket", store.bucket}, {"object_store.region", store.region}}) {
    if (!is_dns_name(value) || value.starts_with('.')) {
      return reject_value(key, value, "must consist of lowercase letters, digits, '.' and '-'");
    }
  }
  return {};
}

}  // namespace

std::string_view get_role_name(NodeRole role) {
  switch (role) {
    case NodeRole::kSequencer:
      return "sequencer";
    case NodeRole::kSimulator:
      return "simulator";
    case NodeRole::kRouter:
      return "router";
    case NodeRole::kGateway:
      return "gateway";
  }
  return "unknown";
}

Result<void> validate_node_config(const NodeConfig& config) {
  // The history is also the record of which commands were saved, for clients that reconnect.
  if (const uint32_t hours = config.retention.history_hours; hours != 0 && hours < 24) {
    return make_error(ErrorCode::kInvalidArgument,
                      "retention.history_hours = {} must be 0 or at least 24", hours);
  }
  TICKARENA_RETURN_IF_ERROR(validate_node_table(config));
  TICKARENA_RETURN_IF_ERROR(validate_cluster_table(config));
  TICKARENA_RETURN_IF_ERROR(validate_metrics_table(config.metrics));
  TICKARENA_RETURN_IF_ERROR(validate_client_table(config));
  TICKARENA_RETURN_IF_ERROR(validate_object_store_table(config.object_store));
  return validate_distinct_listeners(config);
}

std::string get_client_url(const NodeConfig& config) {
  if (!serves_clients(config.role) || !config.client.public_url.empty()) {
    return config.client.public_url;
  }
  return get_url_prefix(config) + config.client.listen_address;
}

std::vector<std::string> get_server_names(const NodeConfig& config) {
  std::vector<std::string> names;
  for (const std::string& url : {config.client.public_url, config.client.link_url}) {
    if (!url.empty()) {
      const size_t start = url.find("//") + 2;
      names.push_back(boost::algorithm::to_lower_copy(
          url.substr(start, url.find_first_of(":/", start) - start)));
    }
  }
  return names;
}

std::string get_zone(const NodeConfig& config) {
  if (!config.zone.empty()) {
    return config.zone;
  }
  return parse_host_and_port(config.peer_address).value_or(HostAndPort{}).host;
}

}  // namespace tickarena
