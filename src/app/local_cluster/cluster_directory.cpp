#include "app/local_cluster/cluster_directory.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstdlib>
#include <ranges>

#include "app/local_cluster/node_numbering.hpp"
#include "base/address.hpp"
#include "base/config_file.hpp"
#include "base/hash.hpp"
#include "base/node_identity.hpp"
#include "base/text_file.hpp"
#include "cluster/auth/token_keys.hpp"
#include "cluster/controller_hosts.hpp"
#include "cluster/message_file.hpp"
#include "runtime/certificate.hpp"
#include "runtime/process_usage.hpp"

namespace tickarena {
namespace {

namespace fs = std::filesystem;

constexpr size_t kKeyBytesMax = 4096;

uint32_t get_node_count(const LocalClusterOptions& options, NodeRole role) {
  const std::array counts = {options.sequencer_count, options.simulator_count, options.router_count,
                             options.gateway_count};
  return counts[static_cast<size_t>(role) - 1];
}

std::string get_node_name(NodeRole role, uint32_t number) {
  return fmt::format("{}-{}", get_role_name(role), number);
}

Result<void> validate_options(const LocalClusterOptions& options) {
  for (const NodeRole role : kNodeRoles) {
    TICKARENA_RETURN_IF_ERROR(validate_node_count(role, get_node_count(options, role)));
  }
  if (options.zone_count == 0) {
    return make_error(ErrorCode::kInvalidArgument, "zone_count=0 must be at least 1");
  }
  const fs::path omitted_directory =
      options.data_directory / get_node_name(NodeRole::kSequencer, options.sequencer_count + 1);
  if (std::error_code error; fs::exists(omitted_directory, error)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "sequencer_count={} would leave out {}, which may hold saved data",
                      options.sequencer_count, omitted_directory.string());
  }
  return {};
}

Result<FileDescriptor> lock_directory(const fs::path& directory) {
  TICKARENA_RETURN_IF_ERROR(make_directory(directory));
  FileDescriptor lock(open((directory / "lock").c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!lock.is_open()) {
    return make_system_error("write to data directory", directory);
  }
  if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    return make_error(ErrorCode::kUnavailable,
                      "data directory {} is in use by another tickarena process",
                      directory.string());
  }
  return lock;
}

/// Returns the content of `path`, after writing `initial_content` to it if it does not exist.
Result<std::string> load_or_create_file(const fs::path& path, const std::string& initial_content) {
  if (std::error_code error; !fs::exists(path, error) && !error) {
    TICKARENA_RETURN_IF_ERROR(write_private_file(path, initial_content));
  }
  return read_text_file(path, kKeyBytesMax);
}

/// Returns the directory in which `up` has written `config`.
fs::path get_cluster_root(const NodeConfig& config) {
  return fs::path(config.data_directory).parent_path().parent_path();
}

/// Divides the CPUs among the processes of a role, which would otherwise each use all of them.
uint32_t choose_thread_count(const LocalClusterOptions& options, NodeRole role) {
  const auto affinity = options.cpu_affinity.find(role);
  const uint32_t node_count = get_node_count(options, role);
  if (affinity != options.cpu_affinity.end() && !affinity->second.empty()) {
    return std::max<uint32_t>(1, affinity->second.size() / node_count);
  }
  const uint32_t cpu_count = measure_process_usage().core_count;
  const uint32_t cpu_share = role == NodeRole::kSimulator ? cpu_count * 5 / 8 : cpu_count * 3 / 8;
  return std::max<uint32_t>(1, cpu_share / node_count);
}

class DirectoryBuilder {
 public:
  DirectoryBuilder(const LocalClusterOptions& options, fs::path root)
      : options_(options), root_(std::move(root)) {}

  Result<ClusterDirectory> build() {
    auto lock = lock_directory(root_);
    TICKARENA_RETURN_IF_ERROR(lock);
    directory_.lock = std::move(*lock);
    // Gateways come first, so that no other node takes `options_.port`.
    for (const NodeRole role : kNodeRoles | std::views::reverse) {
      for (uint32_t number = 1; number <= get_node_count(options_, role); ++number) {
        TICKARENA_RETURN_IF_ERROR(add_node(role, number));
      }
    }
    std::ranges::sort(directory_.nodes, {},
                      [](const LocalNode& node) { return node.config.node_id; });
    TICKARENA_RETURN_IF_ERROR(write_keys());
    TICKARENA_RETURN_IF_ERROR(separate_from_original());
    if (options_.uses_peer_tls) {
      TICKARENA_RETURN_IF_ERROR(write_node_certificates());
    }
    TICKARENA_RETURN_IF_ERROR(write_configs());
    TICKARENA_RETURN_IF_ERROR(write_private_file(root_ / "inode", inode_));
    return std::move(directory_);
  }

 private:
  Result<void> add_node(NodeRole role, uint32_t number) {
    const auto role_index = static_cast<uint32_t>(role) - 1;
    LocalNode node{.name = get_node_name(role, number)};
    node.config_file = root_ / node.name / "node.toml";
    node.log_file = root_ / node.name / "node.log";
    const NodeConfig previous = load_node_config(node.config_file).value_or(NodeConfig{});
    const std::string host =
        options_.uses_distinct_addresses
            ? fmt::format("127.{}.{}.{}", number / 256, role_index + 1, number % 256)
            : "127.0.0.1";
    NodeConfig& config = node.config;
    config.node_id = make_node_id(role, number);
    config.role = role;
    config.zone = fmt::format("zone-{}", (number - 1) % options_.zone_count + 1);
    config.data_directory = root_ / node.name / "data";
    config.enable_fault_injection = options_.enable_fault_injection;
    if (role == NodeRole::kSimulator || role == NodeRole::kRouter) {
      config.thread_count = choose_thread_count(options_, role);
    }
    if (serves_clients(role)) {
      const bool has_fixed_port = role == NodeRole::kGateway && number == 1 && options_.port != 0;
      const auto address = has_fixed_port ? keep_reservation(reserve_port(host, options_.port))
                                          : reserve_address(host, previous.client.listen_address);
      TICKARENA_RETURN_IF_ERROR(address);
      config.client = {.listen_address = *address, .token_key_file = root_ / "token.key"};
      if (options_.uses_tls) {
        config.client.tls_certificate_file = root_ / "tls.crt";
        config.client.tls_private_key_file = root_ / "tls.key";
      }
      client_hosts_.push_back(host);
    }
    const auto peer_address = reserve_address(host, previous.peer_address);
    TICKARENA_RETURN_IF_ERROR(peer_address);
    config.peer_address = *peer_address;
    const auto metrics_address = reserve_address(host, previous.metrics.listen_address);
    TICKARENA_RETURN_IF_ERROR(metrics_address);
    config.metrics.listen_address = *metrics_address;
    directory_.nodes.push_back(std::move(node));
    return {};
  }

  /// Prefers the port of `previous_address`, so that open pages reconnect after a restart.
  Result<std::string> reserve_address(const std::string& host,
                                      const std::string& previous_address) {
    const auto previous = parse_host_and_port(previous_address);
    if (previous && previous->host == host &&
        std::ranges::count(directory_.ports, previous_address, &PortReservation::address) == 0) {
      if (auto address = keep_reservation(reserve_port(host, previous->port))) {
        return address;
      }
    }
    return keep_reservation(reserve_port(host, 0));
  }

  Result<std::string> keep_reservation(Result<PortReservation> reservation) {
    TICKARENA_RETURN_IF_ERROR(reservation);
    return directory_.ports.emplace_back(std::move(*reservation)).address;
  }

  Result<void> write_keys() {
    const auto token_keys = load_or_create_file(root_ / "token.key", generate_token_key() + "\n");
    TICKARENA_RETURN_IF_ERROR(token_keys);
    // Without a line end, an appended key would become part of the last one.
    if (!token_keys->ends_with('\n')) {
      TICKARENA_RETURN_IF_ERROR(write_private_file(root_ / "token.key", *token_keys + "\n"));
    }
    if (!options_.uses_tls) {
      return {};
    }
    client_hosts_.emplace_back("localhost");
    const auto certificate = generate_certificate(client_hosts_);
    TICKARENA_RETURN_IF_ERROR(certificate);
    TICKARENA_RETURN_IF_ERROR(write_private_file(root_ / "tls.key", certificate->private_key_pem));
    return write_private_file(root_ / "tls.crt", certificate->certificate_pem);
  }

  Result<void> write_node_certificates() {
    const auto authority = generate_authority();
    TICKARENA_RETURN_IF_ERROR(authority);
    for (LocalNode& node : directory_.nodes) {
      NodeConfig& config = node.config;
      config.tls_certificate_file = root_ / node.name / "node.crt";
      config.tls_private_key_file = root_ / node.name / "node.key";
      const auto certificate = issue_node_certificate(*authority, config.node_id);
      TICKARENA_RETURN_IF_ERROR(certificate);
      TICKARENA_RETURN_IF_ERROR(make_directory(root_ / node.name));
      TICKARENA_RETURN_IF_ERROR(
          write_private_file(config.tls_certificate_file, certificate->certificate_pem));
      TICKARENA_RETURN_IF_ERROR(
          write_private_file(config.tls_private_key_file, certificate->private_key_pem));
    }
    return write_private_file(root_ / "ca.crt", authority->certificate_pem);
  }

  /// A copy has the keys and the stored addresses of its original, which may be running. So it gets
  /// an instance id, which links include, and signs with a key that the original lacks.
  Result<void> separate_from_original() {
    struct stat status{};
    if (stat(root_.c_str(), &status) != 0) {
      return make_system_error("inspect", root_);
    }
    inode_ = std::to_string(status.st_ino);
    if (const Result<NodeConfig> previous =
            load_node_config(root_ / get_node_name(NodeRole::kGateway, 1) / "node.toml")) {
      std::error_code error;
      const fs::path previous_root = get_cluster_root(*previous);
      const bool has_new_path = !fs::equivalent(previous_root, root_, error);
      const Result<std::string> previous_inode = read_text_file(root_ / "inode", kKeyBytesMax);
      if (previous_inode == "") {
        // The operator's statement that the file system assigns new inode numbers at each mount.
        inode_.clear();
      }
      // A move has no original, so it uses none of the few keys that a cluster can have. Release
      // 0.4.0 recorded no inode, so each of its directories may be a copy.
      const bool is_copy = previous_inode != inode_ ||
                           (has_new_path && (inode_.empty() || fs::exists(previous_root, error)));
      if (is_copy) {
        TICKARENA_RETURN_IF_ERROR(add_signing_key(has_new_path));
      }
      instance_id_ = has_new_path || is_copy ? generate_token_key().substr(0, 16)
                                             : previous->cluster.instance_id;
    }
    return {};
  }

  /// The earlier keys stay, and so do their tokens.
  Result<void> add_signing_key(bool has_new_path) {
    const fs::path path = root_ / "token.key";
    const Result<std::string> previous_keys = read_text_file(path, kKeyBytesMax);
    TICKARENA_RETURN_IF_ERROR(previous_keys);
    const std::string keys = generate_token_key() + "\n" + *previous_keys;
    if (const auto parsed = parse_token_keys(keys, {}); !parsed) {
      return make_error(
          parsed.error().code,
          "{} may be a copy, and needs a further key in {}: {}; remove the line of a key "
          "whose links it does not need{}",
          root_.string(), path.string(), parsed.error().message,
          has_new_path ? "" : ", or, if it is no copy, make its file `inode` empty");
    }
    return write_private_file(path, keys);
  }

  /// Returns the newest list that a sequencer has stored, which is empty before any replacement.
  [[nodiscard]] pb::ControllerHosts read_committed_hosts() const {
    pb::ControllerHosts newest_list;
    for (const LocalNode& node : directory_.nodes | std::views::take(options_.sequencer_count)) {
      const Result<pb::ControllerHosts> list =
          read_text_file(fs::path(node.config.data_directory) / kControllerHostsPath, kKeyBytesMax)
              .and_then(decode_message_file<pb::ControllerHosts>);
      if (list && is_newer_list(*list, newest_list)) {
        newest_list = *list;
      }
    }
    return newest_list;
  }

  /// Returns `count` sequencers: first those of `committed_hosts`, whose stored ports may be
  /// outdated, and then those with the lowest ids.
  [[nodiscard]] std::vector<ControllerConfig> select_controllers(
      const pb::ControllerHosts& committed_hosts, size_t count) const {
    std::vector<ControllerConfig> controllers;
    for (const LocalNode& node : directory_.nodes | std::views::take(options_.sequencer_count)) {
      controllers.push_back({node.config.node_id, node.config.peer_address});
    }
    std::ranges::sort(controllers, {}, [&](const ControllerConfig& controller) {
      const auto is_same_host = [&](const pb::ControllerHost& host) {
        return host.node_id() == controller.node_id.value && !host.is_leaving();
      };
      return std::pair(std::ranges::none_of(committed_hosts.hosts(), is_same_host),
                       controller.node_id);
    });
    controllers.resize(std::min(count, controllers.size()));
    return controllers;
  }

  Result<void> write_configs() {
    const pb::ControllerHosts committed_hosts = read_committed_hosts();
    const auto cluster_id =
        load_or_create_file(root_ / "cluster_id", "local-" + generate_token_key().substr(0, 8));
    TICKARENA_RETURN_IF_ERROR(cluster_id);
    const ClusterConfig cluster{.id = *cluster_id,
                                .partition_count_min = options_.partition_count_min,
                                .ca_file = options_.uses_peer_tls ? root_ / "ca.crt" : "",
                                .instance_id = instance_id_};
    for (LocalNode& node : directory_.nodes) {
      node.config.cluster = cluster;
      if (options_.customize_config) {
        options_.customize_config(node.config);
      }
      // The controller must survive as many failures as the arenas.
      node.config.cluster.controllers =
          select_controllers(committed_hosts, node.config.cluster.replication_factor);
      TICKARENA_RETURN_IF_ERROR(validate_node_config(node.config));
      TICKARENA_RETURN_IF_ERROR(make_directory(node.config.data_directory));
      TICKARENA_RETURN_IF_ERROR(
          write_private_file(node.config_file, format_node_config(node.config)));
    }
    return {};
  }

  const LocalClusterOptions& options_;
  fs::path root_;
  ClusterDirectory directory_;
  std::vector<std::string> client_hosts_;
  std::string instance_id_;
  /// The number of `root_`, which a rename keeps.
  std::string inode_;
};

}  // namespace

Result<ClusterDirectory> prepare_cluster_directory(const LocalClusterOptions& options) {
  std::error_code error;
  const fs::path root = fs::absolute(options.data_directory, error);
  if (error) {
    return make_error(ErrorCode::kInvalidArgument, "data_directory=\"{}\" is not a valid path",
                      options.data_directory.string());
  }
  TICKARENA_RETURN_IF_ERROR(validate_options(options));
  // Each port reservation holds two descriptors.
  use_hard_open_file_limit();
  return DirectoryBuilder(options, root).build();
}

Result<NodeConfig> load_own_config(const fs::path& config_file) {
  Result<NodeConfig> config = load_node_config(config_file);
  TICKARENA_RETURN_IF_ERROR(config);
  std::error_code error;
  const fs::path node_directory = fs::canonical(config_file, error).parent_path();
  const fs::path root = node_directory.parent_path();
  const fs::path previous_root = get_cluster_root(*config);
  if (config->data_directory == previous_root / node_directory.filename() / "data" &&
      fs::exists(root / "cluster_id", error) && !fs::equivalent(previous_root, root, error)) {
    return make_error(ErrorCode::kConflict,
                      "{} was copied or moved from {}, and still has that cluster's configuration; "
                      "start it with `tickarena up`",
                      root.string(), previous_root.string());
  }
  return config;
}

Result<NodeConfig> load_local_config(const fs::path& data_directory, NodeRole role) {
  return load_own_config(data_directory / get_node_name(role, 1) / "node.toml");
}

Result<NodeConfig> load_gateway_config(const fs::path& data_directory) {
  return load_local_config(data_directory, NodeRole::kGateway);
}

fs::path get_marker_file(const NodeConfig& config) {
  const char* directory = std::getenv("RUNTIME_DIRECTORY");
  return fs::path(directory != nullptr ? directory : "/dev/shm") /
         fmt::format("tickarena-{:016x}-{}.markers", hash_bytes(config.cluster.get_qualified_id()),
                     config.node_id);
}

MutualTlsOptions get_mutual_tls_options(const NodeConfig& config) {
  return {.ca_file = config.cluster.ca_file,
          .certificate_file = config.tls_certificate_file,
          .private_key_file = config.tls_private_key_file,
          .expected_name = get_certificate_name(config.node_id)};
}

Result<std::string> load_token_key(const NodeConfig& config) {
  if (!serves_clients(config.role)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "node.role = \"{}\" has no token key; use a gateway's configuration",
                      get_role_name(config.role));
  }
  auto key = read_text_file(config.client.token_key_file, kKeyBytesMax);
  if (key) {
    key->erase(key->find_last_not_of("\r\n") + 1);
  }
  return key;
}

Result<std::string> issue_token(const NodeConfig& config, TokenClaims claims,
                                std::chrono::seconds lifetime) {
  const auto key = load_token_key(config);
  TICKARENA_RETURN_IF_ERROR(key);
  const auto authority = TokenAuthority::create(*key, config.cluster.id);
  TICKARENA_RETURN_IF_ERROR(authority);
  claims.issued_at = std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
  claims.expires_at = claims.issued_at + lifetime;
  return authority->sign_token(claims);
}

Result<ApiEndpoint> make_admin_endpoint(const NodeConfig& config, std::chrono::seconds lifetime,
                                        const std::string& subject) {
  const auto token = issue_token(
      config, {.role = Role::kAdmin, .subject = subject, .instance_id = config.cluster.instance_id},
      lifetime);
  TICKARENA_RETURN_IF_ERROR(token);
  return ApiEndpoint{get_client_url(config), *token, config.client.tls_certificate_file};
}

}  // namespace tickarena
