#pragma once

#include "base/ids.hpp"

namespace tickarena {

/// The high bits of a partition's term: 0 at first, and higher after each forced recovery.
///
/// All terms of one generation agree on every committed tick. A forced recovery may abandon
/// committed ticks, and the next generation reuses their tick numbers, replica ids and participant
/// ids. So those identify something only together with their generation.
using LogGeneration = StrongId<struct LogGenerationTag, uint64_t>;

inline constexpr int kGenerationShift = 32;

constexpr uint64_t get_generation(Term term) {
  return term.value >> kGenerationShift;
}

}  // namespace tickarena
