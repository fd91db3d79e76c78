#pragma once

#include "dst/harness.hpp"

namespace tickarena::dst {

/// Adds partitions, arenas and a revoked subject while one gateway is cut off from the sequencers.
/// In half of the runs the controller's leader is paused meanwhile, and continues as the only
/// sequencer. No response may then rest on either's old cluster map ("map").
void serve_with_stale_maps(Harness& harness);

}  // namespace tickarena::dst
