#include "cluster/link_planner.hpp"

#include <algorithm>
#include <set>
#include <tuple>

#include "base/hash.hpp"
#include "base/limits.hpp"
#include "base/random.hpp"
#include "cluster/map_delta.hpp"

namespace tickarena {
namespace {

/// A leased link counts as missing only after this time.
constexpr Duration kDialTimeout = 1s;
/// The nodes of a role by which a node judges whether it is isolated: one for each of three zones.
constexpr size_t kWitnessCount = 3;
/// The nearest nodes that are leased in addition, in place of those that are not usable. Sequencers
/// have no such limit, because a node without one accepts no token.
constexpr size_t kSubstituteCountMax = 12;
/// A busier or noisy simulator gets a substitute.
constexpr double kUsableUtilizationMax = 0.5;

bool needs_mesh_link(pb::NodeRole role, pb::NodeRole other_role) {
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
  update_dialers();
}

void LinkPlanner::set_controllers(std::vector<ControllerAddress> controllers) {
  controllers_ = std::move(controllers);
  // A host with another list may not dial this node.
  dials_all_controllers_ = true;
  apply_map();
}

bool LinkPlanner::is_controller(NodeId node_id) const {
  return std::ranges::find(controllers_, node_id, &ControllerAddress::node_id) !=
         controllers_.end();
}

bool LinkPlanner::is_controller_missing() const {
  return !has_controller_ && environment_.get_time() >= controller_seen_time_ + kDialTimeout;
}

bool LinkPlanner::is_mesh_peer(const pb::ClusterMap& map, const pb::NodeEntry& node) const {
  return !map.is_sparse() && needs_mesh_link(own_.role(), node.description().role());
}

bool LinkPlanner::should_dial(NodeId node_id, pb::NodeRole role) const {
  // Controller hosts sort first, because their addresses are known without a map.
  const NodeId own_id{own_.node_id()};
  return needs_mesh_link(own_.role(), role) &&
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
  mesh_ids_.clear();
  for (const pb::NodeEntry& node : map_.nodes()) {
    if (is_mesh_peer(map_, node)) {
      mesh_ids_.push_back({node.description().node_id()});
    }
  }
  mesh_dialers_ = plan_mesh_dialers(map_);
  renew_leases(has_controller_);
}

void LinkPlanner::connect_foreign_mesh(const pb::ClusterMap& map) {
  Dialers dialers = plan_mesh_dialers(map);
  dialers.merge(plan_mesh_dialers(map_));
  mesh_dialers_ = std::move(dialers);
  update_dialers();
}

LinkPlanner::Dialers LinkPlanner::plan_mesh_dialers(const pb::ClusterMap& map) const {
  Dialers dialers;
  for (const pb::NodeEntry& node : map.nodes()) {
    if (const NodeId node_id{node.description().node_id()};
        is_mesh_peer(map, node) && should_dial(node_id, node.description().role())) {
      dialers[node_id] = {node.description().peer_address()};
    }
  }
  return dialers;
}

LinkPlanner::Dialers LinkPlanner::plan_dialers() const {
  Dialers dialers = mesh_dialers_;
  // Without the controller, a restarted peer has no map, and so does not dial its part of the mesh.
  const bool dials_mesh_peers = is_controller_missing();
  for (const auto& [node_id, lease] : leases_) {
    if (const pb::NodeEntry* node = find_map_entry(map_.nodes(), node_id.value);
        node != nullptr && (dials_mesh_peers || !is_mesh_peer(map_, *node)) &&
        !is_controller(node_id)) {
      dialers[node_id] = {node->description().peer_address(), is_down(*node)};
    }
  }
  for (const auto& [node_id, peer_address] : controllers_) {
    if (dials_all_controllers_ || should_dial(node_id, pb::NODE_ROLE_SEQUENCER)) {
      dialers[node_id] = {peer_address};
    }
  }
  for (const auto& [node_id, peer_address] : configured_controllers_) {
    if (!has_controller_ && !is_controller(node_id)) {
      dialers.try_emplace(node_id, Dialer{peer_address, /*is_peer_down=*/true});
    }
  }
  return dialers;
}

void LinkPlanner::update_dialers() {
  has_new_lease_ = false;
  const Dialers previous_dialers = std::exchange(dialers_, plan_dialers());
  for (const auto& [node_id, dialer] : previous_dialers) {
    if (!dialers_.contains(node_id)) {
      network_.stop_connecting(node_id);
    }
  }
  for (const auto& [node_id, dialer] : dialers_) {
    if (const auto previous = previous_dialers.find(node_id);
        previous == previous_dialers.end() || previous->second != dialer) {
      network_.connect(node_id, dialer.address, dialer.is_peer_down);
    }
  }
}

LinkPlanner::Lease* LinkPlanner::lease_node(NodeId node_id) {
  if (node_id.value == own_.node_id()) {
    return nullptr;
  }
  const Instant now = environment_.get_time();
  if (const auto lease = leases_.find(node_id); lease != leases_.end()) {
    lease->second.end_time = now + kLeaseDuration;
    return &lease->second;
  }
  if (find_map_entry(map_.nodes(), node_id.value) == nullptr) {
    return nullptr;
  }
  has_new_lease_ = true;
  return &(leases_[node_id] = {now, now + kLeaseDuration});
}

void LinkPlanner::lease_node_with_load(NodeId node_id) {
  if (Lease* lease = lease_node(node_id)) {
    lease->load_end_time = lease->end_time;
  }
}

void LinkPlanner::use_node(NodeId node_id) {
  lease_node(node_id);
  if (has_new_lease_) {
    update_dialers();
  }
}

void LinkPlanner::use_partition(PartitionId partition_id) {
  const auto [entry, is_new] =
      partition_end_times_.insert_or_assign(partition_id, environment_.get_time() + kLeaseDuration);
  if (const pb::PartitionEntry* partition =
          is_new ? find_map_entry(map_.partitions(), partition_id.value) : nullptr) {
    visit_members(*partition, [this](NodeId node_id) { use_node(node_id); });
  }
}

void LinkPlanner::lease_nearest(pb::NodeRole role, double position, size_t count) {
  size_t usable_count = 0;
  size_t leased_count = 0;
  const bool is_placement_target =
      role == pb::NODE_ROLE_SIMULATOR && own_.role() == pb::NODE_ROLE_SEQUENCER;
  std::vector<NodeId> drained_ids;
  neighborhoods_.at(role).visit_nearest(position, [&](NodeId node_id) {
    const pb::NodeEntry& node = *find_map_entry(map_.nodes(), node_id.value);
    if (is_down(node) || is_controller(node_id)) {
      return true;
    }
    if (node.is_drain_requested()) {
      drained_ids.push_back(node_id);
      return true;
    }
    if (is_placement_target) {
      lease_node_with_load(node_id);
    } else {
      lease_node(node_id);
    }
    const bool needs_substitute =
        is_placement_target &&
        (node.eviction().is_noisy() ||
         node.load().replica_core_count() > kUsableUtilizationMax * node.load().core_count());
    // An idle node does not react to a slow peer with further links.
    const bool answers =
        network_.is_idle() ? network_.is_connected(node_id) : network_.is_responsive(node_id);
    const bool is_usable = !node.is_draining() && !needs_substitute &&
                           node.eviction().reason() == pb::EVICTION_REASON_NONE &&
                           (answers || !expects_link(node));
    usable_count += is_usable ? 1 : 0;
    return usable_count < count &&
           (role == pb::NODE_ROLE_SEQUENCER || ++leased_count < count + kSubstituteCountMax);
  });
  // A drained simulator gets a replica of an arena that would otherwise stop.
  if (is_placement_target && usable_count < limits::kReplicaCount) {
    drained_ids.resize(std::min(drained_ids.size(), kSubstituteCountMax));
    for (const NodeId node_id : drained_ids) {
      lease_node_with_load(node_id);
    }
  }
}

void LinkPlanner::lease_standing_links() {
  // While a new cluster's nodes register, the nearest ones change with each map.
  if (map_.partitions().empty() && map_.pending_partitions().empty()) {
    return;
  }
  const NodeId own_id{own_.node_id()};
  const double position = neighborhoods_.at(own_.role()).get_position(own_id);
  if (own_.role() == pb::NODE_ROLE_GATEWAY) {
    // Without the controller, only the sequencers themselves tell which partitions have a leader.
    lease_nearest(pb::NODE_ROLE_SEQUENCER, position,
                  is_controller_missing() ? SIZE_MAX : kWitnessCount);
  } else if (own_.role() == pb::NODE_ROLE_ROUTER) {
    lease_nearest(pb::NODE_ROLE_SEQUENCER, position, kWitnessCount);
    lease_nearest(pb::NODE_ROLE_SIMULATOR, position, kWitnessCount);
  }
  if (own_.role() != pb::NODE_ROLE_SEQUENCER) {
    return;
  }
  for (const auto role : {pb::NODE_ROLE_SIMULATOR, pb::NODE_ROLE_ROUTER, pb::NODE_ROLE_GATEWAY}) {
    lease_nearest(role, position, kWitnessCount);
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
  const Instant now = environment_.get_time();
  if (std::exchange(has_controller_, has_controller) || has_controller) {
    controller_seen_time_ = now;
  }
  // No host dials this one if it was replaced while it was down.
  dials_all_controllers_ |= map_.nodes().empty() && now >= start_time_ + kDialTimeout;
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
    return now >= entry.second.end_time ||
           find_map_entry(map_.nodes(), entry.first.value) == nullptr;
  });
  update_dialers();
}

bool LinkPlanner::expects_link(const pb::NodeEntry& node) const {
  const NodeId node_id{node.description().node_id()};
  const auto lease = leases_.find(node_id);
  return is_mesh_peer(map_, node) || is_controller(node_id) ||
         (lease != leases_.end() &&
          environment_.get_time() >= lease->second.start_time + kDialTimeout);
}

std::vector<const pb::NodeEntry*> LinkPlanner::list_expected_links() const {
  std::set<NodeId> node_ids(mesh_ids_.begin(), mesh_ids_.end());
  for (const ControllerAddress& controller : controllers_) {
    node_ids.insert(controller.node_id);
  }
  for (const auto& [node_id, lease] : leases_) {
    node_ids.insert(node_id);
  }
  node_ids.erase({own_.node_id()});
  std::vector<const pb::NodeEntry*> nodes;
  for (const NodeId node_id : node_ids) {
    if (const pb::NodeEntry* node = find_map_entry(map_.nodes(), node_id.value);
        node != nullptr && node->is_alive() && expects_link(*node)) {
      nodes.push_back(node);
    }
  }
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
