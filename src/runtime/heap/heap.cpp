#include "runtime/heap/heap.hpp"

#include <jemalloc/jemalloc.h>
#include <pthread.h>
#include <semaphore.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <mutex>
#include <span>
#include <string>
#include <thread>

/// Each allocator arena holds at least one huge page, so there are few. Unused memory returns to
/// the kernel within a minute; sooner would split huge pages that the next burst needs.
/// Meanwhile a freed extent of any size is split for small objects; by default one of over 64 times
/// their slab is not, so that each burst of them would take new memory.
const char* malloc_conf = "narenas:4,dirty_decay_ms:60000,lg_extent_max_active_fit:20";

namespace tickarena {
namespace {

constexpr size_t kHugePageBytes = size_t{2} << 20;

/// Huge pages that are mapped and faulted in. Must not allocate: the allocator calls it.
class HugePageReserve {
 public:
  HugePageReserve() { sem_init(&refill_requests_, 0, 1); }

  /// Returns null if the reserve is empty.
  void* take_page() {
    void* page = nullptr;
    {
      const std::lock_guard lock(mutex_);
      ++taken_count_;
      page = page_count_ > 0 ? pages_[--page_count_] : nullptr;
    }
    sem_post(&refill_requests_);
    return page;
  }

  [[noreturn]] void refill_forever() {
    while (true) {
      sem_wait(&refill_requests_);
      for (void* page = nullptr; needs_page() && (page = map_page()) != nullptr;) {
        // Unlike MADV_POPULATE_WRITE, a fault does not lock all mappings of the process.
        std::fill_n(static_cast<char*>(page), kHugePageBytes, 0);
        // The huge page stays until the allocator purges a part of it. Without this, khugepaged
        // then makes that part resident again, and the allocator never purges it a second time.
        madvise(page, kHugePageBytes, MADV_NOHUGEPAGE);
        const std::lock_guard lock(mutex_);
        pages_[page_count_++] = page;
      }
    }
  }

 private:
  static constexpr size_t kPageCountMin = 2;
  static constexpr size_t kPageCountMax = 16;

  static void* map_page() {
    void* mapping = mmap(nullptr, 2 * kHugePageBytes, PROT_READ | PROT_WRITE,
                         MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (mapping == MAP_FAILED) {
      return nullptr;
    }
    // The highest aligned address, because mappings descend: this leaves no gap between pages.
    const size_t offset = kHugePageBytes - reinterpret_cast<uintptr_t>(mapping) % kHugePageBytes;
    char* page = static_cast<char*>(mapping) + offset;
    munmap(mapping, offset);
    munmap(page + kHugePageBytes, kHugePageBytes - offset);
    madvise(page, kHugePageBytes, MADV_HUGEPAGE);
    return page;
  }

  /// The reserve grows with the heap, so that a small process stays small.
  bool needs_page() {
    const std::lock_guard lock(mutex_);
    return page_count_ < std::clamp(taken_count_ / 4, kPageCountMin, kPageCountMax);
  }

  std::mutex mutex_;
  std::array<void*, kPageCountMax> pages_{};
  size_t page_count_ = 0;
  size_t taken_count_ = 0;
  sem_t refill_requests_{};
};

HugePageReserve reserve;
extent_hooks_t* default_hooks = nullptr;
extent_hooks_t huge_page_hooks;
extent_hooks_t private_arena_hooks;

/// An extent_alloc_t. An allocation that exceeds one huge page, or outruns the reserve, gets
/// ordinary pages.
void* allocate_extent(extent_hooks_t* /*hooks*/, void* address, size_t size, size_t alignment,
                      bool* is_zeroed, bool* is_committed, unsigned arena_index) {
  const bool fits_page = address == nullptr && size == kHugePageBytes && alignment <= size;
  if (void* page = fits_page ? reserve.take_page() : nullptr) {
    *is_zeroed = *is_committed = true;
    return page;
  }
  return default_hooks->alloc(default_hooks, address, size, alignment, is_zeroed, is_committed,
                              arena_index);
}

/// The address space of the private arenas, mapped once. A change to the mappings waits for page
/// faults in progress, and meanwhile blocks any other thread that needs one.
std::span<char> private_region;
std::atomic<size_t> private_region_used_bytes;

void map_private_region() {
  const size_t size = 4 * static_cast<size_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  void* mapping = mmap(nullptr, size, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (mapping != MAP_FAILED) {
    madvise(mapping, size, MADV_HUGEPAGE);
    private_region =
        std::span(static_cast<char*>(mapping), size)
            .subspan(kHugePageBytes - reinterpret_cast<uintptr_t>(mapping) % kHugePageBytes);
  }
}

/// An extent_alloc_t for use_private_heap_arena().
void* allocate_private_extent(extent_hooks_t* /*hooks*/, void* address, size_t size,
                              size_t alignment, bool* is_zeroed, bool* is_committed,
                              unsigned arena_index) {
  if (address == nullptr && alignment <= kHugePageBytes && size % kHugePageBytes == 0) {
    if (const size_t offset = private_region_used_bytes.fetch_add(size);
        offset + size <= private_region.size()) {
      *is_zeroed = *is_committed = true;
      return &private_region[offset];
    }
  }
  return default_hooks->alloc(default_hooks, address, size, alignment, is_zeroed, is_committed,
                              arena_index);
}

template <typename Value>
Value get_allocator_value(const std::string& name) {
  Value value{};
  size_t size = sizeof(value);  // NOLINT(bugprone-sizeof-expression): may be a pointer.
  mallctl(name.c_str(), static_cast<void*>(&value), &size, nullptr, 0);
  return value;
}

template <typename Value>
void set_allocator_value(const std::string& name, Value value) {
  // NOLINTNEXTLINE(bugprone-sizeof-expression): `value` may be a pointer.
  mallctl(name.c_str(), nullptr, nullptr, static_cast<void*>(&value), sizeof(value));
}

}  // namespace

void configure_heap() {
  default_hooks = get_allocator_value<extent_hooks_t*>("arena.0.extent_hooks");
  huge_page_hooks = private_arena_hooks = *default_hooks;
  private_arena_hooks.alloc = allocate_private_extent;
  huge_page_hooks.alloc = allocate_extent;
  for (unsigned index = 0; index < get_allocator_value<unsigned>("opt.narenas"); ++index) {
    const std::string prefix = "arena." + std::to_string(index);
    set_allocator_value(prefix + ".extent_hooks", &huge_page_hooks);
    set_allocator_value(prefix + ".retain_grow_limit", kHugePageBytes);
  }
  // Keeps the system calls that return memory off the event loops. A sanitizer replaces malloc(),
  // and crashes in a thread that jemalloc starts without its interceptor.
  set_allocator_value("background_thread", !TICKARENA_IS_SANITIZED);
  std::thread([] {
    pthread_setname_np(pthread_self(), "heap");
    reserve.refill_forever();
  }).detach();
}

void use_private_heap_arena() {
  static std::once_flag mapping_flag;
  std::call_once(mapping_flag, map_private_region);
  const auto index = get_allocator_value<unsigned>("arenas.create");
  const std::string prefix = "arena." + std::to_string(index);
  set_allocator_value(prefix + ".extent_hooks", &private_arena_hooks);
  set_allocator_value(prefix + ".retain_grow_limit", kHugePageBytes);
  set_allocator_value("thread.arena", index);
}

size_t get_allocated_heap_bytes() {
  set_allocator_value("epoch", uint64_t{1});
  return get_allocator_value<size_t>("stats.allocated");
}

}  // namespace tickarena
