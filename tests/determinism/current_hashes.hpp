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
    0xe9507ba02d1814c7,  // world kind=0 versions=1,4
    0xf47d1d1e279c93a7,  // world kind=1 versions=1,4
    0x7629bb73296463fb,  // world kind=0 versions=2,4
    0x1457eef77278a931,  // world kind=1 versions=2,4
    0xc5f9b8a1d7f75a74,  // world kind=0 versions=3,4
    0xe861677a80bf9a8d,  // world kind=1 versions=3,4
    0x98faa2b020db6b7d,  // world kind=0 versions=4,4
    0x1c99b9c32c8cf467,  // world kind=1 versions=4,4
    0xee6530c64bdc8d33,  // world kind=2 versions=4,4
});

}  // namespace tickarena
