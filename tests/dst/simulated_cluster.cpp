#include "dst/simulated_cluster.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "dst/random_choice.hpp"

namespace tickarena::dst {
namespace {

constexpr std::string_view kClusterId = "simulation";
constexpr std::string_view kTokenKey = "a key that only simulated clusters use";

}  // namespace

ClusterShape draw_cluster_shape(Random& random, bool needs_small_segments) {
  ClusterShape shape;
  shape.replication_factor = draw_choice(random, {3, 3, 5});
  shape.sequencer_count = shape.replication_factor + draw_choice(random, {0, 0, 1, 2});
  shape.simulator_count = draw_choice(random, {3, 3, 4, 5});
  shape.router_count = draw_choice(random, {2, 2, 5});
  shape.resources.router_options.viewer_capacity = draw_choice(random, {0, 0, 0, 4});
  shape.router_loop_count = draw_choice(random, {0, 0, 2});

  shape.resources.owner_quotas = {.arena_count_max = 3, .running_count_max = 1};

  LogOptions& log = shape.resources.log_options;
  log.segment_bytes = draw_choice(random, {16, 64}) << 10;
  log.wal_bytes_target = log.segment_bytes * draw_choice(random, {4, 32});
  log.snapshot_interval_bytes = draw_choice(random, {4, 32, 1024}) << 10;
  log.retained_entry_bytes = draw_choice(random, {1, 64}) << 10;
  log.chunk_bytes = draw_choice(random, {1, 64}) << 10;
  log.transfer_delay = random.draw_duration(200ms, 3s);

  ControllerOptions& controller = shape.resources.controller_options;
  controller.partitions_per_sequencer = 1;
  controller.replacement_delay = random.draw_duration(500ms, 5s);
  controller.rebalance_interval = random.draw_duration(200ms, 2s);

  SequencerOptions& sequencer = shape.resources.sequencer_options;
  sequencer.segment_tick_count = draw_choice(random, {32, 128, 4096});
  sequencer.checkpoint_interval_ticks = draw_choice(random, {30, 120, 7200});
  sequencer.hibernation_delay_ticks = draw_choice(random, {10, 60});
  sequencer.archival_delay = sequencer.hibernation_delay_ticks == 10 ? 0ms : 500ms;

  // Half of the runs each behave as they would with thousands of arenas.
  if (log.segment_bytes == 16 << 10) {
    log.grouped_entry_bytes_min = 0;
  }
  if (log.chunk_bytes == 1 << 10) {
    shape.resources.simulator_options.deferred_report_replica_count = 0;
    sequencer.bulk_bytes_per_tick = 1 << 10;
  }

  // A member then lacks hundreds of blobs after seconds, as it would after hours by default.
  if (needs_small_segments || random.draw_below(5) == 0) {
    sequencer.segment_tick_count = draw_choice(random, {4, 8});
    log.snapshot_interval_bytes = 1024;
    log.retained_entry_bytes = 256;
  }
  return shape;
}

std::optional<PartitionStatus> SimulatedNode::find_member_status(PartitionId partition_id) const {
  return is_running() ? node->find_log_host()->get_status(partition_id) : std::nullopt;
}

std::optional<std::string> SimulatedNode::find_readiness_problem() const {
  const std::string problem =
      is_running() ? node->get_cluster().get_load().problem() : "it is down";
  return problem.empty() ? std::nullopt : std::optional(problem);
}

SimulatedCluster::SimulatedCluster(Simulation& simulation, ClusterShape shape)
    : simulation_(simulation), shape_(std::move(shape)) {
  shape_.resources.token_key = kTokenKey;
  add_nodes(NodeRole::kSequencer, shape_.sequencer_count);
  add_nodes(NodeRole::kSimulator, shape_.simulator_count);
  add_nodes(NodeRole::kRouter, shape_.router_count);
  add_nodes(NodeRole::kGateway, shape_.gateway_count);

  ClusterConfig cluster{.id = std::string(kClusterId),
                        .replication_factor = shape_.replication_factor,
                        .partition_count_min = shape_.partition_count_min};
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
  spdlog::info("FAULT start {}", node.machine->get_host());
  node.has_finished_stop = false;
  Environment& environment = node.machine->start_process();
  NodeResources resources = shape_.resources;
  resources.release = node.release.value_or(resources.release);
  if (node.config.role == NodeRole::kRouter) {
    for (uint32_t index = 0; index < shape_.router_loop_count; ++index) {
      resources.extra_event_loops.push_back(&node.machine->add_event_loop());
    }
  }
  if (node.config.role == NodeRole::kSequencer && !shape_.object_store.endpoint.empty()) {
    node.config.object_store = shape_.object_store;
    resources.sequencer_options.offload.store =
        &node.machine->adopt(bucket_.create_client(environment));
  }
  auto started = Node::start(environment, node.config, std::move(resources));
  if (started) {
    node.node = &node.machine->adopt(std::move(*started));
  } else {
    spdlog::error("{} cannot start: {}", node.machine->get_host(), started.error().message);
    node.machine->kill_process();
  }
}

void SimulatedCluster::start_all_nodes() {
  for (SimulatedNode& node : nodes_) {
    start_node(node);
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
    const auto status = node->find_member_status(partition_id);
    if (status && status->role == MemberRole::kLeader && status->term > highest_term) {
      leader = node;
      highest_term = status->term;
    }
  }
  return leader;
}

PartitionId SimulatedCluster::find_last_partition_id() {
  for (const SimulatedNode& node : nodes_) {
    if (node.is_running()) {
      last_partition_id_.value = std::max<uint32_t>(
          last_partition_id_.value, node.node->get_cluster().get_map().partitions_size());
    }
  }
  return last_partition_id_;
}

std::optional<std::string> SimulatedCluster::find_leaderless_partition() {
  for (PartitionId id = kControllerPartitionId; id <= find_last_partition_id(); id = id.next()) {
    if (find_leader(id) == nullptr) {
      return fmt::format("partition {} has no leader", id);
    }
  }
  return std::nullopt;
}

std::optional<std::string> SimulatedCluster::find_recovery_obstacle() {
  for (const SimulatedNode* node : select_nodes(NodeRole::kSequencer)) {
    if (const auto problem = node->find_readiness_problem()) {
      return fmt::format("{} is not ready: {}", node->machine->get_host(), *problem);
    }
  }
  if (auto obstacle = find_leaderless_partition()) {
    return obstacle;
  }
  for (PartitionId id = kControllerPartitionId; id <= find_last_partition_id(); id = id.next()) {
    const std::vector<NodeId> voter_ids = find_leader(id)->find_member_status(id)->voter_ids;
    const size_t healthy_count = std::ranges::count_if(voter_ids, [&](NodeId node_id) {
      const auto status = nodes_.at(node_id.value - 1).find_member_status(id);
      return status && status->is_healthy;
    });
    if (healthy_count < std::max<size_t>(voter_ids.size(), shape_.replication_factor)) {
      return fmt::format("partition {} has {} healthy voters of [{}]", id, healthy_count,
                         fmt::join(voter_ids, ", "));
    }
  }
  return std::nullopt;
}

}  // namespace tickarena::dst
