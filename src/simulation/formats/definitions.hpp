#pragma once

#include <array>
#include <cstdint>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "base/ids.hpp"
#include "simulation/formats/physics_limits.hpp"
#include "simulation/formats/units.hpp"

/// Descriptions of worlds, bodies and joints. Links without the stepper.
namespace tickarena::physics {

struct Settings {
  Vector2 gravity;
  /// Floor friction of a top-down arena: the decay rates of velocity, in 1/s.
  Fixed linear_damping = 0;
  Fixed angular_damping = 0;

  bool operator==(const Settings&) const = default;
};

enum class ShapeType : uint8_t { kCircle = 0, kBox = 1, kPolygon = 2 };

struct Shape {
  ShapeType type = ShapeType::kCircle;
  /// Half width and half height of a box. A circle's radius is `x`; its `y` is ignored.
  Vector2 half_extents;
  /// A strictly convex, counterclockwise polygon. Engine::create_body() translates the vertices so
  /// that their centroid is the body's position.
  uint8_t vertex_count = 0;
  std::array<Vector2, kPolygonVertexCountMax> vertices{};

  bool operator==(const Shape&) const = default;
};

constexpr Shape make_circle(Fixed radius) {
  return {.type = ShapeType::kCircle, .half_extents = {radius, radius}};
}

constexpr Shape make_box(Fixed half_width, Fixed half_height) {
  return {.type = ShapeType::kBox, .half_extents = {half_width, half_height}};
}

enum class BodyType : uint8_t {
  kStatic = 0,
  /// Keeps its velocity whatever it touches.
  kKinematic = 1,
  kDynamic = 2,
};

struct BodyDefinition {
  BodyType type = BodyType::kDynamic;
  Shape shape;
  /// The center of mass.
  Vector2 position;
  Angle angle = 0;
  /// Must be zero for a static body, like `angular_velocity`.
  Vector2 velocity;
  Fixed angular_velocity = 0;
  Fixed density = to_fixed(5);
  /// A contact uses the geometric mean of its bodies' friction and the greater restitution.
  Fixed friction = to_fixed(0.4);
  Fixed restitution = 0;

  bool operator==(const BodyDefinition&) const = default;
};

/// Bodies linked by a distance joint or a spring collide with each other; the other types disable
/// that. The relative angle at creation is the zero of revolute, prismatic and weld joints.
enum class JointType : uint8_t {
  kDistance = 0,
  kSpring = 1,
  kRevolute = 2,
  kPrismatic = 3,
  kWeld = 4,
};

/// Returns true for the types that keep their anchors apart, at a rest length.
constexpr bool has_rest_length(JointType type) {
  return type == JointType::kDistance || type == JointType::kSpring;
}

/// Fields that do not apply to `type` are ignored.
struct JointDefinition {
  JointType type = JointType::kDistance;
  BodyId body_a;
  BodyId body_b;
  /// In the frame of each body. Revolute and weld joints pull the two anchors together.
  Vector2 anchor_a;
  Vector2 anchor_b;
  /// Distance, spring: the rest length. Zero selects the distance between the anchors at creation.
  Fixed length = 0;
  /// Spring: the natural frequency in Hz, and the damping ratio (1 is critical).
  Fixed frequency = to_fixed(2);
  Fixed damping_ratio = to_fixed(0.5);
  /// Prismatic: the direction of travel in the frame of `body_a`.
  Angle axis_angle = 0;
  /// Revolute (rad), prismatic (m): the range of `body_b` relative to `body_a`.
  bool has_limits = false;
  Fixed lower_limit = 0;
  Fixed upper_limit = 0;
  /// Revolute (rad/s, N m), prismatic (m/s, N). The motor is off while `motor_force_max` is zero.
  Fixed motor_speed = 0;
  Force motor_force_max = 0;

  bool operator==(const JointDefinition&) const = default;
};

// Each function returns kInvalidArgument, naming the parameter and value, for an argument outside
// physics/limits.hpp. None depends on the state of an engine.

[[nodiscard]] Result<void> validate_settings(const Settings& settings);
[[nodiscard]] Result<void> validate_body(const BodyDefinition& definition);
/// Refuses an angular velocity that the stepper would cap. `definition` must pass validate_body().
/// Stored scenes, commands and checkpoints need not pass this.
[[nodiscard]] Result<void> validate_spin(const BodyDefinition& definition);
[[nodiscard]] Result<void> validate_joint(const JointDefinition& definition);
/// Refuses a field that differs from its default but has no effect on the joint.
/// `has_spring_fields` states that `frequency` or `damping_ratio` was given, whatever its value.
[[nodiscard]] Result<void> validate_joint_fields(const JointDefinition& definition,
                                                 bool has_spring_fields = false);
[[nodiscard]] Result<void> validate_point(Vector2 position);
[[nodiscard]] Result<void> validate_force(Vector2 force, Force torque);
[[nodiscard]] Result<void> validate_drive(Fixed left_speed, Fixed right_speed);
[[nodiscard]] Result<void> validate_velocity(Vector2 velocity, Fixed angular_velocity);

// Field-by-field encodings of at most 103 bytes. A reader fails on an unknown enumerator or a
// vertex count above the maximum; the caller validates everything else.

void write_settings(ByteWriter& writer, const Settings& settings);
void write_body(ByteWriter& writer, const BodyDefinition& definition);
void write_joint(ByteWriter& writer, const JointDefinition& definition);
[[nodiscard]] Settings read_settings(ByteReader& reader);
[[nodiscard]] BodyDefinition read_body(ByteReader& reader);
[[nodiscard]] JointDefinition read_joint(ByteReader& reader);

}  // namespace tickarena::physics
