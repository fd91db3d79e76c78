#include <gmock/gmock.h>

#include "sequencer_fixture.hpp"

namespace tickarena {
namespace {

using LinkPublication = SequencerFixture;

TEST_F(LinkPublication, WatchingRouterLearnsOfANewLinkWithoutARequest) {
  start_cluster();
  watch_arena();
  pb::ArenaRequest request;
  request.mutable_change_access()->set_arena_id(arena_id.value);
  pb::ShareLink& link = *request.mutable_change_access()->mutable_change()->mutable_created_link();
  link.set_role("spectator");
  link.set_expires_at_unix_s(INT64_MAX);
  const uint64_t link_id = call_leader(request).access().link().link_id();
  simulation.run_for(100ms);
  EXPECT_THAT(get_gateway().last_revocations.valid_link_ids(), testing::ElementsAre(link_id));
}

}  // namespace
}  // namespace tickarena
