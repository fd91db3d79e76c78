#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "roles/router/frame_verifier.hpp"

namespace tickarena {

/// Decides when a router tells an arena's leader how far behind it is. Performs no I/O.
class BacklogReporter {
 public:
  /// A frame that is released at a greater age is late.
  static constexpr Duration kLateAge = 100ms;
  /// Reports begin when frames have been late for this long, so that a burst causes none.
  static constexpr Duration kReportDelay = 200ms;
  static constexpr uint64_t kTicksPerReport = 4;

  /// Returns the RouterBacklog.released_tick to send, if a report is due.
  [[nodiscard]] std::optional<Tick> add_released_frame(const VerifiedFrame& frame, Instant now) {
    if (!frame.is_older_than(kLateAge, now)) {
      late_since_ = kNever;
      return std::exchange(is_reporting_, false) ? std::optional(Tick{}) : std::nullopt;
    }
    late_since_ = std::min(late_since_, now);
    if (now < late_since_ + kReportDelay || frame.get_tick().value % kTicksPerReport != 0) {
      return std::nullopt;
    }
    is_reporting_ = true;
    return frame.get_tick();
  }

 private:
  Instant late_since_ = kNever;
  bool is_reporting_ = false;
};

}  // namespace tickarena
