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

bool SpectatorQueue::is_due(Instant now) const {
  if (viewers_.empty()) {
    return false;
  }
  const Viewer& viewer = viewers_.front();
  return viewer.audience->write_credit >= ticks_per_write_ ||
         viewer.audience->ring.get_end_tick().value >= viewer.next_tick.value + ticks_per_write_ ||
         has_waited(kWaitMax, now);
}

}  // namespace tickarena
