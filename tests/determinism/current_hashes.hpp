// Written by tests/determinism/pin.
#pragma once

#include <array>
#include <cstdint>

namespace tickarena {

inline constexpr auto kCurrentHashes = std::to_array<uint64_t>({
    0xdca1f814448bd637,  // seed=26
    0xa7deedb69646b0ac,  // seed=27
    0x68b13de31cd03b26,  // seed=28
    0xf84366c579bf9193,  // seed=29
    0xc61c9bf3decdf473,  // seed=30
    0xf9a78aedf2fc054a,  // seed=31
    0xc44d099a6cf9f8d1,  // seed=32
    0x86c66e07ba4e55f3,  // world kind=0 versions=1,4
    0xacc0cef6dd690bf6,  // world kind=1 versions=1,4
    0x97282cd6a5e0d945,  // world kind=0 versions=2,4
    0x0eedfc6e3daaa6ef,  // world kind=1 versions=2,4
    0xaf0eef79e3331000,  // world kind=0 versions=3,4
    0x58d1bb7ceac50a1d,  // world kind=1 versions=3,4
    0xb100d9cb071275c9,  // world kind=0 versions=4,4
    0x899225a266c7419e,  // world kind=1 versions=4,4
    0x0a9ed2f889fb2522,  // world kind=2 versions=4,4
});

}  // namespace tickarena
