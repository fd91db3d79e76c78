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
    0x7beeddeab36c126f,  // world kind=0 versions=1,4
    0x3a0e77b8a4728b17,  // world kind=1 versions=1,4
    0x87a27da7e2f19afd,  // world kind=0 versions=2,4
    0x51aeb1b566939df7,  // world kind=1 versions=2,4
    0x31e47399ee0dbea3,  // world kind=0 versions=3,4
    0x0bb1457192e4cce9,  // world kind=1 versions=3,4
    0x221676927df3e38e,  // world kind=0 versions=4,4
    0xf5b85bcb4d107f3d,  // world kind=1 versions=4,4
    0xfdee91eaebba2d5d,  // world kind=2 versions=4,4
});

}  // namespace tickarena
