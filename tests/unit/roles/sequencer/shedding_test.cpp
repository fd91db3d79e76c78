#include <gmock/gmock.h>

#include "sequencer_fixture.hpp"

namespace tickarena {
namespace {

/// An established arena takes 60% of each simulator's core, and `arena_id` starts beside it.
class Shedding : public SequencerFixture {
 protected:
  void SetUp() override {
    start_cluster();
    established_id_ = arena_id;
    open_session({});
    for (const auto& [node_id, simulator] : simulators) {
      simulator->tick_costs[established_id_] = 10ms;
      simulator->direct_load.emplace().set_is_established(true);
    }
    simulation.run_for(2s);
    arena_id = {create_arena("second").arena().arena_id()};
    watch_arena();
  }

  /// Makes `arena_id` as costly as the other, until it waits.
  void overload_simulators() {
    for (const auto& [node_id, simulator] : simulators) {
      simulator->tick_cost = 10ms;
      simulator->direct_load->set_congestion_duration_ms(2000);
    }
    wait_until([&] { return inspect_arena().state() == pb::ARENA_STATE_WAITING; });
    for (const auto& [node_id, simulator] : simulators) {
      simulator->direct_load->clear_congestion_duration_ms();
    }
  }

  ArenaId established_id_;
};

TEST_F(Shedding, ArenaHasNoReplicasAndKeepsWaitingUnderANewLeader) {
  overload_simulators();
  simulation.run_for(1s);
  EXPECT_THAT(inspect_arena().replicas(), testing::IsEmpty());

  get_machine(wait_for_leader()).kill_process();
  simulation.run_for(3s);
  get_gateway().set_watched(wait_for_leader(), established_id_, true);
  get_gateway().set_watched(wait_for_leader(), arena_id, true);
  EXPECT_EQ(count_verified_ticks(3s), 0);
  EXPECT_EQ(inspect_arena().state(), pb::ARENA_STATE_WAITING);
}

TEST_F(Shedding, ArenaHibernatesWhenItsClassLeaves) {
  overload_simulators();
  get_gateway().set_watched(wait_for_leader(), arena_id, false);
  simulation.run_for(2s);
  EXPECT_EQ(inspect_arena().state(), pb::ARENA_STATE_HIBERNATED);
}

TEST_F(Shedding, DescriptionShowsAnActionThatWaitsWithItsArena) {
  overload_simulators();
  simulation.run_for(1s);
  EXPECT_FALSE(inspect_arena().has_scheduled_next_tick());
  pb::ArenaRequest request;
  request.mutable_change_access()->set_arena_id(arena_id.value);
  request.mutable_change_access()->mutable_change()->set_command("action");
  ASSERT_EQ(call_leader(request).error_code(), 0);
  simulation.run_for(1s);
  EXPECT_EQ(inspect_arena().state(), pb::ARENA_STATE_WAITING);
  EXPECT_TRUE(inspect_arena().has_scheduled_next_tick());
}

TEST_F(Shedding, ScheduledCommandRunsFirstAndTheArenaResumesOnceItFits) {
  const auto& handle = open_session({});
  const uint64_t target_tick = inspect_arena().committed_tick() + 110;
  get_gateway().submit_command(handle, 1, "later", target_tick);
  wait_until([&] { return handle.outcomes.contains(1); });
  overload_simulators();
  ASSERT_LT(inspect_arena().committed_tick(), target_tick);
  wait_until([&] { return handle.closed.has_value(); });
  EXPECT_GE(inspect_arena().verified_tick(), target_tick);
  const auto commands = get_acknowledged_commands(handle);
  EXPECT_EQ(get_resolved_commands(open_session({.epoch = 2, .first_unresolved_sequence = 1})),
            commands);
  EXPECT_EQ(count_verified_ticks(2s), 0);

  for (const auto& [node_id, simulator] : simulators) {
    simulator->tick_costs[established_id_] = 1ms;
  }
  wait_until([&] { return get_status().state() == pb::ARENA_STATE_LIVE; });
  EXPECT_EQ(export_commands(), commands);
}

}  // namespace
}  // namespace tickarena
