#include <array>
#include <cmath>
#include <cstdlib>
#include <string_view>

#include "simulation/formats/definitions.hpp"
#include "simulation/formats/fixed_math.hpp"
#include "simulation/formats/polygon.hpp"

namespace tickarena::physics {
namespace {

/// Returns the shortest decimal that converts to `value`, which is what its author typed.
double restore_decimal(int64_t value, double unit) {
  const auto raw_value = static_cast<double>(value);
  for (int64_t scale = 1;; scale *= 10) {
    const double decimal =
        std::round(raw_value / unit * static_cast<double>(scale)) / static_cast<double>(scale);
    if (std::abs(decimal * unit - raw_value) < 1) {
      return decimal;
    }
  }
}

[[gnu::cold, gnu::noinline]] Result<void> reject_value(std::string_view name, int64_t value,
                                                       int64_t minimum, int64_t maximum,
                                                       double unit) {
  return make_error(ErrorCode::kInvalidArgument, "{}={} is outside the range [{}, {}]", name,
                    restore_decimal(value, unit), restore_decimal(minimum, unit),
                    restore_decimal(maximum, unit));
}

/// `unit` is the raw value that represents 1.
[[gnu::always_inline]] inline Result<void> check_range(std::string_view name, int64_t value,
                                                       int64_t minimum, int64_t maximum,
                                                       double unit = kFixedOne) {
  if (value < minimum || value > maximum) {
    return reject_value(name, value, minimum, maximum, unit);
  }
  return {};
}

Result<void> check_magnitude(std::string_view name, int32_t value, int32_t maximum,
                             double unit = kFixedOne) {
  return check_range(name, value, -maximum, maximum, unit);
}

Result<void> check_components(std::string_view name, Vector2 vector, int32_t maximum,
                              double unit = kFixedOne) {
  TICKARENA_RETURN_IF_ERROR(check_magnitude(name, vector.x, maximum, unit));
  return check_magnitude(name, vector.y, maximum, unit);
}

Result<void> validate_polygon(const Shape& polygon, Fixed half_extent_max) {
  const uint32_t vertex_count = polygon.vertex_count;
  TICKARENA_RETURN_IF_ERROR(
      check_range("vertex_count", vertex_count, 3, kPolygonVertexCountMax, 1));
  for (uint32_t index = 0; index < vertex_count; ++index) {
    TICKARENA_RETURN_IF_ERROR(
        check_components("vertex_m", polygon.vertices[index], half_extent_max));
  }
  for (uint32_t index = 0; index < vertex_count; ++index) {
    const Vector2 edge = get_edge(polygon, index);
    TICKARENA_RETURN_IF_ERROR(check_range("edge_length_m", compute_length(edge),
                                          kPolygonEdgeLengthMin, int64_t{3} * half_extent_max));
    for (uint32_t offset = 2; offset < vertex_count; ++offset) {
      const Vector2 vertex = polygon.vertices[(index + offset) % vertex_count];
      if (cross(edge, vertex - polygon.vertices[index]) <= 0) {
        return make_error(ErrorCode::kInvalidArgument,
                          "vertices are not strictly convex and counterclockwise at edge_index={}",
                          index);
      }
    }
  }
  const Vector2 centroid = compute_centroid(polygon);
  for (uint32_t index = 0; index < vertex_count; ++index) {
    TICKARENA_RETURN_IF_ERROR(check_range("centroid_to_edge_m",
                                          compute_edge_clearance(polygon, index, centroid),
                                          kHalfExtentMin, int64_t{2} * half_extent_max));
    TICKARENA_RETURN_IF_ERROR(
        check_components("centered_vertex_m", polygon.vertices[index] - centroid, half_extent_max));
  }
  return {};
}

Result<void> validate_shape(const Shape& shape, Fixed half_extent_max) {
  switch (shape.type) {
    case ShapeType::kCircle:
      return check_range("radius_m", shape.half_extents.x, kHalfExtentMin, half_extent_max);
    case ShapeType::kBox:
      TICKARENA_RETURN_IF_ERROR(check_range("width_m", shape.half_extents.x, kHalfExtentMin,
                                            half_extent_max, kFixedOne / 2.0));
      return check_range("height_m", shape.half_extents.y, kHalfExtentMin, half_extent_max,
                         kFixedOne / 2.0);
    case ShapeType::kPolygon:
      return validate_polygon(shape, half_extent_max);
  }
  return make_error(ErrorCode::kInvalidArgument, "shape_type={} is unknown",
                    static_cast<int>(shape.type));
}

Result<void> validate_limits_and_motor(const JointDefinition& definition, Fixed limit_max,
                                       Fixed speed_max) {
  if (definition.has_limits) {
    TICKARENA_RETURN_IF_ERROR(check_magnitude("lower_limit", definition.lower_limit, limit_max));
    TICKARENA_RETURN_IF_ERROR(
        check_range("upper_limit", definition.upper_limit, definition.lower_limit, limit_max));
  }
  TICKARENA_RETURN_IF_ERROR(check_magnitude("motor_speed", definition.motor_speed, speed_max));
  return check_range("motor_force_max", definition.motor_force_max, 0, kForceMax, kForceOne);
}

}  // namespace

Result<void> validate_settings(const Settings& settings) {
  TICKARENA_RETURN_IF_ERROR(check_components("gravity_m_s2", settings.gravity, kGravityMax));
  TICKARENA_RETURN_IF_ERROR(check_range("linear_damping", settings.linear_damping, 0, kDampingMax));
  return check_range("angular_damping", settings.angular_damping, 0, kDampingMax);
}

Result<void> validate_body(const BodyDefinition& definition) {
  TICKARENA_RETURN_IF_ERROR(check_range("body_type", static_cast<int>(definition.type), 0,
                                        static_cast<int>(BodyType::kDynamic), 1));
  const bool is_static = definition.type == BodyType::kStatic;
  TICKARENA_RETURN_IF_ERROR(
      validate_shape(definition.shape, is_static ? kStaticHalfExtentMax : kMovingHalfExtentMax));
  TICKARENA_RETURN_IF_ERROR(validate_point(definition.position));
  TICKARENA_RETURN_IF_ERROR(
      check_components("velocity_m_s", definition.velocity, is_static ? 0 : kSpeedMax));
  TICKARENA_RETURN_IF_ERROR(check_magnitude("angular_velocity_rad_s", definition.angular_velocity,
                                            is_static ? 0 : kAngularSpeedMax));
  TICKARENA_RETURN_IF_ERROR(
      check_range("density_kg_m2", definition.density, kDensityMin, kDensityMax));
  TICKARENA_RETURN_IF_ERROR(check_range("friction", definition.friction, 0, kFrictionMax));
  return check_range("restitution", definition.restitution, 0, kRestitutionMax);
}

Result<void> validate_spin(const BodyDefinition& definition) {
  const Shape& shape = definition.shape;
  Fixed radius = 0;
  if (shape.type == ShapeType::kPolygon) {
    const Vector2 centroid = compute_centroid(shape);
    for (uint32_t index = 0; index < shape.vertex_count; ++index) {
      radius = std::max(radius, compute_length(shape.vertices[index] - centroid));
    }
  } else {
    radius =
        shape.type == ShapeType::kBox ? compute_length(shape.half_extents) : shape.half_extents.x;
  }
  // Rounding the radius down and the limit up admits a value that is exactly at the limit.
  const int64_t limit = (int64_t{kSpeedMax} << kFixedFractionBits) / (radius - 1) + 1;
  if (std::abs(definition.angular_velocity) > limit) {
    return make_error(ErrorCode::kInvalidArgument,
                      "angular_velocity_rad_s={:g} exceeds {:g}, at which the body's farthest "
                      "point moves at {:g} m/s",
                      to_double(definition.angular_velocity), to_double(narrow(limit)),
                      to_double(kSpeedMax));
  }
  return {};
}

Result<void> validate_joint(const JointDefinition& definition) {
  if (definition.body_a == definition.body_b) {
    return make_error(ErrorCode::kInvalidArgument, "body_a and body_b are both {}",
                      definition.body_a);
  }
  TICKARENA_RETURN_IF_ERROR(check_components("anchor_a_m", definition.anchor_a, kCoordinateMax));
  TICKARENA_RETURN_IF_ERROR(check_components("anchor_b_m", definition.anchor_b, kCoordinateMax));
  switch (definition.type) {
    case JointType::kSpring:
      TICKARENA_RETURN_IF_ERROR(check_range("frequency_hz", definition.frequency,
                                            kSpringFrequencyMin, kSpringFrequencyMax));
      TICKARENA_RETURN_IF_ERROR(
          check_range("damping_ratio", definition.damping_ratio, 0, kSpringDampingRatioMax));
      [[fallthrough]];
    case JointType::kDistance:
      return check_range("length_m", definition.length, 0, kJointLengthMax);
    case JointType::kRevolute:
      return validate_limits_and_motor(definition, kJointAngleLimitMax, kAngularSpeedMax);
    case JointType::kPrismatic:
      return validate_limits_and_motor(definition, kJointLengthMax, kSpeedMax);
    case JointType::kWeld:
      return {};
  }
  return make_error(ErrorCode::kInvalidArgument, "joint_type={} is unknown",
                    static_cast<int>(definition.type));
}

Result<void> validate_joint_fields(const JointDefinition& definition, bool has_spring_fields) {
  constexpr JointDefinition kDefaults;
  const JointType type = definition.type;
  const bool is_actuated = type == JointType::kRevolute || type == JointType::kPrismatic;
  struct Field {
    std::string_view name;
    bool is_set;
    bool has_effect;
    std::string_view requirement;
  };
  constexpr std::string_view kActuatedTypes = "a revolute or prismatic joint";
  const auto fields = std::to_array<Field>({
      {"length", definition.length != 0, has_rest_length(type), "a distance or spring joint"},
      {"frequency or damping_ratio",
       has_spring_fields || definition.frequency != kDefaults.frequency ||
           definition.damping_ratio != kDefaults.damping_ratio,
       type == JointType::kSpring, "a spring joint"},
      {"axis_angle", definition.axis_angle != 0, type == JointType::kPrismatic,
       "a prismatic joint"},
      {"a limit", definition.has_limits, is_actuated, kActuatedTypes},
      {"motor_speed", definition.motor_speed != 0, is_actuated, kActuatedTypes},
      {"motor_force_max", definition.motor_force_max != 0, is_actuated, kActuatedTypes},
      {"motor_speed", definition.motor_speed != 0, definition.motor_force_max > 0,
       "a motor_force_max above 0"},
  });
  for (const Field& field : fields) {
    if (field.is_set && !field.has_effect) {
      return make_error(ErrorCode::kInvalidArgument, "{} would have no effect: it needs {}",
                        field.name, field.requirement);
    }
  }
  return {};
}

Result<void> validate_point(Vector2 position) {
  return check_components("position_m", position, kCoordinateMax);
}

Result<void> validate_force(Vector2 force, Force torque) {
  TICKARENA_RETURN_IF_ERROR(check_components("force_n", force, kForceMax, kForceOne));
  return check_magnitude("torque_n_m", torque, kForceMax, kForceOne);
}

Result<void> validate_drive(Fixed left_speed, Fixed right_speed) {
  TICKARENA_RETURN_IF_ERROR(check_magnitude("left_speed_m_s", left_speed, kWheelSpeedMax));
  return check_magnitude("right_speed_m_s", right_speed, kWheelSpeedMax);
}

Result<void> validate_velocity(Vector2 velocity, Fixed angular_velocity) {
  TICKARENA_RETURN_IF_ERROR(check_components("velocity_m_s", velocity, kSpeedMax));
  return check_magnitude("angular_velocity_rad_s", angular_velocity, kAngularSpeedMax);
}

}  // namespace tickarena::physics
