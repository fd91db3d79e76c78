#pragma once

#include <cstdint>

#include "base/time.hpp"

namespace tickarena {

/// The defaults suit production. Tests lower them to reach rare paths sooner.
struct SequencerOptions {
  /// An arena's history moves into a segment after between one and two times this many ticks, or
  /// at `segment_bytes` of commands. Both are fixed per arena when it is created.
  uint32_t segment_tick_count = 4096;
  uint32_t segment_bytes = uint32_t{512} << 10;
  /// Mean distance between the checkpoints of an arena that is cheap to step. An expensive one gets
  /// them sooner, so that a rebuild replays about one second of computation.
  uint32_t checkpoint_interval_ticks = 120 * kTicksPerSecond;
  /// An unused, idle arena hibernates after between one and two times this many ticks.
  uint32_t hibernation_delay_ticks = 5 * kTicksPerSecond;
};

}  // namespace tickarena
