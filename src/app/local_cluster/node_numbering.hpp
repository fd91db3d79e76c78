#pragma once

#include <array>

#include "base/node_config.hpp"

namespace tickarena {

inline constexpr uint32_t kNodeCountPerRoleMax = 9'999;
/// The first sequencers of a generated cluster host the controller.
inline constexpr uint32_t kControllerCount = 3;

/// Returns `100 * (role - 1) + number` for a role's first 99 nodes, and 1,000 more for each further
/// 99. An id does not depend on any role's count.
[[nodiscard]] constexpr NodeId make_node_id(NodeRole role, uint32_t number) {
  const uint32_t index = number - 1;
  return {index / 99 * 1000 + (static_cast<uint32_t>(role) - 1) * 100 + index % 99 + 1};
}

inline Result<void> validate_node_count(NodeRole role, size_t count) {
  constexpr std::array<uint32_t, 4> kNodeCountsMin = {kControllerCount, 2, 1, 1};
  const uint32_t count_min = kNodeCountsMin[static_cast<size_t>(role) - 1];
  if (count < count_min || count > kNodeCountPerRoleMax) {
    return make_error(ErrorCode::kInvalidArgument, "{}_count={} must be from {} to {}",
                      get_role_name(role), count, count_min, kNodeCountPerRoleMax);
  }
  return {};
}

}  // namespace tickarena
