#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/cluster_history.hpp"
#include "base/error.hpp"
#include "base/ids.hpp"
#include "proto/cluster.pb.h"

namespace tickarena {

/// A sequencer node that hosts the controller's log.
struct ControllerAddress {
  NodeId node_id;
  std::string peer_address;

  bool operator==(const ControllerAddress&) const = default;
};

/// Holds the committed list in a sequencer's data directory. See encode_message_file().
inline constexpr const char* kControllerHostsPath = "controller_hosts";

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
  /// For a node that enters another history. The configuration may be older than the list, so its
  /// hosts stay until apply_map() or adopt_list() has those of that history.
  void expire_list();
  /// Takes the hosts' registered addresses, unless the configured hosts still apply.
  void apply_map(const pb::ClusterMap& map);

  /// Has revision 0 unless it is committed.
  [[nodiscard]] const pb::ControllerHosts& get_list() const { return list_; }
  [[nodiscard]] bool is_committed() const { return list_.revision() != 0; }
  [[nodiscard]] const std::vector<ControllerAddress>& get_configured_hosts() const {
    return configured_hosts_;
  }
  /// Includes the leaving hosts. The list's address applies only to a host that is neither
  /// configured nor was in a map.
  [[nodiscard]] std::vector<ControllerAddress> list_addresses() const;
  /// Returns the hosts that are not leaving, in ascending order.
  [[nodiscard]] std::vector<NodeId> list_desired_ids() const;

 private:
  std::vector<ControllerAddress> configured_hosts_;
  /// The configured addresses, and the registered ones that have replaced them.
  std::map<NodeId, std::string> known_addresses_;
  pb::ControllerHosts list_;
  bool has_adopted_list_ = false;
};

}  // namespace tickarena
