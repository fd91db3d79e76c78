#pragma once

#include <cstddef>
#include <vector>

namespace tickarena::physics {

template <typename... Elements>
size_t sum_capacity_bytes(const std::vector<Elements>&... vectors) {
  return ((vectors.capacity() * sizeof(Elements)) + ...);
}

template <typename... Elements>
void reserve_all(size_t capacity, std::vector<Elements>&... vectors) {
  (vectors.reserve(capacity), ...);
}

/// Extends `elements` to at least `size`, with headroom so that a steady step does not allocate.
template <typename Element>
void grow_to(std::vector<Element>& elements, size_t size) {
  if (size > elements.size()) {
    elements.resize(2 * size);
  }
}

/// Storage for arrays whose element type depends on the SIMD target.
class AlignedBuffer {
 public:
  void reserve_bytes(size_t byte_count) { grow_to(lines_, byte_count / sizeof(CacheLine) + 1); }

  template <typename Element>
  [[nodiscard]] Element* get_elements() {
    return reinterpret_cast<Element*>(lines_.data());
  }

 private:
  struct alignas(64) CacheLine {
    std::byte bytes[64];
  };

  std::vector<CacheLine> lines_;
};

}  // namespace tickarena::physics
