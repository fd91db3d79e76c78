#pragma once

#include <algorithm>
#include <utility>

#include "base/environment.hpp"

namespace tickarena {

/// Averages the share of a host's CPU time, idle time included, that its hypervisor takes. Only a
/// CPU with work loses time, so the share of a mostly idle host is small whatever its jitter.
class StolenTimeMeter {
 public:
  /// Long enough that a burst of stolen time does not count as lost capacity.
  static constexpr Duration kTimeConstant = 30s;
  static constexpr Duration kSampleInterval = 1s;

  /// Samples `environment` at most once per kSampleInterval. All samples weigh the same, so that a
  /// pause of the whole machine counts like one interval.
  [[nodiscard]] float measure_stolen_share(const Environment& environment) {
    if (const Instant now = environment.get_time(); now >= next_sample_time_) {
      next_sample_time_ = now + kSampleInterval;
      const HostTimes previous = std::exchange(times_, environment.get_host_times());
      if (get_total_time(previous) != 0 && get_total_time(times_) > get_total_time(previous) &&
          times_.stolen_time >= previous.stolen_time) {
        const float share = static_cast<float>(times_.stolen_time - previous.stolen_time) /
                            static_cast<float>(get_total_time(times_) - get_total_time(previous));
        mean_share_ += (std::min(share, 1.0F) - mean_share_) / (kTimeConstant / kSampleInterval);
      }
    }
    return mean_share_;
  }

 private:
  static uint64_t get_total_time(const HostTimes& times) {
    return times.busy_time + times.idle_time;
  }

  HostTimes times_;
  Instant next_sample_time_ = Instant::min();
  float mean_share_ = 0;
};

}  // namespace tickarena
