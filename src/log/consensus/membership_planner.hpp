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
  NodeSet known_down_ids;
};

/// Returns the next step from the committed configuration `current` toward `desired_ids`, which is
/// empty if unknown, or nothing if no step is possible now.
///
/// A node enters as a learner, changes between learner and voter through a joint configuration,
/// and leaves as a learner once every voter is backfilled. A voter that is known to be down is
/// demoted, because a restarting member needs answers from more voters than a commit does.
[[nodiscard]] std::optional<Configuration> plan_configuration(const Configuration& current,
                                                              const NodeSet& desired_ids,
                                                              const MemberConditions& conditions);

}  // namespace tickarena::raft
