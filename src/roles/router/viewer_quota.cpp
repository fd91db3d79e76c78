#include "roles/router/viewer_quota.hpp"

namespace tickarena {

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
