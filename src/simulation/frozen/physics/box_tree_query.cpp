#include "simulation/frozen/physics/box_tree.hpp"
#include "simulation/frozen/physics/simd_targets.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulation/frozen/physics/box_tree_query.cpp"
#include <hwy/foreach_target.h>

#include "simulation/frozen/physics/simd_primitives-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tickarena::frozen::physics::HWY_NAMESPACE {

/// Returns one bit per box of `group` that overlaps `box`.
HWY_INLINE uint32_t find_overlaps(const BoxGroup& group, const Box& box) {
  namespace hn = hwy::HWY_NAMESPACE;
  const hn::CappedTag<int16_t, BoxGroup::kSize> tag;
  constexpr uint32_t kStride = hn::MaxLanes(tag);
  const auto min_x = hn::Set(tag, static_cast<int16_t>(box.min_x));
  const auto min_y = hn::Set(tag, static_cast<int16_t>(box.min_y));
  const auto max_x = hn::Set(tag, static_cast<int16_t>(box.max_x));
  const auto max_y = hn::Set(tag, static_cast<int16_t>(box.max_y));
  uint32_t disjoint_bits = 0;
  for (uint32_t lane = 0; lane < BoxGroup::kSize; lane += kStride) {
    const auto is_disjoint = hn::Or(hn::Or(hn::Gt(hn::Load(tag, &group.min_x[lane]), max_x),
                                           hn::Gt(hn::Load(tag, &group.min_y[lane]), max_y)),
                                    hn::Or(hn::Gt(min_x, hn::Load(tag, &group.max_x[lane])),
                                           hn::Gt(min_y, hn::Load(tag, &group.max_y[lane]))));
    uint8_t bytes[8] = {};
    hn::StoreMaskBits(tag, is_disjoint, bytes);
    uint32_t bits = 0;
    std::memcpy(&bits, bytes, (kStride + 7) / 8);
    disjoint_bits |= bits << lane;
  }
  return ~disjoint_bits;
}

uint32_t query_nodes(const BoxTree::Nodes& nodes, const Box& query_box, BoxTree::Filter filter,
                     std::span<uint16_t> output) {
  const Box box = query_box;
  const uint32_t non_static_bits = filter == BoxTree::Filter::kAll ? UINT32_MAX : 0;
  uint32_t count = 0;
  for (uint32_t parent_index = 0; parent_index < nodes.parents.size(); ++parent_index) {
    uint32_t leaf_bits = find_overlaps(nodes.parents[parent_index], box) &
                         (nodes.static_parent_bits[parent_index] | non_static_bits);
    for (; leaf_bits != 0; leaf_bits &= leaf_bits - 1) {
      const uint32_t leaf_index = parent_index * BoxGroup::kSize + std::countr_zero(leaf_bits);
      uint32_t bits = find_overlaps(nodes.leaves[leaf_index], box) &
                      (nodes.static_leaf_bits[leaf_index] | non_static_bits);
      for (; bits != 0; bits &= bits - 1) {
        if (count == output.size()) {
          return count + 1;
        }
        output[count++] = nodes.body_by_slot[leaf_index * BoxGroup::kSize + std::countr_zero(bits)];
      }
    }
  }
  return count;
}

}  // namespace tickarena::frozen::physics::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickarena::frozen::physics {

HWY_EXPORT(query_nodes);

uint32_t BoxTree::query(const Box& box, Filter filter, std::span<uint16_t> output) const {
  return HWY_DYNAMIC_DISPATCH(query_nodes)(nodes_, box, filter, output);
}

}  // namespace tickarena::frozen::physics
#endif
