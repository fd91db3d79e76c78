#pragma once

#include <chrono>
#include <cstdint>

namespace tickarena {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
/// A reading of one machine's monotonic clock. Readings of different machines are not comparable;
/// see ClockOffset.
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;

/// The deadline of something that is not scheduled.
inline constexpr Instant kNever = Instant::max();

inline constexpr int kTicksPerSecond = 60;
inline constexpr Duration kTickPeriod = Duration(1s) / kTicksPerSecond;

constexpr int64_t to_nanoseconds(Instant instant) {
  return instant.time_since_epoch().count();
}

constexpr Instant make_instant(int64_t nanoseconds) {
  return Instant(Duration(nanoseconds));
}

constexpr double to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

}  // namespace tickarena
