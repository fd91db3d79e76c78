#include "sequencer/session_records.hpp"

#include <algorithm>
#include <limits>
#include <utility>

#include "base/coverage.hpp"
#include "sequencer/history_chunk.hpp"

namespace tickarena {
namespace {

void discard_oldest_session(pb::ParticipantRecord& participant) {
  participant.set_discarded_tick_max(std::max(participant.discarded_tick_max(),
                                              get_saved_tick_max(participant.sessions(0)).value));
  participant.mutable_sessions()->DeleteSubrange(0, 1);
}

void add_session(pb::ParticipantRecord& participant, const pb::SessionOpening& opening) {
  if (participant.sessions_size() == kSessionCountMax) {
    mark_branch("sequencer.session_evicted");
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

Result<ParticipantId> open_session(pb::ArenaRecord& arena, const pb::SessionOpening& opening) {
  int index = 0;
  while (index < arena.participants_size() &&
         arena.participants(index).subject() != opening.subject()) {
    ++index;
  }
  if (index == arena.participants_size()) {
    if (index == kParticipantCountMax) {
      return make_error(ErrorCode::kLimitExceeded, "arena_id={} has the maximum of {} participants",
                        arena.arena_id(), kParticipantCountMax);
    }
    pb::ParticipantRecord& participant = *arena.add_participants();
    participant.set_subject(opening.subject());
    participant.set_first_tick(get_committed_tick(arena).next().value);
  }

  pb::ParticipantRecord& participant = *arena.mutable_participants(index);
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
    mark_branch("sequencer.stale_epoch");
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

void record_outcome(pb::SessionRecord& session, uint64_t sequence, Tick tick, uint32_t index) {
  if (session.recent_sequences_size() < kRecentOutcomeCountMax) {
    // Sequence numbers increase, so this one bounds those of a discarded predecessor.
    session.set_unlisted_sequence_max(std::min(session.unlisted_sequence_max(), sequence - 1));
    session.add_recent_sequences(sequence);
    session.add_recent_ticks(tick.value);
    session.add_recent_indexes(index);
  } else {
    const auto slot = static_cast<int>(session.saved_count() % kRecentOutcomeCountMax);
    session.set_unlisted_sequence_max(session.recent_sequences(slot));
    session.set_unlisted_tick_max(
        std::max(session.unlisted_tick_max(), session.recent_ticks(slot)));
    session.set_recent_sequences(slot, sequence);
    session.set_recent_ticks(slot, tick.value);
    session.set_recent_indexes(slot, index);
  }
  session.set_saved_count(session.saved_count() + 1);
  session.set_last_sequence(sequence);
}

std::optional<std::vector<pb::SavedCommand>> find_recent_outcomes(const pb::SessionRecord& session,
                                                                  uint64_t first_sequence) {
  if (first_sequence <= session.unlisted_sequence_max()) {
    return std::nullopt;
  }
  std::vector<pb::SavedCommand> outcomes;
  for (uint64_t position = session.saved_count() - session.recent_sequences_size();
       position < session.saved_count(); ++position) {
    const auto slot = static_cast<int>(position % kRecentOutcomeCountMax);
    if (session.recent_sequences(slot) >= first_sequence) {
      pb::SavedCommand& outcome = outcomes.emplace_back();
      outcome.set_sequence(session.recent_sequences(slot));
      outcome.set_tick(session.recent_ticks(slot));
      outcome.set_index(session.recent_indexes(slot));
    }
  }
  return outcomes;
}

Tick get_saved_tick_max(const pb::SessionRecord& session) {
  uint64_t tick_max = session.unlisted_tick_max();
  for (const uint64_t tick : session.recent_ticks()) {
    tick_max = std::max(tick_max, tick);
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
