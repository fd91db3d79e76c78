#include "roles/router/viewer_quota.hpp"

namespace tickarena {
namespace {

/// The retry time grows with the duration of a series of refusals: a surge overloads a loop only
/// briefly, but the retries of a crowd twice the capacity must fit into a quarter of its time.
constexpr Duration kRetryTimeMin = 250ms;
constexpr Duration kRetryTimeMax = 3s;
/// A pause of this length ends the series. The retries of a crowd leave no such pause.
constexpr Duration kRefusalSeriesTimeout = 1s;

}  // namespace

Duration ViewerQuota::record_refusal(Instant now) {
  if (now > last_refusal_at_.load() + kRefusalSeriesTimeout) {
    first_refusal_at_ = now;
  }
  // Second, so that no other loop combines it with the start of the previous series.
  last_refusal_at_ = now;
  return std::clamp((now - first_refusal_at_.load()) / 2, kRetryTimeMin, kRetryTimeMax);
}

bool ViewerQuota::try_acquire(Priority priority) {
  if (++count_ > get_capacity(priority)) {
    --count_;
    return false;
  }
  return true;
}

uint32_t ViewerQuota::get_capacity(Priority priority) const {
  return priority == kStudentPriority ? capacity_ : capacity_ - capacity_ / 20;
}

}  // namespace tickarena
