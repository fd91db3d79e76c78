#include "cluster/lateness.hpp"

namespace tickarena {
namespace {

constexpr std::chrono::duration<double> kLatenessTimeConstant = 2s;
/// Punctual samples that are always counted, so that a few late ones on an idle node weigh little.
constexpr double kPriorSampleCount = 30;

}  // namespace

void LatenessMeter::add_samples(const DurationHistogram& histogram, Duration elapsed) {
  uint64_t sample_count = histogram.get_count(0);
  uint64_t late_count = 0;
  for (size_t index = 1; index < DurationHistogram::kBucketCount; ++index) {
    sample_count += histogram.get_count(index);
    if (DurationHistogram::get_upper_bound(index - 1) >= limit_) {
      late_count += histogram.get_count(index);
    }
  }
  const double decay = kLatenessTimeConstant / (kLatenessTimeConstant + elapsed);
  recent_sample_count_ =
      decay * recent_sample_count_ + static_cast<double>(sample_count - sample_count_);
  recent_late_count_ = decay * recent_late_count_ + static_cast<double>(late_count - late_count_);
  sample_count_ = sample_count;
  late_count_ = late_count;
}

float LatenessMeter::get_late_share() const {
  return static_cast<float>(recent_late_count_ / (recent_sample_count_ + kPriorSampleCount));
}

const DurationHistogram& get_tick_ages(const Metrics& metrics, pb::NodeRole role) {
  switch (role) {
    case pb::NODE_ROLE_SEQUENCER:
      return metrics.tick_committed;
    case pb::NODE_ROLE_SIMULATOR:
      return metrics.tick_published;
    case pb::NODE_ROLE_ROUTER:
      return metrics.tick_verified;
    default:
      return metrics.tick_acknowledged;
  }
}

}  // namespace tickarena
