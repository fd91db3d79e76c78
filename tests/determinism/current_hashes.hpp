// Written by tests/determinism/pin.
#pragma once

#include <array>
#include <cstdint>

namespace tickarena {

inline constexpr auto kCurrentHashes = std::to_array<uint64_t>({
    0x8c33eebfc01907be,  // seed=26
    0x5edcf90836fc4e08,  // seed=27
    0x6c934477b920b7ec,  // seed=28
    0x7e4b3ae37dd783c8,  // seed=29
    0x25df6812eb886c49,  // seed=30
    0x5cd4ff935d4c81a7,  // seed=31
    0xed233115bec6277b,  // seed=32
    0x2e7e37da6e79ff26,  // world kind=0 versions=1,4
    0xee7971c91eb1ab96,  // world kind=1 versions=1,4
    0xbadf21a8b51a8ee6,  // world kind=0 versions=2,4
    0x433d879fdf0e6742,  // world kind=1 versions=2,4
    0xa5e5faf45ed8a711,  // world kind=0 versions=3,4
    0x0e9b96e310327191,  // world kind=1 versions=3,4
    0xf59f41c1ab2f8ba1,  // world kind=0 versions=4,4
    0xae43aaae69aa2265,  // world kind=1 versions=4,4
    0x4e46cb7576f9fd8f,  // world kind=2 versions=4,4
    0x8155f74ede2198ef,  // world kind=3 versions=4,4
});

}  // namespace tickarena
