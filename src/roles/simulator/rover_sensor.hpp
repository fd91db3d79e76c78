#pragma once

#include <vector>

#include "client/protocol/sensor_messages.hpp"
#include "simulation/world/world.hpp"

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

/// A function of its arguments alone, so that correct replicas agree. `settings` must be valid.
[[nodiscard]] protocol::RoverState measure_rover(const world::World& world,
                                                 ParticipantId participant_id,
                                                 const protocol::SensorSettings& settings);

}  // namespace tickarena
