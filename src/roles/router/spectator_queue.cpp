#include "roles/router/spectator_queue.hpp"

namespace tickarena {

Instant get_wait_start(const Viewer& viewer) {
  const FrameRing& ring = viewer.audience->ring;
  return ring.contains(viewer.next_tick) ? ring.get_frame(viewer.next_tick)->get_verified_at()
                                         : Instant::min();
}

void SpectatorQueue::add_frame(Audience& audience) {
  viewers_.splice(viewers_.end(), audience.current_viewers[kSpectatorPriority]);
  // Whole writes that were not used expire, or they would become a burst after a stall.
  audience.write_credit =
      audience.write_credit % ticks_per_write_ + audience.reading_spectator_count;
}

void SpectatorQueue::record_write() {
  uint32_t& credit = viewers_.front().audience->write_credit;
  credit -= std::min(credit, ticks_per_write_);
}

Instant SpectatorQueue::get_deadline() const {
  if (viewers_.empty()) {
    return kNever;
  }
  const Viewer& viewer = viewers_.front();
  const Audience& audience = *viewer.audience;
  const Instant timeout = get_wait_start(viewer) + kWaitMax;
  if (audience.write_credit < ticks_per_write_ &&
      audience.ring.get_end_tick().value < viewer.next_tick.value + ticks_per_write_) {
    return timeout;
  }
  if (audience.reading_spectator_count < kBurstSpectatorCountMin || audience.ring.is_empty()) {
    return Instant::min();
  }
  return std::min(timeout, audience.ring.get_newest_frame().get_verified_at() + kBurstDelay);
}

}  // namespace tickarena
