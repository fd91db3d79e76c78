#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/error.hpp"
#include "simulation/formats/units.hpp"

namespace tickarena::match {

/// 0xRRGGBB.
using Color = uint32_t;
inline constexpr Color kColorMax = 0xFFFFFF;

/// A region of the floor, edges included. Nothing collides with it.
struct Zone {
  std::string name;
  /// Viewers and floor sensors do not see a zone without a color.
  std::optional<Color> color;
  /// If 0, `points` is a convex, counterclockwise polygon. Otherwise the zone is everything within
  /// this distance of the polyline `points`, which is a circle if there is one point.
  physics::Fixed radius = 0;
  std::vector<physics::Vector2> points;

  bool operator==(const Zone&) const = default;
};

/// Checks the shape. Returns kInvalidArgument.
[[nodiscard]] Result<void> validate_zone(const Zone& zone);

/// `zone` must be valid, and each coordinate of `point` within 1,000 m.
[[nodiscard]] bool contains_point(const Zone& zone, physics::Vector2 point);
/// The same, but a line's search starts at segment `segment_hint`, which may have any value, and
/// stores the segment that it finds. So a body that follows a long line costs one test.
[[nodiscard]] bool contains_point(const Zone& zone, physics::Vector2 point, uint32_t& segment_hint);

/// Returns true if `zone` contains any point of the straight path from `start` to `end`.
[[nodiscard]] bool intersects_path(const Zone& zone, physics::Vector2 start, physics::Vector2 end);
/// Returns true if that path, whose `start` is in `zone`, leaves it and enters it again.
[[nodiscard]] bool reenters_zone(const Zone& zone, physics::Vector2 start, physics::Vector2 end,
                                 uint32_t segment_hint);

/// Returns the last colored zone that contains `point`, or null.
[[nodiscard]] const Zone* find_visible_zone(std::span<const Zone> zones, physics::Vector2 point);

}  // namespace tickarena::match
