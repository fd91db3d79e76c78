#include <gmock/gmock.h>

#include "roles/router/sensor_feed.hpp"
#include "router_fixture.hpp"

namespace tickarena {
namespace {

using testing::IsEmpty;

class Sensors : public RouterFixture {
 protected:
  Sensors() {
    start_router(kRouterA);
    for (const auto& [node_id, sequencer] : sequencers_) {
      sequencer->participant_ids = {{"first", 1}, {"second", 2}};
    }
  }

  RecordingViewer& join_with_sensor(const std::string& subject, Role role = Role::kStudent) {
    RecordingViewer& viewer = join_viewer({.role = role, .subject = subject});
    viewer.send(protocol::encode(protocol::SetSensor{1, {100, {0}}}));
    simulation_.run_for(300ms);
    return viewer;
  }

  /// Expects a correct reading of each tick of the next second. See MockSimulator::add_readings().
  void expect_readings(RecordingViewer& viewer, uint32_t participant_id) {
    viewer.readings.clear();
    simulation_.run_for(1s);
    ASSERT_GE(viewer.readings.size(), 59);
    Tick tick = viewer.readings.front().tick;
    for (const protocol::RoverState& reading : viewer.readings) {
      EXPECT_EQ(reading, (protocol::RoverState{.tick = tick, .rover_id = {participant_id}}));
      tick = tick.next();
    }
  }

  void expect_no_readings(RecordingViewer& viewer) {
    simulation_.run_for(100ms);
    viewer.readings.clear();
    simulation_.run_for(1s);
    EXPECT_THAT(viewer.readings, IsEmpty());
  }

  [[nodiscard]] int count_replica_sensors() {
    return simulators_[kSimulatorA]->sensor_sets[kRouterA].sensors_size();
  }
};

TEST_F(Sensors, EachStudentGetsOnlyTheReadingsOfTheirOwnRover) {
  RecordingViewer& without_sensor = join_viewer({.role = Role::kStudent, .subject = "first"});
  EXPECT_THAT(simulators_[kSimulatorA]->sensor_sets, IsEmpty());
  RecordingViewer& first = join_with_sensor("first");
  RecordingViewer& second = join_with_sensor("second");
  expect_readings(first, 1);
  expect_readings(second, 2);
  EXPECT_THAT(without_sensor.readings, IsEmpty());

  first.send(protocol::encode(protocol::SetSensor{}));
  second.close();
  expect_no_readings(first);
  EXPECT_EQ(count_replica_sensors(), 0);
}

TEST_F(Sensors, SpectatorsAndInvalidSettingsAreRefused) {
  EXPECT_EQ(join_with_sensor("first", Role::kSpectator).error_code, ErrorCode::kPermissionDenied);
  for (const protocol::SensorSettings& settings : {protocol::SensorSettings{-1},
                                                   {protocol::kSensorRangeMax + 1},
                                                   {1, std::vector<uint32_t>(17)}}) {
    RecordingViewer& viewer = join_viewer({.role = Role::kStudent});
    viewer.send(protocol::encode(protocol::SetSensor{1, settings}));
    simulation_.run_for(100ms);
    EXPECT_EQ(viewer.error_code, ErrorCode::kInvalidArgument);
  }
  EXPECT_EQ(count_replica_sensors(), 0);
}

TEST_F(Sensors, ReadingNeedsTwoIdenticalCopiesAndSurvivesAReplicaChange) {
  RecordingViewer& viewer = join_with_sensor("first");
  simulators_[kSimulatorA]->reading_error = 1;
  expect_readings(viewer, 1);
  kill_node(kSimulatorB);
  expect_no_readings(viewer);
  EXPECT_TRUE(viewer.is_live());

  const ReplicaId replica_id = replace_replica(kSimulatorB, kSpareSimulator);
  expect_no_readings(viewer);
  simulators_[kSpareSimulator]->replica_id = replica_id;
  simulation_.run_for(500ms);
  expect_readings(viewer, 1);
}

TEST_F(Sensors, LookupIsRepeatedAtANewLeaderUntilTheParticipantExists) {
  RecordingViewer& viewer = join_with_sensor("third");
  expect_no_readings(viewer);
  kill_node(kLeaderId);
  sequencers_[kFollowerId]->participant_ids["third"] = 3;
  set_leader(kFollowerId, true);
  simulation_.run_for(500ms);
  expect_readings(viewer, 3);
}

TEST_F(Sensors, EverySensorUpToTheLimitIsServedAndAFurtherOneIsRefused) {
  RecordingViewer& oldest = join_with_sensor("first");
  std::vector<RecordingViewer*> viewers;
  for (uint32_t count = 1; count < SensorFeed::kSensorCountMax; ++count) {
    const std::string subject = std::to_string(count / 4);
    sequencers_[kLeaderId]->participant_ids[subject] = 7;
    viewers.push_back(&connect_viewer({.role = Role::kStudent, .subject = subject}));
  }
  simulation_.run_for(100ms);
  for (RecordingViewer* viewer : viewers) {
    viewer->send(protocol::encode(protocol::SetSensor{1, {100, std::vector<uint32_t>(16)}}));
  }
  simulation_.run_for(100ms);
  EXPECT_EQ(join_with_sensor("second").error_code, ErrorCode::kLimitExceeded);
  EXPECT_EQ(count_replica_sensors(), SensorFeed::kSensorCountMax);
  expect_readings(oldest, 1);
  expect_readings(*viewers.back(), 7);
}

TEST_F(Sensors, TicksAscendWhenTheSensorIsReplacedWhileFramesAreUnmatched) {
  RecordingViewer& viewer = join_with_sensor("first");
  kill_node(kSimulatorC);
  simulators_[kSimulatorB]->divergence = "x";
  simulation_.run_for(500ms);
  viewer.send(protocol::encode(protocol::SetSensor{1, {100, {0}}}));
  is_ticking_ = false;
  simulation_.run_for(100ms);
  const Tick last_tick = viewer.readings.back().tick;
  // New replicas repeat the unmatched ticks.
  for (const NodeId node_id : {kSimulatorA, kSimulatorB}) {
    simulators_[node_id]->divergence.clear();
    simulators_[node_id]->replica_id = replace_replica(node_id, node_id);
  }
  simulation_.run_for(100ms);
  is_ticking_ = true;
  simulation_.run_for(1s);
  EXPECT_GT(viewer.readings.back().tick, last_tick);
  EXPECT_EQ(std::ranges::adjacent_find(viewer.readings, std::greater_equal{},
                                       &protocol::RoverState::tick),
            viewer.readings.end());
}

}  // namespace
}  // namespace tickarena
