#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <algorithm>
#include <ranges>

#include "arena_fixture.hpp"
#include "roles/sequencer/leadership/live_arena.hpp"
#include "sequencer_fixture.hpp"

namespace tickarena {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class Replicas : public SequencerFixture {
 protected:
  NodeId get_replica_node_id(int index) { return {get_status().replicas(index).node_id()}; }

  bool has_replica_on(NodeId node_id) {
    return std::ranges::count(get_status().replicas(), node_id.value,
                              &pb::ReplicaPlacement::node_id) != 0;
  }

  /// Returns the first tick that differs.
  uint64_t corrupt_replica(NodeId node_id, uint64_t corruption = 1) {
    FakeSimulator::Replica& replica = simulators.at(node_id)->replicas.at(arena_id);
    replica.corruption = corruption;
    return replica.get_tick() + 1;
  }

  void expect_full_tick_rate(Duration duration) {
    EXPECT_NEAR(count_verified_ticks(duration), duration / kTickPeriod, 2);
  }
};

TEST_F(Replicas, WatchedArenaTicksAtSixtyHertzOnThreeSimulators) {
  start_cluster(5);
  watch_arena();
  expect_full_tick_rate(5s);
  EXPECT_EQ(std::ranges::count_if(
                simulators, [](const auto& entry) { return !entry.second->replicas.empty(); }),
            3);
  EXPECT_THAT(export_commands(), IsEmpty());
}

TEST_F(Replicas, PlacementSpreadsArenasOverAllSimulators) {
  start_cluster(6);
  for (int index = 0; index < 20; ++index) {
    arena_id = {create_arena(std::to_string(index)).arena().arena_id()};
    open_session({});
  }
  simulation.run_for(1s);
  for (const auto& [node_id, simulator] : simulators) {
    EXPECT_NEAR(simulator->replicas.size(), 10, 2) << node_id.value;
  }
}

TEST_F(Replicas, NewLeaderKeepsTheReplicasAndContinuesWithoutABurst) {
  start_cluster();
  watch_arena();
  const uint64_t version = get_status().replica_set_version();
  const uint64_t tick = inspect_arena().committed_tick();
  for (const NodeId node_id : {NodeId{1}, NodeId{2}, NodeId{3}}) {
    get_machine(node_id).kill_process();
  }
  simulation.run_for(10s);
  for (const NodeId node_id : {NodeId{1}, NodeId{2}, NodeId{3}}) {
    start_node(node_id);
  }
  wait_until([&] {
    return std::ranges::any_of(log_hosts, [](const auto& entry) {
      const auto status = entry.second->get_status(kPartitionId);
      return status && status->role == MemberRole::kLeader;
    });
  });
  const Instant elected_at = simulation.get_time();
  for (int index = 0; index < 60; ++index) {
    const uint64_t committed_tick = inspect_arena().committed_tick();
    EXPECT_GE(committed_tick, tick);
    // A partial period may contain a deadline too.
    const uint64_t deadline_count =
        (simulation.get_time() - elected_at + kTickPeriod - 1ns) / kTickPeriod;
    // One tick may have been in flight, and a new leader closes one at once.
    EXPECT_LE(committed_tick, tick + 2 + deadline_count);
    simulation.run_for(100ms);
  }
  watch_arena();
  expect_full_tick_rate(2s);
  EXPECT_EQ(get_status().replica_set_version(), version);
}

TEST_F(Replicas, DeadSimulatorIsReplacedWithoutLosingATick) {
  start_cluster(4);
  watch_arena();
  const NodeId node_id = get_replica_node_id(0);
  get_machine(node_id).kill_process();
  expect_full_tick_rate(2s);
  EXPECT_THAT(get_status().replicas(), SizeIs(3));
  EXPECT_FALSE(has_replica_on(node_id));
}

TEST_F(Replicas, RebuildsArePacedUnlessArenasLackAMajority) {
  constexpr size_t kArenaCount = 100;
  start_cluster();
  for (size_t index = 0; index < kArenaCount; ++index) {
    arena_id = {create_arena(std::to_string(index)).arena().arena_id()};
    open_session({});
  }
  simulation.run_for(1s);
  const auto count_early_rebuilds = [&](const std::vector<NodeId>& restarted_ids) {
    for (const NodeId node_id : restarted_ids) {
      get_machine(node_id).kill_process();
      start_node(node_id);
    }
    const auto& replicas = simulators.at(kFirstSimulatorId)->replicas;
    wait_until([&] { return !replicas.empty(); });
    simulation.run_for(200ms);
    const size_t early_count = replicas.size();
    simulation.run_for(2s);
    EXPECT_THAT(replicas, SizeIs(kArenaCount));
    return early_count;
  };
  EXPECT_LE(count_early_rebuilds({kFirstSimulatorId}), 30);
  EXPECT_EQ(count_early_rebuilds(
                {kFirstSimulatorId, kFirstSimulatorId.next(), kFirstSimulatorId.next().next()}),
            kArenaCount);
}

TEST_F(Replicas, SilentOrLaggingReplicaIsReplaced) {
  start_cluster(4);
  watch_arena();
  simulation.run_for(1s);
  const NodeId node_id = get_replica_node_id(0);
  simulators.at(node_id)->is_silent = true;
  expect_full_tick_rate(5s);
  EXPECT_FALSE(has_replica_on(node_id));
  EXPECT_THAT(simulators.at(node_id)->replicas, IsEmpty());
}

TEST_F(Replicas, SilentReplicaIsRebuiltInPlaceIfThereIsNoOtherSimulator) {
  start_cluster();
  watch_arena();
  simulation.run_for(1s);
  FakeSimulator& simulator = *simulators.at(kFirstSimulatorId);
  simulator.is_silent = true;
  wait_until([&] { return simulator.replicas.at(arena_id).replica_id == 4; });
}

TEST_F(Replicas, RebuildThatFallsFurtherBehindIsReplaced) {
  start_cluster(4);
  watch_arena();
  simulation.run_for(1s);
  const auto& [slow_id, slow] = *std::ranges::find_if(
      simulators, [](const auto& entry) { return entry.second->replicas.empty(); });
  slow->is_silent = true;
  const NodeId restarted_id = get_replica_node_id(0);
  get_machine(restarted_id).kill_process();
  wait_until([&] { return has_replica_on(slow_id); });
  start_node(restarted_id);
  // A long load alone, without a growing lag, is no reason for a replacement.
  simulation.run_for(12s);
  slow->is_silent = false;
  slow->is_slow = true;
  simulation.run_for(5s);
  EXPECT_TRUE(has_replica_on(slow_id));

  expect_full_tick_rate(20s);
  EXPECT_FALSE(has_replica_on(slow_id));
  EXPECT_TRUE(has_replica_on(restarted_id));
}

class LaggingReplica : public Replicas {
 protected:
  /// Leaves the replica on kFirstSimulatorId 15 s behind, without a spare simulator.
  void SetUp() override {
    Replicas::SetUp();
    options.checkpoint_interval_ticks = 60;
    start_cluster();
    watch_arena();
    simulation.run_for(1s);
    simulators.at(kFirstSimulatorId)->is_slow = true;
    expect_full_tick_rate(30s);
    ASSERT_LE(get_slow_replica_id(), 3);
  }

  uint32_t get_slow_replica_id() {
    return simulators.at(kFirstSimulatorId)->replicas.at(arena_id).replica_id;
  }

  void expect_rebuild_from_checkpoint() {
    simulation.run_for(1500ms);
    ASSERT_GT(get_slow_replica_id(), 3);
    EXPECT_GT(simulators.at(kFirstSimulatorId)->replicas.at(arena_id).base_tick, 1700);
  }

  static constexpr NodeId kSecondSimulatorId{kFirstSimulatorId.value + 1};
};

TEST_F(LaggingReplica, SkipsToTheCheckpointOnceAnotherIsLost) {
  get_machine(kSecondSimulatorId).kill_process();
  expect_rebuild_from_checkpoint();
}

TEST_F(LaggingReplica, SkipsToTheCheckpointOnceTheOthersDiffer) {
  corrupt_replica(kSecondSimulatorId);
  expect_rebuild_from_checkpoint();
}

TEST_F(Replicas, ArenaIsRebuiltFromItsCheckpointAfterAllSimulatorsRestart) {
  options.checkpoint_interval_ticks = 60;
  start_cluster();
  watch_arena();
  submit_commands(open_session({}), 1, 90);
  for (const auto& [node_id, simulator] : simulators) {
    get_machine(node_id).kill_process();
  }
  wait_until([&] { return get_status().state() == pb::ARENA_STATE_OVERLOADED; });
  const pb::ArenaDescription held = inspect_arena();
  EXPECT_EQ(held.committed_tick(), held.verified_tick() + 8);

  for (const auto& [node_id, simulator] : simulators) {
    start_node(node_id);
  }
  wait_until([&] { return get_status().state() == pb::ARENA_STATE_LIVE; });
  EXPECT_GT(held.checkpoint_tick(), 0);
  EXPECT_EQ(simulators.at(kFirstSimulatorId)->replicas.at(arena_id).base_tick,
            held.checkpoint_tick());
  EXPECT_THAT(export_commands(), SizeIs(90));
}

TEST_F(Replicas, RebuildOfAHotArenaReplaysUnderHalfASecondOfComputation) {
  start_cluster();
  for (const auto& [node_id, simulator] : simulators) {
    simulator->tick_cost = 5ms;
  }
  watch_arena();
  for (int restart_count = 0; restart_count < 4; ++restart_count) {
    simulation.run_for(1700ms);
    get_machine(kFirstSimulatorId).kill_process();
    start_node(kFirstSimulatorId);
    const auto& replicas = simulators.at(kFirstSimulatorId)->replicas;
    wait_until([&] { return replicas.contains(arena_id) && replicas.at(arena_id).base_tick; });
    EXPECT_LT(replicas.at(arena_id).verified_tick - *replicas.at(arena_id).base_tick, 100);
  }
  EXPECT_THAT(inspect_arena().fences(), SizeIs(0));
}

TEST_F(Replicas, StoredCheckpointOfASlowArenaLeavesUnderThreeSecondsOfComputation) {
  constexpr Duration kTickCost = 25ms;
  start_cluster();
  for (const auto& [node_id, simulator] : simulators) {
    simulator->tick_cost = kTickCost;
  }
  watch_arena();
  for (int step = 0; step < 100; ++step) {
    simulation.run_for(100ms);
    const pb::ArenaDescription arena = inspect_arena();
    ASSERT_LT(arena.committed_tick() - arena.checkpoint_tick(), 3s / kTickCost);
  }
}

TEST_F(Replicas, DivergedReplicaIsFencedAtItsFirstDifferingTickAndRebuilt) {
  start_cluster();
  watch_arena();
  const uint64_t tick = corrupt_replica(kFirstSimulatorId);
  expect_full_tick_rate(2s);
  const pb::ArenaDescription arena = inspect_arena();
  ASSERT_THAT(arena.fences(), SizeIs(1));
  EXPECT_EQ(arena.fences(0).node_id(), kFirstSimulatorId.value);
  EXPECT_EQ(arena.fences(0).tick(), tick);
  EXPECT_THAT(simulators.at(kFirstSimulatorId)->fences, SizeIs(1));
  EXPECT_EQ(get_status().replicas(2).replica_id(), 4);

  // The successor counts: it forms the majority with one other replica.
  get_machine(get_replica_node_id(0)).kill_process();
  expect_full_tick_rate(2s);
  EXPECT_THAT(export_commands(), IsEmpty());
}

TEST_F(Replicas, OneAgainstOneWaitsForAFreshReplayWhicheverSideIsWrong) {
  start_cluster(2);
  watch_arena();
  for (const int index : {0, 1}) {
    corrupt_replica(get_replica_node_id(index));
    simulation.run_for(3s);
    expect_full_tick_rate(1s);
    EXPECT_TRUE(inspect_arena().fences().rbegin()->is_tie());
    EXPECT_THAT(export_commands(), IsEmpty());
  }
}

TEST_F(Replicas, ThreeDifferentHashesAreResolvedByReplays) {
  start_cluster();
  watch_arena();
  corrupt_replica(get_replica_node_id(0), 1);
  corrupt_replica(get_replica_node_id(1), 2);
  corrupt_replica(get_replica_node_id(2), 3);
  simulation.run_for(5s);
  expect_full_tick_rate(1s);
  EXPECT_THAT(export_commands(), IsEmpty());
}

TEST_F(Replicas, FaultySimulatorIsQuarantinedUnlessTheArenaWouldStop) {
  start_cluster();
  FakeSimulator& simulator = *simulators.at(kFirstSimulatorId);
  simulator.is_faulty = true;
  open_session({});
  simulation.run_for(10s);
  EXPECT_THAT(inspect_arena().fences(), SizeIs(3));
  EXPECT_THAT(simulator.replicas, IsEmpty());

  simulator.is_faulty = false;
  get_machine(kFirstSimulatorId.next()).kill_process();
  simulation.run_for(2s);
  expect_full_tick_rate(1s);
}

/// The arena has run for 10 s, and has no stored checkpoint yet.
class RecentBaseState : public Replicas {
 protected:
  RecentBaseState() {
    start_cluster();
    watch_arena();
    simulation.run_for(10s);
  }

  /// Returns the simulator's new replica once it has been assigned.
  const FakeSimulator::Replica& restart_simulator(NodeId node_id) {
    get_machine(node_id).kill_process();
    start_node(node_id);
    FakeSimulator& simulator = *simulators.at(node_id);
    simulator.requests_recent_states = true;
    wait_until([&] { return simulator.replicas.contains(arena_id); });
    return simulator.replicas.at(arena_id);
  }
};

TEST_F(RecentBaseState, NewReplicaReplaysNoTickFromBeforeItsAssignment) {
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    const FakeSimulator::Replica& replica = restart_simulator(kFirstSimulatorId);
    const uint64_t assigned_tick = replica.committed_tick;
    wait_until([&] { return replica.base_tick.has_value(); });
    EXPECT_GE(replica.base_tick, assigned_tick);
    EXPECT_LE(replica.committed_tick, assigned_tick + 10);
    expect_full_tick_rate(3s);
  }
  EXPECT_EQ(inspect_arena().checkpoint_tick(), 0);
  EXPECT_THAT(inspect_arena().fences(), IsEmpty());
}

TEST_F(RecentBaseState, SuccessorOfAFencedReplicaReplaysTheDisputedTick) {
  FakeSimulator& simulator = *simulators.at(kFirstSimulatorId);
  simulator.requests_recent_states = true;
  const uint32_t replica_id = simulator.replicas.at(arena_id).replica_id;
  corrupt_replica(kFirstSimulatorId);
  simulation.run_for(1s);
  EXPECT_NE(simulator.replicas.at(arena_id).replica_id, replica_id);
  EXPECT_EQ(simulator.replicas.at(arena_id).base_tick, 0);
}

TEST_F(RecentBaseState, OlderStateIsServedIfTheRoundFails) {
  simulators.at(kFirstSimulatorId.next())->has_wrong_digests = true;
  const FakeSimulator::Replica& replica = restart_simulator(kFirstSimulatorId);
  const uint64_t assigned_tick = replica.committed_tick;
  wait_until([&] { return replica.base_tick.has_value(); });
  EXPECT_EQ(replica.base_tick, 0);
  EXPECT_NEAR(replica.committed_tick, assigned_tick + 2 * kTicksPerSecond, 5);
}

TEST_F(RecentBaseState, ArenaThatNeedsTheNewReplicaDoesNotWaitForARound) {
  simulators.at(kFirstSimulatorId.next())->is_silent = true;
  const FakeSimulator::Replica& replica = restart_simulator(kFirstSimulatorId);
  simulation.run_for(200ms);
  EXPECT_EQ(replica.base_tick, 0);
  expect_full_tick_rate(1s);
}

TEST_F(Replicas, ReplicaWithADifferentCheckpointDigestIsFenced) {
  options.checkpoint_interval_ticks = 60;
  start_cluster();
  simulators.at(kFirstSimulatorId)->has_wrong_digests = true;
  watch_arena();
  simulation.run_for(2s);
  const pb::ArenaDescription arena = inspect_arena();
  EXPECT_GT(arena.checkpoint_tick(), 0);
  EXPECT_EQ(arena.fences().at(0).node_id(), kFirstSimulatorId.value);
}

TEST_F(Replicas, UploadThatPrecedesItsHashReportsIsLogged) {
  options.checkpoint_interval_ticks = 60;
  start_cluster();
  for (const auto& [node_id, simulator] : simulators) {
    simulator->delays_checkpoint_hashes = true;
  }
  watch_arena();
  simulation.run_for(6s);
  EXPECT_GT(inspect_arena().checkpoint_tick(), 0);
  EXPECT_FALSE(branches.contains("sequencer.checkpoint_retry"));
}

TEST_F(Replicas, UploadThatLacksTheVerifiedDigestIsNotLogged) {
  options.checkpoint_interval_ticks = 60;
  start_cluster();
  for (const auto& [node_id, simulator] : simulators) {
    simulator->has_wrong_uploads = true;
  }
  watch_arena();
  simulation.run_for(6s);
  EXPECT_TRUE(branches.contains("sequencer.checkpoint_upload_invalid"));
  EXPECT_EQ(inspect_arena().checkpoint_tick(), 0);
}

class FatalCommand : public Replicas {
 protected:
  /// With `restarts_all`, the other simulators exit at the same moment as one that crashed.
  void restart_crashed_simulators(bool restarts_all = false) {
    const auto count = std::ranges::count_if(
        simulators, [](const auto& entry) { return entry.second->has_crashed; });
    crash_count += count;
    for (auto& [node_id, simulator] : simulators) {
      if (simulator->has_crashed || (restarts_all && count != 0)) {
        get_machine(node_id).kill_process();
        start_node(node_id);
      }
      simulator->fatal_payload = node_id == unaffected_node_id ? Bytes() : fatal_payload;
    }
  }

  void crash_replicas_until_suspension() {
    wait_until(
        [&] {
          restart_crashed_simulators();
          return std::ranges::any_of(get_gateway().statuses, [&](const pb::WatchedArena& status) {
            return status.arena_id() == arena_id.value &&
                   status.state() == pb::ARENA_STATE_SUSPENDED;
          });
        },
        60s);
  }

  /// Kills all simulators during `run_count` isolated runs. Returns true if an arena is suspended.
  bool interrupt_isolated_runs(int64_t run_count) {
    restart_crashed_simulators();
    get_gateway().submit_command(open_session({}), 1, "fatal");
    for (int step = 0; step < 300 && crash_count < run_count; ++step) {
      simulation.run_for(1s);
      if (branches.contains("sequencer.suspension")) {
        return true;
      }
      restart_crashed_simulators(/*restarts_all=*/true);
    }
    EXPECT_GE(crash_count, run_count);
    return false;
  }

  Bytes fatal_payload = "fatal";
  /// This simulator completes the tick that has `fatal_payload`.
  std::optional<NodeId> unaffected_node_id;
  int64_t crash_count = 0;
};

TEST_F(FatalCommand, SuspensionKeepsAScheduledCommandInTheHistoryAtItsTick) {
  start_cluster();
  watch_arena();
  const auto& handle = open_session({});
  simulation.run_for(1s);
  const uint64_t target_tick = inspect_arena().committed_tick() + 118;
  get_gateway().submit_command(handle, 1, "fatal");
  get_gateway().submit_command(handle, 2, "scheduled", target_tick);
  crash_replicas_until_suspension();

  ASSERT_EQ(handle.outcomes.at(2).tick(), target_tick);
  EXPECT_EQ(export_commands(), get_acknowledged_commands(handle));
  EXPECT_EQ(inspect_arena().committed_tick(), target_tick);
}

TEST_F(FatalCommand, ArenaThatCrashesItsReplicasIsSuspendedAndOthersContinue) {
  start_cluster();
  const ArenaId healthy_arena_id = arena_id;
  open_session({});
  arena_id = {create_arena("fatal").arena().arena_id()};
  watch_arena();
  get_gateway().submit_command(open_session({}), 1, "fatal");
  crash_replicas_until_suspension();

  const auto& handle = open_session({.epoch = 2, .first_unresolved_sequence = 1});
  EXPECT_THAT(get_resolved_commands(handle), SizeIs(1));
  submit_commands(handle, 2, 2);
  EXPECT_EQ(ErrorCode(handle.outcomes.at(2).error_code()), ErrorCode::kSuspended);
  const std::vector<ExportedCommand> commands = export_commands();
  ASSERT_THAT(commands, SizeIs(1));

  // A fork replays to a verified tick, so it never runs the fatal command.
  const uint64_t verified_tick = inspect_arena().verified_tick();
  EXPECT_LT(verified_tick, commands[0].tick);
  pb::ArenaRequest request;
  request.mutable_export_history()->set_arena_id(arena_id.value);
  request.mutable_export_history()->set_first_tick(verified_tick + 1);
  request.mutable_export_history()->set_is_from_checkpoint(true);
  pb::HistoryPage page;
  ASSERT_TRUE(page.ParseFromString(call_leader(request).history()));
  EXPECT_FALSE(page.scene().empty() && page.checkpoint().empty());
  EXPECT_EQ(page.first_tick() + page.state_hashes_size(), verified_tick + 1);

  arena_id = healthy_arena_id;
  simulation.run_for(2s);
  expect_full_tick_rate(1s);
}

TEST_F(FatalCommand, RestartsOfAllSimulatorsSuspendNoArena) {
  start_cluster();
  watch_arena();
  get_gateway().submit_command(open_session({}), 1, "fatal");
  wait_until(
      [&] {
        restart_crashed_simulators(/*restarts_all=*/true);
        return crash_count >= 12 || branches.contains("sequencer.suspension");
      },
      60s);
  EXPECT_FALSE(branches.contains("sequencer.suspension"));
}

TEST_F(FatalCommand, RestartsAfterOneSimulatorRanTheSuspectTicksSuspendNoArena) {
  unaffected_node_id = kFirstSimulatorId;
  start_cluster();
  watch_arena();
  EXPECT_FALSE(interrupt_isolated_runs(60));
}

TEST_F(FatalCommand, RestartsBeforeASecondSimulatorConnectsSuspendNoArena) {
  start_cluster();
  watch_arena();
  ASSERT_FALSE(interrupt_isolated_runs(6));
  const std::array slow_node_ids{kFirstSimulatorId.next(), kFirstSimulatorId.next().next()};
  for (const NodeId node_id : slow_node_ids) {
    get_machine(node_id).kill_process();
  }
  for (int restart_count = 0; restart_count < 20; ++restart_count) {
    simulators.at(kFirstSimulatorId)->fatal_payload = fatal_payload;
    simulation.run_for(1s);
    get_machine(kFirstSimulatorId).kill_process();
    start_node(kFirstSimulatorId);
  }
  EXPECT_FALSE(branches.contains("sequencer.suspension"));
  for (const NodeId node_id : slow_node_ids) {
    start_node(node_id);
  }
  watch_arena();
}

/// A known issue: to the leader, these exits look like those of three arenas that crash.
TEST_F(FatalCommand, ManyRestartsBeforeAnySimulatorRanTheSuspectTicksSuspendNoArena) {
  start_cluster();
  watch_arena();
  const bool is_suspended = interrupt_isolated_runs(30);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_suspended), "is_suspended");
}

TEST_F(FatalCommand, ArenaThatCrashesAllSimulatorsButOneIsSuspended) {
  unaffected_node_id = kFirstSimulatorId;
  start_cluster();
  watch_arena();
  get_gateway().submit_command(open_session({}), 1, "fatal");
  crash_replicas_until_suspension();
  EXPECT_EQ(inspect_arena().state(), pb::ARENA_STATE_SUSPENDED);
}

TEST_F(FatalCommand, SuspensionEndsWithTheCrashesAndAcknowledgedCommandsAreApplied) {
  start_cluster();
  watch_arena();
  const auto& handle = open_session({});
  simulation.run_for(1s);
  const uint64_t target_tick = inspect_arena().committed_tick() + 118;
  get_gateway().submit_command(handle, 1, "fatal");
  get_gateway().submit_command(handle, 2, "scheduled", target_tick);
  crash_replicas_until_suspension();
  fatal_payload.clear();
  restart_crashed_simulators();

  wait_until([&] { return get_status().state() == pb::ARENA_STATE_LIVE; }, 10s);
  expect_full_tick_rate(1s);
  EXPECT_GT(inspect_arena().verified_tick(), target_tick);
  EXPECT_EQ(inspect_arena().suspension_reason(), "");
  EXPECT_THAT(inspect_arena().replicas(), SizeIs(3));
  EXPECT_EQ(export_commands(), get_acknowledged_commands(handle));

  const auto& next_handle = open_session({.epoch = 2, .first_unresolved_sequence = 3});
  get_gateway().submit_command(next_handle, 3, "late", inspect_arena().committed_tick() - 1);
  wait_until([&] { return next_handle.outcomes.contains(3); });
  EXPECT_EQ(ErrorCode(next_handle.outcomes.at(3).error_code()), ErrorCode::kTickClosed);
}

TEST_F(FatalCommand, TrialsOfASuspendedArenaCrashOneSimulatorAtGrowingIntervals) {
  start_cluster();
  watch_arena();
  get_gateway().submit_command(open_session({}), 1, "fatal");
  crash_replicas_until_suspension();
  crash_count = 0;
  EXPECT_FALSE(simulation.run_until(
      [&] {
        restart_crashed_simulators();
        return get_status().state() != pb::ARENA_STATE_SUSPENDED;
      },
      70s));
  EXPECT_EQ(crash_count, 4);  // After 4, 8, 16 and 32 s.
}

class TrialDelay : public FatalCommand {
 protected:
  /// Returns 4 s before a trial that will succeed.
  void approach_third_trial() {
    start_cluster();
    watch_arena();
    get_gateway().submit_command(open_session({}), 1, "fatal");
    crash_replicas_until_suspension();
    crash_count = 0;
    wait_until(
        [&] {
          restart_crashed_simulators();
          return crash_count == 2;
        },
        20s);
    fatal_payload.clear();
    restart_crashed_simulators();

    // The third trial is due after 16 s.
    simulation.run_for(12s);
  }
};

TEST_F(TrialDelay, LeaderChangeDoesNotRestartTheTrialDelay) {
  approach_third_trial();
  get_machine(wait_for_leader()).kill_process();
  simulation.run_for(2s);
  EXPECT_EQ(inspect_arena().state(), pb::ARENA_STATE_SUSPENDED);
  simulation.run_for(8s);
  EXPECT_NE(inspect_arena().state(), pb::ARENA_STATE_SUSPENDED);
}

TEST_F(TrialDelay, RestartOfAllMembersDoesNotRestartTheTrialDelay) {
  approach_third_trial();
  for (const NodeId node_id : kSequencerIds) {
    get_machine(node_id).kill_process();
    start_node(node_id);
  }
  simulation.run_for(10s);
  const bool is_suspended = inspect_arena().state() == pb::ARENA_STATE_SUSPENDED;
  EXPECT_FALSE(is_suspended);
  simulation.run_for(10s);
  EXPECT_NE(inspect_arena().state(), pb::ARENA_STATE_SUSPENDED);
}

TEST_F(FatalCommand, SuspendedArenaResumesWhileAdmissionIsClosed) {
  struct LoadInjector : ClusterObserver {
    void add_load(pb::NodeReport& report) override {
      report.mutable_load()->set_main_loop_utilization(0.9F);
    }
  };
  start_cluster();
  watch_arena();
  const NodeId leader_id = wait_for_leader();
  clusters.at(leader_id)->add_observer(get_machine(leader_id).emplace<LoadInjector>());
  get_gateway().submit_command(open_session({}), 1, "fatal");
  crash_replicas_until_suspension();
  fatal_payload.clear();
  restart_crashed_simulators();
  EXPECT_TRUE(
      simulation.run_until([&] { return get_status().state() == pb::ARENA_STATE_LIVE; }, 6s));
}

TEST_F(FatalCommand, TrialDelayIsResetOnlyByTenSecondsOfVerifiedTicks) {
  start_cluster();
  watch_arena();
  uint32_t sequence = 0;
  for (const auto& [live_duration, expected_delay] :
       {std::pair{1s, 4s}, std::pair{2s, 8s}, std::pair{11s, 4s}}) {
    simulation.run_for(live_duration);
    fatal_payload = fmt::format("fatal {}", ++sequence);
    restart_crashed_simulators();
    get_gateway().submit_command(
        open_session({.epoch = sequence, .first_unresolved_sequence = sequence}), sequence,
        fatal_payload);
    get_gateway().statuses.clear();
    crash_replicas_until_suspension();
    const Instant suspended_at = simulation.get_time();
    fatal_payload.clear();
    restart_crashed_simulators();
    wait_until([&] { return get_status().state() == pb::ARENA_STATE_LIVE; }, 30s);
    EXPECT_NEAR((simulation.get_time() - suspended_at) / 1ms, expected_delay / 1ms, 1000);
  }
}

TEST_F(FatalCommand, TwoArenasThatCrashTheirReplicasAreBothSuspended) {
  start_cluster();
  const ArenaId first_arena_id = arena_id;
  watch_arena();
  const auto& first_handle = open_session({});
  arena_id = {create_arena("second").arena().arena_id()};
  watch_arena();
  get_gateway().submit_command(open_session({}), 1, "fatal");
  get_gateway().submit_command(first_handle, 1, "fatal");
  crash_replicas_until_suspension();
  arena_id = first_arena_id;
  crash_replicas_until_suspension();
  EXPECT_EQ(inspect_arena().state(), pb::ARENA_STATE_SUSPENDED);
}

/// An arena that has grown to 5,000 bodies, beside a small one.
class LargeArena : public Replicas {
 protected:
  void SetUp() override {
    start_cluster();
    small_id_ = arena_id;
    open_session({});
    arena_id = {create_arena("large").arena().arena_id()};
    report_body_counts();
    watch_arena();
  }

  void report_body_counts() {
    for (const auto& [node_id, simulator] : simulators) {
      simulator->body_counts = {{arena_id, 5'000}};
    }
  }

  void restart_simulator(NodeId node_id) {
    get_machine(node_id).kill_process();
    start_node(node_id);
    report_body_counts();
  }

  void restart_simulators() {
    for (const NodeId node_id : simulators | std::views::keys) {
      restart_simulator(node_id);
    }
  }

  /// Restarts all simulators `count` times, and lets the arenas run for `interval` after each.
  void interrupt_arenas(int count, Duration interval) {
    for (int index = 0; index < count; ++index) {
      restart_simulators();
      simulation.run_for(interval);
    }
  }

  ArenaId small_id_;
};

TEST_F(LargeArena, IsSuspendedAfterSixInterruptionsAndResumes) {
  interrupt_arenas(5, 2s);
  EXPECT_FALSE(branches.contains("sequencer.suspension"));
  interrupt_arenas(1, 2s);
  EXPECT_EQ(inspect_arena().state(), pb::ARENA_STATE_SUSPENDED);
  EXPECT_THAT(inspect_arena().suspension_reason(), testing::HasSubstr("memory of its 5000 bodies"));
  simulation.run_for(15s);
  branches.clear();
  interrupt_arenas(1, 2s);
  EXPECT_FALSE(branches.contains("sequencer.suspension"));
  expect_full_tick_rate(1s);
}

TEST_F(LargeArena, IsSuspendedAfterSixInterruptionsUnderChangingLeaders) {
  for (int index = 0; index < 6; ++index) {
    EXPECT_FALSE(branches.contains("sequencer.suspension"));
    interrupt_arenas(1, 1s);
    const NodeId leader_id = wait_for_leader();
    simulation.get_network().set_isolated(get_machine(leader_id).get_host(), true);
    simulation.run_for(1s);
    simulation.get_network().set_isolated(get_machine(leader_id).get_host(), false);
    simulation.run_for(1s);
  }
  EXPECT_TRUE(branches.contains("sequencer.memory_suspension"));
}

TEST_F(LargeArena, IsNotSuspendedByInterruptionsThatAreTenSecondsApart) {
  interrupt_arenas(8, 12s);
  EXPECT_FALSE(branches.contains("sequencer.suspension"));
}

TEST_F(LargeArena, IsNotSuspendedByExitsThatLeaveTwoReplicas) {
  for (int index = 0; index < 20; ++index) {
    restart_simulator(kFirstSimulatorId);
    simulation.run_for(2s);
  }
  EXPECT_FALSE(branches.contains("sequencer.suspension"));
}

TEST_F(LargeArena, ThatExceedsTheMemoryLetsTheSmallArenaRun) {
  int exit_count = 0;
  const ArenaId large_id = arena_id;
  const auto run_with_memory_limit = [&](int second_count) {
    for (int index = 0; index < second_count; ++index) {
      simulation.run_for(1s);
      for (const auto& [node_id, simulator] : simulators) {
        if (simulator->replicas.contains(large_id)) {
          restart_simulator(node_id);
          ++exit_count;
        }
      }
    }
  };
  const auto get_small_arena_tick = [&] {
    arena_id = small_id_;
    const uint64_t tick = inspect_arena().verified_tick();
    arena_id = large_id;
    return tick;
  };
  const uint64_t first_tick = get_small_arena_tick();
  run_with_memory_limit(120);
  // Six interruptions, and one after each of at most five trials.
  EXPECT_LE(exit_count, 3 * (6 + 5));
  EXPECT_GT(get_small_arena_tick() - first_tick, 110 * kTicksPerSecond);
}

TEST(Suspension, ScheduledCommandDoesNotKeepAPermanentlySuspendedArenaResident) {
  pb::ArenaRecord arena;
  arena.add_scheduled_ticks()->set_tick(1);
  EXPECT_TRUE(runs_without_clients(arena));
  arena.set_is_suspended(true);
  arena.set_suspension_reason("its scene does not load");
  EXPECT_FALSE(runs_without_clients(arena));
}

}  // namespace
}  // namespace tickarena
