#pragma once

#include <bitset>

#include "base/environment.hpp"

namespace tickarena {

/// Estimates the chance that an event waits for a loop that is not running, from the lateness of a
/// periodic timer. Performs no I/O.
class StallMeter {
 public:
  /// Divides no common period of a CPU quota or of the ticks.
  static constexpr Duration kSampleInterval = 10'300us;

  [[nodiscard]] Instant get_deadline() const { return deadline_; }
  /// Call it once get_deadline() has passed. Returns the time for which the thread was suspended:
  /// late, and neither running nor in a run queue. With `is_node_idle`, probes are rare even after
  /// a stall, because no event waits and more wake-ups would add to a host's overload.
  Duration add_probe(Instant now, const ThreadTimes& times, bool is_node_idle = false);

  /// See HealthReport.
  [[nodiscard]] float get_stall_share() const { return get_share(stalls_); }
  [[nodiscard]] float get_suspension_share() const { return get_share(suspensions_); }

 private:
  /// The newest sample is bit 0.
  using Samples = std::bitset<32>;

  static float get_share(const Samples& samples) {
    return static_cast<float>(samples.count()) / static_cast<float>(samples.size());
  }
  static void add_samples(Samples& samples, Duration lateness, Duration wait_time);

  Instant deadline_{};
  ThreadTimes times_;
  Samples stalls_;
  Samples suspensions_;
  int follow_up_probe_count_ = 0;
};

}  // namespace tickarena
