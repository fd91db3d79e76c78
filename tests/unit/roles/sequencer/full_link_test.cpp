#include <gmock/gmock.h>

#include "sequencer_fixture.hpp"

namespace tickarena {
namespace {

/// An arena with a link for one connected participant.
class FullLink : public SequencerFixture {
 protected:
  FullLink() {
    start_cluster();
    pb::ArenaRequest request;
    request.mutable_change_access()->set_arena_id(arena_id.value);
    pb::ShareLink& link =
        *request.mutable_change_access()->mutable_change()->mutable_created_link();
    link.set_role("student");
    link.set_expires_at_unix_s(INT64_MAX);
    link.set_participant_limit(1);
    link_id_ = call_leader(request).access().link().link_id();
  }

  FakeGateway::Handle& open_link_session(const SessionOptions& session) {
    pb::OpenSession request;
    request.set_arena_id(arena_id.value);
    request.set_link_id(link_id_);
    request.set_subject(session.subject);
    request.set_session_id(session.session_id);
    request.set_epoch(session.epoch);
    request.set_first_unresolved_sequence(session.first_unresolved_sequence);
    FakeGateway::Handle& handle = get_gateway().open_session(wait_for_leader(), request);
    wait_until([&] { return handle.opened || handle.closed; });
    return handle;
  }

 private:
  uint64_t link_id_ = 0;
};

TEST_F(FullLink, ReturningSessionGetsItsOutcomesButCannotSend) {
  const auto& first = open_link_session({});
  submit_commands(first, 1, 200);
  get_gateway().close_session(first);
  const auto& other = open_link_session({.subject = "bob"});
  ASSERT_FALSE(other.closed);

  uint32_t epoch = 1;
  // The session's record holds the last outcome, and only the history holds the first.
  for (const uint64_t sequence : {200, 1}) {
    const auto& handle =
        open_link_session({.epoch = ++epoch, .first_unresolved_sequence = sequence});
    ASSERT_TRUE(handle.opened && handle.closed);
    EXPECT_THAT(get_resolved_commands(handle), testing::SizeIs(201 - sequence));
    EXPECT_EQ(ErrorCode(handle.closed->error_code()), ErrorCode::kOverloaded);
  }
  EXPECT_FALSE(open_link_session({.epoch = ++epoch}).opened);
  get_gateway().close_session(other);
  EXPECT_FALSE(open_link_session({.epoch = ++epoch}).closed);
}

}  // namespace
}  // namespace tickarena
