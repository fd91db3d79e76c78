#include "records/session_records.hpp"

#include <gtest/gtest.h>

namespace tickarena {
namespace {

TEST(SessionRecords, StudentsCannotUseUpTheParticipantsOfTeachers) {
  pb::ArenaRecord arena;
  for (int index = 0; index < kParticipantCountMax - kReservedParticipantCount; ++index) {
    arena.add_participants()->set_subject(std::to_string(index));
  }
  pb::SessionOpening opening;
  opening.set_subject("newcomer");
  opening.set_epoch(1);
  EXPECT_EQ(open_session(arena, opening).error().code, ErrorCode::kLimitExceeded);
  opening.set_is_teacher(true);
  EXPECT_TRUE(open_session(arena, opening));
}

}  // namespace
}  // namespace tickarena
