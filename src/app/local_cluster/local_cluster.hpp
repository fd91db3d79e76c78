#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "app/local_cluster/child_process.hpp"
#include "base/node_config.hpp"
#include "base/time.hpp"
#include "client/native/api_client.hpp"

namespace tickarena {

struct ClusterDirectory;

struct LocalClusterOptions {
  /// The `tickarena` binary. Empty: the one in the directory of the running executable.
  std::filesystem::path executable;
  /// Holds the keys and one directory per node. An existing cluster in it is started again.
  std::filesystem::path data_directory;
  uint32_t partition_count_min = 0;
  uint32_t sequencer_count = 3;
  uint32_t simulator_count = 3;
  uint32_t gateway_count = 2;
  uint32_t router_count = 2;
  /// Client port of the first gateway; 0 picks a free one. All other ports are free ones.
  uint16_t port = 0;
  /// The nodes of each role are spread round-robin over this many zones (logical machines).
  uint32_t zone_count = 3;
  /// Gives every node its own address in 127.0.0.0/8, for packet filters and for more than
  /// 28,000 client connections.
  bool uses_distinct_addresses = false;
  /// Serves clients over TLS with a self-signed certificate; see get_certificate_file().
  bool uses_tls = false;
  /// Links the nodes with mutual TLS, under a CA that is generated at each start.
  bool uses_peer_tls = false;
  bool enable_fault_injection = false;
  /// The CPUs to which the processes of a role are confined. A missing role inherits the caller's.
  std::map<NodeRole, std::vector<int>> cpu_affinity;
  /// Called on each node's configuration before it is written.
  std::function<void(NodeConfig&)> customize_config;
};

struct LocalNode {
  /// For example "sequencer-1".
  std::string name;
  /// Paths are absolute. `config.data_directory` may be removed or replaced while the node is not
  /// running.
  NodeConfig config;
  std::filesystem::path config_file;
  /// The node's standard output and standard error.
  std::filesystem::path log_file;
};

struct NodeExit {
  NodeId node_id;
  /// For example "exit code 1" or "signal 9 (Killed)".
  std::string cause;
};

/// A cluster of `tickarena node` processes on loopback. The processes are killed when this object
/// is destroyed or the calling process ends in any way. Thread-safe.
class LocalCluster {
 public:
  /// Locks the data directory, reserves ports, writes keys and configurations, and starts every
  /// node. Fails if another process uses the directory or `options.port`.
  static Result<std::unique_ptr<LocalCluster>> start(const LocalClusterOptions& options);
  ~LocalCluster();

  /// Blocks until every running gateway reports readiness. Fails if a node exits by itself.
  Result<void> wait_until_ready(Duration timeout = 60s);

  /// Sequencers, simulators, routers, then gateways.
  [[nodiscard]] const std::vector<LocalNode>& get_nodes() const;
  [[nodiscard]] const LocalNode& get_node(NodeId node_id) const;
  [[nodiscard]] std::vector<NodeId> get_node_ids(NodeRole role) const;
  /// Base URLs such as "http://127.0.0.1:8080".
  [[nodiscard]] std::vector<std::string> get_gateway_urls() const;
  /// The URL of gateway `node_id` with an admin token, for an ApiClient.
  [[nodiscard]] ApiEndpoint get_admin_endpoint(NodeId node_id) const;
  /// An admin token, valid for a day from the call.
  [[nodiscard]] std::string issue_admin_token() const;
  /// The PEM certificate that clients must trust if `uses_tls` is set.
  [[nodiscard]] std::filesystem::path get_certificate_file() const;
  /// Returns nothing while the node is not running.
  [[nodiscard]] std::optional<pid_t> get_process_id(NodeId node_id) const;

  /// Sends SIGKILL and waits for the exit. Does nothing if the node is not running.
  void kill_node(NodeId node_id);
  /// Sends SIGTERM. The node hands over its work and exits, which collect_exits() does not report.
  void terminate_node(NodeId node_id);
  /// Returns true if the node is not running, or has exited since it was started.
  [[nodiscard]] bool has_exited(NodeId node_id);
  /// Sends SIGSTOP.
  void pause_node(NodeId node_id);
  /// Sends SIGCONT.
  void resume_node(NodeId node_id);
  /// Starts the node on its previous addresses and directory, after killing it if it is running.
  Result<void> restart_node(NodeId node_id);
  /// Returns the nodes that exited since the last call, other than through this class.
  std::vector<NodeExit> collect_exits();
  /// Sends SIGINT to every node, and SIGKILL to those that still run after five seconds.
  void stop();

 private:
  LocalCluster(LocalClusterOptions options, ClusterDirectory directory);

  void send_signal(NodeId node_id, int signal_number);

  LocalClusterOptions options_;
  std::unique_ptr<ClusterDirectory> directory_;
  mutable std::mutex mutex_;
  /// The running nodes.
  std::map<NodeId, std::unique_ptr<ChildProcess>> processes_;
  std::set<NodeId> terminated_ids_;
};

}  // namespace tickarena
