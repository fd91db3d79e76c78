#include <gtest/gtest.h>

#include "roles/sequencer/administration/roster_service.hpp"

namespace tickarena {
namespace {

TEST(ParticipantNames, PagesCoverEachParticipantOnce) {
  pb::ArenaRecord arena;
  for (int id = 1; id <= 4000; ++id) {
    pb::ParticipantRecord& participant = *arena.add_participants();
    participant.set_name(std::to_string(id));
    participant.set_is_cleared(id % 2 == 0);
  }
  pb::ParticipantNamesRequest request;
  for (const bool has_more : {true, false}) {
    const pb::ParticipantNames page = list_participant_names(arena, request).participant_names();
    EXPECT_EQ(page.has_more(), has_more);
    for (const std::string& name : page.names()) {
      request.set_after_participant_id(request.after_participant_id() + 1);
      ASSERT_EQ(name, std::to_string(request.after_participant_id()));
    }
  }
  EXPECT_EQ(request.after_participant_id(), 4000);
  request.set_after_participant_id(UINT32_MAX);
  EXPECT_EQ(list_participant_names(arena, request).participant_names().names_size(), 0);
}

}  // namespace
}  // namespace tickarena
