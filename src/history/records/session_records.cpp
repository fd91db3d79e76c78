#include "history/records/session_records.hpp"

#include <algorithm>
#include <limits>
#include <utility>

#include "base/coverage.hpp"
#include "history/records/access_records.hpp"
#include "history/records/history_chunk.hpp"

namespace tickarena {
namespace {

/// The layout of one element of SessionRecord.recent_outcomes.
constexpr int kSequenceField = 0;
constexpr int kTickField = 1;
constexpr int kIndexField = 2;
constexpr int kOutcomeFieldCount = 3;
/// Further connected sessions of one participant do not enlarge their table.
constexpr uint32_t kConnectedSessionCountMax = 128;

/// Returns the offset in recent_outcomes of the session's saved command number `position`, from 0.
int get_outcome_offset(uint64_t position) {
  return static_cast<int>(position % kRecentOutcomeCountMax) * kOutcomeFieldCount;
}

void discard_oldest_session(pb::ParticipantRecord& participant) {
  participant.set_discarded_tick_max(std::max(participant.discarded_tick_max(),
                                              get_saved_tick_max(participant.sessions(0)).value));
  participant.mutable_sessions()->DeleteSubrange(0, 1);
}

void add_session(pb::ParticipantRecord& participant, const pb::SessionOpening& opening) {
  const auto connected_count =
      static_cast<int>(std::min(opening.connected_session_count(), kConnectedSessionCountMax));
  if (participant.sessions_size() >= std::max(kSessionCountMax, 2 * connected_count)) {
    record_coverage("sequencer.session_evicted");
    discard_oldest_session(participant);
  }
  pb::SessionRecord& session = *participant.add_sessions();
  session.set_session_id(opening.session_id());
  session.set_epoch(opening.epoch());
  if (participant.discarded_tick_max() != 0) {
    // This may be a discarded session that returns, with saved commands of any sequence number.
    session.set_unlisted_sequence_max(std::numeric_limits<uint64_t>::max());
    session.set_unlisted_tick_max(participant.discarded_tick_max());
  }
}

}  // namespace

Result<ParticipantId> open_session(pb::ArenaRecord& arena, ParticipantIndex& participants,
                                   const pb::SessionOpening& opening) {
  pb::CallerIdentity caller;
  caller.set_subject(opening.subject());
  caller.set_link_id(opening.link_id());
  caller.set_link_nonce(opening.link_nonce());
  TICKARENA_RETURN_IF_ERROR(check_caller(arena, caller));
  const std::optional<ParticipantId> known_id =
      participants.find_participant(arena, opening.subject());
  const int index = known_id ? static_cast<int>(known_id->value - 1) : arena.participants_size();
  if (!known_id) {
    const int count_max =
        kParticipantCountMax - (opening.is_teacher() ? 0 : kReservedParticipantCount);
    if (index >= count_max) {
      return make_error(ErrorCode::kLimitExceeded, "arena_id={} has the maximum of {} participants",
                        arena.arena_id(), count_max);
    }
    TICKARENA_RETURN_IF_ERROR(count_link_participant(arena, opening.link_id(), opening));
    pb::ParticipantRecord& participant = *arena.add_participants();
    participant.set_link_id(opening.link_id());
    participant.set_subject(opening.subject());
    participant.set_first_tick(get_committed_tick(arena).next().value);
  }

  pb::ParticipantRecord& participant = *arena.mutable_participants(index);
  if (participant.is_cleared()) {
    TICKARENA_RETURN_IF_ERROR(count_link_participant(arena, participant.link_id(), opening));
    participant.set_is_cleared(false);
  }
  if (opening.records_revision()) {
    participant.set_opened_revision(get_revision(arena));
  }
  participant.set_name(opening.name());
  participant.set_is_teacher(opening.is_teacher());
  auto& sessions = *participant.mutable_sessions();
  const auto session = std::find_if(sessions.begin(), sessions.end(), [&](const auto& candidate) {
    return candidate.session_id() == opening.session_id();
  });
  if (session == sessions.end()) {
    add_session(participant, opening);
  } else if (opening.epoch() > session->epoch()) {
    session->set_epoch(opening.epoch());
    std::rotate(session, session + 1, sessions.end());
  } else {
    record_coverage("sequencer.stale_epoch");
    return make_error(ErrorCode::kUnavailable, "epoch={} does not exceed the session's epoch {}",
                      opening.epoch(), session->epoch());
  }
  return ParticipantId{static_cast<uint32_t>(index + 1)};
}

const pb::SessionRecord* find_session(const pb::ArenaRecord& arena, ParticipantId participant_id,
                                      SessionId session_id) {
  const auto& participant = arena.participants(static_cast<int>(participant_id.value - 1));
  for (const pb::SessionRecord& session : participant.sessions()) {
    if (session.session_id() == session_id.value) {
      return &session;
    }
  }
  return nullptr;
}

pb::SessionRecord* find_session(pb::ArenaRecord& arena, ParticipantId participant_id,
                                SessionId session_id) {
  return const_cast<pb::SessionRecord*>(
      find_session(std::as_const(arena), participant_id, session_id));
}

const uint64_t* find_next_outcome(const pb::SessionRecord& session) {
  return session.recent_outcomes().data() + get_outcome_offset(session.saved_count());
}

void record_outcome(pb::SessionRecord& session, uint64_t sequence, Tick tick, uint32_t index) {
  const int offset = get_outcome_offset(session.saved_count());
  auto& outcomes = *session.mutable_recent_outcomes();
  if (session.saved_count() < kRecentOutcomeCountMax) {
    // Sequence numbers increase, so this one bounds those of a discarded predecessor.
    session.set_unlisted_sequence_max(std::min(session.unlisted_sequence_max(), sequence - 1));
    outcomes.Resize(offset + kOutcomeFieldCount, 0);
  } else {
    session.set_unlisted_sequence_max(outcomes[offset + kSequenceField]);
    session.set_unlisted_tick_max(
        std::max(session.unlisted_tick_max(), outcomes[offset + kTickField]));
  }
  outcomes[offset + kSequenceField] = sequence;
  outcomes[offset + kTickField] = tick.value;
  outcomes[offset + kIndexField] = index;
  session.set_saved_count(session.saved_count() + 1);
  session.set_last_sequence(sequence);
}

std::optional<std::vector<pb::SavedCommand>> find_recent_outcomes(const pb::SessionRecord& session,
                                                                  uint64_t first_sequence) {
  if (first_sequence <= session.unlisted_sequence_max()) {
    return std::nullopt;
  }
  std::vector<pb::SavedCommand> outcomes;
  for (uint64_t position =
           session.saved_count() - session.recent_outcomes_size() / kOutcomeFieldCount;
       position < session.saved_count(); ++position) {
    const int offset = get_outcome_offset(position);
    if (session.recent_outcomes(offset + kSequenceField) >= first_sequence) {
      pb::SavedCommand& outcome = outcomes.emplace_back();
      outcome.set_sequence(session.recent_outcomes(offset + kSequenceField));
      outcome.set_tick(session.recent_outcomes(offset + kTickField));
      outcome.set_index(session.recent_outcomes(offset + kIndexField));
    }
  }
  return outcomes;
}

Tick get_saved_tick_max(const pb::SessionRecord& session) {
  uint64_t tick_max = session.unlisted_tick_max();
  for (int offset = 0; offset < session.recent_outcomes_size(); offset += kOutcomeFieldCount) {
    tick_max = std::max(tick_max, session.recent_outcomes(offset + kTickField));
  }
  return {tick_max};
}

void discard_sessions(pb::ArenaRecord& arena) {
  for (pb::ParticipantRecord& participant : *arena.mutable_participants()) {
    while (!participant.sessions().empty()) {
      discard_oldest_session(participant);
    }
  }
}

}  // namespace tickarena
