#include "log/consensus/replicator.hpp"

#include "base/coverage.hpp"

namespace tickarena::raft {
namespace {

/// Unacknowledged entries per follower, in units of LogOptions::chunk_bytes.
constexpr size_t kWindowChunkCount = 8;
constexpr Duration kCapacityRetryInterval = 2ms;

}  // namespace

Replicator::Replicator(MemberState& state, const Configuration& configuration)
    : state_(state), first_index_(state.log.get_last_index().next()) {
  append_configuration(configuration);
}

size_t Replicator::count_unsent_bytes(LogIndex index) const {
  LogIndex first_index = index;
  for (const auto& [node_id, follower] : followers_) {
    const LogIndex sent_index =
        follower.snapshot ? follower.snapshot->metadata.position.index : follower.sent_index;
    if (is_responsive(node_id) && sent_index >= state_.log.get_base().index) {
      first_index = std::min(first_index, sent_index);
    }
  }
  return state_.log.count_bytes(first_index, index);
}

void Replicator::append_configuration(const Configuration& configuration) {
  const LogIndex previous_index = state_.log.get_last_index();
  pb::LogEntry entry;
  entry.set_term(state_.term.value);
  encode(configuration, *entry.mutable_configuration());
  state_.log.append(std::move(entry));

  for (const NodeId node_id : configuration.get_members()) {
    if (node_id != state_.node_id) {
      followers_.try_emplace(node_id, Follower{.sent_index = previous_index,
                                               .window_index = previous_index,
                                               .is_probing = !configuration.is_voter(node_id),
                                               .response_time = state_.context.get_time()});
    }
  }
  for (const auto& [node_id, follower] : followers_) {
    if (!configuration.is_member(node_id)) {
      removed_ids_.insert(node_id);
    }
  }
  std::erase_if(followers_, [&](const auto& pair) { return !configuration.is_member(pair.first); });
}

Replicator::Follower* Replicator::find_follower(NodeId node_id) {
  const auto entry = followers_.find(node_id);
  return entry == followers_.end() ? nullptr : &entry->second;
}

uint64_t Replicator::find_confirmed_round() const {
  const uint64_t round = state_.log.get_configuration().find_quorum_value([&](NodeId node_id) {
    return node_id == state_.node_id ? state_.rounds.get_round()
                                     : followers_.at(node_id).acknowledged_round;
  });
  return state_.rounds.is_countable(round) ? round : 0;
}

bool Replicator::is_responsive(NodeId node_id) const {
  return node_id == state_.node_id ||
         (state_.context.is_alive(node_id) &&
          state_.context.get_time() - followers_.at(node_id).response_time <
              state_.get_member_timeout());
}

bool Replicator::has_responsive_quorum() const {
  return state_.log.get_configuration().has_quorum(
      [&](NodeId node_id) { return is_responsive(node_id); });
}

MemberConditions Replicator::get_conditions() const {
  MemberConditions conditions{.in_service_ids = {state_.node_id}};
  if (state_.is_backfilled) {
    conditions.ready_ids.insert(state_.node_id);
  }
  const LogIndex required_index = std::max(caught_up_index_, state_.log.get_configuration_index());
  for (const auto& [node_id, follower] : followers_) {
    if (is_responsive(node_id) && follower.recovered_since != kNever &&
        follower.applied_index >= required_index) {
      conditions.in_service_ids.insert(node_id);
      if (follower.is_backfilled) {
        conditions.ready_ids.insert(node_id);
      }
    }
  }
  return conditions;
}

bool Replicator::is_stable(NodeId node_id) const {
  const auto entry = followers_.find(node_id);
  return entry != followers_.end() &&
         entry->second.recovered_since <= state_.context.get_time() - state_.options.transfer_delay;
}

void Replicator::handle_append_response(NodeId node_id, const pb::RaftMessage& message) {
  Follower* follower = find_follower(node_id);
  if (follower == nullptr) {
    return;
  }
  const pb::AppendResponse& response = message.append_response();
  const Instant now = state_.context.get_time();
  const LogIndex index = std::min(LogIndex{response.match_index()}, state_.log.get_last_index());
  follower->response_time = now;
  if (response.is_rejected()) {
    const LogIndex rejected_index{response.rejected_index()};
    const bool is_current = follower->is_probing ? rejected_index == follower->sent_index
                                                 : rejected_index > follower->match_index;
    if (is_current && !follower->snapshot) {
      follower->sent_index = std::max(follower->match_index, index);
      probe(node_id);
    }
    return;
  }

  follower->match_index = std::max(follower->match_index, index);
  follower->acknowledged_round = std::max(follower->acknowledged_round, message.round());
  follower->applied_index = LogIndex{response.applied_index()};
  follower->is_backfilled = response.is_backfilled();
  follower->recovered_since =
      response.is_recovered() ? std::min(follower->recovered_since, now) : kNever;
  if (follower->snapshot && follower->match_index >= follower->snapshot->metadata.position.index) {
    follower->snapshot.reset();
    follower->sent_index = follower->match_index;
  }
  if (!follower->snapshot && follower->match_index >= follower->sent_index) {
    follower->is_probing = false;
    follower->sent_index = follower->window_index = follower->match_index;
  }
  update_commit_index();
}

void Replicator::handle_snapshot_response(NodeId node_id, const pb::SnapshotResponse& response) {
  Follower* follower = find_follower(node_id);
  if (follower == nullptr || !follower->snapshot ||
      response.request_offset() != follower->snapshot_offset) {
    return;
  }
  const size_t total_size = follower->snapshot->state.size();
  follower->snapshot_offset = std::min<uint64_t>(response.received_size(), total_size);
  if (follower->snapshot_offset < total_size) {
    follower->chunk_time = {};
  }
}

void Replicator::forget_acknowledgements(NodeId node_id) {
  if (Follower* follower = find_follower(node_id)) {
    follower->match_index = {};
    follower->acknowledged_round = 0;
  }
}

void Replicator::probe(NodeId node_id) {
  if (Follower* follower = find_follower(node_id)) {
    follower->is_probing = true;
    follower->recovered_since = kNever;
    follower->sent_round = 0;
  }
}

void Replicator::update_commit_index() {
  RaftLog& log = state_.log;
  const LogIndex index{log.get_configuration().find_quorum_value([&](NodeId node_id) {
    if (node_id == state_.node_id) {
      return log.get_durable_index().value;
    }
    const Follower& follower = followers_.at(node_id);
    return state_.rounds.is_countable(follower.acknowledged_round) ? follower.match_index.value : 0;
  })};
  if (index >= first_index_) {
    log.commit_through(index);
  }
}

Instant Replicator::send_messages(bool needs_conditions) {
  const RaftLog& log = state_.log;
  const Instant now = state_.context.get_time();
  if (now >= next_sample_time_) {
    caught_up_index_ = std::exchange(sampled_commit_index_, log.get_commit_index());
    next_sample_time_ = now + state_.get_idle_interval();
  }
  const bool is_configuration_committed = log.get_configuration_index() <= log.get_commit_index();
  if (is_configuration_committed) {
    send_removals();
  }
  Instant deadline = now + state_.get_idle_interval();
  for (auto& [node_id, follower] : followers_) {
    // A former voter that held its uncommitted removal could have the best log, refuse every
    // candidate and never campaign.
    if (state_.context.is_alive(node_id) &&
        (is_configuration_committed || log.get_configuration().is_voter(node_id))) {
      deadline = std::min(deadline, send_to_follower(node_id, follower, needs_conditions));
    }
  }
  return deadline;
}

Instant Replicator::send_to_follower(NodeId node_id, Follower& follower, bool needs_conditions) {
  const RaftLog& log = state_.log;
  const LogOptions& options = state_.options;
  const Instant now = state_.context.get_time();
  if (!follower.snapshot && follower.sent_index < log.get_base().index) {
    record_coverage("log.snapshot_sent");
    follower.snapshot = log.get_snapshot();
    follower.snapshot_offset = 0;
    follower.chunk_time = {};
    probe(node_id);
  }
  Instant deadline = follower.snapshot ? send_snapshot_chunk(node_id, follower) : kNever;
  while (!follower.is_probing && follower.sent_index < log.get_last_index() &&
         log.count_bytes(std::max(follower.match_index, follower.window_index),
                         follower.sent_index) < kWindowChunkCount * options.chunk_bytes) {
    if (!state_.context.has_send_capacity(node_id, Lane::kLive)) {
      deadline = now + kCapacityRetryInterval;
      break;
    }
    send_append(node_id, follower, options.chunk_bytes);
  }

  const auto get_heartbeat_time = [&] {
    // While ticks flow, the next entry carries the commit index sooner than this.
    if (follower.sent_commit_index < log.get_commit_index()) {
      return follower.send_time + options.heartbeat_interval;
    }
    return follower.send_time + (follower.is_probing || needs_conditions
                                     ? 2 * options.heartbeat_interval
                                     : state_.get_idle_interval());
  };
  if (follower.sent_round != state_.rounds.get_round() || now >= get_heartbeat_time()) {
    send_append(node_id, follower, 0);
  }
  return std::min(deadline, get_heartbeat_time());
}

Instant Replicator::send_snapshot_chunk(NodeId node_id, Follower& follower) {
  const Instant now = state_.context.get_time();
  if (now < follower.chunk_time) {
    return follower.chunk_time;
  }
  if (!state_.context.has_send_capacity(node_id, Lane::kBulk)) {
    return now + kCapacityRetryInterval;
  }
  if (follower.snapshot_offset == 0) {
    follower.snapshot = state_.log.get_snapshot();
  }
  pb::RaftMessage message = state_.make_message();
  pb::SnapshotRequest& request = *message.mutable_snapshot_request();
  encode(follower.snapshot->metadata, *request.mutable_metadata());
  request.set_total_size(follower.snapshot->state.size());
  request.set_offset(follower.snapshot_offset);
  request.set_chunk(
      follower.snapshot->state.substr(follower.snapshot_offset, state_.options.chunk_bytes));
  state_.context.send(node_id, std::move(message), Lane::kBulk);
  follower.chunk_time = now + state_.get_idle_interval();
  return follower.chunk_time;
}

void Replicator::send_append(NodeId node_id, Follower& follower, size_t bytes_max) {
  const RaftLog& log = state_.log;
  pb::RaftMessage message = state_.make_message();
  pb::AppendRequest& request = *message.mutable_append_request();
  // During a snapshot transfer the request follows position zero, which every log contains.
  if (!follower.snapshot) {
    encode(log.get_position(follower.sent_index), *request.mutable_previous());
    log.copy_entries(follower.sent_index, bytes_max, *request.mutable_entries());
    follower.sent_index.value += request.entries_size();
  }
  // Every new voter thus learns the incarnations that a majority of the old voters knew.
  if (follower.is_probing ||
      std::ranges::any_of(request.entries(), &pb::LogEntry::has_configuration)) {
    state_.crash_vector.encode(*message.mutable_crash_vector());
  }
  request.set_commit_index(log.get_commit_index().value);
  follower.sent_commit_index = log.get_commit_index();
  follower.sent_round = message.round();
  follower.send_time = state_.context.get_time();
  state_.context.send(node_id, std::move(message), Lane::kLive);
}

void Replicator::send_removals() {
  for (const NodeId node_id : std::exchange(removed_ids_, {})) {
    pb::RaftMessage message = state_.make_message();
    encode(state_.log.get_metadata(state_.log.get_commit_index()), *message.mutable_removal());
    state_.context.send(node_id, std::move(message), Lane::kLive);
  }
}

}  // namespace tickarena::raft
