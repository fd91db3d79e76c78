#include "base/clock_offset.hpp"

namespace tickarena {
namespace {

/// The rates of two clocks differ by at most 1 in 1,000: NTP slews each by up to 500 ppm.
constexpr int kDriftDivisor = 1000;

}  // namespace

void ClockOffset::add_probe(Instant sent_at, Instant remote_time, Instant received_at) {
  const std::optional<Instant> old_bound = convert_to_local(remote_time);
  if (!old_bound || *old_bound < sent_at || *old_bound > received_at) {
    best_probe_ = Probe{sent_at, remote_time};
  }
}

std::optional<Instant> ClockOffset::convert_to_local(Instant remote_time) const {
  if (!best_probe_) {
    return std::nullopt;
  }
  const Duration elapsed = remote_time - best_probe_->remote_time;
  return best_probe_->sent_at + elapsed - std::chrono::abs(elapsed) / kDriftDivisor;
}

}  // namespace tickarena
