#pragma once

#include <cstdint>

namespace tickarena {

/// The sizes at which a sequencer or an import cuts history into segments.
inline constexpr uint32_t kDefaultSegmentTickCount = 4096;
inline constexpr uint32_t kDefaultSegmentBytes = uint32_t{512} << 10;

}  // namespace tickarena
