#pragma once

#include <optional>

#include "log/consensus/configuration.hpp"

namespace tickarena::raft {

/// A leader's knowledge of the members, itself included.
struct MemberConditions {
  /// Recovered, responding and caught up.
  NodeSet in_service_ids;
  /// In service and backfilled.
  NodeSet ready_ids;
};

/// Returns the next step from the committed configuration `current` toward `desired_ids`, which is
/// empty if unknown, or nothing if no step is possible now.
///
/// A node enters as a learner, changes between learner and voter through a joint configuration,
/// and leaves as a learner once every voter is backfilled. A voter stays one while it is down,
/// and a reduced configuration returns to the size of `desired_ids` in one change.
[[nodiscard]] std::optional<Configuration> plan_configuration(const Configuration& current,
                                                              const NodeSet& desired_ids,
                                                              const MemberConditions& conditions);

}  // namespace tickarena::raft
