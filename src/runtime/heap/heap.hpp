#pragma once

#include <cstddef>

/// Linking this library makes jemalloc the allocator of the process.
namespace tickarena {

/// Makes the heap grow by huge pages that a background thread has already faulted in. A tick is
/// mostly cache and TLB misses, which huge pages shorten; but the first access to one can take
/// 10 ms in a virtual machine (journal/heap.md). Affects the whole process; call it once, before
/// starting threads. The background thread inherits the caller's signal mask.
void configure_heap();

/// Gives the calling thread an allocator arena of its own, whose huge pages it faults in itself.
/// For threads that allocate gigabytes and that no tick waits for: they then fault in parallel, and
/// leave the prefaulted pages to the others. Follows configure_heap().
void use_private_heap_arena();

/// Returns the size of all live allocations.
[[nodiscard]] size_t get_allocated_heap_bytes();

}  // namespace tickarena
