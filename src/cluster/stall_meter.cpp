#include "cluster/stall_meter.hpp"

#include <algorithm>

namespace tickarena {
namespace {

/// Saves wake-ups while no sample is late.
constexpr Duration kIdleProbeInterval = 4 * StallMeter::kSampleInterval;
constexpr Duration kIdleNodeProbeInterval = 32 * StallMeter::kSampleInterval;
/// A periodic suspension can synchronize the rare probes, so that each is due just before the
/// thread resumes and never counts as a stall. Frequent probes after a late one cover the other
/// phases.
constexpr Duration kLatenessMax = 1ms;
constexpr int kFollowUpProbeCount = 4;
constexpr Duration kWaitTimeMax = 8ms;
/// A single stall is over before any work could move, so its length has a bounded weight.
constexpr int64_t kSamplesPerStallMax = 4;

}  // namespace

Duration StallMeter::add_probe(Instant now, const ThreadTimes& times, bool is_node_idle) {
  const Duration lateness = deadline_ == Instant{} ? 0s : now - deadline_;
  const Duration stall_time = lateness - (times.cpu_time - times_.cpu_time);
  const Duration suspension_time = stall_time - (times.run_queue_time - times_.run_queue_time);
  times_ = times;
  const Duration sampled_duration = is_node_idle ? 0s : lateness;
  add_samples(stalls_, sampled_duration, stall_time);
  add_samples(suspensions_, sampled_duration, suspension_time);
  follow_up_probe_count_ =
      lateness > kLatenessMax ? kFollowUpProbeCount : std::max(follow_up_probe_count_ - 1, 0);
  const Duration interval = stalls_.any() || follow_up_probe_count_ > 0
                                ? kSampleInterval - lateness % kSampleInterval
                                : kIdleProbeInterval;
  deadline_ = now + (is_node_idle ? kIdleNodeProbeInterval : interval);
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
