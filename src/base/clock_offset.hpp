#pragma once

#include <optional>

#include "base/time.hpp"

namespace tickarena {

/// Converts readings of a remote monotonic clock to the local one, from round-trip probes. The
/// result is never later than the true local time, so an age computed from it is an upper bound.
class ClockOffset {
 public:
  /// Records that a probe sent at `sent_at` was answered with `remote_time`, and that the answer
  /// arrived at `received_at`. Keeps the tighter of the old and the new bound, unless the probe
  /// shows that the old one no longer holds because one of the clocks was suspended.
  void add_probe(Instant sent_at, Instant remote_time, Instant received_at);

  /// Returns the earliest local time at which the remote clock can have read `remote_time`, or
  /// nothing before the first probe.
  [[nodiscard]] std::optional<Instant> convert_to_local(Instant remote_time) const;

 private:
  struct Probe {
    Instant sent_at;
    Instant remote_time;
  };

  std::optional<Probe> best_probe_;
};

}  // namespace tickarena
