#include "cluster/controller_hosts.hpp"

#include <algorithm>
#include <set>
#include <utility>

#include "cluster/map_delta.hpp"

namespace tickarena {
namespace {

bool is_well_formed(const pb::ControllerHosts& list) {
  std::set<uint32_t> node_ids;
  int desired_count = 0;
  for (const pb::ControllerHost& host : list.hosts()) {
    if (host.node_id() == 0 || !node_ids.insert(host.node_id()).second) {
      return false;
    }
    desired_count += host.is_leaving() ? 0 : 1;
  }
  return list.revision() != 0 && list.cluster_history_id() != kNoHistory.value &&
         (desired_count == 3 || desired_count == 5);
}

}  // namespace

bool is_newer_list(const pb::ControllerHosts& left, const pb::ControllerHosts& right) {
  return left.revision() != right.revision() ? left.revision() > right.revision()
                                             : left.SerializeAsString() > right.SerializeAsString();
}

ControllerHostList::ControllerHostList(std::vector<ControllerAddress> configured_hosts)
    : configured_hosts_(std::move(configured_hosts)) {
  for (const auto& [node_id, peer_address] : configured_hosts_) {
    list_.add_hosts()->set_node_id(node_id.value);
    known_addresses_[node_id] = peer_address;
  }
}

bool ControllerHostList::adopt_list(const pb::ControllerHosts& list) {
  if (!is_well_formed(list) ||
      (list.cluster_history_id() == list_.cluster_history_id() && !is_newer_list(list, list_))) {
    return false;
  }
  list_ = list;
  has_adopted_list_ = true;
  return true;
}

void ControllerHostList::expire_list() {
  list_.clear_revision();
  list_.clear_cluster_history_id();
}

void ControllerHostList::apply_map(const pb::ClusterMap& map) {
  if (!has_adopted_list_) {
    return;
  }
  if (!is_committed()) {
    list_.clear_hosts();
    for (const uint32_t node_id : map.controller_node_ids()) {
      list_.add_hosts()->set_node_id(node_id);
    }
  }
  for (const pb::ControllerHost& host : list_.hosts()) {
    if (const pb::NodeEntry* node = find_map_entry(map.nodes(), host.node_id())) {
      known_addresses_[{host.node_id()}] = node->description().peer_address();
    }
  }
}

std::vector<ControllerAddress> ControllerHostList::list_addresses() const {
  std::vector<ControllerAddress> addresses;
  for (const pb::ControllerHost& host : list_.hosts()) {
    const NodeId node_id{host.node_id()};
    const auto known = known_addresses_.find(node_id);
    const std::string& address =
        known != known_addresses_.end() ? known->second : host.peer_address();
    // A map also names the hosts that have not registered.
    if (!address.empty()) {
      addresses.push_back({node_id, address});
    }
  }
  return addresses;
}

std::vector<NodeId> ControllerHostList::list_desired_ids() const {
  std::vector<NodeId> node_ids;
  for (const pb::ControllerHost& host : list_.hosts()) {
    if (!host.is_leaving()) {
      node_ids.push_back({host.node_id()});
    }
  }
  std::ranges::sort(node_ids);
  return node_ids;
}

}  // namespace tickarena
