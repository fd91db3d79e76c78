// Written by tests/determinism/pin.
#pragma once

#include <array>
#include <cstdint>

namespace tickarena {

inline constexpr auto kCurrentHashes = std::to_array<uint64_t>({
    0xb38b6166f200559d,  // seed=26
    0xbc020accbd2bd711,  // seed=27
    0x27593eca3f0eff07,  // seed=28
    0xd3785b1133b61926,  // seed=29
    0xc06d5c2cabbe31e9,  // seed=30
    0x67eb737b12753b6b,  // seed=31
    0x885d1a34ff63063b,  // seed=32
    0x0d5713bc5c42d5fd,  // world kind=0 versions=1,4
    0xa0b1e78f2ab1e35f,  // world kind=1 versions=1,4
    0xc16b0308319c5d33,  // world kind=0 versions=2,4
    0xe2707aa1d827120c,  // world kind=1 versions=2,4
    0x3058721b1d490e29,  // world kind=0 versions=3,4
    0xb71fe334925b017e,  // world kind=1 versions=3,4
    0x9b6f93011d7e61ae,  // world kind=0 versions=4,4
    0xb481fdadb9561921,  // world kind=1 versions=4,4
    0x9389ddb8c4bdf471,  // world kind=2 versions=4,4
    0xb44adb222328f017,  // world kind=3 versions=4,4
});

}  // namespace tickarena
