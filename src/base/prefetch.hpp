#pragma once

#include <cstddef>

namespace tickarena {

/// Starts loading all of `*object` into the cache, so that its misses overlap. `object` may be
/// null.
template <typename Object>
[[gnu::always_inline]] inline void prefetch_object(const Object* object) {
  constexpr size_t kCacheLineBytes = 64;
  for (size_t offset = 0; object != nullptr && offset < sizeof(Object); offset += kCacheLineBytes) {
    __builtin_prefetch(reinterpret_cast<const char*>(object) + offset);
  }
}

}  // namespace tickarena
