#pragma once

#include <algorithm>
#include <atomic>

#include "roles/router/audience.hpp"

namespace tickarena {

/// The number of viewers on all loops of a router, and whether any loop is overloaded. Thread-safe.
class ViewerQuota {
 public:
  explicit ViewerQuota(uint32_t capacity)
      : capacity_(capacity), limiter_(make_connection_limits(capacity)) {}

  /// Returns false if the router is full. Spectators leave a reserve for students.
  bool try_acquire(Priority priority);
  void release() { --count_; }
  [[nodiscard]] UsageLimiter& get_limiter() { return limiter_; }
  /// Returns the time after which the refused viewer should try again.
  Duration record_refusal(Instant now);

  void add_second_path_count(int count) { second_path_count_ += count; }
  void record_overload(Instant now) { overloaded_until_ = now + 1s; }
  void record_lateness(Instant now) { late_until_ = now + 1s; }
  void set_main_loop_utilization(float utilization) { is_main_loop_full_ = utilization > 0.9F; }

  [[nodiscard]] bool is_overloaded(Instant now) const { return now < overloaded_until_.load(); }
  /// A late router declines standby connections, whose arenas and writes would make it later.
  [[nodiscard]] bool is_late(Instant now) const {
    return is_main_loop_full_ || now < late_until_.load() || is_overloaded(now);
  }
  [[nodiscard]] uint32_t get_count() const { return count_; }
  /// As get_count(), without the connections for which Viewer::is_second_path() holds.
  [[nodiscard]] uint32_t get_viewer_count() const {
    const uint32_t count = count_;
    return count - std::min<uint32_t>(count, second_path_count_);
  }
  /// Beyond this share of the capacity, standby connections make room for viewers.
  [[nodiscard]] bool has_standby_room() const { return count_ < capacity_ - capacity_ / 4; }
  [[nodiscard]] uint32_t get_capacity(Priority priority) const;

 private:
  uint32_t capacity_;
  UsageLimiter limiter_;
  std::atomic<uint32_t> count_ = 0;
  std::atomic<int> second_path_count_ = 0;
  std::atomic<Instant> overloaded_until_ = Instant::min();
  std::atomic<Instant> late_until_ = Instant::min();
  /// Of the current series of refusals.
  std::atomic<Instant> first_refusal_at_ = Instant{};
  std::atomic<Instant> last_refusal_at_ = Instant::min();
  std::atomic<bool> is_main_loop_full_ = false;
};

}  // namespace tickarena
