#include "roles/simulator/simulator.hpp"

#include <gmock/gmock.h>

#include "base/coverage.hpp"
#include "fake_peers.hpp"
#include "roles/simulator/frame_publisher.hpp"
#include "roles/simulator/rover_sensor.hpp"
#include "support/simulation.hpp"

namespace tickarena {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr ArenaId kArenaId = make_arena_id(kTestPartitionId, 1);
constexpr std::string_view kScene = R"({"kind": "field", "bodies": 60, "rovers": 6})";

std::vector<Tick> make_ticks(uint64_t first_tick, uint64_t last_tick) {
  std::vector<Tick> ticks;
  for (uint64_t tick = first_tick; tick <= last_tick; ++tick) {
    ticks.push_back({tick});
  }
  return ticks;
}

class SimulatorRole : public testing::Test {
 protected:
  SimulatorRole() {
    add_arena(kArenaId, kScene);
    start_simulator({.enable_fault_injection = true});
    SimulatedMachine& machine = simulation_.add_machine("router");
    router_ = &machine.emplace<FakeRouter>(start_peer(machine, NodeId{20}));
    start_leader();
  }

  void add_arena(ArenaId arena_id, std::string_view scene) {
    logs_.erase(arena_id);
    logs_.emplace(arena_id, ArenaLog{.arena = RecordedArena(scene, arena_id.value)});
  }

  void start_simulator(SimulatorOptions options) {
    Environment& environment = simulator_machine_.start_process();
    auto& network = simulator_machine_.emplace<PeerNetwork>(environment, kSimulatorNodeId, "test");
    ASSERT_TRUE(network.listen("simulator:1"));
    auto& cluster = simulator_machine_.emplace<ClusterClient>(
        environment, network, pb::NodeDescription(), std::vector<ControllerAddress>());
    simulator_ = &simulator_machine_.emplace<Simulator>(environment, network, cluster, options);
  }

  PeerNetwork& start_peer(SimulatedMachine& machine, NodeId node_id) {
    peer_environment_ = &machine.start_process();
    auto& network = machine.emplace<PeerNetwork>(*peer_environment_, node_id, "test");
    network.connect(kSimulatorNodeId, "simulator:1");
    EXPECT_TRUE(simulation_.run_until([&] { return network.is_connected(kSimulatorNodeId); }, 5s));
    return network;
  }

  /// Starts the leader of the next term on a new machine.
  void start_leader() {
    term_ = term_.next();
    leader_machine_ = &simulation_.add_machine(fmt::format("leader{}", term_));
    PeerNetwork& network = start_peer(*leader_machine_, {static_cast<uint32_t>(term_.value)});
    leader_ = &leader_machine_->emplace<FakeLeader>(network, term_, logs_);
  }

  /// Commits ticks without pushing them.
  void commit_ticks(int tick_count) {
    for (auto& [arena_id, log] : logs_) {
      for (int index = 0; index < tick_count; ++index) {
        log.arena.run_tick(command_count_max_);
      }
    }
  }

  void run_ticks(int tick_count, bool requests_checkpoint = false) {
    for (int index = 0; index < tick_count; ++index) {
      commit_ticks(1);
      leader_->push_ticks(peer_environment_->get_time(), requests_checkpoint);
      simulation_.run_for(kTickPeriod);
    }
  }

  void assign_replicas() {
    leader_->send_assignments();
    simulation_.run_for(10ms);
  }

  void replace_replica(const std::vector<pb::ReplicaFence>& fences = {}) {
    get_log().replica_id = get_log().replica_id.next();
    leader_->reported_ticks.clear();
    leader_->differing_ticks.clear();
    leader_->served_base_ticks.clear();
    leader_->send_assignments(fences);
  }

  /// Fences the replica at its first differing tick, and returns the diagnosis.
  std::string fence_replica() {
    pb::ReplicaFence fence;
    fence.set_arena_id(kArenaId.value);
    fence.set_replica_id(get_log().replica_id.value);
    fence.set_tick(leader_->differing_ticks.at(kArenaId).value);
    replace_replica({fence});
    EXPECT_TRUE(simulation_.run_until([&] { return !leader_->divergence_reports.empty(); }, 2min));
    EXPECT_EQ(leader_->divergence_reports.at(0).tick(), fence.tick());
    return leader_->divergence_reports.at(0).description();
  }

  void expect_all_verified() {
    simulation_.run_for(300ms);
    for (const auto& [arena_id, log] : logs_) {
      EXPECT_EQ(log.verified_tick.value, log.arena.get_tick().value) << arena_id.value;
    }
    EXPECT_THAT(leader_->differing_ticks, IsEmpty());
  }

  /// Checks the router's frames against the recording, and returns their ticks.
  std::vector<Tick> take_frame_ticks() {
    std::vector<Tick> ticks;
    for (const pb::ReplicaFrame& frame : router_->received.frames()) {
      ticks.push_back(view::parse_frame_header(frame.frame()).value().tick);
      EXPECT_TRUE(frame.frame() == get_log().arena.get_record(ticks.back()).frame);
      if (ticks.back().value > 1) {
        const Bytes& previous_frame = get_log().arena.get_record({ticks.back().value - 1}).frame;
        EXPECT_EQ(frame.previous_state_hash(),
                  view::parse_frame_header(previous_frame).value().state_hash);
      }
    }
    router_->received.clear_frames();
    return ticks;
  }

  ArenaLog& get_log() { return logs_.at(kArenaId); }

  ArenaLogs logs_;
  Simulation simulation_;
  SimulatedMachine& simulator_machine_ = simulation_.add_machine("simulator");
  SimulatedMachine* leader_machine_ = nullptr;
  /// Of the newest leader.
  Environment* peer_environment_ = nullptr;
  Simulator* simulator_ = nullptr;
  FakeLeader* leader_ = nullptr;
  FakeRouter* router_ = nullptr;
  Term term_;
  uint32_t command_count_max_ = 3;
};

TEST_F(SimulatorRole, SensorsReadEveryTickOfTheirSubscriptionAndChangeNoHash) {
  assign_replicas();
  run_ticks(100);
  const world::World& world = get_log().arena.get_producer().get_world();
  ASSERT_GT(world.get_ownership().rovers.get_size(), 0);
  const ParticipantId participant_id = world.get_ownership().rovers.get_entries().front().key;
  router_->subscribe(kArenaId, ReplicaId{1}, Tick{101});
  router_->set_sensor(kArenaId, ReplicaId{1}, participant_id, protocol::kSensorRangeMax);
  simulation_.run_for(10ms);
  std::vector<Bytes> expected_payloads;
  for (int index = 0; index < 40; ++index) {
    run_ticks(1);
    expected_payloads.push_back(protocol::encode_rover_state(
        measure_rover(world, participant_id, {protocol::kSensorRangeMax, {0}})));
  }
  expect_all_verified();
  // A new subscription gets the retained frames without readings, and has no sensors.
  router_->subscribe(kArenaId, ReplicaId{1}, Tick{101});
  simulation_.run_for(10ms);
  run_ticks(5);
  router_->set_sensor(kArenaId, ReplicaId{1}, participant_id, -1);
  run_ticks(5);
  std::vector<Bytes> payloads;
  for (const pb::ReplicaFrame& frame : router_->received.frames()) {
    for (const pb::ReplicaReading& reading : frame.readings()) {
      payloads.push_back(reading.payload());
    }
  }
  EXPECT_EQ(payloads, expected_payloads);
  EXPECT_GE(take_frame_ticks().size(), 80);
}

TEST_F(SimulatorRole, PublishesFramesAndHashesOfEveryTick) {
  assign_replicas();
  router_->subscribe(kArenaId, ReplicaId{1}, Tick{3});
  run_ticks(40);
  expect_all_verified();
  EXPECT_EQ(leader_->reported_ticks[kArenaId], make_ticks(1, 40));
  EXPECT_TRUE(router_->received.frames(30).has_closed_at_ns());
  EXPECT_EQ(take_frame_ticks(), make_ticks(3, 40));

  router_->unsubscribe(kArenaId, ReplicaId{1});
  simulation_.run_for(10ms);
  run_ticks(5);
  EXPECT_THAT(take_frame_ticks(), IsEmpty());
}

TEST_F(SimulatorRole, HostsManyArenas) {
  for (uint64_t serial_number = 2; serial_number <= 300; ++serial_number) {
    add_arena(make_arena_id(kTestPartitionId, serial_number), R"({"bodies": 3, "rovers": 6})");
  }
  assign_replicas();
  run_ticks(20);
  expect_all_verified();
}

class DeferredReports : public SimulatorRole {
 protected:
  DeferredReports() {
    for (uint64_t serial_number = 2;
         serial_number <= SimulatorOptions().deferred_report_replica_count; ++serial_number) {
      add_arena(make_arena_id(kTestPartitionId, serial_number), R"({"bodies": 3, "rovers": 6})");
    }
    assign_replicas();
    simulation_.run_for(100ms);
  }
};

TEST_F(DeferredReports, CoverThreeTicksAndFollowTheLastTickOfAHeldArena) {
  router_->subscribe(kArenaId, ReplicaId{1}, Tick{1});
  for (const uint64_t last_reported_tick : {1, 1, 3, 3, 3, 6, 6, 6}) {
    run_ticks(1);
    EXPECT_EQ(leader_->reported_ticks[kArenaId], make_ticks(1, last_reported_tick));
  }
  EXPECT_EQ(take_frame_ticks(), make_ticks(1, 8));
  expect_all_verified();
  run_ticks(2);
  expect_all_verified();
  EXPECT_EQ(leader_->reported_ticks[kArenaId], make_ticks(1, 10));
}

TEST_F(DeferredReports, CheckpointTickIsReportedAtOnce) {
  run_ticks(4);
  run_ticks(1, /*requests_checkpoint=*/true);
  EXPECT_EQ(leader_->reported_ticks[kArenaId], make_ticks(1, 5));
}

TEST_F(DeferredReports, NewLeaderGetsEachUnreportedTickOnce) {
  run_ticks(5);
  leader_machine_->cut_power();
  start_leader();
  assign_replicas();
  run_ticks(3);
  expect_all_verified();
  EXPECT_EQ(leader_->reported_ticks[kArenaId], make_ticks(4, 8));
}

TEST_F(SimulatorRole, LightArenaPublishesEveryTickWhileAHeavyOneIsStuck) {
  constexpr ArenaId kHeavyArenaId = make_arena_id(kTestPartitionId, 2);
  command_count_max_ = 0;
  add_arena(kHeavyArenaId, R"({"kind": "pile", "bodies": 4000})");
  simulator_machine_.set_heavy_task_delay(200ms);
  assign_replicas();
  router_->subscribe(kArenaId, ReplicaId{1}, Tick{1});
  simulation_.run_for(100ms);
  for (uint64_t tick = 1; tick <= 3; ++tick) {
    run_ticks(1);
    EXPECT_EQ(take_frame_ticks(), make_ticks(tick, tick));
  }
  EXPECT_THAT(leader_->reported_ticks[kHeavyArenaId], IsEmpty());
  simulation_.run_for(1s);
  expect_all_verified();
}

TEST_F(SimulatorRole, ReportsCongestionForItsOwnQueueButNotForLateTicks) {
  assign_replicas();
  for (int index = 0; index < 60; ++index) {
    for (int tick_index = 0; tick_index < 3; ++tick_index) {
      commit_ticks(1);
      leader_->push_ticks(peer_environment_->get_time() - index * 5ms, false);
    }
    simulation_.run_for(3 * kTickPeriod);
  }
  ASSERT_TRUE(leader_->load.has_node_load());
  EXPECT_EQ(leader_->load.congestion_duration_ms(), 0);

  simulator_machine_.set_compute_delay(40ms);
  run_ticks(120);
  EXPECT_GE(leader_->load.congestion_duration_ms(), 1000);
}

TEST_F(SimulatorRole, ReportsIdleWorld) {
  command_count_max_ = 0;
  assign_replicas();
  run_ticks(3);
  EXPECT_TRUE(leader_->is_reported_idle);
  add_arena(kArenaId, R"({"kind": "pendulums"})");
  get_log().replica_id = ReplicaId{2};
  assign_replicas();
  run_ticks(3);
  EXPECT_FALSE(leader_->is_reported_idle);
}

TEST_F(SimulatorRole, LateSubscriberGetsRingAndMatchingSnapshot) {
  assign_replicas();
  run_ticks(200);
  router_->subscribe(kArenaId, ReplicaId{1}, Tick{1});
  router_->request_snapshot(kArenaId, ReplicaId{1});
  simulation_.run_for(50ms);
  EXPECT_EQ(take_frame_ticks(), make_ticks(73, 200));
  ASSERT_EQ(router_->received.snapshots_size(), 1);
  EXPECT_EQ(
      view::View::load_snapshot(router_->received.snapshots(0).snapshot()).value().get_header(),
      view::parse_frame_header(get_log().arena.get_record({200}).frame).value());
}

TEST_F(SimulatorRole, RetainedFramesOfAllArenasFitInTheLinkOfAResubscribingRouter) {
  RouterOutbox outbox(start_peer(simulation_.add_machine("publisher"), NodeId{30}));
  const Bytes frame(8'000, 'x');
  const NodeId router_id{20};
  constexpr int kArenaCount = 100;
  for (int index = 1; index <= kArenaCount; ++index) {
    FramePublisher publisher(outbox, {.arena_id = make_arena_id(kTestPartitionId, index)});
    for (const Tick tick : make_ticks(1, OutputRing::kSize)) {
      publisher.publish_frame(
          {.tick = tick, .frame = tick.value == OutputRing::kSize ? ByteView("newest") : frame});
    }
    publisher.subscribe(router_id, Tick{1});
  }
  pb::FrameDeliveries deliveries;
  ASSERT_TRUE(deliveries.ParseFromString(outbox.get_deliveries(router_id)));
  EXPECT_LT(deliveries.ByteSizeLong(), size_t{32} << 20);
  EXPECT_EQ(std::ranges::count(deliveries.frames(), "newest", &pb::ReplicaFrame::frame),
            kArenaCount);
}

TEST_F(SimulatorRole, RebuiltReplicaOfStalledArenaServesSnapshot) {
  commit_ticks(50);
  get_log().verified_tick = Tick{50};
  assign_replicas();
  router_->request_snapshot(kArenaId, ReplicaId{1});
  simulation_.run_for(100ms);
  ASSERT_EQ(router_->received.snapshots_size(), 1);
  EXPECT_EQ(view::parse_frame_header(router_->received.snapshots(0).snapshot()).value().tick,
            Tick{50});
}

TEST_F(SimulatorRole, EndsSubscriptionsOfReplicasThatItDoesNotHost) {
  assign_replicas();
  router_->subscribe(kArenaId, ReplicaId{7}, Tick{1});
  router_->subscribe(kArenaId, ReplicaId{1}, Tick{1});
  run_ticks(5);
  ASSERT_EQ(router_->received.ended_subscriptions_size(), 1);
  EXPECT_EQ(router_->received.ended_subscriptions(0).replica_id(), 7);
  logs_.clear();
  assign_replicas();
  EXPECT_EQ(router_->received.ended_subscriptions_size(), 2);
}

TEST_F(SimulatorRole, NewLeaderGetsUnverifiedHashesAndFillsTheGap) {
  assign_replicas();
  router_->subscribe(kArenaId, ReplicaId{1}, Tick{1});
  run_ticks(20);
  leader_->withholds_verification = true;
  run_ticks(5);
  leader_machine_->cut_power();
  commit_ticks(3);
  start_leader();
  assign_replicas();
  run_ticks(4);
  expect_all_verified();
  EXPECT_EQ(leader_->reported_ticks[kArenaId], make_ticks(21, 32));
  EXPECT_THAT(leader_->served_base_ticks, IsEmpty());
  EXPECT_FALSE(router_->received.frames(26).has_closed_at_ns());
  EXPECT_EQ(take_frame_ticks(), make_ticks(1, 32));
}

TEST_F(SimulatorRole, RebuildsIfTheLeaderNeedsHashesOlderThanTheRing) {
  assign_replicas();
  leader_->withholds_verification = true;
  run_ticks(200);
  start_leader();
  assign_replicas();
  expect_all_verified();
}

TEST_F(SimulatorRole, IgnoresAssignmentsOfAnOutdatedLeader) {
  FakeLeader& old_leader = *leader_;
  start_leader();
  assign_replicas();
  run_ticks(5);
  get_log().replica_id = ReplicaId{9};
  old_leader.send_assignments();
  get_log().replica_id = ReplicaId{1};
  run_ticks(5);
  expect_all_verified();
}

TEST_F(SimulatorRole, FetchesSurviveErrorsAndLeaderLoss) {
  commit_ticks(250);
  leader_->refuses_fetches = true;
  assign_replicas();
  run_ticks(10);
  leader_machine_->set_paused(true);
  simulation_.run_for(100ms);
  start_leader();
  assign_replicas();
  expect_all_verified();
}

TEST_F(SimulatorRole, RepeatedFetchesDoNotMultiplyOnASlowLink) {
  // The scene and nine pages.
  constexpr int kFetchCount = 10;
  constexpr int kResponsesPerFetchMax = 4;
  commit_ticks(900);
  leader_->queues_fetches = true;
  assign_replicas();
  for (int index = 0; index < kFetchCount * kResponsesPerFetchMax; ++index) {
    simulation_.run_for(10s);
    leader_->answer_queued_fetch();
  }
  expect_all_verified();
}

TEST_F(SimulatorRole, RebuildsFromCheckpointWhileTicksArrive) {
  assign_replicas();
  run_ticks(49);
  run_ticks(1, /*requests_checkpoint=*/true);
  run_ticks(350);
  replace_replica();
  simulation_.run_for(1ms);
  router_->subscribe(kArenaId, ReplicaId{2}, Tick{1});
  simulator_machine_.set_compute_delay(5ms);
  run_ticks(30);
  expect_all_verified();
  EXPECT_THAT(leader_->served_base_ticks, ElementsAre(Tick{50}));
  EXPECT_EQ(leader_->reported_ticks[kArenaId], make_ticks(401, 430));
  EXPECT_EQ(take_frame_ticks(), make_ticks(273, 430));
}

TEST_F(SimulatorRole, ReplicasCatchUpOneAtATimeWhileBackgroundJobsStarve) {
  constexpr ArenaId kOtherArenaId = make_arena_id(kTestPartitionId, 2);
  add_arena(kOtherArenaId, kScene);
  assign_replicas();
  run_ticks(10);
  // A job has at most 64 ticks, so the background queue is slower than the arenas.
  simulator_machine_.set_background_task_delay(2s);
  simulator_machine_.set_heavy_task_delay(10ms);
  commit_ticks(1000);
  const auto get_lag = [&](ArenaId arena_id) {
    return logs_.at(arena_id).arena.get_tick().value - leader_->reported_ticks[arena_id].size();
  };
  for (int step = 0; step < 600 && std::min(get_lag(kArenaId), get_lag(kOtherArenaId)) > 30;
       ++step) {
    run_ticks(1);
  }
  EXPECT_LE(std::min(get_lag(kArenaId), get_lag(kOtherArenaId)), 30);
  EXPECT_GT(std::max(get_lag(kArenaId), get_lag(kOtherArenaId)), 1000);
  run_ticks(300);
  expect_all_verified();
}

TEST_F(SimulatorRole, ReplicaOfAHeldArenaLeavesAStarvedBackgroundAtOnce) {
  assign_replicas();
  run_ticks(10);
  simulator_machine_.set_background_task_delay(500ms);
  commit_ticks(1000);
  run_ticks(1);
  simulation_.run_for(1500ms);
  expect_all_verified();
}

TEST_F(SimulatorRole, RebuildTimesOneTickBeforeItRunsSeveralInAJob) {
  commit_ticks(100);
  simulator_machine_.set_heavy_task_delay(1s);
  simulator_machine_.set_background_task_delay(1s);
  assign_replicas();
  const auto count_reports_after_job = [&] {
    const size_t previous_count = leader_->reported_ticks[kArenaId].size();
    EXPECT_TRUE(simulation_.run_until(
        [&] { return leader_->reported_ticks[kArenaId].size() > previous_count; }, 5s));
    return leader_->reported_ticks[kArenaId].size() - previous_count;
  };
  EXPECT_EQ(count_reports_after_job(), 1);
  EXPECT_GT(count_reports_after_job(), 1);
}

TEST_F(SimulatorRole, DamagedCheckpointsFallBackToOlderStates) {
  assign_replicas();
  run_ticks(2, /*requests_checkpoint=*/true);
  run_ticks(10);
  ASSERT_EQ(get_log().checkpoints.size(), 2);
  get_log().checkpoints[Tick{2}].set_digest(1);
  get_log().checkpoints[Tick{1}].mutable_data()->resize(100);
  replace_replica();
  run_ticks(10);
  expect_all_verified();
  EXPECT_THAT(leader_->served_base_ticks, ElementsAre(Tick{2}, Tick{1}, Tick{0}));
}

TEST_F(SimulatorRole, RebuildThatMissesALoggedHashPublishesNothingLater) {
  assign_replicas();
  run_ticks(60);
  leader_->falsified_hash_tick = Tick{30};
  replace_replica();
  simulation_.run_for(1ms);
  router_->subscribe(kArenaId, ReplicaId{2}, Tick{30});
  router_->request_snapshot(kArenaId, ReplicaId{2});
  run_ticks(20);
  ASSERT_EQ(leader_->divergence_reports.size(), 1);
  EXPECT_EQ(leader_->divergence_reports[0].tick(), 30);
  EXPECT_THAT(leader_->reported_ticks, IsEmpty());
  EXPECT_THAT(take_frame_ticks(), IsEmpty());
  EXPECT_THAT(router_->received.snapshots(), IsEmpty());

  start_leader();
  assign_replicas();
  EXPECT_EQ(leader_->divergence_reports.size(), 1);
}

TEST_F(SimulatorRole, FencedReplicaIsDiagnosedAndRebuilt) {
  add_arena(kArenaId, R"({"kind": "pendulums"})");
  command_count_max_ = 0;
  assign_replicas();
  run_ticks(300);
  EXPECT_EQ(simulator_->inject_fault(ReplicaFault::kAwakeBody), kArenaId);
  run_ticks(3);
  EXPECT_EQ(leader_->differing_ticks[kArenaId], Tick{301});
  EXPECT_THAT(fence_replica(), AllOf(HasSubstr("at tick=303: body_id="), HasSubstr("position.x")));
  run_ticks(5);
  expect_all_verified();
}

TEST_F(SimulatorRole, DiagnosisWithoutHistoryTimesOut) {
  assign_replicas();
  run_ticks(3);
  simulator_->inject_fault(ReplicaFault::kAwakeBody);
  run_ticks(3);
  leader_->refuses_fetches = true;
  EXPECT_THAT(fence_replica(), HasSubstr("timed out"));
}

TEST_F(SimulatorRole, CorruptSleepingBodyChangesTheReportedHash) {
  command_count_max_ = 0;
  assign_replicas();
  run_ticks(5);
  simulator_->inject_fault(ReplicaFault::kSleepingBody, kArenaId);
  run_ticks(515);
  ASSERT_TRUE(leader_->differing_ticks.contains(kArenaId));
  EXPECT_THAT(fence_replica(), HasSubstr("body"));
}

TEST_F(SimulatorRole, CorruptEncoderStateOfRestingBodyIsReported) {
  command_count_max_ = 0;
  assign_replicas();
  run_ticks(5);
  simulator_->inject_fault(ReplicaFault::kEncoderState);
  run_ticks(515);
  ASSERT_EQ(leader_->divergence_reports.size(), 1);
  EXPECT_THAT(leader_->divergence_reports[0].description(), HasSubstr("encoder_state"));
}

TEST_F(SimulatorRole, SuspectReplicaLoadsAndSavesItsStateInIsolation) {
  int save_count = 0;
  set_coverage_observer(
      [&](std::string_view name) { save_count += name == "simulator.trial_save" ? 1 : 0; });
  commit_ticks(20);
  logs_.begin()->second.verified_tick = Tick{19};
  logs_.begin()->second.is_suspect = true;
  assign_replicas();
  expect_all_verified();
  // One run loads the state, and one steps tick 20.
  EXPECT_EQ(leader_->isolated_run_notices.size(), 4);
  EXPECT_EQ(save_count, 1);
  set_coverage_observer({});
}

TEST_F(SimulatorRole, SuspectReplicasRunUnverifiedTicksOneAtATime) {
  add_arena(make_arena_id(kTestPartitionId, 2), kScene);
  commit_ticks(20);
  for (auto& [arena_id, log] : logs_) {
    log.verified_tick = Tick{12};
    log.is_suspect = true;
  }
  assign_replicas();
  expect_all_verified();
  const std::vector<pb::IsolatedRunNotice> notices = leader_->isolated_run_notices;
  ASSERT_GE(notices.size(), 4);
  for (size_t index = 0; index < notices.size(); ++index) {
    EXPECT_EQ(notices[index].is_finished(), index % 2 == 1);
    EXPECT_EQ(notices[index].arena_id(), notices[index - index % 2].arena_id());
  }
  run_ticks(5);
  EXPECT_EQ(leader_->isolated_run_notices.size(), notices.size());
}

TEST_F(SimulatorRole, FaultHookIsOffByDefault) {
  simulator_machine_.kill_process();
  start_simulator({});
  start_leader();
  assign_replicas();
  run_ticks(5);
  EXPECT_EQ(simulator_->inject_fault(ReplicaFault::kAwakeBody), std::nullopt);
  run_ticks(5);
  expect_all_verified();
}

}  // namespace
}  // namespace tickarena
