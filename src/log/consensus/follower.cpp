#include "log/consensus/follower.hpp"

namespace tickarena::raft {

bool Follower::has_recent_leader() const {
  return leader_id_ || (has_had_leader_ &&
                        state_.context.get_time() < leader_time_ + state_.get_member_timeout());
}

void Follower::record_leader_loss() {
  leader_id_.reset();
  leader_time_ = state_.context.get_time();
  has_had_leader_ = true;
}

bool Follower::handle_request(NodeId sender_id, pb::RaftMessage& message) {
  if (state_.term != resigned_term_) {
    leader_id_ = sender_id;
    leader_time_ = state_.context.get_time();
    leader_round_ = message.round();
    leader_commit_index_ = message.has_append_request()
                               ? LogIndex{message.append_request().commit_index()}
                               : decode(message.snapshot_request().metadata().position()).index;
  }
  if (!recovery_.has_floor()) {
    return true;
  }
  if (message.has_append_request()) {
    return handle_append(sender_id, message);
  }
  handle_snapshot_chunk(sender_id, message);
  return true;
}

bool Follower::handle_append(NodeId sender_id, pb::RaftMessage& message) {
  RaftLog& log = state_.log;
  pb::AppendRequest& request = *message.mutable_append_request();
  const Position previous = decode(request.previous());
  const LogIndex match_index{previous.index.value + request.entries_size()};
  switch (log.merge(previous, *request.mutable_entries())) {
    case RaftLog::MergeResult::kMerged:
      log.commit_through(std::min(LogIndex{request.commit_index()}, match_index));
      recovery_.update_completion();
      acknowledge_entries(sender_id, message, match_index);
      break;
    case RaftLog::MergeResult::kDisconnected: {
      pb::AppendResponse& response =
          *durability_.add_response(sender_id, message).mutable_append_response();
      const bool is_short = previous.index > log.get_last_index();
      response.set_is_rejected(true);
      response.set_rejected_index(previous.index.value);
      response.set_match_index((is_short ? log.get_last_index() : log.get_commit_index()).value);
      break;
    }
    case RaftLog::MergeResult::kConflictsWithCommitted:
      return false;
  }
  return true;
}

void Follower::handle_snapshot_chunk(NodeId sender_id, const pb::RaftMessage& message) {
  const pb::SnapshotRequest& request = message.snapshot_request();
  const Position position = decode(request.metadata().position());
  if (state_.log.contains(position)) {
    // Applying the entries yields the snapshot's stored data without a transfer.
    state_.log.commit_through(position.index);
  }
  if (position.index <= state_.log.get_commit_index()) {
    acknowledge_entries(sender_id, message, {});
    return;
  }
  pb::SnapshotResponse& response =
      *durability_.add_response(sender_id, message).mutable_snapshot_response();
  response.set_request_offset(request.offset());
  response.set_received_size(snapshot_receiver_.add_chunk(state_.term, request));
}

void Follower::acknowledge_snapshot(LogIndex index) {
  if (leader_id_ && recovery_.has_floor()) {
    pb::RaftMessage last_request;
    last_request.set_round(leader_round_);
    acknowledge_entries(*leader_id_, last_request, index);
  }
}

void Follower::acknowledge_entries(NodeId leader_id, const pb::RaftMessage& request,
                                   LogIndex match_index) {
  pb::AppendResponse& response =
      *durability_.add_response(leader_id, request).mutable_append_response();
  response.set_match_index(std::max(match_index, state_.log.get_commit_index()).value);
  response.set_applied_index(state_.applied_index.value);
  response.set_is_recovered(recovery_.is_complete());
  response.set_is_backfilled(state_.is_backfilled);
}

}  // namespace tickarena::raft
