// Written by tests/determinism/pin.
#pragma once

#include <array>
#include <cstdint>

namespace tickarena {

inline constexpr auto kCurrentHashes = std::to_array<uint64_t>({
    0x287633d0cca4417a,  // seed=26
    0x44f1edae11aa9e29,  // seed=27
    0x0f64af2189fa6c57,  // seed=28
    0xaa721699b2493075,  // seed=29
    0x4ef67788b33bff0e,  // seed=30
    0x2e415083f8aada34,  // seed=31
    0x5303152da4cbbb06,  // seed=32
    0x17ad5b1782f3c349,  // world kind=0 versions=1,4
    0xaa3e3d0908f1adf4,  // world kind=1 versions=1,4
    0xf356c5d55751ec57,  // world kind=0 versions=2,4
    0xf0ddd38608e708d5,  // world kind=1 versions=2,4
    0xca80e72e50aa062c,  // world kind=0 versions=3,4
    0xe64cc67065bf9360,  // world kind=1 versions=3,4
    0xe36081c9412e89b5,  // world kind=0 versions=4,4
    0x2e3a310ddcd1c8ea,  // world kind=1 versions=4,4
    0x94ad0247e580fef1,  // world kind=2 versions=4,4
});

}  // namespace tickarena
