#pragma once

#include <optional>

#include "simulation/physics/state.hpp"

namespace tickarena::physics {

/// A center counts as inside a body within this distance of its outline, unless it started there
/// and comes no closer. No body fits through a gap of twice this width, so seams are closed.
inline constexpr Fixed kCenterClearance = kHalfExtentMin / 8;

/// A body that moves and turns at constant rates from `start` to its present pose.
struct BodyPath {
  BodyIndex index = 0;
  Pose start;
};

struct CenterEntry {
  /// Q1.30, out of the obstacle.
  Vector2 normal;
  /// If its path ended this much farther along `normal`, the body's inner circle would overlap the
  /// obstacle no more than at the start.
  Fixed depth = 0;
  /// The inner circle touched the obstacle at the start.
  bool was_touching = false;
};

/// Returns a bound on the distance by which turning from `start_angle` has moved the outline.
[[nodiscard]] inline Fixed compute_arc_max(const Body& body, Angle start_angle) {
  const auto [half_width, half_height] = body.extent.half_extents;
  const int64_t turn = static_cast<int32_t>(body.motion.angle - start_angle);
  // A full turn has 2^32 units and under 2^3 radians.
  return half_height == 0 ? 0 : narrow((std::max(turn, -turn) * (half_width + half_height)) >> 29);
}

/// Returns nothing if the center of `body` stays outside `obstacle`, or started inside it.
[[nodiscard]] std::optional<CenterEntry> find_center_entry(const State& state, const BodyPath& body,
                                                           const BodyPath& obstacle);

}  // namespace tickarena::physics
