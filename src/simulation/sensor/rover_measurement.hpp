#pragma once

#include "client/protocol/sensor_messages.hpp"
#include "simulation/world/world.hpp"

namespace tickarena {

/// A function of its arguments alone, so that correct replicas agree. `settings` must be valid.
[[nodiscard]] protocol::RoverState measure_rover(const world::World& world,
                                                 ParticipantId participant_id,
                                                 const protocol::SensorSettings& settings);

}  // namespace tickarena
