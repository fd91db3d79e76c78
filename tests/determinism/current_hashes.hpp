// Written by tests/determinism/pin.
#pragma once

#include <array>
#include <cstdint>

namespace tickarena {

inline constexpr auto kCurrentHashes = std::to_array<uint64_t>({
    0x789f691bd1ca98a3,  // seed=26
    0xc043f6210effcef0,  // seed=27
    0xd17d4eb4588f444e,  // seed=28
    0x65e3a48a363ed7fd,  // seed=29
    0x3b2f6b5452c5733c,  // seed=30
    0x5362126e140954e0,  // seed=31
    0x317af071692bd058,  // seed=32
    0xe7fa3b4d1b85202e,  // world kind=0 versions=1,4
    0xb32a7f086f796e0e,  // world kind=1 versions=1,4
    0xbe085db051b23543,  // world kind=0 versions=2,4
    0x861aec5cd18346e4,  // world kind=1 versions=2,4
    0x2036682bdded16a7,  // world kind=0 versions=3,4
    0xcb94abb0b3ba5ae4,  // world kind=1 versions=3,4
    0xf0e230fd94b93f6c,  // world kind=0 versions=4,4
    0xf33c89669271163c,  // world kind=1 versions=4,4
    0x0a9ed2f889fb2522,  // world kind=2 versions=4,4
});

}  // namespace tickarena
