#include "view/body_index.hpp"

#include <utility>

namespace tickarena::view {

BodyIndex::Entry& BodyIndex::insert(BodyId id) {
  if (2 * ++entry_count_ > entries_.size()) {
    ++bit_count_;
    for (const Entry& entry : std::exchange(entries_, std::vector<Entry>(2 * entries_.size()))) {
      if (entry.id != BodyId{}) {
        entries_[find_position(entry.id)] = entry;
      }
    }
  }
  return entries_[find_position(id)] = {.id = id};
}

void BodyIndex::erase(BodyId id) {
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
