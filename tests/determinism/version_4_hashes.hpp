// The results of release 0.4.0, which must never change.
#pragma once

#include <array>
#include <cstdint>

namespace tickarena {

inline constexpr auto kVersion4Hashes = std::to_array<uint64_t>({
    0x9724d71c3ac3bfa8,  // seed=26
    0x49bcc17cf06b2c21,  // seed=27
    0x766a78c525270ec9,  // seed=28
    0xb959e235adf15b8f,  // seed=29
    0x9989a2d72f047eab,  // seed=30
    0x2e0e625a21e5406b,  // seed=31
    0x8486ee5646f090de,  // seed=32
    0xa37b5808e371b24b,  // world kind=0 versions=1,4
    0x9f5e4158f88fa012,  // world kind=1 versions=1,4
    0x54386f26564322a4,  // world kind=0 versions=2,4
    0xed99df4f5424aa31,  // world kind=1 versions=2,4
    0x5d764cec567471f0,  // world kind=0 versions=3,4
    0x62c1ae053ebf2a6f,  // world kind=1 versions=3,4
    0x44278ff582fcb8fb,  // world kind=0 versions=4,4
    0xfde4e14bcdffb27d,  // world kind=1 versions=4,4
    0x4e46cb7576f9fd8f,  // world kind=2 versions=4,4
    0x27a34bd20c9edf31,  // world kind=3 versions=4,4
});

}  // namespace tickarena
