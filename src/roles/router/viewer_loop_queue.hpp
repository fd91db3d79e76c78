#pragma once

#include <atomic>

#include "base/environment.hpp"

namespace tickarena {

/// The tasks that a router's main loop posts to one viewer loop. Used on the main loop only.
///
/// The queue holds at most the tasks of twice kStallTimeout. On overflow it discards every further
/// task until the loop has run the queued ones; the caller then repeats what the loop has missed.
class ViewerLoopQueue {
 public:
  /// Far longer than any iteration of a loaded loop.
  static constexpr Duration kStallTimeout = 1s;

  enum class Progress : uint8_t { kRunning, kStalled, kResumed };

  explicit ViewerLoopQueue(Environment& viewer_loop) : viewer_loop_(viewer_loop) {}

  template <typename Function>
  void post(Function function) {
    if (!is_stalled_) {
      ++posted_count_;
      viewer_loop_.post([this, function = std::move(function)]() mutable {
        function();
        ++finished_count_;
      });
    }
  }

  /// Call it in every iteration. Returns kResumed once after each stall.
  [[nodiscard]] Progress check_progress(Instant now);
  [[nodiscard]] bool is_stalled() const { return is_stalled_; }

 private:
  Environment& viewer_loop_;
  uint64_t posted_count_ = 0;
  std::atomic<uint64_t> finished_count_ = 0;
  /// The loop is stalled unless `finished_count_` reaches `expected_count_` by `deadline_`.
  uint64_t expected_count_ = 0;
  Instant deadline_{};
  bool is_stalled_ = false;
};

}  // namespace tickarena
