#pragma once

#include <chrono>
#include <optional>
#include <vector>

#include "base/error.hpp"
#include "cluster/controller_hosts.hpp"

namespace tickarena {

/// What the controller's leader knows when it changes its own hosts.
struct HostPlannerInput {
  const ControllerHostList& hosts;
  /// Of the controller's log; both sets during a joint configuration. In ascending order.
  std::vector<NodeId> voter_ids;
  ClusterHistoryId history_id;
  std::chrono::sys_seconds wall_time;
};

/// Returns the list after a request with NODE_ACTION_REPLACE_CONTROLLER, which is the present one
/// for a repeated request. Fails unless the replacement is a sequencer in service in `map`. A
/// running voter is replaced only while all other hosts are running voters.
[[nodiscard]] Result<pb::ControllerHosts> plan_host_replacement(const HostPlannerInput& input,
                                                                const pb::ClusterMap& map,
                                                                const pb::NodeRequest& request);
/// Returns the successor of a committed list, if one is due: with a host's new address, without the
/// leaving hosts once they do not vote, and then with the further hosts of a configuration that
/// lists all present ones.
[[nodiscard]] std::optional<pb::ControllerHosts> plan_next_hosts(const HostPlannerInput& input);

}  // namespace tickarena
