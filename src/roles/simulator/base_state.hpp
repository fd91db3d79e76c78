#pragma once

#include "proto/replica.pb.h"
#include "simulation/world/frame_producer.hpp"

namespace tickarena {

/// Loads a scene, or a compressed checkpoint after checking its digest and tick.
[[nodiscard]] Result<FrameProducer> load_base_state(const pb::BaseState& base_state);

}  // namespace tickarena
