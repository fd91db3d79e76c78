#pragma once

#include "dst/harness.hpp"

/// Sequences of faults that spend the whole disk budget of docs/guarantees.md when a partition has
/// the fewest copies. Independent random faults rarely line up in these ways. Each starts on a
/// recovered cluster, tolerates concurrent random faults, and ends its own.
namespace tickarena::dst {

/// Stops a majority of the members one at a time, then destroys the disks of the others.
void lose_last_running_members(Harness& harness);

/// Makes a lagging minority part of the quorum, and destroys the leader's disk while it catches up.
void lose_leader_during_catch_up(Harness& harness);

/// Leaves the newest entries on one stopped member: the others lag, or restart on damaged disks.
void restart_outdated_majority(Harness& harness);

/// Damages every member in the same way, each as soon as the budget allows.
void damage_members_in_turn(Harness& harness);

}  // namespace tickarena::dst
