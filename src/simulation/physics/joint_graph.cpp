#include "simulation/physics/joint_graph.hpp"

#include <utility>

namespace tickarena::physics {
namespace {

constexpr uint32_t kColorCount = 32;
constexpr uint32_t kLayoutCount = 10;
static_assert(2 * (kJointsPerBodyMax - 1) < kColorCount, "a free color must always exist");

uint32_t get_layout_index(const Joint& joint) {
  const JointType type = joint.definition.type;
  const bool has_free_axis = type == JointType::kRevolute || type == JointType::kPrismatic;
  const bool has_motor = joint.definition.motor_force_max != 0;
  const bool has_motor_or_limits = has_free_axis && (joint.definition.has_limits || has_motor);
  return 2 * static_cast<uint32_t>(type == JointType::kSpring ? JointType::kDistance : type) +
         (has_motor_or_limits ? 1 : 0);
}

}  // namespace

std::span<const JointGraph::Group> JointGraph::build_groups(
    const State& state, std::span<const uint16_t> joint_indices) {
  entries_.clear();
  groups_.clear();
  std::array<uint16_t, kColorCount * kLayoutCount> offsets{};
  uint32_t group_index_limit = 0;
  for (const uint16_t joint_index : joint_indices) {
    const Joint& joint = state.joints[joint_index];
    uint32_t& colors_a = used_colors_[joint.body_indices[0]];
    uint32_t& colors_b = used_colors_[joint.body_indices[1]];
    const uint32_t color = std::countr_one(colors_a | colors_b);
    colors_a |= joint.constants.share_a == 0 ? 0 : 1U << color;
    colors_b |= joint.constants.share_a == kUnitOne ? 0 : 1U << color;
    const uint32_t group_index = color * kLayoutCount + get_layout_index(joint);
    entries_.push_back({joint_index, static_cast<uint16_t>(group_index)});
    ++offsets[group_index];
    group_index_limit = std::max(group_index_limit, group_index + 1);
  }
  grow_to(sorted_joint_indices_, entries_.size());
  uint32_t offset = 0;
  for (uint32_t index = 0; index < group_index_limit; ++index) {
    if (const uint32_t size = std::exchange(offsets[index], offset); size != 0) {
      groups_.push_back({{static_cast<JointType>(index % kLayoutCount / 2), index % 2 == 1},
                         std::span(sorted_joint_indices_).subspan(offset, size)});
      offset += size;
    }
  }
  for (const Entry entry : entries_) {
    sorted_joint_indices_[offsets[entry.group_index]++] = entry.joint_index;
    for (const BodyIndex index : state.joints[entry.joint_index].body_indices) {
      used_colors_[index] = 0;
    }
  }
  return groups_;
}

}  // namespace tickarena::physics
