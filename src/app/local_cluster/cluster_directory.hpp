#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "app/local_cluster/local_cluster.hpp"
#include "app/local_cluster/port_reservation.hpp"
#include "base/file_descriptor.hpp"
#include "base/node_identity.hpp"
#include "client/native/api_client.hpp"
#include "cluster/auth/token.hpp"
#include "runtime/runtime.hpp"

namespace tickarena {

/// The data directory of a local cluster, with its ports, held for the life of this object:
///
///     lock, inode, cluster_id, token.key, tls.crt, tls.key, ca.crt
///     <role>-<number>/node.toml, node.log, node.crt, node.key, data/
struct ClusterDirectory {
  FileDescriptor lock;
  std::vector<PortReservation> ports;
  std::vector<LocalNode> nodes;
};

/// Creates or reopens the directory, and writes the configuration of every node. Keys are kept, and
/// so are ports that are still free.
Result<ClusterDirectory> prepare_cluster_directory(const LocalClusterOptions& options);

/// As load_node_config(), but fails with kConflict for a file in a copied or moved directory in
/// which `up` has not run yet, because that names the addresses and files of the original.
Result<NodeConfig> load_own_config(const std::filesystem::path& config_file);
/// Loads the configuration of the first node of `role` of the local cluster in `data_directory`.
Result<NodeConfig> load_local_config(const std::filesystem::path& data_directory, NodeRole role);
Result<NodeConfig> load_gateway_config(const std::filesystem::path& data_directory);

/// Returns the certificates with which the node `config`, or its operator, opens peer links.
[[nodiscard]] MutualTlsOptions get_mutual_tls_options(const NodeConfig& config);

/// Loads the token key that the configuration of a gateway or router names.
Result<std::string> load_token_key(const NodeConfig& config);

/// Signs `claims` with the key that `config` names, to expire after `lifetime`.
Result<std::string> issue_token(const NodeConfig& config, TokenClaims claims,
                                std::chrono::seconds lifetime);

/// Returns the endpoint of the gateway `config`, with an admin token that is valid for `lifetime`,
/// and that neither a copy nor the original of its cluster accepts.
Result<ApiEndpoint> make_admin_endpoint(const NodeConfig& config, std::chrono::seconds lifetime,
                                        const std::string& subject = kAdminSubject);

/// Returns the file of a sequencer's restart markers: in $RUNTIME_DIRECTORY, which systemd sets, or
/// else in /dev/shm.
[[nodiscard]] std::filesystem::path get_marker_file(const NodeConfig& config);

}  // namespace tickarena
