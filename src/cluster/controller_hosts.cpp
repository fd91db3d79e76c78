#include "cluster/controller_hosts.hpp"

#include <algorithm>
#include <set>
#include <utility>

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
  clear_list();
}

bool ControllerHostList::adopt_list(const pb::ControllerHosts& list) {
  if (!is_well_formed(list) ||
      (list.cluster_history_id() == list_.cluster_history_id() && !is_newer_list(list, list_))) {
    return false;
  }
  list_ = list;
  return true;
}

void ControllerHostList::clear_list() {
  list_.Clear();
  for (const ControllerAddress& address : configured_hosts_) {
    pb::ControllerHost& host = *list_.add_hosts();
    host.set_node_id(address.node_id.value);
    host.set_peer_address(address.peer_address);
  }
}

std::vector<ControllerAddress> ControllerHostList::list_addresses() const {
  std::vector<ControllerAddress> addresses;
  for (const pb::ControllerHost& host : list_.hosts()) {
    const NodeId node_id{host.node_id()};
    const auto configured =
        std::ranges::find(configured_hosts_, node_id, &ControllerAddress::node_id);
    addresses.push_back(configured != configured_hosts_.end()
                            ? *configured
                            : ControllerAddress{node_id, host.peer_address()});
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
