#pragma once

#include <cstddef>
#include <cstdint>
#include <iterator>

/// Cache prefetching for code that visits thousands of cold objects in a known order. A prefetch
/// has no observable effect, and its address may be invalid.
namespace tickarena {

/// The addresses of one stage are read from memory that the earlier stages have requested.
enum class PrefetchStage : uint8_t {
  /// The object that the caller points to.
  kObject,
  /// The structs and small arrays that it points to.
  kHeaders,
  /// The index lists that those point to.
  kLists,
  /// The array elements that the lists name.
  kElements,
  /// What those elements name.
  kNeighbors,
};
inline constexpr size_t kPrefetchStageCount = 5;

inline constexpr size_t kCacheLineSize = 64;
/// The hardware prefetcher takes over in a longer array.
inline constexpr size_t kPrefetchedSizeMax = 8192;

/// Requests the line for the L2 cache. After bursts of requests for the L1 cache, which tracks far
/// fewer misses, many lines were still absent (journal/engine-speed.md).
[[gnu::always_inline]] inline void prefetch_line(const void* address) {
  __builtin_prefetch(address, /*rw=*/0, /*locality=*/2);
  // GCC deletes calls of a function whose only effects are prefetches.
  asm volatile("");
}

inline void prefetch_bytes(const void* address, size_t size) {
  const auto begin = reinterpret_cast<uintptr_t>(address);
  const uintptr_t end = begin + (size < kPrefetchedSizeMax ? size : kPrefetchedSizeMax);
  for (uintptr_t line = size == 0 ? end : begin & ~(kCacheLineSize - 1); line < end;
       line += kCacheLineSize) {
    prefetch_line(reinterpret_cast<const void*>(line));  // NOLINT(performance-no-int-to-ptr)
  }
}

/// Prefetches the members of one object from `begin` up to `end`.
inline void prefetch_range(const void* begin, const void* end) {
  prefetch_bytes(begin, static_cast<const char*>(end) - static_cast<const char*>(begin));
}

/// `object` may be null.
template <typename Object>
void prefetch_object(const Object* object) {
  prefetch_bytes(object, object == nullptr ? 0 : sizeof(Object));
}

template <typename Array>
void prefetch_elements(const Array& elements) {
  prefetch_bytes(std::data(elements), std::size(elements) * sizeof(*std::data(elements)));
}

/// Calls `visit(index)` for each index below `count`, and before it `prefetch(index, stage)` for
/// every stage, each one visit earlier than the next.
template <typename Prefetch, typename Visit>
void visit_with_prefetch(size_t count, Prefetch prefetch, Visit visit) {
  for (size_t lead_index = 0; lead_index < count + kPrefetchStageCount; ++lead_index) {
    for (size_t stage = 0; stage < kPrefetchStageCount; ++stage) {
      if (lead_index - stage < count) {
        prefetch(lead_index - stage, static_cast<PrefetchStage>(stage));
      }
    }
    if (lead_index >= kPrefetchStageCount) {
      visit(lead_index - kPrefetchStageCount);
    }
  }
}

}  // namespace tickarena
