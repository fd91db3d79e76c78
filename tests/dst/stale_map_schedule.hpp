#pragma once

#include "dst/harness.hpp"

namespace tickarena::dst {

/// Adds partitions, arenas and a revoked subject while one gateway is cut off from the sequencers.
/// In half of the runs the controller's leader is paused meanwhile, and continues as the only
/// sequencer. No response may then rest on either's old cluster map ("map").
void serve_with_stale_maps(Harness& harness);

/// Adds and removes a node, so that the map turns sparse and dense in turn. At each size, a teacher
/// is revoked while a gateway is cut off, and a sequencer restarts. The cluster must have as many
/// nodes as a dense map allows.
void resize_across_dense_limit(Harness& harness);

}  // namespace tickarena::dst
