#include <gmock/gmock.h>

#include "arena_fixture.hpp"

namespace tickarena {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Le;
using testing::SizeIs;

TEST_F(Experiments, SavingIsIdempotentAcrossLeadersAndNeedsVerifiedTicks) {
  start_cluster();
  run_lesson();
  const uint64_t verified_tick = inspect_arena().verified_tick();
  EXPECT_EQ(save_experiment("a", 5, verified_tick).experiment().experiment_id(), 1);
  get_machine(wait_for_leader()).kill_process();
  EXPECT_EQ(save_experiment("a", 5, verified_tick).experiment().experiment_id(), 1);
  EXPECT_THAT(save_experiment("a", 6, verified_tick).error_message(), HasSubstr("same name"));
  EXPECT_THAT(save_experiment("b", 1, verified_tick + 1).error_message(), HasSubstr("not a range"));
  EXPECT_THAT(save_experiment("b", 0, 5).error_message(), HasSubstr("not a range"));
  EXPECT_THAT(save_experiment("b", 6, 5).error_message(), HasSubstr("not a range"));
  EXPECT_THAT(list_experiments().experiments(), SizeIs(1));
  EXPECT_EQ(inspect_arena().state(), pb::ARENA_STATE_HIBERNATED);
}

TEST_F(Experiments, RetryExpiresByTheMonotonicClockButNotByAChangeOfLeader) {
  start_cluster();
  run_lesson();
  ASSERT_TRUE(save_experiment("a", 1, 5).has_experiment());
  simulation.run_for(70s);
  ASSERT_TRUE(save_experiment("b", 1, 5).has_experiment());
  simulation.run_for(70s);
  ASSERT_FALSE(save_experiment("a", 1, 6).has_experiment());
  EXPECT_THAT(list_experiments().recent_ids(), testing::ElementsAre(2));
  get_machine(wait_for_leader()).kill_process();
  EXPECT_THAT(list_experiments().recent_ids(), testing::ElementsAre(2));
}

TEST_F(Experiments, SaveThatARestartReplaysIsNotRecent) {
  log_options.snapshot_interval_bytes = 1 << 30;
  start_cluster();
  run_lesson();
  ASSERT_TRUE(save_experiment("a", 1, 5).has_experiment());
  for (const NodeId node_id : kSequencerIds) {
    get_machine(node_id).kill_process();
  }
  simulation.run_for(150s);
  for (const NodeId node_id : kSequencerIds) {
    get_machine(node_id).set_wall_clock_offset(-150s);
    start_node(node_id);
  }
  ASSERT_TRUE(save_experiment("b", 1, 5).has_experiment());
  EXPECT_THAT(list_experiments().recent_ids(), testing::ElementsAre(2));
}

TEST_F(Experiments, CountIsLimitedAndIdsAreNotReused) {
  start_cluster();
  run_lesson();
  for (int index = 1; index <= 100; ++index) {
    ASSERT_EQ(save_experiment(std::to_string(index), 1, 5).experiment().experiment_id(), index);
  }
  EXPECT_THAT(save_experiment("extra", 1, 5).error_message(), HasSubstr("maximum of 100"));
  EXPECT_EQ(delete_experiment(100).experiment().name(), "100");
  EXPECT_THAT(delete_experiment(100).error_message(), HasSubstr("no experiment_id=100"));
  EXPECT_EQ(save_experiment("extra", 1, 5).experiment().experiment_id(), 101);
}

TEST_F(Experiments, PreventTheDeletionOfTheirArenaUnlessIncluded) {
  start_cluster();
  const std::vector<ExportedCommand> commands = run_lesson();
  ASSERT_TRUE(save_experiment("a", 1, 100).has_experiment());
  EXPECT_THAT(delete_arena().error_message(), HasSubstr("experiment_count=1"));
  EXPECT_EQ(export_commands(), commands);

  pb::ArenaRequest request;
  request.mutable_deletion()->set_arena_id(arena_id.value);
  request.mutable_deletion()->set_deletes_experiments(true);
  EXPECT_EQ(call_leader(request).error_code(), 0);
  EXPECT_THAT(save_experiment("a", 1, 100).error_message(), HasSubstr("does not exist"));
}

TEST_F(Experiments, SurviveEachMemberBeingWipedInTurn) {
  start_cluster();
  const std::vector<ExportedCommand> commands = run_lesson();
  const uint64_t verified_tick = inspect_arena().verified_tick();
  // Enough entries that the first experiments are in a snapshot and no longer in the log.
  for (char letter = 'a'; letter <= 'z'; ++letter) {
    ASSERT_TRUE(save_experiment(std::string(200, letter), 2, verified_tick).has_experiment());
  }
  const auto serialize_experiments = [&] {
    pb::ExperimentList list = list_experiments();
    list.clear_recent_ids();
    return list.SerializeAsString();
  };
  const std::string expected_list = serialize_experiments();
  for (const NodeId node_id : kSequencerIds) {
    get_machine(node_id).kill_process();
    get_machine(node_id).get_disk().restore_image({});
    start_node(node_id);
    simulation.run_for(10s);
  }
  EXPECT_THAT(list_experiments().experiments(), SizeIs(26));
  EXPECT_EQ(serialize_experiments(), expected_list);
  EXPECT_EQ(export_commands(), commands);
}

TEST_F(Arenas, CreationIsValidatedAndSurvivesItsLeader) {
  start_cluster();
  get_machine(wait_for_leader()).kill_process();
  EXPECT_EQ(create_arena("first", "other").arena().arena_id(),
            make_arena_id(kPartitionId, 2).value);
  EXPECT_EQ(inspect_arena().name(), "arena first");
  EXPECT_THAT(create_arena("").error_message(), HasSubstr("idempotency_key has 0 bytes"));
}

TEST_F(Arenas, ListIsPagedAndFilteredByOwner) {
  start_cluster();
  for (const char* key : {"a", "b", "c"}) {
    create_arena(key, "other");
  }
  pb::ArenaRequest request;
  request.mutable_list()->set_owner("other");
  request.mutable_list()->set_arena_count_max(2);
  const pb::ArenaList first_page = call_leader(request).list();
  ASSERT_THAT(first_page.arenas(), SizeIs(2));
  EXPECT_TRUE(first_page.has_more());
  EXPECT_THAT(first_page.arenas(0).member_node_ids(), SizeIs(3));

  request.mutable_list()->set_after_arena_id(first_page.arenas(1).arena_id());
  const pb::ArenaList second_page = call_leader(request).list();
  ASSERT_THAT(second_page.arenas(), SizeIs(1));
  EXPECT_EQ(second_page.arenas(0).name(), "arena c");
  EXPECT_FALSE(second_page.has_more());
}

TEST_F(Arenas, IdleArenaHibernatesWithACheckpointAndWakesAtTheNextTick) {
  start_cluster();
  const auto commands = run_lesson();
  const pb::ArenaDescription hibernated = inspect_arena();
  EXPECT_EQ(hibernated.verified_tick(), hibernated.committed_tick());
  EXPECT_NEAR(hibernated.checkpoint_tick(), hibernated.committed_tick(), 3);
  EXPECT_THAT(simulators.at(kFirstSimulatorId)->replicas, IsEmpty());
  EXPECT_EQ(count_verified_ticks(5s), 0);

  const auto& handle = open_session({.epoch = 2, .first_unresolved_sequence = 1});
  EXPECT_EQ(get_resolved_commands(handle), commands);
  EXPECT_GT(count_verified_ticks(1s), 50);
  EXPECT_EQ(export_commands(), commands);
}

TEST_F(Arenas, ArenaStaysAwakeWhileWatchedOrMoving) {
  start_cluster();
  watch_arena();
  get_gateway().set_watched(wait_for_leader(), arena_id, false);
  EXPECT_GT(count_verified_ticks(5s), 290);
  watch_arena();
  for (const auto& [node_id, simulator] : simulators) {
    simulator->is_idle = true;
  }
  EXPECT_GT(count_verified_ticks(5s), 290);
  get_gateway().set_watched(wait_for_leader(), arena_id, false);
  EXPECT_LT(count_verified_ticks(5s), 100);
}

TEST_F(Arenas, MovingArenaHibernatesOneMinuteAfterItsLastClient) {
  start_cluster();
  for (int visit_index = 0; visit_index < 2; ++visit_index) {
    watch_arena();
    simulation.run_for(100ms);
    get_gateway().set_watched(wait_for_leader(), arena_id, false);
    simulation.run_for(59s);
    EXPECT_EQ(inspect_arena().state(), pb::ARENA_STATE_LIVE);
  }
  simulation.run_for(3s);
  const pb::ArenaDescription hibernated = inspect_arena();
  EXPECT_EQ(hibernated.state(), pb::ARENA_STATE_HIBERNATED);
  EXPECT_EQ(hibernated.verified_tick(), hibernated.committed_tick());
  EXPECT_NEAR(hibernated.checkpoint_tick(), hibernated.committed_tick(), 3);
  watch_arena();
  EXPECT_GT(count_verified_ticks(1s), 50);
}

class HibernationDelay : public SequencerFixture {
 protected:
  void start_watched_arena(bool is_idle) {
    options.hibernation_delay_ticks = SequencerOptions{}.hibernation_delay_ticks;
    start_cluster();
    watch_arena();
    for (const auto& [node_id, simulator] : simulators) {
      simulator->is_idle = is_idle;
    }
    simulation.run_for(1s);
  }

  void unwatch_arena() { get_gateway().set_watched(wait_for_leader(), arena_id, false); }

  void restart_leader() {
    const NodeId leader_id = wait_for_leader();
    get_machine(leader_id).kill_process();
    simulation.run_for(1s);
    start_node(leader_id);
  }

  void fail_links(NodeId node_id) {
    simulation.get_network().set_isolated(get_machine(node_id).get_host(), true);
    simulation.run_for(3s);
    simulation.get_network().set_isolated(get_machine(node_id).get_host(), false);
  }

  /// Returns the simulated time from `first_tick` to the hibernation, in whole seconds.
  uint64_t measure_delay_s(uint64_t first_tick) {
    wait_until([&] { return branches.contains("sequencer.hibernation"); }, 130s);
    return (inspect_arena().committed_tick() - first_tick) / kTicksPerSecond;
  }
};

TEST_F(HibernationDelay, ContinuesThroughLeaderChangesRestartsAndFailedLinks) {
  start_watched_arena(/*is_idle=*/false);
  const uint64_t first_tick = inspect_arena().committed_tick();
  unwatch_arena();
  simulation.run_for(15s);
  restart_leader();
  simulation.run_for(15s);
  for (const NodeId node_id : kSequencerIds) {
    get_machine(node_id).cut_power();
    start_node(node_id);
  }
  simulation.run_for(15s);
  fail_links(kFirstSimulatorId);
  fail_links(kGatewayId);
  EXPECT_THAT(measure_delay_s(first_tick), AllOf(Ge(60), Le(65)));
}

TEST_F(HibernationDelay, OfAnIdleArenaContinuesThroughALeaderChangeAndAFailedLink) {
  start_watched_arena(/*is_idle=*/true);
  const uint64_t first_tick = inspect_arena().committed_tick();
  unwatch_arena();
  simulation.run_for(1s);
  restart_leader();
  fail_links(kGatewayId);
  EXPECT_THAT(measure_delay_s(first_tick), AllOf(Ge(5), Le(10)));
}

TEST_F(HibernationDelay, OfACutOffClassContinuesThroughALeaderChange) {
  start_watched_arena(/*is_idle=*/true);
  const uint64_t first_tick = inspect_arena().committed_tick();
  fail_links(kGatewayId);
  simulation.run_for(20s);
  restart_leader();
  // The arena is watched until the link's timeout, which fail_links() exceeds.
  EXPECT_THAT(measure_delay_s(first_tick), AllOf(Ge(60), Le(68)));
}

TEST_F(HibernationDelay, IsNotInheritedOnceTheArenaWasUsedAgain) {
  start_watched_arena(/*is_idle=*/false);
  unwatch_arena();
  simulation.run_for(40s);
  watch_arena();
  simulation.run_for(1s);
  const uint64_t first_tick = inspect_arena().committed_tick();
  get_machine(wait_for_leader()).kill_process();
  simulation.run_for(30s);
  fail_links(kGatewayId);
  EXPECT_THAT(measure_delay_s(first_tick), AllOf(Ge(60), Le(65)));
}

TEST_F(HibernationDelay, OfAnInheritedIdleArenaIgnoresTheLinkOfASimulator) {
  start_watched_arena(/*is_idle=*/true);
  const uint64_t first_tick = inspect_arena().committed_tick();
  restart_leader();
  fail_links(kFirstSimulatorId);
  EXPECT_THAT(measure_delay_s(first_tick), AllOf(Ge(5), Le(10)));
}

class CutOffClass : public SequencerFixture, public testing::WithParamInterface<bool> {};

TEST_P(CutOffClass, IdleArenaStaysAwakeForAMinute) {
  start_cluster();
  watch_arena();
  for (const auto& [node_id, simulator] : simulators) {
    simulator->is_idle = true;
  }
  simulation.run_for(1s);
  const bool changes_leader = GetParam();
  if (changes_leader) {
    simulation.get_network().set_isolated(get_machine(wait_for_leader()).get_host(), true);
  }
  simulation.get_network().set_isolated(get_machine(kGatewayId).get_host(), true);
  branches.clear();
  simulation.run_for(55s);
  EXPECT_FALSE(branches.contains("sequencer.hibernation"));
  simulation.run_for(20s);
  EXPECT_TRUE(branches.contains("sequencer.hibernation"));
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutLeader, CutOffClass, testing::Bool());

TEST_F(Arenas, KeepRunningWakesTheArenaAndSurvivesPowerLossUntilItIsCleared) {
  start_cluster();
  run_lesson();
  pb::ArenaRequest request;
  request.mutable_change_access()->set_arena_id(arena_id.value);
  request.mutable_change_access()->mutable_change()->set_keeps_running(true);
  ASSERT_EQ(call_leader(request).error_code(), 0);
  for (const NodeId node_id : kSequencerIds) {
    get_machine(node_id).cut_power();
    start_node(node_id);
  }
  simulation.run_for(70s);
  EXPECT_TRUE(inspect_arena().keeps_running());
  EXPECT_GT(count_verified_ticks(1s), 50);

  request.mutable_change_access()->mutable_change()->set_keeps_running(false);
  ASSERT_EQ(call_leader(request).error_code(), 0);
  simulation.run_for(3s);
  EXPECT_EQ(inspect_arena().state(), pb::ARENA_STATE_HIBERNATED);
}

TEST_F(Arenas, SessionThatOpensAtAnyMomentOfHibernationGetsAnOutcomeOrIsClosed) {
  options.hibernation_delay_ticks = 1;
  start_cluster();
  for (const auto& [node_id, simulator] : simulators) {
    simulator->is_idle = true;
  }
  size_t saved_count = 0;
  for (uint32_t epoch = 1; epoch <= 100; ++epoch) {
    const auto& handle = open_session({.epoch = epoch});
    get_gateway().submit_command(handle, epoch);
    wait_until([&] { return handle.closed || !handle.outcomes.empty(); });
    saved_count += get_acknowledged_commands(handle).size();
    get_gateway().close_session(handle);
    simulation.run_for(epoch * 3ms);
  }
  EXPECT_TRUE(branches.contains("sequencer.hibernation"));
  EXPECT_THAT(export_commands(), SizeIs(saved_count));
}

TEST_F(Arenas, HistorySurvivesPowerLossOfAllMembers) {
  start_cluster();
  const auto& handle = open_session({});
  submit_commands(handle, 1, 200);
  for (const NodeId node_id : kSequencerIds) {
    get_machine(node_id).cut_power();
    start_node(node_id);
  }
  simulation.run_for(3s);
  EXPECT_EQ(export_commands(), get_acknowledged_commands(handle));
}

TEST_F(Arenas, HibernatedArenaSurvivesWipingEachMemberInTurn) {
  start_cluster();
  const auto commands = run_lesson();
  const size_t file_count = count_arena_files({1});
  for (const NodeId node_id : kSequencerIds) {
    get_machine(node_id).kill_process();
    get_machine(node_id).get_disk().restore_image({});
    start_node(node_id);
    simulation.run_for(8s);
    EXPECT_EQ(count_arena_files(node_id), file_count);
  }
  EXPECT_EQ(export_commands(), commands);
  watch_arena();
}

TEST_F(Arenas, ArenaWakesFromItsSceneIfEveryCheckpointIsLost) {
  start_cluster();
  const auto commands = run_lesson();
  for (const NodeId node_id : kSequencerIds) {
    MemoryFileSystem& disk = get_machine(node_id).get_disk();
    for (const auto& [path, content] : disk.copy_image()) {
      if (path.find(".checkpoint.") != std::string::npos) {
        ASSERT_TRUE(disk.remove_file(path));
      }
    }
  }
  watch_arena();
  EXPECT_EQ(simulators.at(kFirstSimulatorId)->replicas.at(arena_id).base_tick, 0);
  EXPECT_EQ(export_commands(), commands);
}

TEST_F(Arenas, SceneThatNoMemberCouldStoreIsStoredOnceTheDisksHaveRoom) {
  start_cluster();
  const auto set_disks_full = [&](bool is_full) {
    for (const NodeId node_id : kSequencerIds) {
      get_machine(node_id).get_disk().set_full(is_full);
    }
  };
  set_disks_full(true);
  arena_id = {create_arena("second").arena().arena_id()};
  simulation.run_for(1s);
  EXPECT_EQ(count_arena_files({1}), 0);
  EXPECT_THAT(export_commands(), IsEmpty());
  set_disks_full(false);
  simulation.run_for(1s);
  for (const NodeId node_id : kSequencerIds) {
    EXPECT_EQ(count_arena_files(node_id), 1);
  }
}

TEST_F(Arenas, DeletionEndsSessionsAndWatchesAndRemovesAllData) {
  start_cluster();
  watch_arena();
  const auto& handle = open_session({});
  submit_commands(handle, 1, 60);
  EXPECT_EQ(delete_arena().error_code(), 0);
  simulation.run_for(1s);
  EXPECT_EQ(ErrorCode(handle.closed.value().error_code()), ErrorCode::kNotFound);
  EXPECT_EQ(get_status().state(), pb::ARENA_STATE_NOT_FOUND);
  EXPECT_THAT(simulators.at(kFirstSimulatorId)->replicas, IsEmpty());
  for (const NodeId node_id : kSequencerIds) {
    EXPECT_EQ(count_arena_files(node_id), 0);
  }
  EXPECT_EQ(ErrorCode(delete_arena().error_code()), ErrorCode::kNotFound);
  EXPECT_NE(create_arena("first").arena().arena_id(), arena_id.value);
}

TEST_F(Arenas, MemberThatMissedADeletionRemovesTheDataLater) {
  start_cluster();
  run_lesson();
  const NodeId node_id{wait_for_leader().value % 3 + 1};
  get_machine(node_id).kill_process();
  delete_arena();
  for (int index = 0; index < 200; ++index) {
    create_arena(std::to_string(index));
  }
  ASSERT_GT(count_arena_files(node_id), 0);
  start_node(node_id);
  simulation.run_for(5s);
  EXPECT_EQ(count_arena_files(node_id), 0);
}

TEST_F(Arenas, WatchOfAnUnknownArenaIsAnswered) {
  start_cluster();
  get_gateway().set_watched(wait_for_leader(), make_arena_id(kPartitionId, 99), true);
  wait_until([&] { return !get_gateway().statuses.empty(); });
  EXPECT_EQ(get_status().state(), pb::ARENA_STATE_NOT_FOUND);
}

}  // namespace
}  // namespace tickarena
