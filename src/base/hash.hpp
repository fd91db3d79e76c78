#pragma once

#include <cstdint>

#include "base/bytes.hpp"

namespace tickarena {

/// Returns the 64-bit XXH3 of `bytes`. Detects accidental corruption; not cryptographic.
[[nodiscard]] uint64_t hash_bytes(ByteView bytes, uint64_t seed = 0);

}  // namespace tickarena
