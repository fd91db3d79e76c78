#include "app/cli/init_command.hpp"

#include <sys/stat.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "app/cli/haproxy_config.hpp"
#include "app/cli/public_names.hpp"
#include "app/cli/running_cluster.hpp"
#include "app/cli/table.hpp"
#include "app/local_cluster/node_numbering.hpp"
#include "base/address.hpp"
#include "base/config_file.hpp"
#include "base/node_identity.hpp"
#include "base/text_file.hpp"
#include "cluster/auth/token.hpp"
#include "cluster/controller_hosts.hpp"
#include "runtime/certificate.hpp"
#include "runtime/runtime.hpp"

namespace tickarena::cli {
namespace {

namespace fs = std::filesystem;

constexpr size_t kPemBytesMax = size_t{64} << 10;

/// File contents by path.
using FileSet = std::map<fs::path, std::string>;

/// A host also becomes a directory name and a name in a certificate.
Result<void> validate_host(const std::string& host) {
  const bool is_ipv6 = std::ranges::count(host, ':') >= 2;
  const bool has_valid_characters = std::ranges::all_of(host, [&](char character) {
    return std::isalnum(static_cast<unsigned char>(character)) != 0 || character == '.' ||
           character == (is_ipv6 ? ':' : '-');
  });
  if (host.empty() || host.front() == '.' || host.front() == '-' || !has_valid_characters) {
    return make_error(ErrorCode::kInvalidArgument,
                      "host={:?} must be a DNS name or an IP address, without a port", host);
  }
  return {};
}

NodeConfig make_node_config(const InitOptions& options, NodeRole role, uint32_t number,
                            const std::string& host) {
  const std::string role_name(get_role_name(role));
  NodeConfig config{
      .node_id = make_node_id(role, number),
      .role = role,
      .peer_address = format_address(host, options.peer_port + static_cast<int>(role) - 1),
      .tls_certificate_file = role_name + ".crt",
      .tls_private_key_file = role_name + ".key"};
  const bool is_loopback = HostAndPort{.host = host}.is_loopback();
  config.metrics = {.listen_address = format_address(
                        is_loopback || options.is_metrics_network_trusted ? host : "127.0.0.1",
                        options.metrics_port + static_cast<int>(role) - 1),
                    .is_network_trusted = options.is_metrics_network_trusted};
  if (role == NodeRole::kSequencer) {
    config.data_directory = fs::path(options.state_directory) / fmt::format("sequencer-{}", number);
  }
  if (serves_clients(role)) {
    const uint16_t port = role == NodeRole::kGateway ? options.gateway_port : options.router_port;
    config.client = {.listen_address = format_address(host, port),
                     .token_key_file = "token.key",
                     .tls_certificate_file = "tls.crt",
                     .tls_private_key_file = "tls.key"};
    config.client.public_url = format_proxy_url(options.proxy_address, config);
    if (!options.domain.empty()) {
      assign_domain(config, host, options.domain, options.gateway_port);
    }
  }
  return config;
}

Result<void> validate_nodes(const std::vector<PlannedNode>& nodes) {
  std::set<std::string> addresses;
  for (const auto& [host, config, is_new] : nodes) {
    const auto metrics = parse_host_and_port(config.metrics.listen_address);
    const auto client = parse_host_and_port(config.client.listen_address);
    for (const std::string& address :
         {config.peer_address, client ? format_address(host, client->port) : "",
          metrics ? format_address(host, metrics->port) : ""}) {
      if (!address.empty() && !addresses.insert(address).second) {
        return make_error(ErrorCode::kInvalidArgument,
                          "address={} would be used twice; hosts and ports must be distinct",
                          address);
      }
    }
  }
  for (const PlannedNode& node : nodes) {
    TICKARENA_RETURN_IF_ERROR(validate_node_config(node.config));
  }
  return {};
}

const std::vector<std::string>& get_role_hosts(const InitOptions& options, NodeRole role) {
  const auto entry = options.role_hosts.find(role);
  return entry == options.role_hosts.end() || entry->second.empty() ? options.hosts : entry->second;
}

/// Returns sequencers, simulators, routers, then gateways.
Result<std::vector<PlannedNode>> plan_nodes(const InitOptions& options) {
  if (const std::string& proxy = options.proxy_address; !proxy.empty()) {
    TICKARENA_RETURN_IF_ERROR(
        validate_host(parse_host_and_port(proxy).value_or(HostAndPort{proxy}).host));
  }
  TICKARENA_RETURN_IF_ERROR(validate_domain(options.domain));
  std::vector<PlannedNode> nodes;
  for (const NodeRole role : kNodeRoles) {
    const std::vector<std::string>& hosts = get_role_hosts(options, role);
    TICKARENA_RETURN_IF_ERROR(validate_node_count(role, hosts.size()));
    for (uint32_t number = 1; const std::string& host : hosts) {
      TICKARENA_RETURN_IF_ERROR(validate_host(host));
      nodes.push_back({host, make_node_config(options, role, number++, host)});
    }
  }
  TICKARENA_RETURN_IF_ERROR(check_domain_is_no_host(options.domain, nodes));
  const size_t sequencer_count = get_role_hosts(options, NodeRole::kSequencer).size();
  const uint32_t replication_factor =
      options.replication_factor.value_or(sequencer_count >= 5 ? 5 : 3);
  if (sequencer_count < replication_factor) {
    return make_error(ErrorCode::kInvalidArgument,
                      "sequencer_count={} is less than --replication-factor={}", sequencer_count,
                      replication_factor);
  }
  ClusterConfig cluster{.id = "cluster-" + generate_token_key().substr(0, 8), .ca_file = "ca.crt"};
  cluster.replication_factor = replication_factor;
  cluster.partition_count_min = options.partition_count_min;
  for (const PlannedNode& node : nodes | std::views::take(replication_factor)) {
    cluster.controllers.push_back({node.config.node_id, node.config.peer_address});
  }
  for (PlannedNode& node : nodes) {
    node.config.cluster = cluster;
  }
  TICKARENA_RETURN_IF_ERROR(validate_nodes(nodes));
  return nodes;
}

void add_certificate(FileSet& files, const std::string& prefix,
                     const CertificateAndKey& certificate) {
  files[prefix + ".crt"] = certificate.certificate_pem;
  files[prefix + ".key"] = certificate.private_key_pem;
}

fs::path get_config_path(const fs::path& root, const PlannedNode& node) {
  return root / "hosts" / node.host / fmt::format("{}.toml", get_role_name(node.config.role));
}

Result<std::vector<PlannedNode>> load_existing_nodes(const fs::path& root) {
  std::vector<PlannedNode> nodes;
  std::error_code error;
  for (const fs::path& path : fs::recursive_directory_iterator(root / "hosts", error)) {
    if (path.extension() == ".toml") {
      const auto config = read_text_file(path, kPemBytesMax).and_then(parse_node_config);
      if (!config) {
        return make_error(config.error().code, "{}: {}", path.string(), config.error().message);
      }
      nodes.push_back({path.parent_path().filename(), *config, false});
    }
  }
  std::ranges::sort(nodes, {}, [](const PlannedNode& node) { return node.config.node_id; });
  return nodes;
}

/// Adds a copy of the newest node of `role`, with the next id that `used_ids` lacks.
Result<void> add_node(std::vector<PlannedNode>& nodes, NodeRole role, const std::string& host,
                      std::span<const uint32_t> used_ids) {
  TICKARENA_RETURN_IF_ERROR(validate_host(host));
  const auto model = std::find_if(nodes.rbegin(), nodes.rend(), [&](const PlannedNode& node) {
    return node.config.role == role;
  });
  if (model == nodes.rend()) {
    return make_error(ErrorCode::kNotFound, "--output-directory has no hosts/HOST/{}.toml to copy",
                      get_role_name(role));
  }
  NodeConfig config = model->config;
  uint32_t number = 1;
  while (make_node_id(role, number) <= config.node_id ||
         std::ranges::count(used_ids, make_node_id(role, number).value) > 0) {
    TICKARENA_RETURN_IF_ERROR(validate_node_count(role, std::max(++number, kControllerCount)));
  }
  config.node_id = make_node_id(role, number);
  config.zone.clear();
  for (std::string* address : {&config.peer_address, &config.client.listen_address,
                               &config.client.shared_address, &config.metrics.listen_address}) {
    if (const auto parts = parse_host_and_port(*address); parts && parts->host == model->host) {
      *address = format_address(host, parts->port);
    }
  }
  if (role == NodeRole::kSequencer) {
    config.data_directory =
        fs::path(config.data_directory).replace_filename(fmt::format("sequencer-{}", number));
  }
  config.client.public_url = config.client.shared_address.empty()
                                 ? format_proxy_url(find_proxy_address(nodes), config)
                                 : format_domain_url(get_domain(config), config);
  // No URL can be derived from a wildcard listener.
  if (const auto listener = parse_host_and_port(config.client.listen_address);
      listener && listener->host != host && config.client.public_url.empty()) {
    NodeConfig direct_config = config;
    direct_config.client.listen_address = format_address(host, listener->port);
    config.client.public_url = get_client_url(direct_config);
  }
  nodes.push_back({host, std::move(config)});
  return {};
}

/// Returns the existing nodes, then the new ones.
Result<std::vector<PlannedNode>> plan_added_nodes(const InitOptions& options,
                                                  std::span<const uint32_t> used_ids) {
  auto nodes = load_existing_nodes(options.output_directory);
  TICKARENA_RETURN_IF_ERROR(nodes);
  const auto existing_count = std::ssize(*nodes);
  for (const NodeRole role : kNodeRoles) {
    for (const std::string& host : get_role_hosts(options, role)) {
      TICKARENA_RETURN_IF_ERROR(add_node(*nodes, role, host, used_ids));
    }
  }
  if (std::ranges::none_of(*nodes, &PlannedNode::is_new)) {
    return make_error(ErrorCode::kInvalidArgument, "--add needs at least one host");
  }
  const auto shares_domain = [](const PlannedNode& node) {
    return !node.config.client.shared_address.empty();
  };
  // Existing nodes that already fail the check are exempt, because earlier releases accepted them.
  if (const auto model = std::ranges::find_if(*nodes, shares_domain); model != nodes->end()) {
    const std::string domain = get_domain(model->config);
    if (check_domain_is_no_host(domain, {nodes->begin(), nodes->begin() + existing_count})) {
      TICKARENA_RETURN_IF_ERROR(check_domain_is_no_host(domain, *nodes));
    }
  }
  TICKARENA_RETURN_IF_ERROR(validate_nodes(*nodes));
  return nodes;
}

Result<CertificateAndKey> load_authority(const fs::path& directory) {
  const auto certificate = read_text_file(directory / "ca.crt", kPemBytesMax);
  TICKARENA_RETURN_IF_ERROR(certificate);
  const auto key = read_text_file(directory / "ca.key", kPemBytesMax);
  TICKARENA_RETURN_IF_ERROR(key);
  return CertificateAndKey{*certificate, *key};
}

/// Returns a file for Prometheus's file-based service discovery.
std::string format_prometheus_targets(const std::vector<PlannedNode>& nodes) {
  Json groups = Json::array();
  std::set<std::string> addresses;
  for (const auto& [host, config, is_new] : nodes) {
    // On loopback, the nodes of one role have the same address on every host.
    if (addresses.insert(config.metrics.listen_address).second) {
      groups.push_back({{"targets", Json::array({config.metrics.listen_address})},
                        {"labels", {{"node_role", get_role_name(config.role)}}}});
    }
  }
  return groups.dump(2) + '\n';
}

Result<std::string> read_stored_token_key(const std::vector<fs::path>& config_files) {
  std::optional<std::string> token_key;
  for (fs::path path : config_files) {
    const Result<std::string> text =
        read_text_file(path.replace_filename("token.key"), kPemBytesMax);
    TICKARENA_RETURN_IF_ERROR(text);
    if (token_key.value_or(*text) != *text) {
      return make_error(ErrorCode::kConflict,
                        "{} differs from another host's; put the installed token.key into "
                        "every directory of hosts/ that has one",
                        path.string());
    }
    token_key = *text;
  }
  // With a line end, so that a second key can be appended.
  return token_key.value_or(generate_token_key() + "\n");
}

/// Reissues the certificates with which existing nodes would not start, as after a change of the
/// CA.
Result<void> renew_invalid_certificates(const fs::path& root,
                                        const std::vector<PlannedNode>& nodes) {
  const Result<CertificateAndKey> authority = load_authority(root);
  TICKARENA_RETURN_IF_ERROR(authority);
  FileSet files;
  for (const PlannedNode& node : nodes | std::views::filter(std::not_fn(&PlannedNode::is_new))) {
    const std::string prefix = get_config_path(root, node).replace_extension();
    const fs::path ca_file = root / "hosts" / node.host / "ca.crt";
    const Result<std::string> trusted = read_text_file(ca_file, kPemBytesMax);
    if (trusted && trusted->find(authority->certificate_pem) != std::string::npos &&
        !Runtime::create({.tls = {.mutual = {ca_file, prefix + ".crt", prefix + ".key",
                                             get_certificate_name(node.config.node_id)}}})) {
      const auto certificate = issue_node_certificate(*authority, node.config.node_id);
      TICKARENA_RETURN_IF_ERROR(certificate);
      add_certificate(files, prefix, *certificate);
    }
  }
  for (const auto& [path, content] : files) {
    TICKARENA_RETURN_IF_ERROR(write_private_file(path, content));
  }
  return {};
}

bool is_node_removed(const PlannedNode& node, const pb::ClusterSecrets& secrets) {
  // A node that is only unregistered may not have been installed yet.
  return std::ranges::count(secrets.decommissioned_node_ids(), node.config.node_id.value) > 0 &&
         std::ranges::count(secrets.registered_node_ids(), node.config.node_id.value) == 0;
}

/// Fails if the ca.crt of a host lacks the CA of `root`, unless all its nodes were removed.
Result<void> check_hosts_trust_authority(const fs::path& root,
                                         const std::vector<PlannedNode>& nodes,
                                         const pb::ClusterSecrets& secrets) {
  const Result<CertificateAndKey> authority = load_authority(root);
  TICKARENA_RETURN_IF_ERROR(authority);
  for (const PlannedNode& node : nodes) {
    const fs::path ca_file = root / "hosts" / node.host / "ca.crt";
    const Result<std::string> trusted = read_text_file(ca_file, kPemBytesMax);
    if (trusted && trusted->find(authority->certificate_pem) == std::string::npos &&
        !is_node_removed(node, secrets)) {
      return make_error(ErrorCode::kConflict,
                        "{} lacks the certificate of {}; put the current ca.crt and ca.key there, "
                        "or delete the host's directory if its nodes were removed",
                        ca_file.string(), root.string());
    }
  }
  return {};
}

/// The running nodes take precedence over `root`, which a rotation may have outdated.
Result<pb::ClusterSecrets> select_cluster_secrets(const fs::path& root,
                                                  const std::vector<PlannedNode>& nodes,
                                                  bool prints_json) {
  std::vector<fs::path> config_files;
  for (const PlannedNode& node : nodes) {
    if (!node.is_new && serves_clients(node.config.role)) {
      config_files.push_back(get_config_path(root, node));
    }
  }
  const auto fetched = fetch_cluster_secrets(config_files);
  TICKARENA_RETURN_IF_ERROR(fetched);
  if (std::optional<pb::ClusterSecrets> secrets = *fetched) {
    secrets->mutable_token_keys()->push_back('\n');
    return *secrets;
  }
  if (!config_files.empty() && !prints_json) {
    fmt::print(stderr,
               "Note: no gateway or router answered with the certificates of {0}, so the new nodes "
               "get its CA and token key. If either was replaced, update {0} first.\n",
               root.string());
  }
  return read_stored_token_key(config_files).map([&](const std::string& token_key) {
    pb::ClusterSecrets secrets;
    secrets.set_cluster_id(nodes.back().config.cluster.id);
    secrets.set_token_keys(token_key);
    return secrets;
  });
}

Result<FileSet> generate_files(const fs::path& root, const std::vector<PlannedNode>& nodes,
                               const std::string& token_key) {
  const auto authority = nodes.front().is_new ? generate_authority() : load_authority(root);
  TICKARENA_RETURN_IF_ERROR(authority);
  FileSet files;
  if (nodes.front().is_new) {
    add_certificate(files, root / "ca", *authority);
  }
  std::set<std::string> client_hosts;
  for (const PlannedNode& node : nodes) {
    const fs::path directory = root / "hosts" / node.host;
    if (!node.is_new) {
      continue;
    }
    const auto certificate = issue_node_certificate(*authority, node.config.node_id);
    TICKARENA_RETURN_IF_ERROR(certificate);
    const fs::path config_path = get_config_path(root, node);
    files[config_path] = format_node_config(node.config);
    if (!fs::exists(directory / "ca.crt")) {
      files[directory / "ca.crt"] = authority->certificate_pem;
    }
    add_certificate(files, fs::path(config_path).replace_extension(), *certificate);
    if (serves_clients(node.config.role) && !fs::exists(directory / "token.key")) {
      client_hosts.insert(node.host);
    }
  }
  if (client_hosts.empty()) {
    return files;
  }
  // Not from the cluster's CA: a browser that trusted the CA would trust it for every site.
  const auto client_certificate = generate_certificate(list_certificate_names(nodes, client_hosts));
  TICKARENA_RETURN_IF_ERROR(client_certificate);
  for (const std::string& host : client_hosts) {
    files[root / "hosts" / host / "token.key"] = token_key;
    add_certificate(files, root / "hosts" / host / "tls", *client_certificate);
  }
  return files;
}

/// Gives each new gateway the sign-in keys of the running ones, or else of the newest one in
/// `root`, if they are in its host's directory.
Result<FileSet> plan_sign_in_keys(const fs::path& root, std::vector<PlannedNode>& nodes,
                                  const pb::ClusterSecrets& secrets) {
  FileSet files;
  fs::path model_directory;
  for (auto& [host, config, is_new] : nodes) {
    if (config.role != NodeRole::kGateway) {
      continue;
    }
    if (!is_new) {
      model_directory = root / "hosts" / host;
      continue;
    }
    std::string& file_name = config.client.token_public_key_file;
    const bool is_in_host_directory = !file_name.empty() && !fs::path(file_name).has_parent_path();
    if (!is_in_host_directory && secrets.token_public_keys().empty()) {
      continue;
    }
    if (!is_in_host_directory) {
      file_name = "sign_in.pem";
    }
    const Result<std::string> text =
        secrets.has_token_public_keys() ? Result<std::string>(secrets.token_public_keys())
                                        : read_text_file(model_directory / file_name, kPemBytesMax);
    TICKARENA_RETURN_IF_ERROR(text);
    files[root / "hosts" / host / file_name] = *text;
  }
  return files;
}

/// The files from which the new nodes were copied may predate a replacement.
void set_committed_controllers(const pb::ClusterSecrets& secrets, std::vector<PlannedNode>& nodes) {
  if (secrets.controller_hosts().empty()) {
    return;
  }
  std::vector<ControllerConfig> controllers;
  for (const pb::ControllerHost& host :
       std::ranges::min_element(secrets.controller_hosts(), is_newer_list)->hosts()) {
    if (!host.is_leaving()) {
      controllers.push_back({{host.node_id()}, host.peer_address()});
    }
  }
  for (PlannedNode& node : nodes) {
    node.config.cluster.controllers = controllers;
  }
}

Result<void> create_private_directory(const fs::path& path) {
  if (mkdir(path.c_str(), S_IRWXU) != 0) {
    return make_system_error("create directory", path);
  }
  return {};
}

Result<void> write_new_files(const FileSet& files) {
  for (const fs::path& path : files | std::views::keys) {
    if (std::error_code error; fs::exists(fs::symlink_status(path, error))) {
      return make_error(ErrorCode::kInvalidArgument, "{} exists and is not overwritten",
                        path.string());
    }
  }
  for (const auto& [path, content] : files) {
    TICKARENA_RETURN_IF_ERROR(write_private_file(path, content));
  }
  return {};
}

/// Replaces the files that list all nodes, other than the removed ones.
Result<void> write_node_lists(const fs::path& root, std::vector<PlannedNode> nodes,
                              const pb::ClusterSecrets& secrets) {
  std::erase_if(nodes, [&](const PlannedNode& node) { return is_node_removed(node, secrets); });
  TICKARENA_RETURN_IF_ERROR(
      write_private_file(root / "prometheus-targets.json", format_prometheus_targets(nodes)));
  if (const std::string records = format_dns_records(nodes); !records.empty()) {
    TICKARENA_RETURN_IF_ERROR(write_private_file(root / "dns-records.txt", records));
  }
  const std::string proxy_address = find_proxy_address(nodes);
  if (proxy_address.empty()) {
    return {};
  }
  std::vector<NodeConfig> configs;
  std::set<std::string> certificates(secrets.client_certificates().begin(),
                                     secrets.client_certificates().end());
  for (const PlannedNode& node : nodes) {
    if (serves_clients(node.config.role)) {
      std::string& address = configs.emplace_back(node.config).client.listen_address;
      address = format_address(node.host, parse_host_and_port(address)->port);
      const auto certificate = read_text_file(root / "hosts" / node.host / "tls.crt", kPemBytesMax);
      TICKARENA_RETURN_IF_ERROR(certificate);
      certificates.insert(*certificate);
    }
  }
  // The operator may have appended renewed certificates.
  const fs::path bundle_file = root / "proxy/tickarena-nodes.crt";
  std::string bundle = read_text_file(bundle_file, SIZE_MAX).value_or("");
  for (const std::string& certificate : certificates) {
    if (bundle.find(certificate) == std::string::npos) {
      bundle += (bundle.empty() || bundle.ends_with('\n') ? "" : "\n") + certificate;
    }
  }
  TICKARENA_RETURN_IF_ERROR(write_private_file(bundle_file, bundle));
  const uint16_t port = parse_host_and_port(proxy_address).value_or(HostAndPort{.port = 443}).port;
  return write_private_file(root / "proxy/haproxy.cfg", format_haproxy_config(configs, port));
}

}  // namespace

Result<void> initialize_cluster(const InitOptions& options, bool prints_json) {
  const fs::path& root = options.output_directory;
  auto nodes = options.adds_nodes ? plan_added_nodes(options, {}) : plan_nodes(options);
  TICKARENA_RETURN_IF_ERROR(nodes);
  if (options.adds_nodes) {
    TICKARENA_RETURN_IF_ERROR(renew_invalid_certificates(root, *nodes));
  }
  const Result<pb::ClusterSecrets> secrets = select_cluster_secrets(root, *nodes, prints_json);
  TICKARENA_RETURN_IF_ERROR(secrets);
  if (options.adds_nodes) {
    // The cluster may have nodes that `root` lacks. A removed node's id would keep a new node out
    // of the lists until its start.
    std::vector<uint32_t> used_ids(secrets->registered_node_ids().begin(),
                                   secrets->registered_node_ids().end());
    std::ranges::copy(secrets->decommissioned_node_ids(), std::back_inserter(used_ids));
    nodes = plan_added_nodes(options, used_ids);
    TICKARENA_RETURN_IF_ERROR(nodes);
    TICKARENA_RETURN_IF_ERROR(check_hosts_trust_authority(root, *nodes, *secrets));
  }
  for (PlannedNode& node : *nodes) {
    node.config.cluster.id = secrets->cluster_id();
  }
  set_committed_controllers(*secrets, *nodes);
  const Result<FileSet> sign_in_files = plan_sign_in_keys(root, *nodes, *secrets);
  TICKARENA_RETURN_IF_ERROR(sign_in_files);
  const std::string& token_key = secrets->token_keys();
  const auto files = generate_files(root, *nodes, token_key);
  TICKARENA_RETURN_IF_ERROR(files);
  // `root` sorts first, so nothing is written if it exists.
  std::set<fs::path> directories = {root};
  for (const PlannedNode& node : *nodes) {
    directories.insert({root / "hosts", root / "hosts" / node.host});
  }
  if (!find_proxy_address(*nodes).empty()) {
    directories.insert(root / "proxy");
  }
  for (const fs::path& directory : directories) {
    if (!options.adds_nodes || !fs::exists(directory)) {
      TICKARENA_RETURN_IF_ERROR(create_private_directory(directory));
    }
  }
  TICKARENA_RETURN_IF_ERROR(write_new_files(*files));
  for (const auto& [path, content] : *sign_in_files) {
    TICKARENA_RETURN_IF_ERROR(write_private_file(path, content));
  }
  // A host that gets a further role installs its whole directory again.
  for (const PlannedNode& node : *nodes | std::views::filter(&PlannedNode::is_new)) {
    const fs::path path = root / "hosts" / node.host / "token.key";
    if (const auto text = read_text_file(path, kPemBytesMax); text && *text != token_key) {
      TICKARENA_RETURN_IF_ERROR(write_private_file(path, token_key));
    }
  }
  TICKARENA_RETURN_IF_ERROR(write_node_lists(root, *nodes, *secrets));

  Json rows = Json::array();
  for (const PlannedNode& node : *nodes | std::views::filter(&PlannedNode::is_new)) {
    rows.push_back({{"id", node.config.node_id.value},
                    {"role", get_role_name(node.config.role)},
                    {"peer_address", node.config.peer_address},
                    {"client_url", get_client_url(node.config)},
                    {"config_file", get_config_path(root, node).string()}});
  }
  if (prints_json) {
    fmt::print("{}\n", rows.dump());
  } else {
    print_table(rows, {"id", "role", "peer_address", "client_url", "config_file"});
    fmt::print("\nCopy the files in {} to /etc/tickarena on each HOST. Keep {} off the hosts.\n",
               (root / "hosts/HOST").string(), (root / "ca.key").string());
  }
  return {};
}

Result<void> issue_certificate(const CertificateOptions& options, bool prints_json) {
  if (options.node_id == NodeId{} || is_operator_id(options.node_id)) {
    return make_error(ErrorCode::kInvalidArgument, "--node={} must be from 1 to {}",
                      options.node_id, kOperatorNodeIdBit - 1);
  }
  const auto authority = load_authority(options.ca_directory);
  TICKARENA_RETURN_IF_ERROR(authority);
  const auto certificate = issue_node_certificate(*authority, options.node_id);
  TICKARENA_RETURN_IF_ERROR(certificate);
  FileSet files;
  add_certificate(files, options.output_prefix, *certificate);
  TICKARENA_RETURN_IF_ERROR(write_new_files(files));
  const Json paths = {{"certificate_file", options.output_prefix + ".crt"},
                      {"private_key_file", options.output_prefix + ".key"}};
  if (prints_json) {
    fmt::print("{}\n", paths.dump());
  } else {
    print_fields(paths);
  }
  return {};
}

}  // namespace tickarena::cli
