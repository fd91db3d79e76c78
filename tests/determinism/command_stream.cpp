#include "determinism/command_stream.hpp"

#include "simulation/formats/fixed_math.hpp"

// Draws appear only in statements of their own or in braced lists, whose order is defined.
namespace tickarena::physics {
namespace {

constexpr Fixed kArenaHalfExtent = to_fixed(8);

BodyDefinition make_wall(Vector2 position, Fixed half_width, Fixed half_height) {
  return {
      .type = BodyType::kStatic, .shape = make_box(half_width, half_height), .position = position};
}

}  // namespace

int32_t CommandStream::draw_value(int32_t usual_minimum, int32_t usual_maximum, int32_t minimum,
                                  int32_t maximum) {
  switch (is_extreme() ? random_.draw_below(6) : 0) {
    case 1:
      return minimum;
    case 2:
      return maximum;
    case 3:
    case 4: {
      const int64_t value = random_.draw_between(minimum, maximum);
      return static_cast<int32_t>(std::max<int64_t>(minimum, value >> random_.draw_below(12)));
    }
    default:
      return static_cast<int32_t>(random_.draw_between(usual_minimum, usual_maximum));
  }
}

int32_t CommandStream::draw_signed(int32_t usual_magnitude, int32_t magnitude_max) {
  const int32_t magnitude = draw_value(0, usual_magnitude, 0, magnitude_max);
  return random_.draw_below(2) == 0 ? magnitude : -magnitude;
}

Vector2 CommandStream::draw_vector(int32_t usual_magnitude, int32_t magnitude_max) {
  return {draw_signed(usual_magnitude, magnitude_max), draw_signed(usual_magnitude, magnitude_max)};
}

Shape CommandStream::draw_shape(Fixed half_extent_max) {
  const Vector2 extents{draw_value(to_fixed(0.15), to_fixed(0.4), kHalfExtentMin, half_extent_max),
                        draw_value(to_fixed(0.15), to_fixed(0.4), kHalfExtentMin, half_extent_max)};
  const uint64_t choice = random_.draw_below(5);
  if (choice < 4) {
    return choice < 2 ? make_circle(extents.x) : make_box(extents.x, extents.y);
  }
  Shape shape{
      .type = ShapeType::kPolygon,
      .vertex_count = static_cast<uint8_t>(random_.draw_between(3, kPolygonVertexCountMax))};
  const Angle sector = UINT32_MAX / shape.vertex_count;
  for (uint32_t index = 0; index < shape.vertex_count; ++index) {
    const Vector2 direction =
        compute_rotation(index * sector + static_cast<Angle>(random_.draw_below(sector / 2)));
    shape.vertices[index] = {multiply(extents.x, direction.x, kUnitFractionBits),
                             multiply(extents.y, direction.y, kUnitFractionBits)};
  }
  return shape;
}

BodyDefinition CommandStream::draw_body() {
  const uint64_t choice = random_.draw_below(is_extreme() ? 8 : 200);
  const BodyType type = choice < 2 ? static_cast<BodyType>(choice) : BodyType::kDynamic;
  const bool is_static = type == BodyType::kStatic;
  const bool is_moving = !is_static && random_.draw_below(type == BodyType::kDynamic ? 2 : 8) == 0;
  const Angle angle_mask = random_.draw_below(2) == 0 ? UINT32_MAX : 3 * kQuarterTurn;
  return {.type = type,
          .shape = draw_shape(is_static ? kStaticHalfExtentMax : kMovingHalfExtentMax),
          .position = draw_vector(kArenaHalfExtent - kFixedOne, kCoordinateMax),
          .angle = static_cast<Angle>(random_.draw()) & angle_mask,
          .velocity = is_moving ? draw_vector(to_fixed(5), kSpeedMax) : Vector2{},
          .angular_velocity = is_moving ? draw_signed(to_fixed(5), kAngularSpeedMax) : 0,
          .density = draw_value(to_fixed(2), to_fixed(20), kDensityMin, kDensityMax),
          .friction = draw_value(to_fixed(0.2), to_fixed(0.8), 0, kFrictionMax),
          .restitution = std::max(0, draw_value(to_fixed(-2), to_fixed(0.7), 0, kRestitutionMax))};
}

JointDefinition CommandStream::draw_joint(const Engine& engine, BodyIndex index) {
  const std::optional<RayHit> neighbor =
      engine.cast_ray(engine.get_pose(index).position, static_cast<Angle>(random_.draw()),
                      is_extreme() ? kRayLengthMax : kFixedOne);
  const auto type = static_cast<JointType>(random_.draw_below(5));
  const bool is_revolute = type == JointType::kRevolute;
  const Fixed limit_max = is_revolute ? kJointAngleLimitMax : kJointLengthMax;
  JointDefinition joint{
      .type = type,
      .body_a = engine.get_body_id(index),
      .body_b = neighbor ? neighbor->body_id : BodyId{},
      .anchor_a = draw_vector(to_fixed(0.3), kAnchorOffsetMax),
      .anchor_b = draw_vector(to_fixed(0.3), kAnchorOffsetMax),
      .length = draw_value(0, 0, 0, kJointLengthMax),
      .frequency = draw_value(to_fixed(1), to_fixed(5), kSpringFrequencyMin, kSpringFrequencyMax),
      .damping_ratio = draw_value(0, kFixedOne, 0, kSpringDampingRatioMax),
      .axis_angle = static_cast<Angle>(random_.draw()),
      .has_limits = random_.draw_below(2) == 0,
      .lower_limit = draw_signed(kFixedOne, limit_max),
      .upper_limit = draw_signed(kFixedOne, limit_max),
      .motor_speed = draw_signed(0, is_revolute ? kAngularSpeedMax : kSpeedMax),
      .motor_force_max = draw_value(0, to_force(2), 0, kForceMax)};
  if (joint.lower_limit > joint.upper_limit) {
    std::swap(joint.lower_limit, joint.upper_limit);
  }
  if (is_extreme() && random_.draw_below(2) == 0) {
    joint.body_b = engine.get_body_id(
        static_cast<BodyIndex>(random_.draw_below(engine.get_body_index_limit())));
  }
  return joint;
}

Engine CommandStream::create_engine(uint32_t body_count, EngineVersion version) {
  Settings settings{.gravity = to_fixed(0, -10)};
  if (profile_ != Profile::kHeap) {
    settings = {.gravity = draw_vector(0, kGravityMax),
                .linear_damping = draw_value(to_fixed(2), to_fixed(4), 0, kDampingMax),
                .angular_damping = draw_value(to_fixed(2), to_fixed(4), 0, kDampingMax)};
  }
  Engine engine(settings, version);
  for (const Fixed offset : {-kArenaHalfExtent, kArenaHalfExtent}) {
    TICKARENA_ASSERT(engine.create_body(make_wall({offset, 0}, kFixedOne / 2, kArenaHalfExtent)));
    TICKARENA_ASSERT(engine.create_body(make_wall({0, offset}, kArenaHalfExtent, kFixedOne / 2)));
  }
  for (uint32_t count = 0; count < body_count; ++count) {
    record_result(engine.create_body(draw_body(), count % 2 == 0).value_or(BodyId{}).value);
  }
  return engine;
}

void CommandStream::issue_commands(Engine& engine) {
  if (tick_count_++ % 300 < 180) {
    for (uint64_t count = random_.draw_below(is_extreme() ? 12 : 4); count > 0; --count) {
      issue_command(engine);
    }
  }
}

void CommandStream::adjust_body(Engine& engine, BodyIndex index) {
  const std::vector<JointId> joint_ids = engine.get_joint_ids(index);
  if (joint_ids.empty()) {
    const Pose pose{draw_vector(kArenaHalfExtent - kFixedOne, kCoordinateMax),
                    static_cast<Angle>(random_.draw())};
    record_result(engine.set_pose(index, pose).has_value());
    return;
  }
  const Fixed speed = draw_signed(kFixedOne, kAngularSpeedMax);
  record_result(engine.set_motor(joint_ids.back(), speed, draw_value(0, to_force(2), 0, kForceMax))
                    .has_value());
  record_result(static_cast<uint32_t>(engine.find_joint_position(joint_ids.back()).value_or(0)));
}

void CommandStream::issue_command(Engine& engine) {
  constexpr BodyIndex kWallCount = 4;
  const auto index = static_cast<BodyIndex>(random_.draw_below(engine.get_body_index_limit()));
  const uint64_t choice = random_.draw_below(16);
  if (engine.get_body_id(index) == BodyId{} || choice == 0) {
    record_result(engine.create_body(draw_body(), choice % 4 == 1).value_or(BodyId{}).value);
  } else if (choice < 3) {
    if (index >= kWallCount) {
      engine.remove_body(index);
    }
  } else if (choice < (is_extreme() ? 9U : 5U)) {
    record_result(engine.create_joint(draw_joint(engine, index)).value_or(JointId{}).value);
  } else if (choice == 9) {
    if (const std::vector<JointId> joint_ids = engine.get_joint_ids(index); !joint_ids.empty()) {
      engine.remove_joint(joint_ids.front());
    }
  } else if (choice == 10) {
    const Vector2 speeds = draw_vector(to_fixed(3), kWheelSpeedMax);
    engine.apply_drive(index, speeds.x, speeds.y);
  } else if (choice == 11) {
    const Vector2 velocity = draw_vector(to_fixed(10), kSpeedMax);
    engine.set_velocity(index, velocity, draw_signed(to_fixed(10), kAngularSpeedMax));
  } else if (choice == 12) {
    const Vector2 origin = draw_vector(kArenaHalfExtent, kCoordinateMax);
    const RayHit hit = engine.cast_ray(origin, static_cast<Angle>(random_.draw()), kRayLengthMax)
                           .value_or(RayHit{});
    record_result(uint64_t{hit.body_id.value} << 32 |
                  static_cast<uint32_t>(hit.distance ^ hit.normal.x));
    record_result(
        engine.overlaps_circle(origin, draw_value(0, kFixedOne, 0, kMovingHalfExtentMax)));
  } else if (choice == 13) {
    adjust_body(engine, index);
  } else {
    const Vector2 force = draw_vector(to_force(500), kForceMax);
    engine.apply_force(index, force, draw_signed(to_force(20), kForceMax));
  }
}

}  // namespace tickarena::physics
