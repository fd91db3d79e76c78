#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "simulation/physics/state.hpp"

namespace tickarena::physics {

/// Decides which constraint rows a joint has.
struct JointLayout {
  /// A spring has the layout of a distance joint.
  JointType type = JointType::kDistance;
  bool has_motor_or_limits = false;
};

/// The awake joints, colored so that no two of one color share a dynamic body.
class JointGraph {
 public:
  /// The joints that have one color and one layout.
  struct Group {
    JointLayout layout;
    std::span<const uint16_t> joint_indices;
  };

  /// Returns the non-empty groups of `joint_indices` in the order of solving. Valid until the next
  /// call.
  std::span<const Group> build_groups(const State& state, std::span<const uint16_t> joint_indices);

 private:
  struct Entry {
    uint16_t joint_index;
    uint16_t group_index;
  };

  /// By body index. All zero between calls.
  std::vector<uint32_t> used_colors_ = std::vector<uint32_t>(kBodyCountMax);
  std::vector<Entry> entries_;
  std::vector<uint16_t> sorted_joint_indices_;
  std::vector<Group> groups_;
};

}  // namespace tickarena::physics
