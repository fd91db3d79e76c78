#pragma once

#include <memory>
#include <string>
#include <vector>

#include "app/node/access_state_file.hpp"
#include "app/node/controller_hosts_file.hpp"
#include "app/node/inspection_service.hpp"
#include "app/node/node_lifecycle.hpp"
#include "app/node/node_monitor.hpp"
#include "app/node/operator_service.hpp"
#include "app/node/revocation_observer.hpp"
#include "app/node/version_file.hpp"
#include "base/node_config.hpp"
#include "cluster/health_monitor.hpp"
#include "roles/controller/controller.hpp"
#include "roles/gateway/gateway.hpp"
#include "roles/router/router.hpp"
#include "roles/sequencer/sequencer.hpp"
#include "roles/simulator/simulator.hpp"

namespace tickarena {

/// What a node needs besides its configuration. `tickarena node` loads it from the files that the
/// configuration names; simulation tests supply it directly.
struct NodeResources {
  /// The content of `client.token_key_file`.
  std::string token_key;
  /// The content of `client.token_public_key_file`.
  std::string token_public_keys;
  /// Gateway: the web app.
  StaticFiles static_files;
  /// Router: the event loops that serve viewers. Empty: the node's own loop does.
  std::vector<Environment*> extra_event_loops;
  /// Adds what no core records, such as disk space, to a scrape.
  std::function<void(MetricWriter&)> write_process_metrics = [](MetricWriter& /*writer*/) {};
  Release release;
  // Tests lower these to reach rare paths sooner. The configuration overrides the fields it has.
  LogOptions log_options;
  ControllerOptions controller_options;
  SequencerOptions sequencer_options;
  SimulatorOptions simulator_options;
  RouterOptions router_options;
  OwnerQuotas owner_quotas;
};

[[nodiscard]] PeerSecurity get_peer_security(const NodeConfig& config);

/// One cluster node: its peer links, its view of the cluster and its role.
class Node {
 public:
  /// Builds the node on `environment` and starts listening. The event loops must not run between
  /// a failure, or the destruction of the node, and their own destruction.
  static Result<std::unique_ptr<Node>> start(Environment& environment, const NodeConfig& config,
                                             NodeResources resources);

  /// Hands the node's work to other nodes, then calls `on_stopped`. Call it at most once.
  void begin_stop(Task on_stopped) { lifecycle_->begin_stop(std::move(on_stopped)); }

  [[nodiscard]] ClusterClient& get_cluster() { return cluster_; }
  // Each returns null on a node of another role.
  [[nodiscard]] LogHost* find_log_host() { return log_host_.get(); }
  [[nodiscard]] Simulator* find_simulator() { return simulator_.get(); }
  [[nodiscard]] Router* find_router() { return router_.get(); }
  [[nodiscard]] TokenAuthority* find_token_authority() {
    return revocation_observer_ ? &revocation_observer_->get_authority() : nullptr;
  }

 private:
  Node(Environment& environment, const NodeConfig& config, const Release& release);

  Result<void> start_role(const NodeConfig& config, NodeResources resources);
  Result<void> start_sequencer(const NodeConfig& config, NodeResources resources);

  Environment& environment_;
  PeerNetwork network_;
  ClusterClient cluster_;
  HealthMonitor health_monitor_{environment_, network_, cluster_};
  std::unique_ptr<VersionFile> version_file_;
  std::unique_ptr<LogHost> log_host_;
  std::unique_ptr<ControllerHostsFile> hosts_file_;
  std::unique_ptr<AccessStateFile> access_state_file_;
  std::unique_ptr<OperatorService> operator_service_;
  std::unique_ptr<Controller> controller_;
  std::unique_ptr<Sequencer> sequencer_;
  std::unique_ptr<Simulator> simulator_;
  std::unique_ptr<RevocationObserver> revocation_observer_;
  std::unique_ptr<InspectionService> inspection_service_;
  std::unique_ptr<Router> router_;
  std::unique_ptr<Gateway> gateway_;
  std::unique_ptr<NodeLifecycle> lifecycle_;
  std::unique_ptr<NodeMonitor> monitor_;
};

}  // namespace tickarena
