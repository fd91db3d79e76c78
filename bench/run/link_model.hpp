#pragma once

#include <optional>

#include "base/random.hpp"
#include "bench/workload.hpp"

namespace tickarena::bench {

/// One direction of one client's link: a drop-tail queue, a bit rate, loss and a delay.
class LinkModel {
 public:
  /// A packet that would wait longer for its transmission is dropped.
  static constexpr Duration kQueueDelayMax = 200ms;

  LinkModel(const ClientLink& link, uint64_t seed, Instant now)
      : link_(link), random_(seed), outage_end_(now) {}

  /// Returns the arrival time of a packet, or nothing if it is lost.
  std::optional<Instant> transmit_packet(Instant now, size_t byte_count);

 private:
  bool draw_loss(Instant time);

  ClientLink link_;
  Random random_;
  Instant idle_at_{};
  Instant outage_start_{};
  Instant outage_end_;
};

}  // namespace tickarena::bench
