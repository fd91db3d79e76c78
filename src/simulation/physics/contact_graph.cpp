#include "simulation/physics/contact_graph.hpp"

#include <utility>

#include "simulation/physics/memory.hpp"

namespace tickarena::physics {

void ContactGraph::reserve(uint32_t count) {
  // One more contact pads the last row that a kernel loads.
  if (const size_t size = contact_count_ + count + 1; size > contacts_.size()) {
    grow_to(contacts_, size);
    group_indices_.resize(contacts_.size());
    manifolds_.resize(contacts_.size());
    start_manifolds_.resize(contacts_.size());
    next_links_.resize(2 * contacts_.size());
  }
}

void ContactGraph::save_start_manifold(uint32_t contact_index) {
  start_manifolds_[contact_index] = manifolds_[contact_index];
  midstep_contacts_.insert(contact_index);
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

std::span<const ContactGraph::Group> ContactGraph::build_groups(std::span<const uint16_t> order) {
  groups_.clear();
  grow_to(sorted_contact_indices_, contact_count_);
  groups_.reserve(group_sizes_.size());
  // Each size becomes the offset at which the group's next contact is written.
  uint32_t offset = 0;
  const auto get_sizes = [&](uint32_t color) {
    return std::span(group_sizes_)
        .subspan(size_t{kBucketsPerColor} * color)
        .first<kBucketsPerColor>();
  };
  const auto add_group = [&](uint32_t color) {
    const auto sizes = get_sizes(color);
    const uint32_t two_point_count = sizes[0] + sizes[1];
    if (const uint32_t size = two_point_count + sizes[2] + sizes[3]; size != 0) {
      groups_.push_back(
          {color, two_point_count, std::span(sorted_contact_indices_).subspan(offset, size)});
      for (uint32_t& bucket_size : sizes) {
        offset += std::exchange(bucket_size, offset);
      }
    }
  };
  for (uint32_t color = 0; color < used_overflow_color_count_; ++color) {
    add_group(color);
  }
  for (uint32_t bits = std::exchange(new_colors_, 0); bits != 0; bits &= bits - 1) {
    add_group(kOverflowColorCount + std::countr_zero(bits));
  }
  const size_t solved_group_count = groups_.size();
  add_group(kUnsolvedColor);
  for (const uint16_t index : order) {
    sorted_contact_indices_[group_sizes_[group_indices_[index]]++] = index;
  }
  for (const Group& group : groups_) {
    std::ranges::fill(get_sizes(group.color), 0);
  }
  groups_.resize(solved_group_count);
  return groups_;
}

void ContactGraph::clear(std::span<const BodyIndex> awake_bodies) {
  for (const BodyIndex index : awake_bodies) {
    used_colors_[index] = 0;
    first_links_[index] = 0;
  }
  if (used_overflow_color_count_ != 0) {
    std::fill(next_overflow_colors_.begin(), next_overflow_colors_.end(), 0);
  }
  midstep_contacts_.clear();
  used_overflow_color_count_ = 0;
  contact_count_ = 0;
}

}  // namespace tickarena::physics
