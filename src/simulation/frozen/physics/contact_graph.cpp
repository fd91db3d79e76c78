#include "simulation/frozen/physics/contact_graph.hpp"

#include <utility>

#include "simulation/frozen/physics/memory.hpp"

namespace tickarena::frozen::physics {

void ContactGraph::reserve(uint32_t count) {
  grow_to(contacts_, contact_count_ + count);
  grow_to(manifolds_, contact_count_ + count + 1);
}

uint32_t ContactGraph::assign_overflow_color(const Pair& pair, int32_t share_a) {
  uint16_t& next_color_a = next_overflow_colors_[pair.index_a];
  uint16_t& next_color_b = next_overflow_colors_[pair.index_b];
  const uint32_t color = std::max(next_color_a, next_color_b);
  if (color == kOverflowColorCount) {
    return kUnsolvedColor;
  }
  next_color_a = share_a == 0 ? 0 : color + 1;
  next_color_b = share_a == kUnitOne ? 0 : color + 1;
  used_overflow_color_count_ = std::max(used_overflow_color_count_, color + 1);
  return color;
}

void ContactGraph::build_groups(std::span<const uint32_t> order) {
  grow_to(sorted_contact_indices_, contact_count_);
  groups_.reserve(group_sizes_.size());
  // Each size becomes the offset at which the group's next contact is written.
  uint32_t offset = 0;
  const auto add_groups = [&](uint32_t first_color, uint32_t color_limit) {
    for (uint32_t color = first_color; color < color_limit; ++color) {
      const auto sizes = std::span(group_sizes_)
                             .subspan(size_t{kBucketsPerColor} * color)
                             .first<kBucketsPerColor>();
      const uint32_t two_point_count = sizes[0] + sizes[1];
      if (const uint32_t size = two_point_count + sizes[2] + sizes[3]; size != 0) {
        groups_.push_back(
            {two_point_count, std::span(sorted_contact_indices_).subspan(offset, size)});
        for (uint32_t& bucket_size : sizes) {
          offset += std::exchange(bucket_size, offset);
        }
      }
    }
  };
  add_groups(0, used_overflow_color_count_);
  add_groups(kOverflowColorCount, kUnsolvedColor);
  const size_t solved_group_count = groups_.size();
  add_groups(kUnsolvedColor, kUnsolvedColor + 1);
  groups_.resize(solved_group_count);
  for (const uint32_t index : order) {
    sorted_contact_indices_[group_sizes_[contacts_[index].group_index]++] = index;
  }
}

void ContactGraph::clear_groups() {
  std::fill_n(group_sizes_.begin(), size_t{kBucketsPerColor} * used_overflow_color_count_, 0);
  std::fill(group_sizes_.begin() + ptrdiff_t{kBucketsPerColor} * kOverflowColorCount,
            group_sizes_.end(), 0);
  groups_.clear();
}

void ContactGraph::dissolve_groups() {
  clear_groups();
  for (const Contact contact : get_contacts()) {
    ++group_sizes_[contact.group_index];
  }
}

void ContactGraph::clear(std::span<const BodyIndex> awake_bodies) {
  for (const BodyIndex index : awake_bodies) {
    used_colors_[index] = 0;
  }
  if (used_overflow_color_count_ != 0) {
    std::fill(next_overflow_colors_.begin(), next_overflow_colors_.end(), 0);
  }
  clear_groups();
  used_overflow_color_count_ = 0;
  contact_count_ = 0;
}

}  // namespace tickarena::frozen::physics
