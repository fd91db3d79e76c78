#include "roles/gateway/jobs/verification_waiter.hpp"

#include <gtest/gtest.h>

namespace tickarena {
namespace {

TEST(CurrentTick, IncludesUnverifiedTicksUnlessTheArenaIsSuspended) {
  pb::ArenaDescription arena;
  arena.set_verified_tick(91);
  arena.set_committed_tick(99);
  arena.set_state(pb::ARENA_STATE_HIBERNATED);
  EXPECT_EQ(get_current_tick(arena), Tick{99});
  arena.set_state(pb::ARENA_STATE_SUSPENDED);
  EXPECT_EQ(get_current_tick(arena), Tick{91});
}

TEST(CurrentTick, IsTheCommittedOneWhileTheArenaWaitsWithoutReplicas) {
  pb::ArenaDescription arena;
  arena.set_committed_tick(99);
  arena.set_state(pb::ARENA_STATE_WAITING);
  EXPECT_EQ(get_current_tick(arena), Tick{99});
  arena.add_replicas();
  EXPECT_EQ(get_current_tick(arena), Tick{100});
}

TEST(CurrentTick, IncludesTheActionThatAWaitingArenaHasAcknowledged) {
  pb::ArenaDescription arena;
  arena.set_committed_tick(99);
  arena.set_state(pb::ARENA_STATE_WAITING);
  arena.set_has_scheduled_next_tick(true);
  EXPECT_EQ(get_current_tick(arena), Tick{100});
}

}  // namespace
}  // namespace tickarena
