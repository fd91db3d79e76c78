#include "roles/sequencer/leadership/arena_sessions.hpp"

#include <algorithm>

#include "base/coverage.hpp"
#include "base/limits.hpp"
#include "history/records/access_records.hpp"
#include "history/records/history_chunk.hpp"
#include "history/records/session_records.hpp"
#include "roles/sequencer/leadership/round_absences.hpp"
#include "roles/sequencer/state/history_reader.hpp"
#include "simulation/formats/command.hpp"

namespace tickarena {
namespace {

/// Holds a full burst from each of 300 students. Further commands are refused with kOverloaded.
constexpr size_t kQueuedCommandCountMax = 32'768;
/// Further queued commands wait for the next tick.
constexpr size_t kTickCommandCountMax = 2048;
/// Further commands for a future tick that has this many are refused with kOverloaded.
constexpr int kScheduledCommandCountMax = 2048;
/// A command for which no tick closes within this time is refused with kOverloaded.
constexpr Duration kQueueTimeout = 2s;
/// Concurrent outcome searches, which share the partition's history reads with replica rebuilds.
/// An open that needs a further one is closed with kOverloaded.
constexpr size_t kSearchesPerArenaMax = 64;
constexpr size_t kSearchesPerParticipantMax = 2;
/// A further record replaces the one whose search finished first.
constexpr size_t kSearchRecordCountMax = 2 * kSearchesPerArenaMax;

Result<void> check_expiry(Tick expiry_tick, Tick next_tick, Instant expires_at, Instant now) {
  if (expiry_tick == Tick{} || (next_tick <= expiry_tick && now <= expires_at)) {
    return {};
  }
  if (next_tick <= expiry_tick) {
    return make_error(ErrorCode::kTickClosed,
                      "the command expired {:.0f} ms ago, when the held expiry_tick={} was due",
                      to_milliseconds(now - expires_at), expiry_tick);
  }
  record_coverage("sequencer.expiry_tick_closed");
  return make_error(ErrorCode::kTickClosed,
                    "the command arrived after expiry_tick={}; the next tick is {}", expiry_tick,
                    next_tick);
}

}  // namespace

ArenaSessions::ArenaSessions(LeaderContext& context, const pb::ArenaRecord& arena)
    : context_(context), arena_(arena), controls_tick_(get_committed_tick(arena)) {
  for (const pb::LoggedTick& tick : arena.scheduled_ticks()) {
    controls_tick_ = std::max(controls_tick_, Tick{tick.tick()});
  }
}

void ArenaSessions::attach(SessionConnection& connection, ParticipantId participant_id) {
  if (Result<void> admitted = check_link_capacity(connection.link_id);
      !admitted && !is_connected(participant_id)) {
    // A session that reconnects keeps trying until the link has room.
    if (connection.epoch > 1) {
      admitted.error().code = ErrorCode::kOverloaded;
    }
    if (connection.epoch == 1 || connection.first_unresolved_sequence == 0) {
      context_.node.connections.close(connection, admitted.error());
      return;
    }
    connection.admission_error = admitted.error();
  }
  const SessionKey key{participant_id, connection.session_id};
  if (const auto previous = connections_.find(key); previous != connections_.end()) {
    context_.node.connections.close(
        *previous->second,
        {ErrorCode::kUnavailable, fmt::format("the session opened epoch={}", connection.epoch)});
  }
  const pb::SessionRecord& session = *find_session(arena_, participant_id, connection.session_id);
  connections_[key] = &connection;
  connection.sessions = this;
  connection.participant_id = participant_id;
  connection.last_sequence = session.last_sequence();
  if (connection.epoch > 1) {
    rate_limiters_[participant_id].allow_resend(context_.node.environment.get_time());
  }

  if (connection.first_unresolved_sequence == 0) {
    confirm_connection(connection, {});
  } else if (const auto outcomes =
                 find_recent_outcomes(session, connection.first_unresolved_sequence)) {
    record_coverage("sequencer.outcome_in_table");
    confirm_connection(connection, *outcomes);
  } else {
    resolve_from_history(connection, session);
  }
}

void ArenaSessions::resolve_from_history(SessionConnection& connection,
                                         const pb::SessionRecord& session) {
  const SessionKey key{connection.participant_id, connection.session_id};
  if (const auto entry = search_records_.find(key); entry != search_records_.end() &&
                                                    entry->second->has_query_of(connection) &&
                                                    entry->second->outcomes) {
    record_coverage("sequencer.outcome_search_reused");
    answer_open(connection, *entry->second->outcomes);
    return;
  }
  const size_t own_search_count = searching_participants_.count(connection.participant_id);
  if (own_search_count >= kSearchesPerParticipantMax ||
      searching_participants_.size() >= kSearchesPerArenaMax) {
    context_.node.connections.close(
        connection,
        {ErrorCode::kOverloaded,
         fmt::format("arena_id={} runs {} history searches, {} for this participant",
                     arena_.arena_id(), searching_participants_.size(), own_search_count)});
    return;
  }
  searching_participants_.insert(connection.participant_id);
  const OutcomeQuery query{.participant_id = connection.participant_id,
                           .session_id = connection.session_id,
                           .first_sequence = connection.first_unresolved_sequence,
                           .first_tick = connection.opened_tick,
                           .last_tick = get_saved_tick_max(session)};
  search_outcomes(context_.blobs, arena_, query,
                  [this, token = lifetime_.get_token(), key, epoch = connection.epoch,
                   record = add_search_record(connection)](Outcomes outcomes) {
                    if (!token.expired()) {
                      finish_search(key, epoch, record, std::move(outcomes));
                    }
                  });
}

std::shared_ptr<ArenaSessions::SearchRecord> ArenaSessions::add_search_record(
    const SessionConnection& connection) {
  const SessionKey key{connection.participant_id, connection.session_id};
  if (search_records_.size() >= kSearchRecordCountMax && !search_records_.contains(key)) {
    search_records_.erase(std::ranges::min_element(
        search_records_, {}, [](const auto& entry) { return entry.second->finished_at; }));
  }
  std::shared_ptr<SearchRecord>& record = search_records_[key];
  if (record == nullptr || !record->has_query_of(connection)) {
    record = std::make_shared<SearchRecord>();
    record->first_sequence = connection.first_unresolved_sequence;
    record->opened_tick = connection.opened_tick;
  }
  record->finished_at = kNever;
  return record;
}

void ArenaSessions::finish_search(SessionKey key, uint32_t epoch,
                                  const std::shared_ptr<SearchRecord>& record, Outcomes outcomes) {
  searching_participants_.extract(key.first);
  record->finished_at = context_.node.environment.get_time();
  if (outcomes && outcomes->size() > kSearchedOutcomeCountMax) {
    outcomes = make_error(ErrorCode::kLimitExceeded,
                          "more than {} saved commands follow first_unresolved_sequence={}",
                          kSearchedOutcomeCountMax, record->first_sequence);
    record->outcomes = outcomes;
  } else if (outcomes || outcomes.error().code == ErrorCode::kOutcomeUnknown) {
    record->outcomes = outcomes;
  } else {
    outcomes.error().code = ErrorCode::kUnavailable;
  }

  const auto waiting = connections_.find(key);
  if (waiting == connections_.end() || waiting->second->is_open ||
      !record->has_query_of(*waiting->second)) {
    return;
  }
  const auto latest = search_records_.find(key);
  const bool is_current = latest != search_records_.end() && latest->second == record;
  if (is_current && record->outcomes) {
    answer_open(*waiting->second, *record->outcomes);
  } else if (waiting->second->epoch == epoch) {
    answer_open(*waiting->second, outcomes);
  }
  context_.node.flush();
}

void ArenaSessions::answer_open(SessionConnection& connection, const Outcomes& outcomes) {
  if (outcomes) {
    confirm_connection(connection, *outcomes);
  } else {
    context_.node.connections.close(connection, outcomes.error());
  }
}

void ArenaSessions::confirm_connection(SessionConnection& connection,
                                       const std::vector<pb::SavedCommand>& outcomes) {
  connection.is_open = true;
  if (!outcomes.empty()) {
    connection.last_sequence = std::max(connection.last_sequence, outcomes.back().sequence());
  }
  pb::SessionOpened& opened =
      *context_.node.connections.get_responses(connection.gateway_id).add_opened();
  opened.set_handle(connection.handle);
  opened.set_log_generation(context_.get_generation().value);
  opened.set_participant_id(connection.participant_id.value);
  opened.set_tick(get_committed_tick(arena_).value);
  // Only add_round_absences() uses them. A teacher's start_round may be what ends their silence.
  // The arena may change to engine version 5 while the session is open.
  opened.set_needs_silence_changes(!connection.is_teacher);
  const Instant now = context_.node.environment.get_time();
  connection.opened_at = connection.twin != nullptr ? connection.twin->opened_at : now;
  opened.set_tick_deadline_ns(to_nanoseconds(context_.get_next_deadline(now, now)));
  opened.mutable_saved_commands()->Add(outcomes.begin(), outcomes.end());
  if (const std::optional<Error> error = std::exchange(connection.admission_error, {})) {
    context_.node.connections.close(connection, *error);
  }
}

Result<void> ArenaSessions::join_epoch(NodeId gateway_id, const pb::OpenSession& request) {
  const std::optional<ParticipantId> participant_id =
      context_.state.find_participant({request.arena_id()}, request.subject());
  SessionConnection* twin =
      participant_id ? find_connection({*participant_id, {request.session_id()}}, request.epoch())
                     : nullptr;
  if (twin == nullptr || !twin->is_open || !twin->is_joinable || twin->twin != nullptr ||
      twin->is_teacher != request.is_teacher() || twin->link_id != request.link_id()) {
    record_coverage("sequencer.join_refused");
    return make_error(ErrorCode::kUnavailable,
                      "epoch={} is not open on exactly one router connection of this identity",
                      request.epoch());
  }
  record_coverage("sequencer.epoch_joined");
  SessionConnection& connection = context_.node.connections.add(gateway_id, request);
  connection.sessions = this;
  connection.participant_id = twin->participant_id;
  connection.last_sequence = twin->last_sequence;
  connection.twin = twin;
  twin->twin = &connection;
  connection.has_had_twin = twin->has_had_twin = true;
  const pb::SessionRecord* session =
      find_session(arena_, connection.participant_id, connection.session_id);
  const auto outcomes = session != nullptr && connection.first_unresolved_sequence != 0
                            ? find_recent_outcomes(*session, connection.first_unresolved_sequence)
                            : std::nullopt;
  confirm_connection(connection, outcomes.value_or(std::vector<pb::SavedCommand>{}));
  return {};
}

void ArenaSessions::detach(const SessionConnection& connection) {
  const SessionKey key{connection.participant_id, connection.session_id};
  if (connection.twin != nullptr) {
    connection.twin->twin = nullptr;
    connections_[key] = connection.twin;
  } else {
    connections_.erase(key);
  }
}

void ArenaSessions::close_all(const Error& error) {
  while (!connections_.empty()) {
    context_.node.connections.close(*connections_.rbegin()->second, error);
  }
  queue_.clear();
}

void ArenaSessions::close_revoked() {
  // Backwards, because closing a connection removes its element.
  for (size_t index = connections_.size(); index-- > 0;) {
    SessionConnection& connection = *connections_.nth(index)->second;
    pb::CallerIdentity caller;
    caller.set_subject(
        arena_.participants(static_cast<int>(connection.participant_id.value - 1)).subject());
    caller.set_link_id(connection.link_id);
    caller.set_link_nonce(connection.link_nonce);
    if (const Result<void> checked = check_caller(arena_, caller); !checked) {
      context_.node.connections.close(connection, checked.error());
    }
  }
}

size_t ArenaSessions::count_sessions(ParticipantId participant_id) const {
  return connections_.upper_bound({participant_id, SessionId{UINT64_MAX}}) -
         connections_.lower_bound({participant_id, SessionId{}});
}

bool ArenaSessions::is_connected(ParticipantId participant_id) const {
  return std::any_of(connections_.lower_bound({participant_id, SessionId{}}),
                     connections_.upper_bound({participant_id, SessionId{UINT64_MAX}}),
                     [](const auto& entry) { return !entry.second->admission_error; });
}

bool ArenaSessions::is_responsive(ParticipantId participant_id) const {
  return std::any_of(connections_.lower_bound({participant_id, SessionId{}}),
                     connections_.upper_bound({participant_id, SessionId{UINT64_MAX}}),
                     [](const auto& entry) {
                       const SessionConnection& connection = *entry.second;
                       return !connection.admission_error &&
                              (!connection.is_silent ||
                               (connection.twin != nullptr && !connection.twin->is_silent));
                     });
}

Result<void> ArenaSessions::check_link_capacity(uint64_t link_id) const {
  if (check_link_limit(arena_, link_id, connections_.size())) {
    return {};
  }
  size_t participant_count = 0;
  ParticipantId previous_id;
  for (const auto& [key, connection] : connections_) {
    if (connection->link_id == link_id && !connection->admission_error &&
        std::exchange(previous_id, key.first) != key.first) {
      ++participant_count;
    }
  }
  return check_link_limit(arena_, link_id, participant_count);
}

SessionConnection* ArenaSessions::find_connection(SessionKey key, uint32_t epoch) const {
  const auto position = connections_.find(key);
  return position != connections_.end() && position->second->epoch == epoch ? position->second
                                                                            : nullptr;
}

SessionConnection* ArenaSessions::find_sender(const pb::ProposedCommand& command) const {
  return find_connection({{command.participant_id()}, {command.session_id()}}, command.epoch());
}

void ArenaSessions::submit_command(SessionConnection& connection, const pb::SubmitCommand& command,
                                   Instant now) {
  if (command.sequence() <= connection.last_sequence) {
    if (connection.has_had_twin) {
      record_coverage("sequencer.command_copy_ignored");
      return;
    }
    record_coverage("sequencer.duplicate_sequence");
    context_.node.connections.close(
        connection, {ErrorCode::kProtocolViolation,
                     fmt::format("sequence={} does not exceed the previous sequence {}",
                                 command.sequence(), connection.last_sequence)});
    return;
  }
  connection.last_sequence = command.sequence();
  if (connection.twin != nullptr) {
    connection.twin->last_sequence = command.sequence();
  }
  if (const Result<void> admitted = admit_command(connection, command, now); !admitted) {
    if (admitted.error().code == ErrorCode::kRateLimited && command.follows_stall()) {
      // The next epoch admits the rest of the backlog, in order, from the identity's reserve.
      context_.node.connections.close(
          connection, {ErrorCode::kUnavailable, "the backlog of a stall exceeds the burst"});
    } else {
      context_.node.connections.refuse_command(connection, command.sequence(), admitted.error());
    }
    return;
  }
  queue_.push_back(
      {.session_key = {connection.participant_id, connection.session_id},
       .epoch = connection.epoch,
       .is_teacher = connection.is_teacher,
       .sequence = command.sequence(),
       .target_tick = {command.target_tick()},
       .expiry_tick = {command.expiry_tick()},
       .expires_at = compute_expiry_time(connection, command, now),
       .payload = add_round_absences(
           context_, arena_, this, apply_link_team(arena_, connection.link_id, command.payload())),
       .received_at = now});
}

Instant ArenaSessions::compute_expiry_time(const SessionConnection& connection,
                                           const pb::SubmitCommand& command, Instant now) const {
  if (command.lifetime_ticks() == 0) {
    return kNever;
  }
  // The client counts the lifetime from before its base tick closed, or from before the open.
  const Tick base_tick{command.expiry_tick() - command.lifetime_ticks()};
  const Duration lifetime = command.lifetime_ticks() * kTickPeriod;
  const Duration clock_drift_max = lifetime / 1000;
  return std::max(timeline_.get_close_time_max(base_tick, now), connection.opened_at) + lifetime +
         clock_drift_max;
}

Result<void> ArenaSessions::admit_command(const SessionConnection& connection,
                                          const pb::SubmitCommand& command, Instant now) {
  if (command.refusal_code() != 0) {
    return tl::unexpected(
        Error{static_cast<ErrorCode>(command.refusal_code()), command.refusal_message()});
  }
  if (arena_.is_suspended()) {
    return make_error(ErrorCode::kSuspended, "arena_id={} is suspended", arena_.arena_id());
  }
  if (command.payload().size() > limits::kCommandBytesMax) {
    return make_error(ErrorCode::kTooLarge, "command of {} bytes exceeds the maximum of {}",
                      command.payload().size(), limits::kCommandBytesMax);
  }
  // take_commands() decides exactly. This check keeps an expired backlog from using rate tokens.
  TICKARENA_RETURN_IF_ERROR(check_expiry({command.expiry_tick()}, get_committed_tick(arena_).next(),
                                         compute_expiry_time(connection, command, now), now));
  if (!rate_limiters_[connection.participant_id].try_consume(now)) {
    record_coverage("sequencer.rate_limited");
    return make_error(ErrorCode::kRateLimited, "the limit is {} commands per second",
                      limits::kCommandsPerSecondMax);
  }
  if (queue_.size() == kQueuedCommandCountMax) {
    return make_error(ErrorCode::kOverloaded, "arena_id={} has {} queued commands",
                      arena_.arena_id(), kQueuedCommandCountMax);
  }
  return {};
}

Result<void> ArenaSessions::reserve_target_tick(Tick target_tick, Tick closing_tick) {
  if (target_tick.value == 0) {
    return {};
  }
  if (target_tick < closing_tick) {
    record_coverage("sequencer.tick_closed");
    return make_error(ErrorCode::kTickClosed, "target_tick={} is closed; the next tick is {}",
                      target_tick, closing_tick);
  }
  if (target_tick.value - closing_tick.value >= limits::kScheduleAheadTicksMax) {
    return make_error(ErrorCode::kInvalidArgument,
                      "target_tick={} is more than {} ticks after the newest tick {}", target_tick,
                      limits::kScheduleAheadTicksMax, closing_tick.value - 1);
  }
  int& command_count = scheduled_counts_[target_tick];
  for (const pb::LoggedTick& tick : arena_.scheduled_ticks()) {
    if (tick.tick() == target_tick.value) {
      command_count = std::max(command_count, tick.commands_size());
    }
  }
  if (command_count >= kScheduledCommandCountMax) {
    return make_error(ErrorCode::kOverloaded, "target_tick={} has {} scheduled commands",
                      target_tick, command_count);
  }
  ++command_count;
  return {};
}

void ArenaSessions::take_commands(Tick tick, ProposedCommands& commands) {
  const Instant now = context_.node.environment.get_time();
  timeline_.record_tick(tick, now);
  scheduled_counts_.erase(scheduled_counts_.begin(), scheduled_counts_.lower_bound(tick));
  const auto end = queue_.begin() + static_cast<int>(std::min(queue_.size(), kTickCommandCountMax));
  for (auto queued = queue_.begin(); queued != end; ++queued) {
    if (const Result<void> checked =
            check_expiry(queued->expiry_tick, tick, queued->expires_at, now).and_then([&] {
              return reserve_target_tick(queued->target_tick, tick);
            });
        !checked) {
      refuse_queued_command(*queued, checked.error());
      continue;
    }
    if (queued->is_teacher &&
        world::decode_command(queued->payload).map(world::requires_teacher).value_or(false)) {
      controls_tick_ = std::max({controls_tick_, tick, queued->target_tick});
    }
    pb::ProposedCommand& command = *commands.Add();
    command.set_epoch(queued->epoch);
    if (queued->target_tick > tick) {
      command.set_target_tick(queued->target_tick.value);
    }
    command.set_targets_closing_tick(queued->target_tick == tick);
    command.set_participant_id(queued->session_key.first.value);
    command.set_session_id(queued->session_key.second.value);
    command.set_is_teacher(queued->is_teacher);
    command.set_sequence(queued->sequence);
    command.set_data(queued->payload);
  }
  queue_.erase(queue_.begin(), end);
}

void ArenaSessions::expire_commands(Instant now) {
  auto queued = queue_.begin();
  for (; queued != queue_.end() && now - queued->received_at >= kQueueTimeout; ++queued) {
    record_coverage("sequencer.command_expired");
    refuse_queued_command(
        *queued,
        {ErrorCode::kOverloaded, fmt::format("arena_id={} closed no tick for {} ms",
                                             arena_.arena_id(), to_milliseconds(kQueueTimeout))});
  }
  queue_.erase(queue_.begin(), queued);
}

void ArenaSessions::refuse_queued_command(const QueuedCommand& command, const Error& error) {
  if (const SessionConnection* connection = find_connection(command.session_key, command.epoch)) {
    context_.node.connections.refuse_command(*connection, command.sequence, error);
  } else {
    rate_limiters_[command.session_key.first].refund_command();
  }
}

void ArenaSessions::acknowledge_command(const pb::ProposedCommand& command, Tick tick,
                                        uint32_t index, Duration commit_latency) {
  search_records_.erase(SessionKey{{command.participant_id()}, {command.session_id()}});
  SessionConnection* sender = find_sender(command);
  if (sender == nullptr) {
    return;
  }
  for (const SessionConnection* connection : {sender, sender->twin}) {
    if (connection == nullptr) {
      continue;
    }
    pb::SessionResponseBatch& batch =
        context_.node.connections.get_responses(connection->gateway_id);
    batch.set_closed_at_ns(to_nanoseconds(context_.applied_deadline));
    pb::CommandOutcome& outcome = *batch.add_outcomes();
    outcome.set_handle(connection->handle);
    outcome.set_sequence(command.sequence());
    outcome.set_tick(tick.value);
    outcome.set_index(index);
    outcome.set_commit_latency_us(commit_latency / 1us);
  }
}

void ArenaSessions::fence_command(const pb::ProposedCommand& command) {
  rate_limiters_[{command.participant_id()}].refund_command();
  if (SessionConnection* connection = find_sender(command)) {
    context_.node.connections.close(
        *connection, {ErrorCode::kUnavailable,
                      fmt::format("epoch={} is no longer the session's epoch", command.epoch())});
  }
}

}  // namespace tickarena
