#include "dst/simulated_cluster.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace tickarena::dst {
namespace {

constexpr std::string_view kClusterId = "simulation";
constexpr std::string_view kTokenKey = "a key that only simulated clusters use";

uint32_t draw_count(Random& random, std::initializer_list<uint32_t> choices) {
  return std::data(choices)[random.draw_below(choices.size())];
}

}  // namespace

ClusterShape draw_cluster_shape(Random& random) {
  ClusterShape shape;
  shape.replication_factor = draw_count(random, {3, 3, 3, 5});
  shape.sequencer_count = shape.replication_factor + draw_count(random, {0, 0, 1, 2});
  shape.simulator_count = draw_count(random, {3, 3, 4});
  shape.router_count = draw_count(random, {2, 2, 5});
  shape.resources.router_options.viewer_capacity = draw_count(random, {0, 0, 0, 4});
  shape.router_loop_count = draw_count(random, {0, 0, 2});

  LogOptions& log = shape.resources.log_options;
  log.segment_bytes = draw_count(random, {16, 64}) << 10;
  log.wal_bytes_target = log.segment_bytes * draw_count(random, {4, 32});
  log.snapshot_interval_bytes = draw_count(random, {4, 32, 1024}) << 10;
  log.retained_entry_bytes = draw_count(random, {1, 64}) << 10;
  log.chunk_bytes = draw_count(random, {1, 64}) << 10;
  log.transfer_delay = random.draw_duration(200ms, 3s);

  ControllerOptions& controller = shape.resources.controller_options;
  controller.partitions_per_sequencer = 1;
  controller.replacement_delay = random.draw_duration(500ms, 5s);
  controller.rebalance_interval = random.draw_duration(200ms, 2s);

  SequencerOptions& sequencer = shape.resources.sequencer_options;
  sequencer.segment_tick_count = draw_count(random, {32, 128, 4096});
  sequencer.checkpoint_interval_ticks = draw_count(random, {30, 120, 7200});
  sequencer.hibernation_delay_ticks = draw_count(random, {10, 60});
  sequencer.archival_delay = sequencer.hibernation_delay_ticks == 10 ? 0ms : 500ms;
  return shape;
}

SimulatedCluster::SimulatedCluster(Simulation& simulation, ClusterShape shape)
    : simulation_(simulation), shape_(std::move(shape)) {
  shape_.resources.token_key = kTokenKey;
  add_nodes(NodeRole::kSequencer, shape_.sequencer_count);
  add_nodes(NodeRole::kSimulator, shape_.simulator_count);
  add_nodes(NodeRole::kRouter, shape_.router_count);
  add_nodes(NodeRole::kGateway, shape_.gateway_count);

  ClusterConfig cluster{.id = std::string(kClusterId),
                        .replication_factor = shape_.replication_factor};
  for (uint32_t index = 0; index < shape_.replication_factor; ++index) {
    cluster.controllers.push_back(
        {nodes_[index].config.node_id, nodes_[index].config.peer_address});
  }
  for (SimulatedNode& node : nodes_) {
    node.config.cluster = cluster;
    start_node(node);
  }
}

void SimulatedCluster::add_nodes(NodeRole role, uint32_t count) {
  for (uint32_t index = 0; index < count; ++index) {
    SimulatedNode& node = nodes_.emplace_back();
    node.config.node_id = NodeId{static_cast<uint32_t>(nodes_.size())};
    node.config.role = role;
    node.config.enable_fault_injection = true;
    const std::string host = fmt::format("{}-{}", get_role_name(role), node.config.node_id);
    node.config.peer_address = host + ":1";
    if (serves_clients(role)) {
      node.config.client.listen_address = host + ":2";
    }
    node.machine = &simulation_.add_machine(host);
  }
}

SimulatedNode& SimulatedCluster::add_node(NodeRole role) {
  add_nodes(role, 1);
  SimulatedNode& node = nodes_.back();
  node.config.cluster = nodes_.front().config.cluster;
  start_node(node);
  return node;
}

void SimulatedCluster::start_node(SimulatedNode& node) {
  if (node.is_running()) {
    return;
  }
  node.has_finished_stop = false;
  Environment& environment = node.machine->start_process();
  NodeResources resources = shape_.resources;
  if (node.config.role == NodeRole::kRouter) {
    for (uint32_t index = 0; index < shape_.router_loop_count; ++index) {
      resources.extra_event_loops.push_back(&node.machine->add_event_loop());
    }
  }
  auto started = Node::start(environment, node.config, std::move(resources));
  if (started) {
    node.node = &node.machine->adopt(std::move(*started));
  } else {
    spdlog::error("{} cannot start: {}", node.machine->get_host(), started.error().message);
    node.machine->kill_process();
  }
}

std::vector<SimulatedNode*> SimulatedCluster::select_nodes(NodeRole role) {
  std::vector<SimulatedNode*> selected;
  for (SimulatedNode& node : nodes_) {
    if (node.config.role == role) {
      selected.push_back(&node);
    }
  }
  return selected;
}

std::vector<std::string> SimulatedCluster::get_client_urls(NodeRole role) {
  std::vector<std::string> urls;
  for (const SimulatedNode* node : select_nodes(role)) {
    urls.push_back(get_client_url(node->config));
  }
  return urls;
}

std::string SimulatedCluster::sign_token(Role role, std::optional<ArenaId> arena_id,
                                         const std::string& subject) const {
  constexpr std::chrono::sys_days kExpiryDate = std::chrono::year(2031) / 1 / 1;
  return TokenAuthority::create(std::string(kTokenKey), std::string(kClusterId))
      .value()
      .sign_token({role, arena_id, subject, kExpiryDate})
      .value();
}

SimulatedNode* SimulatedCluster::find_leader(PartitionId partition_id) {
  SimulatedNode* leader = nullptr;
  Term highest_term;
  for (SimulatedNode* node : select_nodes(NodeRole::kSequencer)) {
    const auto status =
        node->is_running() ? node->node->find_log_host()->get_status(partition_id) : std::nullopt;
    if (status && status->role == MemberRole::kLeader && status->term > highest_term) {
      leader = node;
      highest_term = status->term;
    }
  }
  return leader;
}

std::optional<std::string> SimulatedCluster::find_recovery_obstacle(const SimulatedNode& node) {
  if (!node.is_running() || node.node->get_cluster().get_map().partitions().empty()) {
    return "it is down or has no cluster map";
  }
  const LogHost& log_host = *node.node->find_log_host();
  const auto partition_count =
      static_cast<uint32_t>(node.node->get_cluster().get_map().partitions_size());
  for (PartitionId id = kControllerPartitionId; id.value <= partition_count; id = id.next()) {
    const auto status = log_host.get_status(id);
    if (status && !status->is_healthy) {
      return fmt::format("in partition {} it is {}: {}", id, get_role_name(status->role),
                         status->problem);
    }
    const SimulatedNode* leader = find_leader(id);
    if (leader == nullptr) {
      return fmt::format("partition {} has no leader", id);
    }
    const auto voter_ids = leader->node->find_log_host()->get_status(id)->voter_ids;
    if (!status && std::ranges::count(voter_ids, node.config.node_id) > 0) {
      return fmt::format("it does not host partition {}, of which it is a voter", id);
    }
  }
  return log_host.is_healthy() ? std::nullopt : std::optional<std::string>("its disk failed");
}

}  // namespace tickarena::dst
