#include "cluster/stall_meter.hpp"

#include <algorithm>

namespace tickarena {
namespace {

/// Saves wake-ups while no sample is late.
constexpr Duration kIdleProbeInterval = 4 * StallMeter::kSampleInterval;
constexpr Duration kWaitTimeMax = 8ms;
/// A single stall is over before any work could move, so its length has a bounded weight.
constexpr int64_t kSamplesPerStallMax = 4;

}  // namespace

Duration StallMeter::add_probe(Instant now, const ThreadTimes& times) {
  const Duration lateness = deadline_ == Instant{} ? 0s : now - deadline_;
  const Duration stall_time = lateness - (times.cpu_time - times_.cpu_time);
  const Duration suspension_time = stall_time - (times.run_queue_time - times_.run_queue_time);
  times_ = times;
  add_samples(stalls_, lateness, stall_time);
  add_samples(suspensions_, lateness, suspension_time);
  deadline_ =
      now + (stalls_.any() ? kSampleInterval - lateness % kSampleInterval : kIdleProbeInterval);
  return suspension_time;
}

void StallMeter::add_samples(Samples& samples, Duration lateness, Duration wait_time) {
  const int64_t sample_count = std::min(lateness / kSampleInterval + 1, kSamplesPerStallMax);
  for (int64_t index = 0; index < sample_count; ++index) {
    samples <<= 1;
    samples[0] = wait_time - index * kSampleInterval > kWaitTimeMax;
  }
}

}  // namespace tickarena
