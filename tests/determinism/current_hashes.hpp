// Written by tests/determinism/pin.
#pragma once

#include <array>
#include <cstdint>

namespace tickarena {

inline constexpr auto kCurrentHashes = std::to_array<uint64_t>({
    0x7fffc0ecf80a4f49,  // seed=33
    0x3367a69fa3f14bda,  // seed=34
    0x8c5151b7208d4b64,  // world kind=1 versions=3,5
    0x38cd3f8b717b5a0f,  // world kind=3 versions=4,5
    0x7861e80d3477ef8a,  // world kind=3 versions=5,5
});

}  // namespace tickarena
