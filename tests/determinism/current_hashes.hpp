// Written by tests/determinism/pin.
#pragma once

#include <array>
#include <cstdint>

namespace tickarena {

inline constexpr auto kCurrentHashes = std::to_array<uint64_t>({
    0x1768b1ee4a401add,  // seed=26
    0x83c6e96158ceeb29,  // seed=27
    0xcedccec808a009d9,  // seed=28
    0xc5b92e88b2912371,  // seed=29
    0x917614cde689f33a,  // seed=30
    0xf12dea45db279eac,  // seed=31
    0xa6a9edb835b14106,  // seed=32
    0xf1d987f6ede77d60,  // world kind=0 versions=1,4
    0x779895868d2b2380,  // world kind=1 versions=1,4
    0x19753302bfa3ce2a,  // world kind=0 versions=2,4
    0x8274053a510f647c,  // world kind=1 versions=2,4
    0xc4a9e2cfc829b709,  // world kind=0 versions=3,4
    0x5ad03fb23a1d7da0,  // world kind=1 versions=3,4
    0x49574cf895236e3c,  // world kind=0 versions=4,4
    0xb77206531341709f,  // world kind=1 versions=4,4
    0x0a9ed2f889fb2522,  // world kind=2 versions=4,4
});

}  // namespace tickarena
