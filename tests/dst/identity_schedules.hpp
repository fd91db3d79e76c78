#pragma once

#include "dst/harness.hpp"

/// Sequences of faults that could create a partition twice, or mix two histories. Each starts on a
/// recovered cluster and ends its own faults.
namespace tickarena::dst {

/// Starts a member on a disk of another cluster history. Clients must be served meanwhile.
void start_on_foreign_disk(Harness& harness);

/// Moves a partition to new sequencers, stops those, and erases its former members.
void erase_former_members(Harness& harness);

/// Adds a sequencer that fails at once. Every partition must get a leader meanwhile.
void add_failing_sequencer(Harness& harness);

}  // namespace tickarena::dst
