#pragma once

#include <algorithm>

#include "roles/router/audience.hpp"

namespace tickarena {

/// Returns when the oldest frame that `viewer` lacks was verified, or Instant::min() if the ring
/// does not have it.
[[nodiscard]] Instant get_wait_start(const Viewer& viewer);

/// Live spectators in order of waiting time, each of which is written once per several ticks.
///
/// Writes follow the arrival of a frame, so they carry the newest tick with little delay. Each
/// frame earns credit for an equal share of its audience, which staggers the writes.
class SpectatorQueue {
 public:
  /// With the wait for the tick and its way here, a command is seen within 100 ms.
  static constexpr uint32_t kTicksPerWriteMax = 5;
  /// A spectator is written after this time even if the last of those ticks is late.
  static constexpr Duration kWaitMax = 76ms;
  /// The writes to an audience with this many spectators on the loop start kBurstDelay after its
  /// frame. The kernel may queue other threads behind them, so those that carry the frame to
  /// students must run first (journal/spectator-pacing.md).
  static constexpr uint32_t kBurstSpectatorCountMin = 200;
  static constexpr Duration kBurstDelay = 2ms;

  explicit SpectatorQueue(uint32_t ticks_per_write) : ticks_per_write_(ticks_per_write) {}

  /// `ticks_per_write` is from 1 to kTicksPerWriteMax.
  void set_ticks_per_write(uint32_t ticks_per_write) { ticks_per_write_ = ticks_per_write; }
  /// Queues the current spectators of `audience`, which has got a frame.
  void add_frame(Audience& audience);
  /// Call it before the first spectator is taken from get_viewers().
  void record_write();

  [[nodiscard]] ViewerList& get_viewers() { return viewers_; }
  /// Returns true if the first spectator should be written now.
  [[nodiscard]] bool is_due(Instant now) const { return get_deadline() <= now; }
  /// Returns when the first spectator began to wait, or kNever without one.
  [[nodiscard]] Instant get_oldest_wait_start() const {
    return viewers_.empty() ? kNever : get_wait_start(viewers_.front());
  }
  [[nodiscard]] bool has_waited(Duration delay, Instant now) const {
    return get_oldest_wait_start() <= now - delay;
  }
  /// Returns when the first spectator is due if no further frame arrives.
  [[nodiscard]] Instant get_deadline() const;

 private:
  ViewerList viewers_;
  uint32_t ticks_per_write_;
};

/// Returns the pace for a router's `spectator_count` spectators of small audiences, who share 5,000
/// writes per second.
[[nodiscard]] constexpr uint32_t compute_small_audience_ticks_per_write(uint32_t spectator_count) {
  constexpr uint32_t kWritesPerSecond = 5'000;
  return std::min<uint32_t>(spectator_count * kTicksPerSecond / kWritesPerSecond + 1,
                            SpectatorQueue::kTicksPerWriteMax);
}

}  // namespace tickarena
