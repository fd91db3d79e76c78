#include "history/records/session_records.hpp"

#include <gtest/gtest.h>

namespace tickarena {
namespace {

TEST(SessionRecords, StudentsCannotUseUpTheParticipantsOfTeachers) {
  pb::ArenaRecord arena;
  for (int index = 0; index < kParticipantCountMax - kReservedParticipantCount; ++index) {
    arena.add_participants()->set_subject(std::to_string(index));
  }
  ParticipantIndex participants;
  pb::SessionOpening opening;
  opening.set_subject("newcomer");
  opening.set_epoch(1);
  EXPECT_EQ(open_session(arena, participants, opening).error().code, ErrorCode::kLimitExceeded);
  opening.set_is_teacher(true);
  const ParticipantId teacher_id = open_session(arena, participants, opening).value();
  EXPECT_EQ(participants.find_participant(arena, "newcomer"), teacher_id);
  EXPECT_EQ(participants.find_participant(arena, "40000"), ParticipantId{40'001});
  EXPECT_EQ(participants.find_participant(arena, "stranger"), std::nullopt);
}

TEST(SessionRecords, OnlyOpeningsOfTheFirstReleaseLimitOfflineParticipants) {
  pb::ArenaRecord arena;
  pb::ShareLink& link = *arena.mutable_access()->add_links();
  link.set_link_id(1);
  link.set_participant_limit(1);
  ParticipantIndex participants;
  pb::SessionOpening opening;
  opening.set_link_id(1);
  const auto open_as = [&](const char* subject) {
    opening.set_subject(subject);
    opening.set_epoch(opening.epoch() + 1);
    return open_session(arena, participants, opening);
  };
  EXPECT_EQ(open_as("first").value(), ParticipantId{1});
  EXPECT_FALSE(open_as("second").has_value());
  EXPECT_EQ(open_as("first").value(), ParticipantId{1});

  opening.set_limits_connected_participants(true);
  EXPECT_EQ(open_as("third").value(), ParticipantId{2});
  EXPECT_EQ(link.participant_count(), 2);
}

}  // namespace
}  // namespace tickarena
