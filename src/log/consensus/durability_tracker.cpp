#include "log/consensus/durability_tracker.hpp"

#include <iterator>

#include "base/assert.hpp"

namespace tickarena::raft {

bool DurabilityTracker::needs_write(bool is_recovered) const {
  return written_term_ != state_.term || state_.log.has_unwritten_entries() ||
         written_crash_vector_hash_ != state_.crash_vector.get_hash() ||
         has_written_recovery_ != is_recovered;
}

void DurabilityTracker::begin_write(pb::WalRecord& record, bool is_recovered) {
  TICKARENA_ASSERT(!is_writing_);
  RaftLog& log = state_.log;
  const uint64_t crash_vector_hash = state_.crash_vector.get_hash();
  if (state_.marker) {
    // The record may replace entries that conflict with the leader's.
    state_.marker->position = log.get_written_position();
    state_.marker->durable_crash_vector_hash = written_crash_vector_hash_;
    state_.marker->written_crash_vector_hash = crash_vector_hash;
  }
  state_.committed = std::max(state_.committed, log.get_position(log.get_commit_index()));
  record.set_is_recovered(is_recovered);
  if (state_.lost_position != Position{}) {
    encode(state_.lost_position, *record.mutable_lost_position());
  }
  record.set_term(state_.term.value);
  encode(state_.committed, *record.mutable_committed());
  log.begin_write(record);
  if (record.is_complete() || crash_vector_hash != written_crash_vector_hash_) {
    state_.crash_vector.encode(*record.mutable_crash_vector());
  }
  written_term_ = state_.term;
  written_crash_vector_hash_ = crash_vector_hash;
  has_written_recovery_ = is_recovered;
  is_writing_ = true;
  std::swap(writing_responses_, new_responses_);
}

void DurabilityTracker::finish_write() {
  is_writing_ = false;
  has_finished_write_ = true;
  durable_term_ = *written_term_;
  state_.log.finish_write();
  if (state_.marker || has_written_recovery_) {
    state_.marker = {state_.incarnation, durable_term_, state_.log.get_written_position(),
                     written_crash_vector_hash_, written_crash_vector_hash_};
  }
  send_responses(writing_responses_);
}

pb::RaftMessage& DurabilityTracker::add_response(NodeId recipient_id,
                                                 const pb::RaftMessage& request) {
  pb::RaftMessage& message =
      new_responses_.emplace_back(Response{recipient_id, state_.make_message()}).message;
  message.set_round(request.round());
  message.set_crash_vector_hash(state_.crash_vector.get_hash());
  if (!request.crash_vector().empty()) {
    state_.crash_vector.encode(*message.mutable_crash_vector());
  }
  return message;
}

void DurabilityTracker::release_responses() {
  if (is_writing_) {
    std::ranges::move(new_responses_, std::back_inserter(writing_responses_));
    new_responses_.clear();
  }
  send_responses(new_responses_);
}

void DurabilityTracker::send_responses(std::vector<Response>& responses) {
  for (Response& response : responses) {
    state_.context.send(response.recipient_id, std::move(response.message), Lane::kLive);
  }
  responses.clear();
}

}  // namespace tickarena::raft
