#include "base/hash_avx2.hpp"

#ifdef __x86_64__

#include <immintrin.h>

#include <cstdlib>
#include <cstring>

// Every function of xxhash.h is static here, so no AVX2 code is shared with other files.
#ifdef __clang__
#pragma clang attribute push(__attribute__((target("avx2"))), apply_to = function)
#else
#pragma GCC push_options
#pragma GCC target("avx2")
#endif

#define XXH_INLINE_ALL
#define XXH_VECTOR XXH_AVX2
#include <xxhash.h>

#ifdef __clang__
#pragma clang attribute pop
#else
#pragma GCC pop_options
#endif

namespace tickarena {

[[gnu::target("avx2")]] uint64_t hash_bytes_with_avx2(const char* data, size_t size,
                                                      uint64_t seed) {
  return XXH3_64bits_withSeed(data, size, seed);
}

}  // namespace tickarena

#endif
