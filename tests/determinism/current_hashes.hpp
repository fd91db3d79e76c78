// Written by tests/determinism/pin.
#pragma once

#include <array>
#include <cstdint>

namespace tickarena {

inline constexpr auto kCurrentHashes = std::to_array<uint64_t>({
    0x80d669872dd0d9b5,  // seed=26
    0x25b53ba9b6a04fa9,  // seed=27
    0x0421aaded31c8362,  // seed=28
    0xa1e1ca8cea260d5a,  // seed=29
    0x1699d38f54c994a9,  // seed=30
    0xf517bf1bfbcbddc1,  // seed=31
    0x9d922ec1ee9864bb,  // seed=32
    0x26cea8b6e4ca631c,  // world kind=0 versions=1,4
    0x7e79d5fcb728573b,  // world kind=1 versions=1,4
    0x4c311ef32953c211,  // world kind=0 versions=2,4
    0x32cf4f529ea145aa,  // world kind=1 versions=2,4
    0x3c157dbca91e8aa9,  // world kind=0 versions=3,4
    0x51a4ded36ec65a3b,  // world kind=1 versions=3,4
    0x6988f066bc5dc89c,  // world kind=0 versions=4,4
    0x73b8c2cd1d655c35,  // world kind=1 versions=4,4
    0xfdee91eaebba2d5d,  // world kind=2 versions=4,4
});

}  // namespace tickarena
