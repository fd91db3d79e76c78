#include "simulation/frozen/physics/key_set.hpp"

#include <bit>
#include <utility>

namespace tickarena::frozen::physics {

void KeySet::insert(uint32_t key) {
  if (++size_ * 2 > slots_.size()) {
    rehash();
  }
  slots_[find_slot(key)] = key;
}

void KeySet::erase(uint32_t key) {
  const uint32_t mask = slots_.size() - 1;
  uint32_t hole = find_slot(key);
  for (uint32_t slot = (hole + 1) & mask; slots_[slot] != 0; slot = (slot + 1) & mask) {
    if (((slot - get_home_slot(slots_[slot])) & mask) >= ((slot - hole) & mask)) {
      slots_[hole] = slots_[slot];
      hole = slot;
    }
  }
  slots_[hole] = 0;
  --size_;
}

void KeySet::rehash() {
  const uint32_t slot_count = std::bit_ceil(size_ * 2 + 64);
  hash_shift_ = 32 - std::countr_zero(slot_count);
  for (const uint32_t key : std::exchange(slots_, std::vector<uint32_t>(slot_count))) {
    if (key != 0) {
      slots_[find_slot(key)] = key;
    }
  }
}

}  // namespace tickarena::frozen::physics
