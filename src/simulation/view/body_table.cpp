#include "simulation/view/body_table.hpp"

#include <utility>

namespace tickarena::view {

void BodyTable::reserve(size_t count) {
  // The multiplicative hash spreads consecutive ids evenly, so the load factor can be 3/4.
  while (4 * count > size_t{3} << bit_count_) {
    ++bit_count_;
  }
  if (const size_t size = size_t{1} << bit_count_; size != entries_.size()) {
    for (const Entry& entry : std::exchange(entries_, std::vector<Entry>(size))) {
      if (entry.id != BodyId{}) {
        entries_[find_position(entry.id)] = entry;
      }
    }
  }
}

BodyTable::Entry& BodyTable::insert(BodyId id) {
  reserve(++entry_count_);
  return entries_[find_position(id)] = {.id = id};
}

void BodyTable::erase(BodyId id) {
  --entry_count_;
  const uint32_t mask = get_mask();
  uint32_t gap = find_position(id);
  // Moves back each later entry of the cluster whose probe sequence crosses the gap.
  for (uint32_t next = (gap + 1) & mask; entries_[next].id != BodyId{}; next = (next + 1) & mask) {
    if (((next - get_home_position(entries_[next].id)) & mask) >= ((next - gap) & mask)) {
      entries_[gap] = entries_[next];
      gap = next;
    }
  }
  entries_[gap] = {};
}

}  // namespace tickarena::view
