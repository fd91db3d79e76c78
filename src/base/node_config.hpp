#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.hpp"
#include "base/ids.hpp"

namespace tickarena {

/// The values equal those of pb::NodeRole.
enum class NodeRole : uint8_t { kSequencer = 1, kSimulator = 2, kRouter = 3, kGateway = 4 };

inline constexpr std::array kNodeRoles = {NodeRole::kSequencer, NodeRole::kSimulator,
                                          NodeRole::kRouter, NodeRole::kGateway};

/// Returns "sequencer", "simulator", "router" or "gateway".
[[nodiscard]] std::string_view get_role_name(NodeRole role);

/// Returns true for the roles that accept client connections.
[[nodiscard]] constexpr bool serves_clients(NodeRole role) {
  return role == NodeRole::kRouter || role == NodeRole::kGateway;
}

struct ControllerConfig {
  NodeId node_id;
  std::string peer_address;

  bool operator==(const ControllerConfig&) const = default;
};

/// The `[cluster]` table, identical on every node.
struct ClusterConfig {
  /// Nodes with different ids reject each other.
  std::string id;
  /// The sequencers that host the controller's log.
  std::vector<ControllerConfig> controllers;
  /// Members of each partition: 3 or 5.
  uint32_t replication_factor = 3;
  /// An arena never leaves its partition, so this many partitions let existing arenas spread over
  /// a quarter as many sequencers. 0 by default, because each partition with an awake arena costs
  /// CPU time (journal/growth.md). Set it before arenas are created, if the cluster will grow.
  uint32_t partition_count_min = 0;
  /// The PEM certificates of the cluster's CA. If set, links between nodes use mutual TLS.
  std::string ca_file;
  /// Separates the nodes of a copy from those of its original, which have the same `id`.
  std::string instance_id;

  /// Only nodes for which this is equal link to each other or share restart markers.
  [[nodiscard]] std::string get_qualified_id() const {
    return instance_id.empty() ? id : id + '\0' + instance_id;
  }

  bool operator==(const ClusterConfig&) const = default;
};

/// The `[client]` table of a gateway or router.
struct ClientEndpointConfig {
  std::string listen_address;
  /// Base URL that clients use. Empty: derived from `listen_address`.
  std::string public_url;
  /// Gateway: the base URL of share links. Empty: `public_url`.
  std::string link_url;
  /// A further TLS listener, which the nodes of a host share. A connection goes to the node whose
  /// `public_url` or `link_url` has its server name.
  std::string shared_address;
  /// "name:port" to which connections for that name are relayed while no node of the host has it.
  std::string fallback_address;
  /// Key with which tokens are signed and verified.
  std::string token_key_file;
  /// PEM public keys of sign-in services whose tokens are accepted. May be empty.
  std::string token_public_key_file;
  /// PEM files. Both empty: no TLS.
  std::string tls_certificate_file;
  std::string tls_private_key_file;
  /// Declares that a proxy terminates TLS in front of `listen_address`, which may then be plain and
  /// not loopback. Off, because tokens would otherwise cross the network unencrypted. See
  /// journal/release-review.md.
  bool is_behind_tls_proxy = false;
  /// Gateway: the built web app. Empty: searched relative to the executable.
  std::string web_directory;
  /// Gateway: replaces OwnerQuotas::arena_count_max.
  std::optional<uint32_t> arenas_per_teacher;

  bool operator==(const ClientEndpointConfig&) const = default;
};

/// The `[metrics]` table.
struct MetricsConfig {
  /// Serves /metrics, /healthz and /readyz. Empty: no listener.
  std::string listen_address;
  /// Declares that only operators can reach a `listen_address` that is not loopback, so that
  /// Prometheus can scrape from another host. Off, because metrics have no authentication. See
  /// journal/metrics.md.
  bool is_network_trusted = false;

  bool operator==(const MetricsConfig&) const = default;
};

/// The `[retention]` table of a sequencer. 0 keeps everything.
struct RetentionConfig {
  /// Deletes an arena that has no experiment and has not changed for this long.
  uint32_t arena_days = 0;
  /// Deletes the ticks that are this much simulated time behind their arena's newest one, unless
  /// an experiment has them.
  uint32_t history_hours = 0;

  bool operator==(const RetentionConfig&) const = default;
};

/// The `[object_store]` table of a sequencer. A store keeps the disks' use level as history grows.
/// It is off by default because it needs a server; configure one before the history outgrows a
/// disk, or makes starts slow. See journal/object-store.md.
struct ObjectStoreConfig {
  /// "https://host" or "http://host", with an optional port. Empty: no store.
  std::string endpoint;
  std::string bucket;
  /// Only a part of the signature.
  std::string region = "us-east-1";
  /// Has the line ACCESS_KEY_ID:SECRET_ACCESS_KEY.
  std::string credentials_file;
  /// PEM certificates that replace the system's.
  std::string ca_file;
  /// Allows "http://" for a host that is not loopback, so that the store needs no certificate. Off,
  /// because packs have students' names. Turn it on only if the network to the store is private or
  /// encrypted below HTTP. See journal/object-store.md.
  bool is_network_trusted = false;
  /// An archived arena stays on the disks for this long after its last change.
  uint32_t local_period_s = 8 * 24 * 3600;
  /// An object stays this long after its last use, for a rollback of all disks or a forced
  /// recovery.
  uint32_t deletion_delay_s = 7 * 24 * 3600;
  /// Unix time. The logs that forced recoveries had abandoned by then need no objects.
  uint32_t abandoned_logs_discarded_at = 0;

  bool operator==(const ObjectStoreConfig&) const = default;
};

/// The configuration of one node. docs/configuration.md describes its TOML form.
struct NodeConfig {
  NodeId node_id;
  NodeRole role = NodeRole::kSequencer;
  /// Failure domain. Empty: the host of `peer_address`.
  std::string zone;
  std::string data_directory;
  /// "host:port" at which other nodes reach this node.
  std::string peer_address;
  /// Empty: `peer_address`.
  std::string peer_listen_address;
  /// PEM files for links between nodes. Set if and only if `cluster.ca_file` is.
  std::string tls_certificate_file;
  std::string tls_private_key_file;
  /// Simulator: stepping threads. Router: event loops. 0: one per available core.
  uint32_t thread_count = 0;
  /// An spdlog level name.
  std::string log_level = "info";
  /// Enables the hooks with which tests corrupt a replica (SIGUSR1). Never set it in production.
  /// See journal/release-review.md.
  bool enable_fault_injection = false;
  ClusterConfig cluster;
  ClientEndpointConfig client;
  MetricsConfig metrics;
  RetentionConfig retention;
  ObjectStoreConfig object_store;

  bool operator==(const NodeConfig&) const = default;
};

/// Checks values and their combinations. An error names the TOML key and its value.
Result<void> validate_node_config(const NodeConfig& config);

/// Returns the base URL at which clients reach a gateway ("http://host:port") or a router
/// ("ws://host:port"); empty for the other roles.
[[nodiscard]] std::string get_client_url(const NodeConfig& config);
/// Returns the hosts of `client.public_url` and `client.link_url`, if set, in lower case.
[[nodiscard]] std::vector<std::string> get_server_names(const NodeConfig& config);

[[nodiscard]] std::string get_zone(const NodeConfig& config);

}  // namespace tickarena
