#include "log/consensus/membership_planner.hpp"

#include <iterator>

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

}  // namespace

std::optional<Configuration> plan_configuration(const Configuration& current,
                                                const NodeSet& desired_ids,
                                                const MemberConditions& conditions) {
  const NodeSet& voter_ids = current.voter_ids;
  if (current.is_joint()) {
    return Configuration{voter_ids, {}, subtract(current.get_members(), voter_ids)};
  }
  const NodeSet running_ids = subtract(voter_ids, conditions.known_down_ids);
  if (running_ids != voter_ids && running_ids.size() >= kVoterCountMin &&
      std::ranges::includes(conditions.in_service_ids, running_ids)) {
    record_coverage("membership.voter_demoted");
    return make_joint(current, running_ids);
  }

  // Without a usable target, the members stay and demoted voters return.
  const bool is_target_usable = desired_ids.size() >= kVoterCountMin;
  const NodeSet target_ids = is_target_usable ? desired_ids : current.get_members();
  if (const NodeSet new_ids = subtract(target_ids, current.get_members()); !new_ids.empty()) {
    record_coverage("membership.learner_added");
    return Configuration{voter_ids, {}, unite(current.learner_ids, new_ids)};
  }
  if (target_ids != voter_ids && std::ranges::includes(conditions.ready_ids, target_ids)) {
    record_coverage("membership.voters_changed");
    return make_joint(current, target_ids);
  }
  const NodeSet grown_ids = unite(voter_ids, intersect(target_ids, conditions.ready_ids));
  if (grown_ids != voter_ids && grown_ids.size() <= target_ids.size()) {
    record_coverage("membership.voters_added");
    return make_joint(current, grown_ids);
  }
  const NodeSet learner_ids = intersect(current.learner_ids, target_ids);
  if (learner_ids != current.learner_ids &&
      std::ranges::includes(conditions.ready_ids, voter_ids)) {
    record_coverage("membership.learner_removed");
    return Configuration{voter_ids, {}, learner_ids};
  }
  return std::nullopt;
}

}  // namespace tickarena::raft
