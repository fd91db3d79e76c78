#include "base/hash.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace tickarena {

uint64_t hash_bytes(ByteView bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace tickarena
