#include "cluster/link_planner.hpp"

#include <algorithm>
#include <tuple>

#include "base/hash.hpp"
#include "base/random.hpp"
#include "cluster/map_delta.hpp"

namespace tickarena {
namespace {

/// A leased link counts as missing only after this time.
constexpr Duration kDialTimeout = 1s;
/// The nodes of a role by which a node judges whether it is isolated: one for each of three zones.
constexpr size_t kWitnessCount = 3;
/// The nearest nodes that are leased in addition, in place of those that are not usable.
constexpr size_t kSubstituteCountMax = 12;
/// A busier simulator gets a substitute.
constexpr double kUsableUtilizationMax = 0.5;

bool needs_dense_link(pb::NodeRole role, pb::NodeRole other_role) {
  const auto [lower_role, higher_role] = std::minmax(role, other_role);
  return lower_role == pb::NODE_ROLE_SEQUENCER || higher_role == pb::NODE_ROLE_ROUTER;
}

/// Calls `visit` for each node that is or will be a member of `partition`, possibly repeatedly.
template <typename Visitor>
void visit_members(const pb::PartitionEntry& partition, Visitor visit) {
  for (const auto* node_ids :
       {&partition.desired_node_ids(), &partition.load().member_node_ids()}) {
    for (const uint32_t node_id : *node_ids) {
      visit(NodeId{node_id});
    }
  }
  if (partition.leader_node_id() != 0) {
    visit(NodeId{partition.leader_node_id()});
  }
}

/// Covers all that decides the nodes' positions on the rings.
uint64_t hash_ring_order(const pb::ClusterMap& map) {
  uint64_t digest = 0;
  for (const pb::NodeEntry& node : map.nodes()) {
    const pb::NodeDescription& description = node.description();
    digest = hash_bytes(description.zone(),
                        mix_bits(digest + description.node_id()) + description.role());
  }
  return digest;
}

}  // namespace

LinkPlanner::LinkPlanner(Environment& environment, PeerNetwork& network,
                         const pb::NodeDescription& own, std::vector<ControllerAddress> controllers,
                         const pb::ClusterMap& map)
    : environment_(environment),
      network_(network),
      own_(own),
      configured_controllers_(std::move(controllers)),
      map_(map) {
  for (const ControllerAddress& controller : controllers_) {
    if (should_dial(controller.node_id, pb::NODE_ROLE_SEQUENCER)) {
      network_.connect(controller.node_id, controller.peer_address);
    }
  }
}

void LinkPlanner::set_controllers(std::vector<ControllerAddress> controllers) {
  for (const ControllerAddress& former : std::exchange(controllers_, std::move(controllers))) {
    network_.stop_connecting(former.node_id);
  }
  apply_map();
  // A host with another list may not dial this node.
  for (const ControllerAddress& controller : controllers_) {
    network_.connect(controller.node_id, controller.peer_address);
  }
}

void LinkPlanner::dial_configured_controllers() {
  // No host dials this one if it was replaced while it was down.
  if (map_.nodes().empty() && environment_.get_time() >= start_time_ + kDialTimeout) {
    for (const ControllerAddress& controller : controllers_) {
      network_.connect(controller.node_id, controller.peer_address);
    }
  }
  for (const auto& [node_id, peer_address] : configured_controllers_) {
    if (!is_controller(node_id) && !leases_.contains(node_id) &&
        std::ranges::count(dense_ids_, node_id) == 0) {
      has_controller_ ? network_.stop_connecting(node_id)
                      : network_.connect(node_id, peer_address, /*is_peer_down=*/true);
    }
  }
}

bool LinkPlanner::is_controller(NodeId node_id) const {
  return std::ranges::find(controllers_, node_id, &ControllerAddress::node_id) !=
         controllers_.end();
}

bool LinkPlanner::should_dial(NodeId node_id, pb::NodeRole role) const {
  // Controller hosts sort first, because their addresses are known without a map.
  const NodeId own_id{own_.node_id()};
  return needs_dense_link(own_.role(), role) &&
         std::tuple(own_.role(), !is_controller(own_id), own_id) >
             std::tuple(role, !is_controller(node_id), node_id);
}

void LinkPlanner::apply_map() {
  const uint64_t ring_digest = hash_ring_order(map_);
  const bool has_same_nodes = std::exchange(ring_digest_, ring_digest) == ring_digest;
  for (const auto role : {pb::NODE_ROLE_SEQUENCER, pb::NODE_ROLE_GATEWAY, pb::NODE_ROLE_SIMULATOR,
                          pb::NODE_ROLE_ROUTER}) {
    Neighborhoods& neighborhoods = neighborhoods_.at(role);
    has_same_nodes ? neighborhoods.update_partitions(map_) : neighborhoods.update(map_, role);
  }
  std::vector<NodeId> controller_ids;
  if (map_.is_sparse()) {
    std::ranges::transform(controllers_, std::back_inserter(controller_ids),
                           &ControllerAddress::node_id);
  }
  std::vector<NodeId> sequencer_ids = neighborhoods_.at(pb::NODE_ROLE_SEQUENCER).get_node_ids();
  std::ranges::sort(sequencer_ids);
  network_.set_relays(std::move(sequencer_ids), std::move(controller_ids));
  network_.set_sparse(map_.is_sparse());
  for (const NodeId node_id : std::exchange(dense_ids_, {})) {
    network_.stop_connecting(node_id);
  }
  if (map_.is_sparse()) {
    renew_leases(has_controller_);
    return;
  }
  for (const auto& [node_id, lease] : std::exchange(leases_, {})) {
    if (!is_controller(node_id)) {
      network_.stop_connecting(node_id);
    }
  }
  partition_end_times_.clear();
  connect_dense_nodes(map_);
}

void LinkPlanner::connect_dense_nodes(const pb::ClusterMap& map) {
  if (map.is_sparse()) {
    return;
  }
  dense_ids_.clear();
  for (const pb::NodeEntry& node : map.nodes()) {
    if (const NodeId node_id{node.description().node_id()};
        !is_controller(node_id) && should_dial(node_id, node.description().role())) {
      network_.connect(node_id, node.description().peer_address());
      dense_ids_.push_back(node_id);
    }
  }
}

void LinkPlanner::dial_node(const pb::NodeEntry& node) {
  network_.connect({node.description().node_id()}, node.description().peer_address(),
                   is_down(node));
}

LinkPlanner::Lease* LinkPlanner::lease_node(NodeId node_id) {
  if (!map_.is_sparse() || node_id.value == own_.node_id()) {
    return nullptr;
  }
  const Instant now = environment_.get_time();
  if (const auto lease = leases_.find(node_id); lease != leases_.end()) {
    lease->second.end_time = now + kLeaseDuration;
    return &lease->second;
  }
  const pb::NodeEntry* node = find_map_entry(map_.nodes(), node_id.value);
  if (node == nullptr) {
    return nullptr;
  }
  if (!is_controller(node_id)) {
    dial_node(*node);
  }
  return &(leases_[node_id] = {now, now + kLeaseDuration});
}

void LinkPlanner::lease_node_with_load(NodeId node_id) {
  if (Lease* lease = lease_node(node_id)) {
    lease->load_end_time = lease->end_time;
  }
}

void LinkPlanner::use_partition(PartitionId partition_id) {
  if (!map_.is_sparse()) {
    return;
  }
  const auto [entry, is_new] =
      partition_end_times_.insert_or_assign(partition_id, environment_.get_time() + kLeaseDuration);
  if (const pb::PartitionEntry* partition =
          is_new ? find_map_entry(map_.partitions(), partition_id.value) : nullptr) {
    visit_members(*partition, [this](NodeId node_id) { lease_node(node_id); });
  }
}

void LinkPlanner::lease_nearest(pb::NodeRole role, double position, size_t count) {
  size_t usable_count = 0;
  size_t leased_count = 0;
  neighborhoods_.at(role).visit_nearest(position, [&](NodeId node_id) {
    const pb::NodeEntry& node = *find_map_entry(map_.nodes(), node_id.value);
    if (is_down(node) || node.is_drain_requested()) {
      return true;
    }
    const bool is_placement_target =
        role == pb::NODE_ROLE_SIMULATOR && own_.role() == pb::NODE_ROLE_SEQUENCER;
    is_placement_target ? lease_node_with_load(node_id) : use_node(node_id);
    const bool is_full =
        is_placement_target &&
        node.load().replica_core_count() > kUsableUtilizationMax * node.load().core_count();
    // An idle node does not react to a slow peer with further links.
    const bool answers =
        network_.is_idle() ? network_.is_connected(node_id) : network_.is_responsive(node_id);
    const bool is_usable = !node.is_draining() && !is_full &&
                           node.eviction().reason() == pb::EVICTION_REASON_NONE &&
                           (answers || !expects_link(node));
    usable_count += is_usable ? 1 : 0;
    return usable_count < count && ++leased_count < count + kSubstituteCountMax;
  });
}

void LinkPlanner::lease_standing_links() {
  // While a new cluster's nodes register, the nearest ones change with each map.
  if (map_.partitions().empty() && map_.pending_partitions().empty()) {
    return;
  }
  const NodeId own_id{own_.node_id()};
  if (own_.role() == pb::NODE_ROLE_ROUTER) {
    lease_nearest(pb::NODE_ROLE_SIMULATOR, neighborhoods_.at(own_.role()).get_position(own_id),
                  kWitnessCount);
  }
  if (own_.role() != pb::NODE_ROLE_SEQUENCER) {
    return;
  }
  for (const auto role : {pb::NODE_ROLE_SIMULATOR, pb::NODE_ROLE_ROUTER, pb::NODE_ROLE_GATEWAY}) {
    lease_nearest(role, neighborhoods_.at(own_.role()).get_position(own_id), kWitnessCount);
  }
  const Neighborhoods& simulators = neighborhoods_.at(pb::NODE_ROLE_SIMULATOR);
  for (const auto* partitions : {&map_.partitions(), &map_.pending_partitions()}) {
    for (const pb::PartitionEntry& partition : *partitions) {
      bool is_member = false;
      visit_members(partition, [&](NodeId node_id) { is_member |= node_id == own_id; });
      if (!is_member) {
        continue;
      }
      visit_members(partition, [this](NodeId node_id) { lease_node_with_load(node_id); });
      // Without the controller, the map does not show which member leads.
      if (!has_controller_ || partition.leader_node_id() == own_id.value ||
          (!partition.desired_node_ids().empty() &&
           partition.desired_node_ids(0) == own_id.value)) {
        const Neighborhoods::Extent extent = simulators.get_extent({partition.partition_id()});
        lease_nearest(pb::NODE_ROLE_SIMULATOR, extent.position, extent.node_count);
      }
    }
  }
}

void LinkPlanner::renew_leases(bool has_controller) {
  has_controller_ = has_controller;
  dial_configured_controllers();
  if (!map_.is_sparse()) {
    return;
  }
  const Instant now = environment_.get_time();
  lease_standing_links();
  std::erase_if(partition_end_times_, [&](const auto& entry) { return now >= entry.second; });
  for (const auto& [partition_id, end_time] : partition_end_times_) {
    if (const pb::PartitionEntry* partition =
            find_map_entry(map_.partitions(), partition_id.value)) {
      visit_members(*partition, [&, partition_end_time = end_time](NodeId node_id) {
        const auto previous = leases_.find(node_id);
        const Instant previous_time = previous == leases_.end() ? now : previous->second.end_time;
        if (Lease* lease = lease_node(node_id)) {
          lease->end_time = std::max(previous_time, partition_end_time);
        }
      });
    }
  }
  std::erase_if(leases_, [&](const auto& entry) {
    const auto& [node_id, lease] = entry;
    const pb::NodeEntry* node = find_map_entry(map_.nodes(), node_id.value);
    const bool has_ended = node == nullptr || now >= lease.end_time;
    if (!is_controller(node_id)) {
      has_ended ? network_.stop_connecting(node_id) : dial_node(*node);
    }
    return has_ended;
  });
}

bool LinkPlanner::expects_link(const pb::NodeEntry& node) const {
  if (!map_.is_sparse()) {
    return needs_dense_link(own_.role(), node.description().role());
  }
  const NodeId node_id{node.description().node_id()};
  const auto lease = leases_.find(node_id);
  return is_controller(node_id) ||
         (lease != leases_.end() &&
          environment_.get_time() >= lease->second.start_time + kDialTimeout);
}

std::vector<const pb::NodeEntry*> LinkPlanner::list_expected_links() const {
  std::vector<const pb::NodeEntry*> nodes;
  if (map_.is_sparse()) {
    for (const ControllerAddress& controller : controllers_) {
      nodes.push_back(find_map_entry(map_.nodes(), controller.node_id.value));
    }
    for (const auto& [node_id, lease] : leases_) {
      if (!is_controller(node_id)) {
        nodes.push_back(find_map_entry(map_.nodes(), node_id.value));
      }
    }
  } else {
    nodes.assign(map_.nodes().pointer_begin(), map_.nodes().pointer_end());
  }
  std::erase_if(nodes, [this](const pb::NodeEntry* node) {
    return node == nullptr || !node->is_alive() ||
           node->description().node_id() == own_.node_id() || !expects_link(*node);
  });
  return nodes;
}

size_t LinkPlanner::count_expected_links(pb::NodeRole role) const {
  return std::ranges::count(list_expected_links(), role,
                            [](const pb::NodeEntry* node) { return node->description().role(); });
}

void LinkPlanner::add_to_report(pb::NodeReport& report) const {
  for (const pb::NodeEntry* node : list_expected_links()) {
    if (const NodeId node_id{node->description().node_id()}; !network_.is_responsive(node_id)) {
      report.mutable_load()->add_unlinked_node_ids(node_id.value);
    } else if (network_.is_relayed(node_id)) {
      report.mutable_load()->add_relayed_node_ids(node_id.value);
    }
  }
  for (const auto& [node_id, lease] : leases_) {
    if (environment_.get_time() < lease.load_end_time) {
      report.add_load_node_ids(node_id.value);
    }
  }
}

}  // namespace tickarena
