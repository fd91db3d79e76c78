// Written by tests/determinism/pin.
#pragma once

#include <array>
#include <cstdint>

namespace tickarena {

inline constexpr auto kCurrentHashes = std::to_array<uint64_t>({
    0xd9f87ce6bf0a6b30,  // world kind=1 versions=3,5
    0xfa3e60779e0acae6,  // world kind=3 versions=4,5
    0x2ec638c20a51f8cf,  // world kind=3 versions=5,5
});

}  // namespace tickarena
