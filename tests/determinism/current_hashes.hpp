// Written by tests/determinism/pin.
#pragma once

#include <array>
#include <cstdint>

namespace tickarena {

inline constexpr auto kCurrentHashes = std::to_array<uint64_t>({
    0x8c5151b7208d4b64,  // world kind=1 versions=3,5
    0x8b6a0af841c00a84,  // world kind=3 versions=4,5
    0x726ffcb4208b1270,  // world kind=3 versions=5,5
});

}  // namespace tickarena
