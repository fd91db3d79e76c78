#include "base/hash.hpp"

#include "base/hash_avx2.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace tickarena {

uint64_t hash_bytes(ByteView bytes, uint64_t seed) {
#ifdef __x86_64__
  // XXH3 uses vectors only above XXH3_MIDSIZE_MAX bytes.
  if (bytes.size() > XXH3_MIDSIZE_MAX && __builtin_cpu_supports("avx2")) {
    return hash_bytes_with_avx2(bytes.data(), bytes.size(), seed);
  }
#endif
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace tickarena
