#pragma once

#include <string>
#include <vector>

#include "base/cluster_history.hpp"
#include "base/ids.hpp"
#include "proto/cluster.pb.h"

namespace tickarena {

/// A sequencer node that hosts the controller's log.
struct ControllerAddress {
  NodeId node_id;
  std::string peer_address;
};

/// Returns true if `left` supersedes `right`. The order is total, because a forced recovery can
/// repeat a revision.
[[nodiscard]] bool is_newer_list(const pb::ControllerHosts& left, const pb::ControllerHosts& right);

/// The controller's hosts as one node knows them: the configured ones, until it learns of a list
/// that the controller has committed (journal/controller-replacement.md).
class ControllerHostList {
 public:
  explicit ControllerHostList(std::vector<ControllerAddress> configured_hosts);

  /// Returns false, and changes nothing, if `list` is malformed or does not supersede a list of the
  /// same history.
  bool adopt_list(const pb::ControllerHosts& list);
  /// Returns to the configured hosts.
  void clear_list();

  /// Has revision 0 while the configured hosts apply.
  [[nodiscard]] const pb::ControllerHosts& get_list() const { return list_; }
  [[nodiscard]] bool is_committed() const { return list_.revision() != 0; }
  [[nodiscard]] const std::vector<ControllerAddress>& get_configured_hosts() const {
    return configured_hosts_;
  }
  /// Includes the leaving hosts. A configured address overrides that in the list.
  [[nodiscard]] std::vector<ControllerAddress> list_addresses() const;
  /// Returns the hosts that are not leaving, in ascending order.
  [[nodiscard]] std::vector<NodeId> list_desired_ids() const;

 private:
  std::vector<ControllerAddress> configured_hosts_;
  pb::ControllerHosts list_;
};

}  // namespace tickarena
