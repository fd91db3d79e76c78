#pragma once

#include "dst/record.hpp"

/// Compare an exported `file` with `source`, the whole log of the arena that it came from.
namespace tickarena::dst {

/// Fails unless `file` replays exactly the ticks `first_tick` to `last_tick`, to the hashes that
/// were verified live.
Result<void> check_experiment_file(const Bytes& file, const History& source, Tick first_tick,
                                   Tick last_tick);

/// Fails unless the arena in `file` starts from the state after `fork_tick`.
Result<void> check_fork_file(const Bytes& file, const History& source, Tick fork_tick);

}  // namespace tickarena::dst
