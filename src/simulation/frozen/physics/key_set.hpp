#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/prefetch.hpp"

namespace tickarena::frozen::physics {

/// A hash set of non-zero keys with linear probing. It offers no iteration, so its layout cannot
/// influence a result.
class KeySet {
 public:
  [[nodiscard]] bool contains(uint32_t key) const {
    return !slots_.empty() && slots_[find_slot(key)] == key;
  }

  /// `key` must be absent.
  void insert(uint32_t key);
  /// `key` must be present.
  void erase(uint32_t key);
  /// Resizes the table to suit the present keys.
  void rehash();
  void prefetch_slots() const { prefetch_elements(slots_); }

  [[nodiscard]] uint32_t get_size() const { return size_; }
  [[nodiscard]] size_t get_memory_bytes() const { return slots_.capacity() * sizeof(uint32_t); }

 private:
  [[nodiscard]] uint32_t get_home_slot(uint32_t key) const {
    return (key * 0x9E3779B1U) >> hash_shift_;
  }

  /// Returns the slot that holds `key`, or the empty slot that ends its probe sequence.
  [[nodiscard]] uint32_t find_slot(uint32_t key) const {
    uint32_t slot = get_home_slot(key);
    while (slots_[slot] != key && slots_[slot] != 0) {
      slot = (slot + 1) & (slots_.size() - 1);
    }
    return slot;
  }

  std::vector<uint32_t> slots_;
  uint32_t size_ = 0;
  int hash_shift_ = 0;
};

}  // namespace tickarena::frozen::physics
