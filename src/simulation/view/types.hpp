#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/ids.hpp"

/// What a viewer knows of an arena. Lengths are in units of 2^-20 m and angles in units of 2^-32
/// turn, counterclockwise.
namespace tickarena::view {

inline constexpr int32_t kUnitsPerMeter = 1 << 20;
/// Bound on the error of each coordinate of a viewed position: 4 mm.
inline constexpr int32_t kPositionTolerance = kUnitsPerMeter * 4 / 1000;
/// Bound on the error of a viewed angle: 0.5 degrees.
inline constexpr int32_t kAngleTolerance = (int64_t{1} << 32) / 720;
/// Shapes, joint anchors and resting positions are rounded to multiples of this: 1/1024 m.
inline constexpr int32_t kLengthQuantum = 1 << 10;

/// A frame or snapshot that exceeds one of these limits is corrupt.
inline constexpr size_t kBodyCountMax = 32'768;
inline constexpr size_t kJointCountMax = 32'768;
inline constexpr size_t kVertexCountMax = 16;

struct Vector {
  int32_t x = 0;
  int32_t y = 0;

  bool operator==(const Vector&) const = default;
};

struct Pose {
  int32_t x = 0;
  int32_t y = 0;
  uint32_t angle = 0;

  bool operator==(const Pose&) const = default;
};

enum class BodyKind : uint8_t { kStatic, kKinematic, kDynamic, kRover };
enum class ShapeKind : uint8_t { kCircle, kBox, kPolygon };
enum class JointKind : uint8_t { kDistance, kSpring, kRevolute, kPrismatic, kWeld };

/// The properties of a body that do not change as it moves.
struct Body {
  /// Not 0.
  BodyId id;
  BodyKind kind = BodyKind::kDynamic;
  ShapeKind shape = ShapeKind::kCircle;
  ParticipantId owner;
  /// kBox: half the width and height. kCircle: x is the radius. Unused components are 0.
  Vector half_extent;
  /// kPolygon only: the vertices relative to the body's pose.
  std::vector<Vector> vertices;

  bool operator==(const Body&) const = default;
};

struct Joint {
  JointId id;
  JointKind kind = JointKind::kDistance;
  ParticipantId owner;
  /// Id 0 is the ground, whose pose is the origin.
  BodyId body_a;
  BodyId body_b;
  /// Relative to the pose of the respective body.
  Vector anchor_a;
  Vector anchor_b;

  bool operator==(const Joint&) const = default;
};

struct ArenaProperties {
  /// A teacher paused the world: ticks continue, but nothing moves.
  bool is_paused = false;
  bool is_spawn_locked = false;
  /// In 2^-20 m/s^2.
  Vector gravity;
  Vector bounds_min;
  Vector bounds_max;

  bool operator==(const ArenaProperties&) const = default;
};

/// The result of applying one command. A command that succeeded without a value has none.
struct CommandResult {
  /// Position of the command within its tick.
  uint32_t index = 0;
  /// Defined by the world; 0 is success.
  uint8_t status = 0;
  /// The id of the body or joint that the command created or claimed, or 0.
  uint32_t value = 0;

  bool operator==(const CommandResult&) const = default;
};

}  // namespace tickarena::view
