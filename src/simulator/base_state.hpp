#pragma once

#include "producer/frame_producer.hpp"
#include "proto/replica.pb.h"

namespace tickarena {

/// Loads a scene, or a compressed checkpoint after checking its digest and tick.
[[nodiscard]] Result<FrameProducer> load_base_state(const pb::BaseState& base_state);

}  // namespace tickarena
