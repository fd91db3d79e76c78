#include "log/consensus/recovery.hpp"

#include <spdlog/spdlog.h>

#include "base/coverage.hpp"

namespace tickarena::raft {
namespace {

/// An unreadable WAL segment may hold any entry.
constexpr Position kUnknownLostPosition{Term{UINT64_MAX}};

}  // namespace

Recovery::Recovery(MemberState& state, SnapshotMetadata tombstone)
    : state_(state), tombstone_(std::move(tombstone)) {
  if (state_.crash_vector.get_incarnation(state_.node_id) == Incarnation{}) {
    state_.crash_vector.record_empty_disk(state_.node_id, state_.context.generate_random());
  }
  if (state_.marker) {
    state_.incarnation = state_.marker->incarnation;
  }
  if (!state_.marker || state_.crash_vector.get_incarnation(state_.node_id) != state_.incarnation) {
    start_incarnation();
  }
}

void Recovery::start_incarnation() {
  const Incarnation known = state_.crash_vector.get_incarnation(state_.node_id);
  state_.incarnation = {known.loss_count, known.number + 1, state_.context.generate_random()};
  state_.crash_vector.raise_incarnation(state_.node_id, state_.incarnation);
  state_.marker.reset();
}

std::vector<NodeId> Recovery::merge_crash_vector(const CrashVector& crash_vector) {
  std::vector<NodeId> changed_ids = state_.crash_vector.merge(crash_vector);
  if (!floor_ && std::ranges::count(changed_ids, state_.node_id) > 0) {
    if (state_.marker) {
      record_coverage("recovery.marker_superseded");
    }
    start_incarnation();
  }
  // Only responders that have synced this crash vector count.
  if (!changed_ids.empty()) {
    state_.rounds.void_responses();
    expedite();
  }
  return changed_ids;
}

bool Recovery::is_lost(NodeId node_id) const {
  return state_.crash_vector.get_incarnation(node_id).is_lost();
}

bool Recovery::has_entries(NodeId node_id) const {
  const Answer* answer = find_countable_answer(node_id);
  return node_id == state_.node_id ? state_.log.get_last() != Position{}
                                   : answer == nullptr || answer->last != Position{};
}

bool Recovery::has_log_majority_without(const NodeSet& missing_ids) const {
  return find_best_answer().configuration.has_quorum([&](NodeId node_id) {
    return !missing_ids.contains(node_id) && !is_lost(node_id) && has_entries(node_id);
  });
}

bool Recovery::needs_unreachable_minority() const {
  const NodeSet missing_ids = find_missing_voters();
  const Answer best = find_best_answer();
  return !missing_ids.empty() && missing_ids == find_unreachable_voters() &&
         best.last != Position{} &&
         2 * missing_ids.size() < best.configuration.get_members().size() &&
         !has_log_majority_without(missing_ids);
}

Result<bool> Recovery::declare_lost(const NodeSet& node_ids, bool is_dry_run) {
  const NodeSet missing_ids = find_missing_voters();
  if (is_complete_ || missing_ids.empty() || missing_ids != find_unreachable_voters() ||
      !std::ranges::includes(node_ids, missing_ids)) {
    return false;
  }
  if (!has_log_majority_without(missing_ids)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "without nodes [{}], no majority of partition_id={} has a log; only a forced "
                      "recovery can continue it",
                      fmt::join(missing_ids, ", "), state_.partition_id);
  }
  if (!is_dry_run) {
    record_coverage("recovery.declared_lost");
    spdlog::warn("Partition {}: nodes [{}] are declared lost", state_.partition_id,
                 fmt::join(missing_ids, ", "));
    CrashVector bans;
    for (const NodeId node_id : missing_ids) {
      bans.raise_incarnation(
          node_id, {.loss_count = state_.crash_vector.get_incarnation(node_id).loss_count + 1});
    }
    merge_crash_vector(bans);
  }
  return true;
}

Recovery::Answer Recovery::make_own_answer() const {
  const RaftLog& log = state_.log;
  const bool is_behind_tombstone = log.get_last() < tombstone_.position;
  const bool has_unknown_gap = state_.has_unreadable_segment && !is_complete_ && !state_.marker;
  return {.term = state_.term,
          .last = is_behind_tombstone ? tombstone_.position : log.get_last(),
          .configuration = is_behind_tombstone ? tombstone_.configuration : log.get_configuration(),
          .committed = std::max(
              {state_.committed, tombstone_.position, log.get_position(log.get_commit_index())}),
          .is_recovered = is_complete_,
          .is_intact = is_complete_ || state_.marker.has_value(),
          .has_recovered_on_disk = is_complete_ || state_.was_recovered,
          .has_log = !is_behind_tombstone,
          .lost_position = has_unknown_gap ? kUnknownLostPosition : state_.lost_position};
}

void Recovery::fill_response(pb::RecoveryResponse& response) const {
  const Answer answer = make_own_answer();
  encode(answer.last, *response.mutable_last());
  encode(answer.configuration, *response.mutable_configuration());
  encode(answer.committed, *response.mutable_committed());
  response.set_is_recovered(answer.is_recovered);
  response.set_is_intact(answer.is_intact);
  response.set_has_recovered_on_disk(answer.has_recovered_on_disk);
  response.set_has_log(answer.has_log);
  encode(answer.lost_position, *response.mutable_lost_position());
  response.set_has_known_history(state_.context.has_known_history());
  Position best_peer_last;
  for (const auto& [node_id, peer_answer] : answers_) {
    if (peer_answer.has_log && state_.context.is_alive(node_id)) {
      best_peer_last = std::max(best_peer_last, peer_answer.last);
    }
  }
  encode(best_peer_last, *response.mutable_best_peer_last());
  *response.mutable_synced_plan() = state_.synced_plan;
}

void Recovery::add_contact(NodeId node_id) {
  if (!floor_ && contact_ids_.insert(node_id).second && !answers_.contains(node_id)) {
    expedite();
  }
}

Recovery::Answer Recovery::select_best_answer(bool requires_countable) const {
  Answer best = make_own_answer();
  for (const auto& [node_id, answer] : answers_) {
    const bool is_better =
        answer.last > best.last || (answer.last == best.last && best.configuration.is_empty());
    if (is_better && (!requires_countable || state_.rounds.is_countable(answer.round))) {
      best = answer;
    }
  }
  return best;
}

const Recovery::Answer* Recovery::find_countable_answer(NodeId node_id) const {
  const auto entry = answers_.find(node_id);
  return entry != answers_.end() && state_.rounds.is_countable(entry->second.round) ? &entry->second
                                                                                    : nullptr;
}

bool Recovery::is_unverified_survivor(const Configuration& configuration) const {
  return configuration.is_reduced && configuration.voter_ids == NodeSet{state_.node_id} &&
         !state_.marker;
}

NodeSet Recovery::get_full_member_set(const Configuration& configuration) const {
  if (is_unverified_survivor(configuration)) {
    return {state_.desired_ids.begin(), state_.desired_ids.end()};
  }
  NodeSet member_ids = configuration.get_members();
  // The learners of a forced recovery's survivor must not wait for the members that it gave up.
  const size_t voter_count = configuration.voter_ids.size();
  const bool are_too_few = configuration.is_reduced && voter_count > 1 &&
                           2 * get_majority_size(voter_count) < member_ids.size();
  return are_too_few ? member_ids : NodeSet{};
}

NodeSet Recovery::find_missing_voters() const {
  const Configuration configuration = find_best_answer().configuration;
  NodeSet node_ids = configuration.get_all_voters();
  node_ids.merge(get_full_member_set(configuration));
  std::erase_if(node_ids, [&](NodeId node_id) {
    return node_id == state_.node_id || is_lost(node_id) ||
           (find_countable_answer(node_id) != nullptr && state_.context.is_alive(node_id));
  });
  return node_ids;
}

NodeSet Recovery::find_unreachable_voters() const {
  NodeSet node_ids = find_missing_voters();
  std::erase_if(node_ids, [&](NodeId node_id) { return state_.context.is_alive(node_id); });
  return node_ids;
}

NodeSet Recovery::find_wiped_majority() const {
  const Answer best = select_best_answer(true);
  NodeSet node_ids = best.configuration.voter_ids;
  const Answer own_answer = make_own_answer();
  std::erase_if(node_ids, [&](NodeId node_id) {
    const Answer* answer = node_id == state_.node_id ? &own_answer : find_countable_answer(node_id);
    if (answer == nullptr) {
      return true;
    }
    // An empty log alone may only have missed every entry.
    const bool is_wiped = !has_entries(node_id) && !answer->has_recovered_on_disk &&
                          state_.crash_vector.has_replaced_disk(node_id);
    // A voter answers from a tombstone, or from nothing, until it has joined again.
    const bool has_lost_member =
        !answer->has_log && answer->last < best.last && state_.crash_vector.has_disk(node_id);
    return !is_wiped && !has_lost_member && !answer->has_foreign_data &&
           answer->lost_position <= best.last;
  });
  const bool is_majority =
      best.last != Position{} &&
      node_ids.size() >= get_majority_size(best.configuration.voter_ids.size());
  return is_majority ? node_ids : NodeSet{};
}

bool Recovery::has_unreadable_segment() const {
  return state_.has_unreadable_segment || std::ranges::any_of(answers_, [](const auto& entry) {
           return entry.second.lost_position == kUnknownLostPosition;
         });
}

bool Recovery::lacks_every_log() const {
  const Answer best = select_best_answer(true);
  // A history begins with an entry of the controller's log.
  const bool has_existed =
      state_.partition_id == kControllerPartitionId &&
      (state_.context.has_known_history() || std::ranges::any_of(answers_, [](const auto& entry) {
         return entry.second.has_known_history;
       }));
  return best.last == Position{} &&
         (best.configuration.is_empty() || has_existed || !find_foreign_nodes().empty());
}

NodeSet Recovery::find_foreign_nodes() const {
  NodeSet node_ids;
  for (const auto& [node_id, answer] : answers_) {
    if (answer.has_foreign_data) {
      node_ids.insert(node_id);
    }
  }
  return node_ids;
}

bool Recovery::has_enough_answers(const NodeSet& voter_ids) const {
  size_t answer_count = 0;
  size_t lost_count = 0;
  size_t recovered_count = 0;
  size_t intact_count = 0;
  const Answer own_answer = make_own_answer();
  for (const NodeId node_id : voter_ids) {
    if (const Answer* answer =
            node_id == state_.node_id ? &own_answer : find_countable_answer(node_id)) {
      ++answer_count;
      recovered_count += answer->is_recovered ? 1 : 0;
      intact_count += answer->is_intact ? 1 : 0;
    } else if (is_lost(node_id)) {
      ++lost_count;
    }
  }
  const size_t majority_size = get_majority_size(voter_ids.size());
  // Any later incarnation of this member has recovered from one of these responders.
  if (state_.marker && intact_count >= majority_size) {
    return true;
  }
  // Either way, every majority of `voter_ids` includes a responder that has lost nothing.
  return (answer_count + lost_count == voter_ids.size() && lost_count < majority_size) ||
         recovered_count + majority_size > voter_ids.size();
}

std::optional<Term> Recovery::add_answer(NodeId node_id, const pb::RaftMessage& message) {
  const pb::RecoveryResponse& response = message.recovery_response();
  if (answers_[node_id].round > message.round()) {
    return std::nullopt;
  }
  const Configuration previous_configuration = find_best_answer().configuration;
  answers_[node_id] = {.round = message.round(),
                       .term = Term{message.term()},
                       .last = decode(response.last()),
                       .configuration = decode(response.configuration()),
                       .committed = decode(response.committed()),
                       .is_recovered = response.is_recovered(),
                       .is_intact = response.is_intact(),
                       .has_recovered_on_disk = response.has_recovered_on_disk(),
                       .has_log = response.has_log(),
                       .has_foreign_data = response.has_foreign_data(),
                       .lost_position = decode(response.lost_position()),
                       .has_known_history = response.has_known_history(),
                       .synced_plan = response.synced_plan()};
  if (!floor_ && find_best_answer().configuration != previous_configuration) {
    record_coverage("recovery.newer_configuration");
    expedite();
  }
  return evaluate_answers();
}

std::optional<Term> Recovery::evaluate_answers() {
  if (is_complete_) {
    return std::nullopt;
  }
  const Answer best = select_best_answer(true);
  const Configuration& configuration = best.configuration;
  if (configuration.is_empty() || lacks_every_log() ||
      (is_unverified_survivor(configuration) && state_.desired_ids.empty()) ||
      !has_enough_answers(configuration.voter_ids) ||
      !has_enough_answers(configuration.old_voter_ids) ||
      !has_enough_answers(get_full_member_set(configuration))) {
    return std::nullopt;
  }
  // A configuration that ended long ago looks like a new one if its members have since lost their
  // tombstones. The present members know better.
  const auto has_answered = [&](NodeId node_id) {
    return node_id == state_.node_id || find_countable_answer(node_id) != nullptr;
  };
  if (2 * std::ranges::count_if(configuration.voter_ids,
                                std::bind_front(&Recovery::has_entries, this)) <
          std::ssize(configuration.voter_ids) &&
      !std::ranges::all_of(state_.desired_ids, has_answered)) {
    return std::nullopt;
  }
  if (!find_wiped_majority().empty()) {
    record_coverage("recovery.majority_wiped");
    return std::nullopt;
  }

  Position floor = make_own_answer().committed;
  Term term = state_.term;
  for (const auto& [node_id, answer] : answers_) {
    term = std::max(term, answer.term);
    if (state_.marker) {
      continue;
    }
    floor = std::max(floor, answer.committed);
    // A learner cannot be elected, so its uncommitted entries must not become a requirement.
    if (configuration.is_voter(node_id) && state_.rounds.is_countable(answer.round)) {
      floor = std::max(floor, answer.last);
    }
  }
  if (floor_) {
    if (floor < *floor_) {
      record_coverage("recovery.floor_lowered");
      floor_ = floor;
    }
    return std::nullopt;
  }
  const bool is_cold_start =
      std::ranges::none_of(answers_, [](const auto& pair) { return pair.second.is_recovered; });
  if (state_.marker) {
    record_coverage("recovery.intact");
  } else {
    record_coverage(is_cold_start ? "recovery.cold_start" : "recovery.from_running_peers");
  }
  floor_ = floor;
  return term;
}

void Recovery::update_completion() {
  if (!is_complete_ && floor_ && state_.log.get_last() >= *floor_) {
    force_completion();
  }
}

void Recovery::force_completion() {
  floor_ = state_.lost_position = Position{};
  is_complete_ = true;
  contact_ids_.clear();
}

Instant Recovery::send_requests(bool includes_plan) {
  const Instant now = state_.context.get_time();
  if (now < next_request_time_) {
    return next_request_time_;
  }
  if (floor_ && !is_complete_ && next_request_time_ != Instant{}) {
    // The floor may only be lowered by answers that the present holders of the log give.
    state_.rounds.expire_responses();
  }
  next_request_time_ = now + (floor_ && !includes_plan ? state_.get_idle_interval()
                                                       : state_.get_idle_interval() / 5);

  const Answer best = find_best_answer();
  NodeSet recipient_ids = best.configuration.get_members();
  recipient_ids.insert(contact_ids_.begin(), contact_ids_.end());
  recipient_ids.insert(state_.desired_ids.begin(), state_.desired_ids.end());
  recipient_ids.erase(state_.node_id);
  for (const NodeId node_id : recipient_ids) {
    if (!state_.context.is_alive(node_id)) {
      continue;
    }
    pb::RaftMessage message = state_.make_message();
    pb::RecoveryRequest& request = *message.mutable_recovery_request();
    if (includes_plan) {
      *request.mutable_plan() = state_.plan;
    }
    state_.crash_vector.encode(*message.mutable_crash_vector());
    if (best.configuration.is_member(node_id)) {
      encode(best.last, *request.mutable_membership_position());
    }
    state_.context.send(node_id, std::move(message), Lane::kLive);
  }
  return next_request_time_;
}

}  // namespace tickarena::raft
