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

}  // namespace
}  // namespace tickarena
