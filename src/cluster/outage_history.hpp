#pragma once

#include <algorithm>
#include <array>

#include "base/time.hpp"

namespace tickarena {

/// Counts a node's outages of the last 30 s.
class OutageHistory {
 public:
  OutageHistory() { times_.fill(Instant::min()); }

  /// Several symptoms within a short time are one outage.
  void add_outage(Instant now) {
    if (now - kSpacingMin >= times_.back()) {
      std::shift_left(times_.begin(), times_.end(), 1);
      times_.back() = now;
    }
  }

  [[nodiscard]] uint32_t count_outages(Instant now) const {
    return std::ranges::count_if(times_, [&](Instant time) { return time > now - kWindow; });
  }

 private:
  static constexpr Duration kWindow = 30s;
  static constexpr Duration kSpacingMin = 500ms;

  std::array<Instant, 16> times_;
};

}  // namespace tickarena
