#include "roles/router/viewer_loop_queue.hpp"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/coverage.hpp"

namespace tickarena {

ViewerLoopQueue::Progress ViewerLoopQueue::check_progress(Instant now) {
  if (finished_count_ >= expected_count_) {
    expected_count_ = posted_count_;
    deadline_ = now + kStallTimeout;
    return std::exchange(is_stalled_, false) ? Progress::kResumed : Progress::kRunning;
  }
  if (now >= deadline_ && !std::exchange(is_stalled_, true)) {
    record_coverage("router.viewer_loop_stalled");
    spdlog::warn("a viewer loop is over {} ms behind; it gets no updates until it has caught up",
                 to_milliseconds(kStallTimeout));
    expected_count_ = posted_count_;
  }
  return is_stalled_ ? Progress::kStalled : Progress::kRunning;
}

}  // namespace tickarena
