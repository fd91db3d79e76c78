#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "simulation/physics/engine.hpp"

namespace tickarena::physics {

/// Union-find over body indices and kExtraElement. The root of a set is its greatest element.
class BodyPartition {
 public:
  static constexpr uint16_t kExtraElement = kBodyCountMax;

  BodyPartition() { parents_[kExtraElement] = kExtraElement; }

  /// Each index needs a parent, which may be itself, before its first use.
  void set_parent(BodyIndex index, uint32_t parent) { parents_[index] = parent; }

  [[nodiscard]] uint16_t get_parent(BodyIndex index) const { return parents_[index]; }

  /// True implies that both are in one set.
  [[nodiscard]] bool have_equal_parents(BodyIndex index_a, BodyIndex index_b) const {
    return parents_[index_a] == parents_[index_b];
  }

  void unite(uint32_t index_a, uint32_t index_b) {
    const uint32_t root_a = find_root(index_a);
    const uint32_t root_b = find_root(index_b);
    // GCC compiles std::min() and std::max() to a branch here.
    const uint32_t difference = (root_a - root_b) & (0 - static_cast<uint32_t>(root_a < root_b));
    parents_[root_b + difference] = root_a - difference;
  }

  uint32_t find_root(uint32_t index) {
    // Most paths have up to two links, so the branch after those is predictable.
    do {
      index = parents_[index] = parents_[parents_[index]];
    } while (parents_[index] != index);
    return index;
  }

 private:
  std::array<uint16_t, kBodyCountMax + 1> parents_{};
};

}  // namespace tickarena::physics
