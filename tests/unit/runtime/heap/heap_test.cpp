#include "runtime/heap/heap.hpp"

#include <gmock/gmock.h>
#include <jemalloc/jemalloc.h>

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <string>
#include <thread>

namespace tickarena {
namespace {

/// Returns the VmFlags line of the mapping that contains `pointer`.
std::string read_mapping_flags(const void* pointer) {
  const auto address = reinterpret_cast<uintptr_t>(pointer);
  std::ifstream mappings("/proc/self/smaps");
  bool contains_address = false;
  for (std::string line; std::getline(mappings, line);) {
    std::istringstream fields(line);
    uintptr_t begin = 0;
    uintptr_t end = 0;
    if (fields >> std::hex >> begin && fields.get() == '-' && fields >> end) {
      contains_address = begin <= address && address < end;
    } else if (contains_address && line.starts_with("VmFlags:")) {
      return line;
    }
  }
  return {};
}

TEST(HeapTest, ExcludesPrefaultedPagesFromKhugepaged) {
  if (!std::filesystem::exists("/sys/kernel/mm/transparent_hugepage")) {
    GTEST_SKIP() << "the kernel has no transparent huge pages";
  }
  configure_heap();

  // An allocation that precedes the first refill of the reserve has neither flag.
  const auto has_advice = testing::ContainsRegex(" (hg|nh)");
  std::string flags;
  for (int attempt = 0; attempt < 1000 && !testing::Value(flags, has_advice); ++attempt) {
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
    // A sanitizer replaces malloc(), but not mallocx().
    flags = read_mapping_flags(mallocx(size_t{1} << 20, 0));
  }
  EXPECT_THAT(flags, testing::HasSubstr(" nh"));
}

}  // namespace
}  // namespace tickarena
