#include "log/consensus/membership_planner.hpp"

#include <iterator>
#include <tuple>

#include "base/coverage.hpp"

namespace tickarena::raft {
namespace {

constexpr size_t kVoterCountMin = 2;

NodeSet subtract(const NodeSet& left, const NodeSet& right) {
  NodeSet result;
  std::ranges::set_difference(left, right, std::inserter(result, result.end()));
  return result;
}

NodeSet intersect(const NodeSet& left, const NodeSet& right) {
  return subtract(left, subtract(left, right));
}

NodeSet unite(NodeSet left, NodeSet right) {
  left.merge(right);
  return left;
}

Configuration make_joint(const Configuration& current, const NodeSet& voter_ids) {
  return {voter_ids, current.voter_ids, subtract(current.learner_ids, voter_ids)};
}

/// Adds learners to the voters of the reduced configuration `current` until they are as many as
/// `desired_ids`, all of which are members. Only a majority of the result has to be in service.
std::optional<Configuration> plan_restoration(const Configuration& current,
                                              const NodeSet& desired_ids,
                                              const NodeSet& in_service_ids) {
  if (current.voter_ids.size() >= desired_ids.size()) {
    return Configuration{current.voter_ids, {}, current.learner_ids};
  }
  std::vector<NodeId> learner_ids(current.learner_ids.begin(), current.learner_ids.end());
  std::ranges::sort(learner_ids, std::greater{}, [&](NodeId node_id) {
    return std::tuple(in_service_ids.contains(node_id), desired_ids.contains(node_id), node_id);
  });
  learner_ids.resize(desired_ids.size() - current.voter_ids.size());
  Configuration joint =
      make_joint(current, unite(current.voter_ids, {learner_ids.begin(), learner_ids.end()}));
  if (!joint.has_quorum([&](NodeId node_id) { return in_service_ids.contains(node_id); })) {
    return std::nullopt;
  }
  record_coverage("membership.voters_restored");
  return joint;
}

/// Returns true if `desired_ids` only replaces voters that are out of service, each by a ready
/// node, and has a ready majority. Such a change need not wait for a remaining voter that is down.
bool can_replace_failed_voters(const NodeSet& voter_ids, const NodeSet& desired_ids,
                               const MemberConditions& conditions) {
  return desired_ids.size() == voter_ids.size() &&
         intersect(subtract(voter_ids, desired_ids), conditions.in_service_ids).empty() &&
         std::ranges::includes(conditions.ready_ids, subtract(desired_ids, voter_ids)) &&
         intersect(desired_ids, conditions.ready_ids).size() >=
             get_majority_size(desired_ids.size());
}

}  // namespace

std::optional<Configuration> plan_configuration(const Configuration& current,
                                                const NodeSet& desired_ids,
                                                const MemberConditions& conditions) {
  const NodeSet& voter_ids = current.voter_ids;
  if (current.is_joint()) {
    return Configuration{
        voter_ids, {}, subtract(current.get_members(), voter_ids), current.is_reduced};
  }
  const bool is_target_usable = desired_ids.size() >= (current.is_reduced ? 1 : kVoterCountMin);
  if (!is_target_usable) {
    return std::nullopt;
  }
  if (const NodeSet new_ids = subtract(desired_ids, current.get_members()); !new_ids.empty()) {
    record_coverage("membership.learner_added");
    return Configuration{voter_ids, {}, unite(current.learner_ids, new_ids), current.is_reduced};
  }
  if (current.is_reduced) {
    return plan_restoration(current, desired_ids, conditions.in_service_ids);
  }
  if (desired_ids != voter_ids && (std::ranges::includes(conditions.ready_ids, desired_ids) ||
                                   can_replace_failed_voters(voter_ids, desired_ids, conditions))) {
    record_coverage("membership.voters_changed");
    return make_joint(current, desired_ids);
  }
  const NodeSet learner_ids = intersect(current.learner_ids, desired_ids);
  if (learner_ids != current.learner_ids &&
      std::ranges::includes(conditions.ready_ids, voter_ids)) {
    record_coverage("membership.learner_removed");
    return Configuration{voter_ids, {}, learner_ids};
  }
  return std::nullopt;
}

}  // namespace tickarena::raft
