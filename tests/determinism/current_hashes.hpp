// Written by tests/determinism/pin.
#pragma once

#include <array>
#include <cstdint>

namespace tickarena {

inline constexpr auto kCurrentHashes = std::to_array<uint64_t>({
    0x46dfaf6089f0469c,  // seed=26
    0xbc020accbd2bd711,  // seed=27
    0x67a3f9afa37a19e2,  // seed=28
    0xdde9b5d821cf03f9,  // seed=29
    0x92fc42f08e4f92ea,  // seed=30
    0x16a9712009afad56,  // seed=31
    0x885d1a34ff63063b,  // seed=32
    0x43d7d6fb05816a6b,  // world kind=0 versions=1,4
    0x52dd4e94ecba8375,  // world kind=1 versions=1,4
    0xd4df914e69bb4329,  // world kind=0 versions=2,4
    0x52f19a2e970b70d2,  // world kind=1 versions=2,4
    0xc4515ceb41df1c0c,  // world kind=0 versions=3,4
    0xfc3648bebc6eb5f2,  // world kind=1 versions=3,4
    0x9b6f93011d7e61ae,  // world kind=0 versions=4,4
    0xcb2e6013d45ee02e,  // world kind=1 versions=4,4
    0x9389ddb8c4bdf471,  // world kind=2 versions=4,4
});

}  // namespace tickarena
