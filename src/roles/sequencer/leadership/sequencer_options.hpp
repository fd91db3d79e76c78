#pragma once

#include <cstdint>

#include "base/time.hpp"
#include "history/records/segment_limits.hpp"
#include "roles/sequencer/leadership/offload_options.hpp"

namespace tickarena {

/// The defaults suit production. Tests lower them to reach rare paths sooner.
struct SequencerOptions {
  /// An arena's history moves into a segment after between one and two times this many ticks, or
  /// at `segment_bytes` of commands. Both are fixed per arena when it is created.
  uint32_t segment_tick_count = kDefaultSegmentTickCount;
  uint32_t segment_bytes = kDefaultSegmentBytes;
  /// Mean distance between the checkpoints of an arena that is cheap to step. An expensive one gets
  /// them sooner, so that a rebuild replays about one second of computation.
  uint32_t checkpoint_interval_ticks = 120 * kTicksPerSecond;
  /// An unused, idle arena hibernates after between one and two times this many ticks.
  uint32_t hibernation_delay_ticks = 5 * kTicksPerSecond;
  /// An unused arena whose bodies move hibernates after this many ticks, plus less than
  /// `hibernation_delay_ticks`.
  uint32_t moving_hibernation_delay_ticks = 60 * kTicksPerSecond;
  /// A stopped arena that gets no request for this long leaves memory.
  Duration archival_delay = 60s;
  /// What all leaders of a node propose of large records per tick; see journal/large-records.md.
  uint32_t bulk_bytes_per_tick = 256 << 10;
  /// The retention settings of docs/operations.md; 0 keeps everything. They bound disk use, and are
  /// off because they delete users' data. See journal/stored-arenas.md.
  std::chrono::seconds arena_retention{};
  uint64_t history_retention_ticks = 0;
  /// See ArenaIdAllocator. Without gaps, a new partition's serial numbers count from 1.
  bool has_arena_id_gaps = true;
  OffloadOptions offload;
};

}  // namespace tickarena
