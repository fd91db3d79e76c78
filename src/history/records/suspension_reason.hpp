#pragma once

#include <cstdint>
#include <string_view>

#include "base/time.hpp"

namespace tickarena {

/// Ends the reason of a suspension that is retried. Stored records have no other mark of it.
inline constexpr std::string_view kCrashReasonSuffix = "repeatedly crashed simulators";
/// This many verified ticks separate two losses of a replica majority into unrelated outages.
inline constexpr uint64_t kSuspensionResetTickCount = 10 * kTicksPerSecond;

}  // namespace tickarena
