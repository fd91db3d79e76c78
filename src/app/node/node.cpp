#include "app/node/node.hpp"

#include <algorithm>

#include "base/hash.hpp"
#include "base/store_ids.hpp"

namespace tickarena {
namespace {

pb::NodeDescription describe_node(const NodeConfig& config) {
  pb::NodeDescription description;
  description.set_node_id(config.node_id.value);
  description.set_role(static_cast<pb::NodeRole>(config.role));
  description.set_zone(get_zone(config));
  description.set_peer_address(config.peer_address);
  description.set_client_url(get_client_url(config));
  description.set_link_url(config.client.link_url);
  description.set_instance_digest(hash_bytes(config.cluster.get_qualified_id()));
  description.set_object_store_bucket(config.object_store.bucket);
  return description;
}

std::vector<ControllerAddress> get_controller_addresses(const ClusterConfig& cluster) {
  std::vector<ControllerAddress> addresses;
  addresses.reserve(cluster.controllers.size());
  for (const ControllerConfig& controller : cluster.controllers) {
    addresses.push_back({controller.node_id, controller.peer_address});
  }
  return addresses;
}

void set_offload_options(const NodeConfig& config, SequencerOptions& options) {
  OffloadOptions& offload = options.offload;
  offload.store_id = compute_store_id(config.object_store.endpoint, config.object_store.bucket);
  offload.instance_digest = hash_bytes(config.cluster.get_qualified_id());
  offload.local_period = std::chrono::seconds(config.object_store.local_period_s);
  offload.deletion_delay = std::chrono::seconds(config.object_store.deletion_delay_s);
  offload.discarded_generation = config.object_store.abandoned_logs_discarded_at;
  // Only an archived arena is evicted.
  options.archival_delay =
      std::min<Duration>(options.archival_delay, std::max(offload.local_period, 1s));
}

}  // namespace

PeerSecurity get_peer_security(const NodeConfig& config) {
  return config.cluster.ca_file.empty() ? PeerSecurity::kNone : PeerSecurity::kMutualTls;
}

Result<std::unique_ptr<Node>> Node::start(Environment& environment, const NodeConfig& config,
                                          NodeResources resources) {
  std::unique_ptr<Node> node(new Node(environment, config, resources.release));
  std::vector<Environment*> event_loops = resources.extra_event_loops;
  event_loops.insert(event_loops.begin(), &environment);
  auto write_process_metrics = std::move(resources.write_process_metrics);
  TICKARENA_RETURN_IF_ERROR(node->start_role(config, std::move(resources)));
  node->lifecycle_ = std::make_unique<NodeLifecycle>(environment, node->cluster_,
                                                     node->log_host_.get(), node->router_.get());
  TICKARENA_RETURN_IF_ERROR(node->network_.listen(
      config.peer_listen_address.empty() ? config.peer_address : config.peer_listen_address));
  if (!config.metrics.listen_address.empty()) {
    node->monitor_ = std::make_unique<NodeMonitor>(config.role, event_loops, node->cluster_,
                                                   std::move(write_process_metrics));
    TICKARENA_RETURN_IF_ERROR(node->monitor_->listen(config.metrics.listen_address));
  }
  return node;
}

Node::Node(Environment& environment, const NodeConfig& config, const Release& release)
    : environment_(environment),
      network_(environment, config.node_id, config.cluster.get_qualified_id(),
               get_peer_security(config)),
      cluster_(environment, network_, describe_node(config),
               get_controller_addresses(config.cluster), release) {}

Result<void> Node::start_role(const NodeConfig& config, NodeResources resources) {
  if (config.role == NodeRole::kSequencer) {
    return start_sequencer(config, std::move(resources));
  }
  if (config.role == NodeRole::kSimulator) {
    SimulatorOptions options = resources.simulator_options;
    options.enable_fault_injection = config.enable_fault_injection;
    options.thread_count = config.thread_count;
    simulator_ = std::make_unique<Simulator>(environment_, network_, cluster_, options);
    return {};
  }
  auto authority = TokenAuthority::create(resources.token_key, config.cluster.id,
                                          resources.token_public_keys, config.cluster.instance_id);
  TICKARENA_RETURN_IF_ERROR(authority);
  revocation_observer_ =
      std::make_unique<RevocationObserver>(environment_, network_, cluster_, *authority);
  inspection_service_ = std::make_unique<InspectionService>(network_, cluster_, config, *authority);
  const bool uses_tls = !config.client.tls_certificate_file.empty();
  if (config.role == NodeRole::kRouter) {
    resources.router_options.listen_address = config.client.listen_address;
    resources.router_options.uses_tls = uses_tls;
    router_ = std::make_unique<Router>(environment_, network_, cluster_, std::move(*authority),
                                       resources.router_options, resources.extra_event_loops);
    return router_->listen();
  }
  resources.owner_quotas.arena_count_max =
      config.client.arenas_per_teacher.value_or(resources.owner_quotas.arena_count_max);
  gateway_ =
      std::make_unique<Gateway>(environment_, network_, cluster_, std::move(*authority),
                                GatewayOptions{.listen_address = config.client.listen_address,
                                               .uses_tls = uses_tls,
                                               .static_files = std::move(resources.static_files),
                                               .quotas = resources.owner_quotas});
  return gateway_->listen();
}

Result<void> Node::start_sequencer(const NodeConfig& config, NodeResources resources) {
  const Result<ClusterVersion> version =
      VersionFile::read_version(environment_.get_file_system(), resources.release);
  TICKARENA_RETURN_IF_ERROR(version);
  version_file_ = std::make_unique<VersionFile>(environment_, cluster_, *version);
  resources.log_options.replication_factor = config.cluster.replication_factor;
  auto log_host = LogHost::open(environment_, network_, resources.log_options);
  TICKARENA_RETURN_IF_ERROR(log_host);
  log_host_ = std::move(*log_host);
  cluster_.set_history_store(*log_host_);
  hosts_file_ = std::make_unique<ControllerHostsFile>(environment_, cluster_);
  access_state_file_ = std::make_unique<AccessStateFile>(environment_, cluster_, *log_host_);
  operator_service_ =
      std::make_unique<OperatorService>(environment_, network_, cluster_, *log_host_);
  resources.controller_options.replication_factor = config.cluster.replication_factor;
  resources.controller_options.partition_count_min = config.cluster.partition_count_min;
  controller_ = std::make_unique<Controller>(environment_, network_, cluster_, *log_host_,
                                             resources.controller_options);
  resources.sequencer_options.arena_retention =
      std::chrono::seconds(24h) * config.retention.arena_days;
  if (const uint64_t hours = config.retention.history_hours; hours != 0) {
    resources.sequencer_options.history_retention_ticks = hours * 3600 * kTicksPerSecond;
  }
  if (!config.object_store.endpoint.empty()) {
    set_offload_options(config, resources.sequencer_options);
  }
  sequencer_ = std::make_unique<Sequencer>(environment_, network_, cluster_, *log_host_,
                                           resources.sequencer_options);
  return {};
}

}  // namespace tickarena
