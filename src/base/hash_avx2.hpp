#pragma once

#include <cstddef>
#include <cstdint>

namespace tickarena {

/// Returns the same value as hash_bytes(). Defined on x86-64 only; the CPU must have AVX2.
[[nodiscard]] uint64_t hash_bytes_with_avx2(const char* data, size_t size, uint64_t seed);

}  // namespace tickarena
