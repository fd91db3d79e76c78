#include "history/records/access_records.hpp"

#include <gtest/gtest.h>

#include "history/records/history_chunk.hpp"
#include "history/records/session_records.hpp"

namespace tickarena {
namespace {

class AccessRecords : public testing::Test {
 protected:
  AccessRecords() { arena.mutable_tail()->set_first_tick(1); }

  /// Returns a change as a gateway would begin it now.
  pb::AccessChange begin_change() {
    pb::AccessChange change;
    change.set_idempotency_key(std::to_string(++key_count));
    if (entry_version >= 2) {
      change.set_base_revision(get_revision(arena));
      change.set_base_tick(get_committed_tick(arena).value);
    }
    return change;
  }

  pb::AccessChange begin_action() {
    pb::AccessChange change = begin_change();
    change.set_command("pause");
    return change;
  }

  Result<pb::AccessChangeResult> apply_change(const pb::AccessChange& change) {
    arena.set_change_count(arena.change_count() + 1);
    return change_access(arena, change);
  }

  Result<pb::AccessChangeResult> create_link(int64_t unix_s, int64_t expires_at_unix_s,
                                             uint64_t parent_link_id = 0) {
    pb::AccessChange change = begin_change();
    change.mutable_created_link()->set_created_at_unix_s(unix_s);
    change.mutable_created_link()->set_expires_at_unix_s(expires_at_unix_s);
    change.mutable_created_link()->set_parent_link_id(parent_link_id);
    return apply_change(change);
  }

  [[nodiscard]] bool is_link_accepted(uint64_t link_id) const {
    pb::CallerIdentity caller;
    caller.set_link_id(link_id);
    return check_caller(arena, caller).has_value();
  }

  void close_tick() {
    arena.clear_scheduled_ticks();
    arena.mutable_tail()->set_tick_count(arena.tail().tick_count() + 1);
  }

  void save_actions(int tick_count) {
    for (int tick_index = 0; tick_index < tick_count; ++tick_index) {
      close_tick();
      for (int index = 0; index < 16; ++index) {
        ASSERT_TRUE(apply_change(begin_action()));
      }
    }
    close_tick();
  }

  void clear_new_students(uint32_t student_count) {
    pb::AccessChange change = begin_change();
    for (uint32_t participant_id = 1; participant_id <= student_count; ++participant_id) {
      arena.add_participants();
      change.mutable_cleared_students()->add_ids(participant_id);
    }
    ASSERT_TRUE(apply_change(change));
  }

  pb::ArenaRecord arena;
  int key_count = 0;
  uint32_t entry_version = 2;
};

TEST_F(AccessRecords, RepeatedActionIsRecognizedOrRefusedButNeverSavedAgain) {
  const pb::AccessChange action = begin_action();
  EXPECT_EQ(apply_change(action).value().action().tick(), 1);
  save_actions(300);
  EXPECT_EQ(apply_change(action).value().action().tick(), 1);
  save_actions(100);
  EXPECT_FALSE(apply_change(action));
  EXPECT_TRUE(arena.scheduled_ticks().empty());
  EXPECT_LT(arena.access().recent_actions_size(), 6'000);
}

TEST_F(AccessRecords, ActionWithAClientKeyIsRecognizedAfterAnyTime) {
  const auto send_action = [&](int key) {
    pb::AccessChange change = begin_action();
    change.set_idempotency_key(fmt::format("{}{}", kClientKeyPrefix, key));
    return apply_change(change).value().action().tick();
  };
  const auto pass_minute = [&] {
    for (int index = 0; index < 3600; ++index) {
      close_tick();
    }
  };
  EXPECT_EQ(send_action(0), 1);
  for (int key = 1; key <= 1000; ++key) {
    pass_minute();
    ASSERT_TRUE(apply_change(begin_action()));
    send_action(key);
    if (key == 200) {
      EXPECT_EQ(send_action(0), 1);
    }
  }
  EXPECT_LE(arena.access().recent_actions_size(), 257);
}

TEST_F(AccessRecords, ClearSkipsAStudentWhoConnectedAfterItsRequestBegan) {
  ParticipantIndex participants;
  pb::SessionOpening opening;
  opening.set_subject("ada");
  opening.set_records_revision(true);
  const auto open_next_epoch = [&] {
    opening.set_epoch(opening.epoch() + 1);
    arena.set_change_count(arena.change_count() + 1);
    ASSERT_TRUE(open_session(arena, participants, opening));
  };
  open_next_epoch();
  pb::AccessChange change = begin_change();
  change.mutable_cleared_students()->add_ids(1);
  ASSERT_TRUE(apply_change(change));
  EXPECT_TRUE(arena.participants(0).is_cleared());

  open_next_epoch();
  ASSERT_TRUE(apply_change(change));
  EXPECT_FALSE(arena.participants(0).is_cleared());
  EXPECT_EQ(arena.scheduled_ticks(0).commands_size(), 1);
}

TEST_F(AccessRecords, LargeClearIsSpreadOverTicks) {
  clear_new_students(20'000);
  int command_count = 0;
  for (const pb::LoggedTick& tick : arena.scheduled_ticks()) {
    EXPECT_LE(tick.commands_size(), 4'096);
    command_count += tick.commands_size();
  }
  EXPECT_EQ(command_count, 20'000);
}

TEST_F(AccessRecords, GatewayClockThatIsAheadErasesNoLink) {
  ASSERT_TRUE(create_link(100, 200));
  ASSERT_TRUE(create_link(9'000, 9'100));
  EXPECT_TRUE(is_link_accepted(1));
}

TEST_F(AccessRecords, GatewayClockThatIsAheadErasesNoLinkOfAFullList) {
  for (int index = 0; index < kLinkCountMax; ++index) {
    ASSERT_TRUE(create_link(100, 200 + index));
  }
  ASSERT_FALSE(create_link(100, 9'100));
  ASSERT_TRUE(is_link_accepted(1));
  pb::AccessChange change = begin_change();
  change.mutable_created_link()->set_created_at_unix_s(9'000);
  change.set_eviction_unix_s(100);
  EXPECT_EQ(apply_change(change).error().code, ErrorCode::kLimitExceeded);
  EXPECT_TRUE(is_link_accepted(1));
  change.set_eviction_unix_s(201);
  EXPECT_TRUE(apply_change(change));
  EXPECT_FALSE(is_link_accepted(1));
  EXPECT_TRUE(is_link_accepted(2));
}

TEST_F(AccessRecords, FullListKeepsTheExpiredParentOfAValidLink) {
  ASSERT_TRUE(create_link(100, 900));
  ASSERT_TRUE(create_link(100, 101, 1));
  ASSERT_TRUE(create_link(100, 900, 2));
  for (int index = 0; index < 1'500; ++index) {
    ASSERT_TRUE(create_link(200 + index / 10, 201 + index / 10));
  }
  EXPECT_EQ(arena.access().links_size(), kLinkCountMax);
  EXPECT_TRUE(is_link_accepted(3));
  pb::AccessChange change = begin_change();
  change.mutable_link_revocation()->set_link_id(1);
  ASSERT_TRUE(apply_change(change));
  EXPECT_FALSE(is_link_accepted(3));
}

TEST_F(AccessRecords, EntriesOfVersion1KeepTheirRules) {
  entry_version = 1;
  clear_new_students(5'000);
  EXPECT_EQ(arena.scheduled_ticks(0).commands_size(), 5'000);
  save_actions(20);
  EXPECT_EQ(arena.access().recent_actions_size(), 256);
  ASSERT_TRUE(create_link(100, 200));
  ASSERT_TRUE(create_link(300, 400));
  EXPECT_FALSE(is_link_accepted(1));
}

}  // namespace
}  // namespace tickarena
