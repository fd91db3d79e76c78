#include "roles/sequencer/leadership/router_backlogs.hpp"
#include "sequencer_fixture.hpp"

namespace tickarena {
namespace {

class RouterBacklog : public SequencerFixture {
 protected:
  RouterBacklog() {
    start_cluster();
    watch_arena();
    released_tick_ = inspect_arena().committed_tick();
  }

  /// Releases 20 ticks per second for three seconds. Returns the final backlog in ticks.
  uint64_t run_slow_router() {
    for (int report_index = 0; report_index < 15; ++report_index) {
      simulation.run_for(200ms);
      get_gateway().report_backlog(wait_for_leader(), arena_id, released_tick_ += 4);
    }
    return inspect_arena().committed_tick() - released_tick_;
  }

  uint64_t released_tick_ = 0;
};

TEST_F(RouterBacklog, ArenaSlowsToTheRateOfItsOnlyRouter) {
  EXPECT_LE(run_slow_router(), RouterBacklogs::kTickCountMax);
  EXPECT_EQ(get_status().state(), pb::ARENA_STATE_OVERLOADED);
  get_gateway().report_backlog(wait_for_leader(), arena_id, 0);
  EXPECT_NEAR(count_verified_ticks(1s), 60, 3);
  EXPECT_EQ(get_status().state(), pb::ARENA_STATE_LIVE);
}

TEST_F(RouterBacklog, ArenaResumesWhenItsRouterStopsReporting) {
  run_slow_router();
  simulation.run_for(RouterBacklogs::kReportTimeout);
  EXPECT_NEAR(count_verified_ticks(1s), 60, 3);
}

TEST_F(RouterBacklog, SlowRouterDoesNotDelayAnotherOne) {
  get_gateway(kOtherGatewayId).set_watched(wait_for_leader(), arena_id, true);
  EXPECT_GE(run_slow_router(), 3 * (60 - 20));
  EXPECT_EQ(get_status().state(), pb::ARENA_STATE_LIVE);
}

}  // namespace
}  // namespace tickarena
