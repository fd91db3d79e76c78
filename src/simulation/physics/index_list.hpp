#pragma once

#include <cstdint>
#include <iterator>
#include <span>
#include <utility>

#include "simulation/physics/state.hpp"

namespace tickarena::physics {

/// A singly linked list of indices. The lists of one kind of element share an array,
/// `next_indices`, so an index is in at most one of them.
struct IndexList {
  void push_front(uint32_t index, std::span<uint16_t> next_indices) {
    next_indices[index] = std::exchange(first_index, index);
    ++count;
  }

  /// Moves the elements of `other` to the front, in a time proportional to their number.
  void prepend_list(IndexList other, std::span<uint16_t> next_indices) {
    uint16_t* link = &other.first_index;
    while (*link != kNoIndex) {
      link = &next_indices[*link];
    }
    *link = first_index;
    first_index = other.first_index;
    count += other.count;
  }

  uint16_t first_index = kNoIndex;
  uint16_t count = 0;
};

/// The elements of an IndexList, for a range-based for loop. It is its own iterator.
class IndexRange {
 public:
  IndexRange(IndexList list, std::span<const uint16_t> next_indices)
      : index_(list.first_index), next_indices_(next_indices) {}

  [[nodiscard]] IndexRange begin() const { return *this; }
  [[nodiscard]] static std::default_sentinel_t end() { return {}; }
  uint16_t operator*() const { return index_; }
  void operator++() { index_ = next_indices_[index_]; }
  bool operator==(std::default_sentinel_t /*end*/) const { return index_ == kNoIndex; }

 private:
  uint16_t index_;
  std::span<const uint16_t> next_indices_;
};

}  // namespace tickarena::physics
