#pragma once

#include "dst/harness.hpp"

namespace tickarena::dst {

/// Destroys a majority of a partition's members while the survivors lag, and follows "Lost
/// majority" of docs/operations.md. Sets ArenaRecord::rollback from what the command reports to the
/// operator. Needs a recovered cluster without concurrent faults, and runs at most once.
void force_recovery_of_lagging_survivor(Harness& harness);

/// The same, while sequencers restart before the recovery is complete.
void restart_during_forced_recovery(Harness& harness);
/// Forces two survivors in turn, and cuts each off while its plan takes effect.
void force_survivors_in_turn(Harness& harness);

}  // namespace tickarena::dst
