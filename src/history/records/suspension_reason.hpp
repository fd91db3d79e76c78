#pragma once

#include <string_view>

namespace tickarena {

/// Ends the reason of a suspension that is retried. Stored records have no other mark of it.
inline constexpr std::string_view kCrashReasonSuffix = "repeatedly crashed simulators";

}  // namespace tickarena
