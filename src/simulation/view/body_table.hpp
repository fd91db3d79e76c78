#pragma once

#include <cstdint>
#include <vector>

#include "base/prefetch.hpp"
#include "simulation/view/types.hpp"

namespace tickarena::view {

/// Maps body ids to storage slots, with open addressing: the WebAssembly build has no flat hash
/// map.
class BodyTable {
 public:
  struct Entry {
    /// 0 in an unused entry.
    BodyId id;
    uint16_t slot : 15 = 0;
    uint16_t is_moving : 1 = 0;
    /// Encoder scratch: an index into TickChanges::poses, which may be stale.
    uint16_t update_index = 0;
  };
  static_assert(kBodyCountMax <= 1 << 15);

  /// The pointer is valid until the next insert() or erase().
  [[nodiscard]] Entry* find(BodyId id) {
    Entry& entry = entries_[find_position(id)];
    return entry.id == BodyId{} ? nullptr : &entry;
  }

  void prefetch_entry(BodyId id) const { prefetch_line(&entries_[get_home_position(id)]); }

  /// Makes room for `count` entries in all.
  void reserve(size_t count);
  /// `id` must be neither 0 nor present.
  Entry& insert(BodyId id);
  /// `id` must be present.
  void erase(BodyId id);

 private:
  static constexpr int kInitialBitCount = 4;

  [[nodiscard]] uint32_t get_home_position(BodyId id) const {
    return id.value * 0x9E3779B1U >> (32 - bit_count_);
  }
  [[nodiscard]] uint32_t get_mask() const { return (1U << bit_count_) - 1; }

  /// Returns the position of `id`, or the unused one at which it belongs.
  [[nodiscard]] uint32_t find_position(BodyId id) const {
    uint32_t position = get_home_position(id);
    while (entries_[position].id != id && entries_[position].id != BodyId{}) {
      position = (position + 1) & get_mask();
    }
    return position;
  }

  int bit_count_ = kInitialBitCount;
  size_t entry_count_ = 0;
  std::vector<Entry> entries_ = std::vector<Entry>(size_t{1} << kInitialBitCount);
};

}  // namespace tickarena::view
