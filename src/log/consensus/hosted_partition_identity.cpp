// Which log a HostedPartition joins, and which messages reach its member.

#include "base/coverage.hpp"
#include "log/consensus/hosted_partition.hpp"

namespace tickarena::raft {

void HostedPartition::join_log(LogId log_id) {
  // A new member's WAL records are valid only after the tombstone that voids the old ones.
  if (member_ || provider_ == nullptr || is_file_outdated_ || is_writing_file_) {
    return;
  }
  if (log_id != file_.log_id) {
    file_ = {
        .removal_count = file_.removal_count, .term = get_initial_term(log_id), .log_id = log_id};
  }
  create_member({.term = file_.term});
}

void HostedPartition::set_log_id(LogId log_id, PartitionPhase phase) {
  assigned_log_id_ = log_id;
  is_pending_ = phase == PartitionPhase::kPending;
  is_established_ = phase == PartitionPhase::kEstablished;
  const bool has_other_log = member_ && file_.log_id != log_id;
  const bool has_payloads = member_ && member_->get_log().has_payloads();
  // An outdated map may name an earlier attempt.
  if (has_other_log && !has_payloads &&
      (is_established_ || is_earlier_attempt(file_.log_id, log_id) ||
       (is_pending_ && !is_earlier_attempt(log_id, file_.log_id)))) {
    member_->discard_log();
    mark_dirty();
  }
  if (const bool has_conflict = has_other_log && has_payloads && is_established_;
      has_conflict != std::exchange(has_log_conflict_, has_conflict)) {
    on_disk_changed();
  }
}

void HostedPartition::create_empty_member() {
  if (std::ranges::count(desired_ids_, host_.node_id) > 0) {
    join_log(assigned_log_id_);
  }
}

void HostedPartition::create(const std::vector<NodeId>& initial_node_ids) {
  const NodeSet node_ids(initial_node_ids.begin(), initial_node_ids.end());
  const bool has_left =
      !member_ && file_.removal_count > 0 &&
      (file_.log_id == assigned_log_id_ || is_earlier_attempt(assigned_log_id_, file_.log_id));
  if (has_left || !node_ids.contains(host_.node_id)) {
    return;
  }
  join_log(assigned_log_id_);
  if (member_ && file_.log_id == assigned_log_id_ && (is_pending_ || file_.removal_count == 0) &&
      member_->get_log().get_configuration().is_empty()) {
    member_->set_initial_voters(node_ids);
    mark_dirty();
  }
}

bool HostedPartition::is_invitation(const pb::RaftMessage& message) const {
  const Term term{message.term()};
  const Position position = decode(message.recovery_request().membership_position());
  const LogId log_id{message.log_id()};
  if (is_established_ ? log_id != assigned_log_id_ : is_earlier_attempt(log_id, assigned_log_id_)) {
    return false;
  }
  if (log_id != file_.log_id) {
    return message.has_append_request() || position != Position{};
  }
  if (message.has_append_request()) {
    return term >= file_.tombstone.position.term &&
           get_generation(term) >= get_generation(file_.term);
  }
  // A leaderless partition may need the vote of a member that has lost its disk.
  return position > file_.tombstone.position &&
         get_generation(position.term) >= get_generation(file_.term);
}

void HostedPartition::receive(NodeId sender_id, pb::RaftMessage& message) {
  if (!member_ && is_invitation(message)) {
    record_coverage("membership.member_joined");
    join_log({message.log_id()});
  }
  if (member_ && message.log_id() != file_.log_id.value) {
    receive_foreign_message(sender_id, message);
  } else if (member_) {
    learn_plan(message);
    if (state_machine_ != nullptr) {
      member_->set_applied_state(applied_index_, state_machine_->is_backfilled());
    }
    member_->receive(sender_id, message);
    if (partition_id_ == kControllerPartitionId) {
      propose_controller_plan();
    }
    mark_dirty();
  } else if (message.has_recovery_request()) {
    answer_without_member(sender_id, message, /*has_foreign_data=*/false);
  }
}

void HostedPartition::receive_foreign_message(NodeId sender_id, pb::RaftMessage& message) {
  if (message.has_recovery_request()) {
    record_coverage("recovery.foreign_member");
    answer_without_member(sender_id, message, /*has_foreign_data=*/true);
  } else if (member_ && message.log_id() == file_.log_id.value && message.has_recovery_response()) {
    // Only the side with the longer log may have noticed the difference.
    message.clear_term();
    message.clear_promised_generation();
    message.clear_crash_vector();
    message.mutable_recovery_response()->Clear();
    message.mutable_recovery_response()->set_has_foreign_data(true);
    member_->receive(sender_id, message);
    mark_dirty();
  }
}

void HostedPartition::answer_without_member(NodeId sender_id, const pb::RaftMessage& message,
                                            bool has_foreign_data) {
  const bool has_tombstone = !has_foreign_data && message.log_id() == file_.log_id.value;
  const SnapshotMetadata tombstone = has_tombstone ? file_.tombstone : SnapshotMetadata{};
  if (!tombstone.configuration.is_empty()) {
    record_coverage("recovery.answered_from_tombstone");
  }
  pb::RaftMessage answer;
  answer.set_partition_id(partition_id_.value);
  answer.set_term(has_tombstone ? file_.term.value : 0);
  answer.set_log_id(message.log_id());
  answer.set_round(message.round());
  if (!has_foreign_data) {
    learn_plan(message);
    *answer.mutable_recovery_response()->mutable_synced_plan() =
        host_.plans.get_synced_plan(partition_id_, {message.log_id()});
  }
  answer.set_crash_vector_hash(host_.process_nonce + file_.removal_count);
  pb::RecoveryResponse& response = *answer.mutable_recovery_response();
  response.set_has_foreign_data(has_foreign_data);
  encode(tombstone.position, *response.mutable_last());
  encode(tombstone.position, *response.mutable_committed());
  encode(tombstone.configuration, *response.mutable_configuration());
  host_.raft_context.send(sender_id, std::move(answer), Lane::kLive);
}

}  // namespace tickarena::raft
