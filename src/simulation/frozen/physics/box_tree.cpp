#include "simulation/frozen/physics/box_tree.hpp"

#include <algorithm>
#include <numeric>
#include <utility>

#include "simulation/frozen/formats/fixed_math.hpp"
#include "simulation/frozen/physics/memory.hpp"

namespace tickarena::frozen::physics {
namespace {

constexpr uint32_t kGroupSize = BoxGroup::kSize;
/// Overlaps no box within kBoxCoordinateMax.
constexpr Box kEmptyBox{INT16_MAX, INT16_MAX, INT16_MIN, INT16_MIN};
/// An appended box is far from the others in its group, unlike one that has moved a little.
constexpr uint32_t kInsertionDegradation = 64;
constexpr uint32_t kDegradationPerBodyMax = 2;
/// A box whose width plus height exceeds this (8 m) would inflate a group of small boxes.
constexpr int32_t kLargeBoxSize = 512;

struct Entry {
  Box box;
  uint16_t body_index;
  bool is_static;
  uint8_t strip_index;
};

Box read_box(const BoxGroup& group, uint32_t lane) {
  return {group.min_x[lane], group.min_y[lane], group.max_x[lane], group.max_y[lane]};
}

void write_box(BoxGroup& group, uint32_t lane, const Box& box) {
  group.min_x[lane] = static_cast<int16_t>(box.min_x);
  group.min_y[lane] = static_cast<int16_t>(box.min_y);
  group.max_x[lane] = static_cast<int16_t>(box.max_x);
  group.max_y[lane] = static_cast<int16_t>(box.max_y);
}

void append_empty_group(std::vector<BoxGroup>& groups, std::vector<uint32_t>& static_bits) {
  BoxGroup& group = groups.emplace_back();
  for (uint32_t lane = 0; lane < kGroupSize; ++lane) {
    write_box(group, lane, kEmptyBox);
  }
  static_bits.push_back(0);
}

/// A stable counting sort of `order` by the byte `get_key(element)`.
template <typename KeyFunction>
void sort_by_byte(std::vector<uint16_t>& order, const KeyFunction& get_key) {
  thread_local std::vector<uint16_t> sorted;
  std::array<uint32_t, 256> offsets{};
  for (const uint16_t element : order) {
    ++offsets[static_cast<uint8_t>(get_key(element))];
  }
  std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), 0U);
  sorted.resize(order.size());
  for (const uint16_t element : order) {
    sorted[offsets[static_cast<uint8_t>(get_key(element))]++] = element;
  }
  order.swap(sorted);
}

void sort_by_center(std::vector<uint16_t>& order, const std::vector<Entry>& entries,
                    int32_t Box::* minimum, int32_t Box::* maximum) {
  for (const int shift : {1, 9}) {
    sort_by_byte(order, [&](uint16_t element) {
      const Box& box = entries[element].box;
      return (box.*minimum + box.*maximum + (1 << 16)) >> shift;
    });
  }
}

/// Sort-tile-recursive packing: vertical strips of whole groups, each sorted by y. Large boxes come
/// last, in a strip of their own.
void compute_packing_order(std::vector<Entry>& entries, std::vector<uint16_t>& order) {
  order.resize(entries.size());
  std::iota(order.begin(), order.end(), 0);
  sort_by_center(order, entries, &Box::min_x, &Box::max_x);
  const auto strip_size = static_cast<uint32_t>(
      kGroupSize * (compute_square_root(static_cast<int64_t>(entries.size() / kGroupSize)) + 1));
  uint32_t rank = 0;
  for (const uint16_t element : order) {
    const Box& box = entries[element].box;
    const bool is_large = box.max_x - box.min_x + box.max_y - box.min_y > kLargeBoxSize;
    entries[element].strip_index = is_large ? UINT8_MAX : rank++ / strip_size;
  }
  sort_by_center(order, entries, &Box::min_y, &Box::max_y);
  sort_by_byte(order, [&](uint16_t element) { return entries[element].strip_index; });
}

}  // namespace

Box make_bounding_box(Vector2 first, Vector2 second) {
  const auto to_cell = [](Fixed value) {
    return clamp_magnitude(value >> kBoxShift, kBoxCoordinateMax);
  };
  return {to_cell(std::min(first.x, second.x)), to_cell(std::min(first.y, second.y)),
          to_cell(std::max(first.x, second.x)), to_cell(std::max(first.y, second.y))};
}

void BoxTree::insert(uint32_t body_index, const Box& box, bool is_static) {
  const auto slot = static_cast<uint32_t>(nodes_.body_by_slot.size());
  const uint32_t leaf_index = slot / kGroupSize;
  if (slot % kGroupSize == 0) {
    append_empty_group(nodes_.leaves, nodes_.static_leaf_bits);
    if (leaf_index % kGroupSize == 0) {
      append_empty_group(nodes_.parents, nodes_.static_parent_bits);
    }
  }
  if (is_static) {
    nodes_.static_leaf_bits.back() |= 1U << (slot % kGroupSize);
    nodes_.static_parent_bits.back() |= 1U << (leaf_index % kGroupSize);
  }
  nodes_.body_by_slot.push_back(static_cast<uint16_t>(body_index));
  if (body_index >= slot_by_body_.size()) {
    slot_by_body_.resize(body_index + 1);
  }
  slot_by_body_[body_index] = slot;
  write_slot(slot, box);
  ++body_count_;
  degradation_ += kInsertionDegradation;
}

void BoxTree::update(uint32_t body_index, const Box& box) {
  write_slot(slot_by_body_[body_index], box);
  ++degradation_;
}

void BoxTree::erase(uint32_t body_index) {
  write_slot(slot_by_body_[body_index], kEmptyBox);
  --body_count_;
}

void BoxTree::write_slot(uint32_t slot, const Box& box) {
  const uint32_t leaf_index = slot / kGroupSize;
  write_box(nodes_.leaves[leaf_index], slot % kGroupSize, box);
  BoxGroup& parent = nodes_.parents[leaf_index / kGroupSize];
  const Box bounds = read_box(parent, leaf_index % kGroupSize);
  write_box(parent, leaf_index % kGroupSize,
            {std::min(bounds.min_x, box.min_x), std::min(bounds.min_y, box.min_y),
             std::max(bounds.max_x, box.max_x), std::max(bounds.max_y, box.max_y)});
}

void BoxTree::rebuild_if_degraded(Usage usage) {
  const uint32_t tolerance =
      kDegradationPerBodyMax * body_count_ + kGroupSize * kInsertionDegradation;
  if (degradation_ <= (usage == Usage::kStep ? tolerance : 16 * tolerance)) {
    return;
  }
  thread_local std::vector<Entry> entries;
  thread_local std::vector<uint16_t> order;
  entries.clear();
  for (uint32_t slot = 0; slot < nodes_.body_by_slot.size(); ++slot) {
    const Box box = read_box(nodes_.leaves[slot / kGroupSize], slot % kGroupSize);
    if (box.min_x <= box.max_x) {
      const uint32_t static_bit = nodes_.static_leaf_bits[slot / kGroupSize] >> (slot % kGroupSize);
      entries.push_back({box, nodes_.body_by_slot[slot], (static_bit & 1) != 0});
    }
  }
  compute_packing_order(entries, order);
  nodes_.leaves.clear();
  nodes_.parents.clear();
  nodes_.static_leaf_bits.clear();
  nodes_.static_parent_bits.clear();
  nodes_.body_by_slot.clear();
  body_count_ = 0;
  for (const uint16_t element : order) {
    insert(entries[element].body_index, entries[element].box, entries[element].is_static);
  }
  degradation_ = 0;
}

void BoxTree::reserve(uint32_t body_count) {
  nodes_.leaves.reserve(body_count / kGroupSize + 1);
  nodes_.body_by_slot.reserve(body_count);
  slot_by_body_.reserve(body_count);
}

void BoxTree::prefetch_parents() const {
  prefetch_elements(nodes_.parents);
  prefetch_elements(nodes_.static_parent_bits);
  prefetch_elements(nodes_.static_leaf_bits);
}

void BoxTree::prefetch_leaves(std::span<const uint32_t> body_indices) const {
  if (body_indices.size() > 2 * nodes_.leaves.size()) {
    prefetch_elements(nodes_.leaves);
    prefetch_elements(nodes_.body_by_slot);
    return;
  }
  uint32_t previous_leaf_index = UINT32_MAX;
  for (const uint32_t body_index : body_indices) {
    const uint32_t slot = slot_by_body_[body_index];
    // A body that was removed since may have a slot beyond the end.
    const uint32_t leaf_index = std::min<size_t>(slot / kGroupSize, nodes_.leaves.size());
    if (leaf_index != std::exchange(previous_leaf_index, leaf_index)) {
      prefetch_bytes(nodes_.leaves.data() + leaf_index, sizeof(BoxGroup));
      prefetch_line(nodes_.body_by_slot.data() +
                    std::min<size_t>(slot, nodes_.body_by_slot.size()));
    }
  }
}

size_t BoxTree::get_memory_bytes() const {
  return sum_capacity_bytes(nodes_.leaves, nodes_.parents, nodes_.static_leaf_bits,
                            nodes_.static_parent_bits, nodes_.body_by_slot, slot_by_body_);
}

}  // namespace tickarena::frozen::physics
