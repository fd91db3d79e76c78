#include "client/binding/command_parser.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <string>
#include <vector>

#include "client/binding/text.hpp"
#include "simulation/formats/units.hpp"
#include "simulation/formats/world_limits.hpp"

namespace tickarena::binding {
namespace {

using physics::Fixed;
using physics::Vector2;

/// The values that a field accepts, so that an error names its limits instead of its type's.
struct FixedRange {
  Fixed minimum = 0;
  Fixed maximum = 0;
};

constexpr FixedRange make_symmetric_range(Fixed maximum) {
  return {-maximum, maximum};
}

constexpr FixedRange kCoordinateRange = make_symmetric_range(physics::kCoordinateMax);

constexpr physics::Fixed kDefaultApproachSpeed = physics::to_fixed(1);

/// Converts named fields to the engine's number formats, and keeps the first error.
class FieldReader {
 public:
  explicit FieldReader(std::vector<std::string> fields) : fields_(std::move(fields)) {}

  [[nodiscard]] bool has_field(std::string_view name) { return find_field(name) != fields_.end(); }

  template <std::integral Integer>
  void read_integer(std::string_view name, Integer& value, double minimum = 0,
                    double maximum = std::numeric_limits<Integer>::max()) {
    if (const auto number = take_number(name, minimum, maximum)) {
      value = static_cast<Integer>(*number);
      if (value != *number) {
        record_error(fmt::format("{}={} must be an integer", name, *number));
      }
    }
  }

  template <std::integral Integer>
  void read_integer(std::string_view name, std::optional<Integer>& value) {
    if (has_field(name)) {
      read_integer(name, value.emplace());
    }
  }

  /// Reads an id that has no default.
  uint32_t read_required_id(std::string_view name) {
    std::optional<uint32_t> id;
    read_integer(name, id);
    if (!id) {
      record_error(fmt::format("{} is missing", name));
    }
    return id.value_or(0);
  }

  void read_number(std::string_view name, double minimum, double maximum, double& value) {
    value = take_number(name, minimum, maximum).value_or(value);
  }

  void read_fixed(std::string_view name, Fixed& value, FixedRange range) {
    // Each limit is a multiple of 0.01.
    const auto convert_limit = [](Fixed limit) {
      return std::round(100 * physics::to_double(limit)) / 100;
    };
    if (const auto number =
            take_number(name, convert_limit(range.minimum), convert_limit(range.maximum))) {
      value = physics::to_fixed(*number);
    }
  }

  void read_force(std::string_view name, physics::Force& value, bool is_signed = true) {
    constexpr double kMagnitudeMax = physics::kForceMax >> physics::kForceFractionBits;
    if (const auto number = take_number(name, is_signed ? -kMagnitudeMax : 0, kMagnitudeMax)) {
      value = physics::to_force(*number);
    }
  }

  void read_angle(std::string_view name, physics::Angle& value) {
    constexpr double kMagnitudeMax = 1e9;
    if (const auto number = take_number(name, -kMagnitudeMax, kMagnitudeMax)) {
      value = physics::to_angle(*number);
    }
  }

  /// Reads the fields `prefix` + "x" and `prefix` + "y".
  void read_vector(const std::string& prefix, Vector2& value, FixedRange range = kCoordinateRange) {
    read_fixed(prefix + "x", value.x, range);
    read_fixed(prefix + "y", value.y, range);
  }

  /// The values of `Enum` are the indexes of `choices`.
  template <typename Enum>
  void read_choice(std::string_view name, std::initializer_list<std::string_view> choices,
                   Enum& value) {
    if (const auto text = take_text(name)) {
      const auto choice = std::ranges::find(choices, *text);
      if (choice == choices.end()) {
        record_error(fmt::format("{}={} is not a known {}", name, *text, name));
      } else {
        value = static_cast<Enum>(choice - choices.begin());
      }
    }
  }

  void record_error(std::string message) {
    if (error_.empty()) {
      error_ = std::move(message);
    }
  }

  [[nodiscard]] Result<void> get_result() const {
    if (!error_.empty()) {
      return make_error(ErrorCode::kInvalidArgument, "{}", error_);
    }
    if (!fields_.empty()) {
      return make_error(ErrorCode::kInvalidArgument, "unexpected field {}", fields_.front());
    }
    return {};
  }

 private:
  std::vector<std::string>::iterator find_field(std::string_view name) {
    return std::ranges::find_if(fields_, [&](const std::string& field) {
      return field.starts_with(name) && field[name.size()] == '=';
    });
  }

  std::optional<std::string> take_text(std::string_view name) {
    const auto field = find_field(name);
    if (field == fields_.end()) {
      return std::nullopt;
    }
    std::string text = field->substr(name.size() + 1);
    fields_.erase(field);
    return text;
  }

  std::optional<double> take_number(std::string_view name, double minimum, double maximum) {
    const auto text = take_text(name);
    if (!text) {
      return std::nullopt;
    }
    const double number = parse_number(*text);
    if (number >= minimum && number <= maximum) {
      return number;
    }
    record_error(
        fmt::format("{}={} must be a number from {} to {}", name, *text, minimum, maximum));
    return std::nullopt;
  }

  std::vector<std::string> fields_;
  std::string error_;
};

world::Command read_force(FieldReader& reader) {
  world::ForceCommand command;
  reader.read_integer("body_id", command.body_id.value);
  reader.read_force("x", command.force.x);
  reader.read_force("y", command.force.y);
  reader.read_force("torque", command.torque);
  reader.read_integer("duration_ticks", command.duration_ticks, 1, world::kHoldTicksMax);
  return command;
}

world::Command read_drive(FieldReader& reader) {
  world::DriveCommand command;
  reader.read_integer("body_id", command.body_id.value);
  reader.read_fixed("left", command.left_speed, make_symmetric_range(physics::kWheelSpeedMax));
  reader.read_fixed("right", command.right_speed, make_symmetric_range(physics::kWheelSpeedMax));
  reader.read_integer("duration_ticks", command.duration_ticks, 1, world::kHoldTicksMax);
  bool is_repeated = false;
  reader.read_integer("is_repeated", is_repeated);
  return command;
}

world::Command read_drag(FieldReader& reader) {
  if (!reader.has_field("x") || !reader.has_field("y")) {
    reader.record_error("a drag needs the x and y of its target");
  }
  world::DragCommand command;
  reader.read_integer("body_id", command.body_id.value);
  reader.read_vector("", command.target);
  reader.read_integer("duration_ticks", command.duration_ticks, 1, world::kHoldTicksMax);
  return command;
}

physics::Shape read_shape(FieldReader& reader, Fixed half_extent_max) {
  physics::Shape shape;
  reader.read_choice("shape", {"circle", "box", "polygon"}, shape.type);
  if (shape.type == physics::ShapeType::kCircle) {
    reader.read_fixed("radius", shape.half_extents.x, {physics::kHalfExtentMin, half_extent_max});
    shape.half_extents.y = shape.half_extents.x;
  } else if (shape.type == physics::ShapeType::kBox) {
    const FixedRange size_range{2 * physics::kHalfExtentMin, 2 * half_extent_max};
    Vector2 size;
    reader.read_fixed("width", size.x, size_range);
    reader.read_fixed("height", size.y, size_range);
    shape.half_extents = {(size.x + 1) / 2, (size.y + 1) / 2};
  } else {
    while (reader.has_field("vertex_x") && shape.vertex_count < shape.vertices.size()) {
      reader.read_vector("vertex_", shape.vertices[shape.vertex_count++],
                         make_symmetric_range(half_extent_max));
    }
    if (reader.has_field("vertex_x")) {
      reader.record_error(fmt::format("vertices has more than {} entries", shape.vertices.size()));
    }
  }
  return shape;
}

world::Command read_spawn(FieldReader& reader) {
  physics::BodyDefinition body;
  reader.read_choice("kind", {"static", "kinematic", "dynamic"}, body.type);
  body.shape =
      read_shape(reader, body.type == physics::BodyType::kStatic ? physics::kStaticHalfExtentMax
                                                                 : physics::kMovingHalfExtentMax);
  reader.read_vector("", body.position);
  reader.read_angle("angle", body.angle);
  reader.read_vector("velocity_", body.velocity, make_symmetric_range(physics::kSpeedMax));
  reader.read_fixed("angular_velocity", body.angular_velocity,
                    make_symmetric_range(physics::kAngularSpeedMax));
  reader.read_fixed("density", body.density, {physics::kDensityMin, physics::kDensityMax});
  reader.read_fixed("friction", body.friction, {0, physics::kFrictionMax});
  reader.read_fixed("restitution", body.restitution, {0, physics::kRestitutionMax});
  return world::SpawnCommand{body};
}

world::Command read_joint(FieldReader& reader) {
  physics::JointDefinition joint;
  reader.read_choice("kind", {"distance", "spring", "revolute", "prismatic", "weld"}, joint.type);
  joint.body_a.value = reader.read_required_id("body_a");
  joint.body_b.value = reader.read_required_id("body_b");
  const world::SpecifiedAnchors anchors{
      reader.has_field("anchor_a_x") || reader.has_field("anchor_a_y"),
      reader.has_field("anchor_b_x") || reader.has_field("anchor_b_y")};
  const bool has_spring_fields = reader.has_field("frequency") || reader.has_field("damping_ratio");
  reader.read_vector("anchor_a_", joint.anchor_a);
  reader.read_vector("anchor_b_", joint.anchor_b);
  reader.read_fixed("length", joint.length, {0, physics::kJointLengthMax});
  reader.read_fixed("frequency", joint.frequency,
                    {physics::kSpringFrequencyMin, physics::kSpringFrequencyMax});
  reader.read_fixed("damping_ratio", joint.damping_ratio, {0, physics::kSpringDampingRatioMax});
  reader.read_angle("axis_angle", joint.axis_angle);
  const bool is_revolute = joint.type == physics::JointType::kRevolute;
  const FixedRange limit_range =
      make_symmetric_range(is_revolute ? physics::kJointAngleLimitMax : physics::kJointLengthMax);
  joint.has_limits = reader.has_field("lower_limit") || reader.has_field("upper_limit");
  reader.read_fixed("lower_limit", joint.lower_limit, limit_range);
  reader.read_fixed("upper_limit", joint.upper_limit, limit_range);
  reader.read_fixed(
      "motor_speed", joint.motor_speed,
      make_symmetric_range(is_revolute ? physics::kAngularSpeedMax : physics::kSpeedMax));
  reader.read_force("motor_force_max", joint.motor_force_max, /*is_signed=*/false);
  if (const auto result = physics::validate_joint_fields(joint, has_spring_fields); !result) {
    reader.record_error(result.error().message);
  }
  return world::FittedJointCommand{joint, anchors};
}

world::Command read_permissions(FieldReader& reader) {
  world::ChangePermissionsCommand permissions;
  reader.read_integer("can_move_unowned", permissions.can_move_unowned);
  reader.read_integer("can_move_others", permissions.can_move_others);
  reader.read_integer("can_remove_others", permissions.can_remove_others);
  reader.read_integer("body_quota", permissions.body_quota);
  reader.read_integer("joint_quota", permissions.joint_quota);
  reader.read_integer("is_drive_only", permissions.is_drive_only);
  return permissions;
}

world::Command read_motor(FieldReader& reader) {
  if (!reader.has_field("speed") && !reader.has_field("target")) {
    reader.record_error("set_motor needs speed or target");
  }
  world::SetMotorCommand command;
  command.joint_id.value = reader.read_required_id("joint_id");
  if (reader.has_field("target")) {
    reader.read_fixed("target", command.target.emplace(),
                      make_symmetric_range(physics::kJointLengthMax));
    command.speed = kDefaultApproachSpeed;
  }
  reader.read_fixed("speed", command.speed, make_symmetric_range(physics::kAngularSpeedMax));
  if (reader.has_field("force_max")) {
    reader.read_force("force_max", command.force_max.emplace(), /*is_signed=*/false);
  }
  return command;
}

world::Command read_command(std::string_view name, FieldReader& reader) {
  const auto read_field = [&](std::string_view field, auto value) {
    reader.read_integer(field, value);
    return value;
  };
  if (name == "force") {
    return read_force(reader);
  }
  if (name == "drive") {
    return read_drive(reader);
  }
  if (name == "drag") {
    return read_drag(reader);
  }
  if (name == "spawn") {
    return read_spawn(reader);
  }
  if (name == "joint") {
    return read_joint(reader);
  }
  if (name == "remove_body") {
    return world::RemoveBodyCommand{{reader.read_required_id("body_id")}};
  }
  if (name == "remove_joint") {
    return world::RemoveJointCommand{{reader.read_required_id("joint_id")}};
  }
  if (name == "return_rover") {
    return world::ReturnRoverCommand{{read_field("body_id", 0U)}};
  }
  if (name == "set_motor") {
    return read_motor(reader);
  }
  if (name == "set_gripper") {
    return world::SetGripperCommand{read_field("is_closed", true)};
  }
  if (name == "start_round") {
    return world::StartRoundCommand{};
  }
  if (name == "end_round") {
    return world::EndRoundCommand{};
  }
  if (name == "adjust_score") {
    world::AdjustScoreCommand command{.round = read_field("round", 0U),
                                      .participant_id = {read_field("participant_id", 0U)},
                                      .team = read_field("team_number", uint8_t{0})};
    reader.read_integer("amount", command.amount, std::numeric_limits<int32_t>::min());
    return command;
  }
  if (name == "set_paused") {
    return world::SetPausedCommand{read_field("is_paused", true)};
  }
  if (name == "single_step") {
    return world::SingleStepCommand{};
  }
  if (name == "reset") {
    return world::ResetCommand{};
  }
  if (name == "set_spawn_locked") {
    return world::SetSpawnLockedCommand{read_field("is_locked", true)};
  }
  if (name == "remove_participant") {
    return world::RemoveParticipantCommand{{reader.read_required_id("participant_id")},
                                           read_field("is_blocked", true)};
  }
  if (name == "set_permissions") {
    return read_permissions(reader);
  }
  if (name != "claim_rover") {
    reader.record_error(fmt::format("unknown command {}", name));
  }
  return world::ClaimRoverCommand{};
}

}  // namespace

Result<world::Command> parse_command(std::string_view text) {
  const std::string_view name = text.substr(0, text.find(' '));
  FieldReader reader(split_words(text.substr(name.size())));
  world::Command command = read_command(name, reader);
  TICKARENA_RETURN_IF_ERROR(reader.get_result());
  TICKARENA_RETURN_IF_ERROR(world::validate_command(command));
  return command;
}

bool is_repeated_drive(std::string_view text) {
  bool is_repeated = false;
  FieldReader(split_words(text)).read_integer("is_repeated", is_repeated);
  return is_repeated;
}

std::optional<Result<MotionRequest>> parse_motion(std::string_view text) {
  constexpr std::string_view kName = "move";
  if (text.substr(0, text.find(' ')) != kName) {
    return std::nullopt;
  }
  FieldReader reader(split_words(text.substr(kName.size())));
  MotionRequest request{.is_turn = !reader.has_field("distance"),
                        .is_heading = reader.has_field("heading")};
  if (request.is_turn) {
    const std::string_view name = request.is_heading ? "heading" : "degrees";
    if (!reader.has_field(name)) {
      reader.record_error("a move needs a distance, degrees or a heading");
    }
    request.speed = 180;
    reader.read_number(name, -36'000, 36'000, request.amount);
    reader.read_number("speed", 1, 360, request.speed);
    request.amount *= physics::kRadiansPerTurn / 360;
    request.speed *= physics::kRadiansPerTurn / 360;
  } else {
    request.speed = 2;
    reader.read_number("distance", -1000, 1000, request.amount);
    reader.read_number("speed", 0.01, physics::to_double(physics::kWheelSpeedMax), request.speed);
  }
  return reader.get_result().map([&] { return request; });
}

}  // namespace tickarena::binding
