#include "simulator/heap_tuning.hpp"

#include <malloc.h>

namespace tickarena {
namespace {

/// Exceeds the largest array of a replica.
constexpr int kMmapThresholdBytes = 8 << 20;
/// Per allocator arena. A replica of 5,000 bodies in contact takes about 3 MB.
constexpr int kTrimThresholdBytes = 16 << 20;

}  // namespace

void configure_heap_retention() {
  // A failure, as under a sanitizer's allocator, only costs time.
  mallopt(M_MMAP_THRESHOLD, kMmapThresholdBytes);
  mallopt(M_TRIM_THRESHOLD, kTrimThresholdBytes);
}

}  // namespace tickarena
