#pragma once

#include <vector>

#include "simulation/sensor/rover_measurement.hpp"

namespace tickarena {

/// A sensor that a router has requested; see pb::Sensor.
struct RoverSensor {
  NodeId router_id;
  uint64_t key = 0;
  ParticipantId participant_id;
  protocol::SensorSettings settings;
};

struct SensorOutput {
  NodeId router_id;
  uint64_t key = 0;
  Bytes payload;
};

}  // namespace tickarena
