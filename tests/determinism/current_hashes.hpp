// Written by tests/determinism/pin.
#pragma once

#include <array>
#include <cstdint>

namespace tickarena {

inline constexpr auto kCurrentHashes = std::to_array<uint64_t>({
    0x7fffc0ecf80a4f49,  // seed=33
    0x3367a69fa3f14bda,  // seed=34
    0x37c9891ada8fd127,  // seed=35
    0x4ddf729efd248aaf,  // seed=36
    0x55659c19d11cd235,  // world kind=0 versions=1,5
    0xeb6c8df71f73777d,  // world kind=1 versions=1,5
    0xe054001a1adf40d2,  // world kind=0 versions=2,5
    0x53fd0ef16eef4867,  // world kind=1 versions=2,5
    0xa23d1319f72e7431,  // world kind=0 versions=3,5
    0x8c5151b7208d4b64,  // world kind=1 versions=3,5
    0x1b27a2ab9b09c9a1,  // world kind=0 versions=4,5
    0xed6ff9a6bf4aefd7,  // world kind=1 versions=4,5
    0x71b0fe59f0a9c78c,  // world kind=0 versions=5,5
    0xfde80b9a7083cf89,  // world kind=1 versions=5,5
    0x929803b3353bf7a8,  // world kind=2 versions=5,5
    0x62a7bddc097e169e,  // world kind=3 versions=4,5
    0xc12e56d1bf7692d7,  // world kind=3 versions=5,5
});

}  // namespace tickarena
