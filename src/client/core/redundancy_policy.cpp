#include "client/core/redundancy_policy.hpp"

#include <algorithm>
#include <utility>

#include "base/coverage.hpp"

namespace tickarena::client {
namespace {

/// The link is full once every tick for kQueueDuration was kQueueDelayMin older than the base age.
/// After a loss, in contrast, the retransmission is followed by a recent tick.
constexpr Duration kQueueDelayMin = 50ms;
constexpr Duration kQueueDuration = 250ms;
/// Per tick, so that the base age follows a lasting change of route.
constexpr Duration kBaseAgeIncrease = 50us;
constexpr Duration kSuppressionMin = 2s;
constexpr uint32_t kSuppressionDoublingsMax = 6;
/// The backoff is reset this long after it last ended.
constexpr Duration kSuppressionResetAge = 1min;
/// Time to read the frames that arrived while the client itself did not run.
constexpr Duration kReadTime = 5ms;
/// Paths that resume within this time shared their silence. Alternation explains one tick period.
constexpr Duration kResumptionSkewMax = 2 * kTickPeriod;

}  // namespace

void RedundancyPolicy::record_update(Instant now, std::optional<Duration> age) {
  silence_deadline_ = now + kSilenceMax;
  was_stalled_ = false;
  if (silence_ && silence_->ended_at == kNever) {
    silence_->ended_at = now;
    silence_->has_ended_on_time = age && *age < base_age_ + kTickPeriod;
  }
  if (age) {
    detect_full_link(now, *age);
  }
}

void RedundancyPolicy::record_path_ticks(Instant now, Tick first_tick, Tick second_tick,
                                         Duration round_trip_time) {
  if (!silence_ || silence_->ended_at == kNever) {
    return;
  }
  Silence& silence = *silence_;
  if (silence.end_tick == Tick{}) {
    silence.end_tick = std::max(first_tick, second_tick);
  }
  // A standby that had the tick would have delivered it one round trip after its activation.
  const bool was_standby_silent = silence.ended_at > silence.detected_at + round_trip_time * 3 / 2;
  const Instant deadline = silence.ended_at + kResumptionSkewMax;
  if (now > deadline || !(was_standby_silent || silence.has_ended_on_time)) {
    silence_.reset();
  } else if (std::min(first_tick, second_tick) >= silence.end_tick) {
    record_coverage("client.shared_stall");
    redundant_until_ = std::min(redundant_until_, silence.previous_redundant_until);
    shared_stall_until_ = deadline;
    silence_.reset();
  }
}

Instant RedundancyPolicy::poll(Instant now, bool is_view_live) {
  if (now - kTickPeriod >= silence_deadline_ && !std::exchange(was_stalled_, true)) {
    silence_deadline_ = now + kReadTime;
  } else if (now >= silence_deadline_) {
    silence_deadline_ = kNever;
    if (is_view_live) {
      silence_ = Silence{.detected_at = now, .previous_redundant_until = redundant_until_};
      record_delay(now);
    }
  }
  return std::min(silence_deadline_, is_redundant(now) ? redundant_until_ : kNever);
}

void RedundancyPolicy::extend_redundancy(Instant now, Duration duration) {
  if (now >= std::max(suppressed_until_, shared_stall_until_)) {
    redundant_until_ = std::max(redundant_until_, now + duration);
  }
}

void RedundancyPolicy::detect_full_link(Instant now, Duration age) {
  base_age_ = std::min(base_age_ + kBaseAgeIncrease, age);
  queued_since_ = age < base_age_ + kQueueDelayMin ? kNever : std::min(queued_since_, now);
  if (queued_since_ > now - kQueueDuration) {
    return;
  }
  Duration backoff = kSuppressionMin;
  if (is_redundant(now)) {
    record_coverage("client.full_link");
    redundant_until_ = now;
    if (now >= suppressed_until_ + kSuppressionResetAge) {
      backoff_count_ = 0;
    }
    backoff *= 1 << backoff_count_;
    backoff_count_ = std::min(backoff_count_ + 1, kSuppressionDoublingsMax);
  }
  suppressed_until_ = std::max(suppressed_until_, now + backoff);
}

}  // namespace tickarena::client
