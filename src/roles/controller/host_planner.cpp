#include "roles/controller/host_planner.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>

#include "base/coverage.hpp"
#include "cluster/map_delta.hpp"

namespace tickarena {
namespace {

using Hosts = std::map<NodeId, pb::ControllerHost>;

/// Each cancelled replacement adds a leaving host, to which every node keeps a link.
constexpr size_t kHostCountMax = 16;

void add_host(const ControllerAddress& address, Hosts& hosts) {
  pb::ControllerHost& host = hosts[address.node_id] = {};
  host.set_node_id(address.node_id.value);
  host.set_peer_address(address.peer_address);
}

Hosts make_hosts(const std::vector<ControllerAddress>& addresses) {
  Hosts hosts;
  for (const ControllerAddress& address : addresses) {
    add_host(address, hosts);
  }
  return hosts;
}

/// Returns the hosts of `list`, with their present addresses.
Hosts copy_present_hosts(const ControllerHostList& list) {
  Hosts hosts;
  for (const pb::ControllerHost& host : list.get_list().hosts()) {
    hosts[{host.node_id()}] = host;
  }
  for (const auto& [node_id, peer_address] : list.list_addresses()) {
    hosts.at(node_id).set_peer_address(peer_address);
  }
  return hosts;
}

/// The log exchanges a running voter only while all desired hosts are ready.
Result<void> check_other_hosts(const HostPlannerInput& input, const pb::ClusterMap& map,
                               NodeId old_id) {
  const auto is_alive = [&](NodeId node_id) {
    const pb::NodeEntry* node = find_map_entry(map.nodes(), node_id.value);
    return node != nullptr && node->is_alive();
  };
  if (!is_alive(old_id) || !std::ranges::binary_search(input.voter_ids, old_id)) {
    return {};
  }
  for (const NodeId node_id : input.hosts.list_desired_ids()) {
    if (!std::ranges::binary_search(input.voter_ids, node_id)) {
      return make_error(ErrorCode::kConflict,
                        "node_id={} is not a voter of the controller yet; wait, or replace it",
                        node_id);
    }
    if (!is_alive(node_id)) {
      return make_error(ErrorCode::kConflict,
                        "node_id={} is down and hosts the controller; start or replace it first",
                        node_id);
    }
  }
  return {};
}

pb::ControllerHosts make_next_list(const HostPlannerInput& input, const Hosts& hosts) {
  pb::ControllerHosts list;
  list.set_revision(
      std::max<uint64_t>(input.hosts.get_list().revision() + 1,
                         std::max<int64_t>(input.wall_time.time_since_epoch().count(), 0)));
  list.set_cluster_history_id(input.history_id.value);
  for (const auto& [node_id, host] : hosts) {
    *list.add_hosts() = host;
  }
  return list;
}

}  // namespace

Result<pb::ControllerHosts> plan_host_replacement(const HostPlannerInput& input,
                                                  const pb::ClusterMap& map,
                                                  const pb::NodeRequest& request) {
  const NodeId old_id{request.node_id()};
  const NodeId new_id{request.replacement_node_id()};
  const std::vector<NodeId> desired_ids = input.hosts.list_desired_ids();
  const bool is_old_desired = std::ranges::binary_search(desired_ids, old_id);
  const bool is_new_desired = std::ranges::binary_search(desired_ids, new_id);
  Hosts hosts = copy_present_hosts(input.hosts);
  if (!is_old_desired && is_new_desired && old_id != NodeId{} &&
      hosts.at(new_id).replaced_node_id() == old_id.value) {
    return input.hosts.get_list();
  }
  if (!is_old_desired || is_new_desired) {
    return make_error(ErrorCode::kConflict,
                      "the controller's hosts are [{}], which must include node_id={} and must not "
                      "include replacement_node_id={}",
                      fmt::join(desired_ids, ", "), old_id, new_id);
  }
  const pb::NodeEntry* node = find_map_entry(map.nodes(), new_id.value);
  if (node == nullptr) {
    return make_error(ErrorCode::kNotFound, "replacement_node_id={} is not in the cluster", new_id);
  }
  if (node->description().role() != pb::NODE_ROLE_SEQUENCER || !node->is_alive() ||
      node->is_draining() || node->load().is_disk_unusable()) {
    return make_error(ErrorCode::kConflict,
                      "replacement_node_id={} must be a running sequencer that is not draining and "
                      "can write its log",
                      new_id);
  }
  TICKARENA_RETURN_IF_ERROR(check_other_hosts(input, map, old_id));
  hosts.at(old_id).set_is_leaving(true);
  add_host({new_id, node->description().peer_address()}, hosts);
  hosts.at(new_id).set_replaced_node_id(old_id.value);
  if (hosts.size() > kHostCountMax) {
    return make_error(ErrorCode::kConflict,
                      "the controller has {} present and leaving hosts, which is the maximum; "
                      "choose a leaving one as replacement_node_id",
                      kHostCountMax);
  }
  record_coverage("controller.host_replacement_started");
  return make_next_list(input, hosts);
}

std::optional<pb::ControllerHosts> plan_next_hosts(const HostPlannerInput& input) {
  if (!input.hosts.is_committed()) {
    return std::nullopt;
  }
  Hosts hosts = copy_present_hosts(input.hosts);
  if (std::ranges::any_of(input.hosts.get_list().hosts(), [&](const pb::ControllerHost& host) {
        return host.peer_address() != hosts.at({host.node_id()}).peer_address();
      })) {
    return make_next_list(input, hosts);
  }
  if (input.voter_ids != input.hosts.list_desired_ids()) {
    return std::nullopt;
  }
  if (std::erase_if(hosts, [](const auto& entry) { return entry.second.is_leaving(); }) > 0) {
    record_coverage("controller.host_replacement_finished");
    return make_next_list(input, hosts);
  }
  Hosts configured_hosts = make_hosts(input.hosts.get_configured_hosts());
  const bool adds_hosts = configured_hosts.size() > hosts.size() &&
                          std::ranges::all_of(input.voter_ids, [&](NodeId node_id) {
                            return configured_hosts.contains(node_id);
                          });
  hosts.merge(configured_hosts);
  return adds_hosts ? std::optional(make_next_list(input, hosts)) : std::nullopt;
}

}  // namespace tickarena
