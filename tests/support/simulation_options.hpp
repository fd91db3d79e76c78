#pragma once

#include "base/random.hpp"

namespace tickarena {

struct DurationRange {
  Duration minimum;
  Duration maximum;

  Duration draw(Random& random) const { return random.draw_duration(minimum, maximum); }
};

struct SimulationOptions {
  uint64_t seed = 1;
  /// One way.
  DurationRange network_latency{50us, 500us};
  /// Of one task on TaskQueue::kLog or kDisk.
  DurationRange disk_task_latency{200us, 2ms};
  /// Of one task on TaskQueue::kLive or kBackground.
  DurationRange compute_task_latency{20us, 500us};
  /// From an input or deadline to the next poll; inputs in between form one batch.
  DurationRange poll_latency{1us, 100us};
  /// Bytes that a stream accepts before its receiver reads, unless StreamOptions sets a limit.
  size_t stream_capacity_bytes = 1 << 20;
  /// Lowers StreamOptions::send_buffer_bytes, so that small frames can fill a viewer's stream.
  size_t send_buffer_bytes_max = 1 << 20;
};

}  // namespace tickarena
