#include "simulation/formats/command.hpp"

#include <algorithm>
#include <array>
#include <optional>

#include "simulation/formats/field_codec.hpp"

namespace tickarena::world {
namespace {

std::optional<Command> read_round_start(ByteReader& reader) {
  static_assert(kParticipantIdMax - 1 == UINT16_MAX);
  StartRoundCommand command;
  if (reader.is_complete()) {
    return command;
  }
  command.teacher_ids.resize(reader.read<uint8_t>());
  for (ParticipantId& teacher_id : command.teacher_ids) {
    teacher_id = {reader.read<uint16_t>() + 1U};
  }
  while (!reader.has_failed() && !reader.is_complete()) {
    command.absent_participants.push_back(
        {{reader.read<uint16_t>() + 1U}, {reader.read<uint16_t>() + 1U}});
  }
  return lists_attendance(command) ? std::optional<Command>(command) : std::nullopt;
}

std::optional<Command> read_fields(uint8_t type, ByteReader& reader) {
  switch (type) {
    case ClaimRoverCommand::kType:
      return ClaimRoverCommand{};
    case ForceCommand::kType:
      return ForceCommand{.body_id = {reader.read<uint32_t>()},
                          .force = read_vector(reader),
                          .torque = reader.read<physics::Force>(),
                          .duration_ticks = reader.read<uint8_t>()};
    case DriveCommand::kType:
      return DriveCommand{.body_id = {reader.read<uint32_t>()},
                          .left_speed = reader.read<physics::Fixed>(),
                          .right_speed = reader.read<physics::Fixed>(),
                          .duration_ticks = reader.read<uint8_t>()};
    case DragCommand::kType:
      return DragCommand{.body_id = {reader.read<uint32_t>()},
                         .target = read_vector(reader),
                         .duration_ticks = reader.read<uint8_t>()};
    case SpawnCommand::kType:
      return SpawnCommand{physics::read_body(reader)};
    case JointCommand::kType:
      return JointCommand{physics::read_joint(reader)};
    case RemoveBodyCommand::kType:
      return RemoveBodyCommand{{reader.read<uint32_t>()}};
    case RemoveJointCommand::kType:
      return RemoveJointCommand{{reader.read<uint32_t>()}};
    case FittedJointCommand::kType:
      return FittedJointCommand{physics::read_joint(reader),
                                {read_bool(reader), read_bool(reader)}};
    case ReturnRoverCommand::kType:
      return ReturnRoverCommand{{reader.read<uint32_t>()}};
    case SetMotorCommand::kType:
      return SetMotorCommand{.joint_id = {reader.read<uint32_t>()},
                             .speed = reader.read<physics::Fixed>(),
                             .target = read_optional<physics::Fixed>(reader),
                             .force_max = read_optional<physics::Force>(reader)};
    case SetPausedCommand::kType:
      return SetPausedCommand{read_bool(reader)};
    case SingleStepCommand::kType:
      return SingleStepCommand{};
    case ResetCommand::kType:
      return ResetCommand{};
    case SetSpawnLockedCommand::kType:
      return SetSpawnLockedCommand{read_bool(reader)};
    case RemoveParticipantCommand::kType:
      return RemoveParticipantCommand{{reader.read<uint32_t>()}, read_bool(reader)};
    case SetPermissionsCommand::kType:
      return SetPermissionsCommand{read_permissions(reader)};
    case ChangePermissionsCommand::kType:
      return ChangePermissionsCommand{
          read_optional<bool>(reader),     read_optional<bool>(reader),
          read_optional<bool>(reader),     read_optional<uint16_t>(reader),
          read_optional<uint16_t>(reader), read_optional<bool>(reader)};
    case SetGripperCommand::kType:
      return SetGripperCommand{read_bool(reader)};
    case ClaimTeamRoverCommand::kType:
      return ClaimTeamRoverCommand{reader.read<uint8_t>()};
    case StartRoundCommand::kType:
      return read_round_start(reader);
    case EndRoundCommand::kType:
      return EndRoundCommand{};
    case AdjustScoreCommand::kType:
      return AdjustScoreCommand{.round = reader.read<uint32_t>(),
                                .participant_id = {reader.read<uint32_t>()},
                                .team = reader.read<uint8_t>(),
                                .counter_index = reader.read<uint8_t>(),
                                .amount = reader.read<int32_t>()};
    case SetTeamCommand::kType:
      return SetTeamCommand{{reader.read<uint32_t>()}, reader.read<uint8_t>()};
    case AnnounceNamesCommand::kType:
      return AnnounceNamesCommand{};
    default:
      return std::nullopt;
  }
}

void write_fields(const Command& command, ByteWriter& writer) {
  std::visit(
      Overloaded{
          [](const ClaimRoverCommand&) {},
          [&](const ForceCommand& force) {
            writer.write(force.body_id.value);
            write_vector(writer, force.force);
            writer.write(force.torque);
            writer.write(force.duration_ticks);
          },
          [&](const DriveCommand& drive) {
            writer.write(drive.body_id.value);
            writer.write(drive.left_speed);
            writer.write(drive.right_speed);
            writer.write(drive.duration_ticks);
          },
          [&](const DragCommand& drag) {
            writer.write(drag.body_id.value);
            write_vector(writer, drag.target);
            writer.write(drag.duration_ticks);
          },
          [&](const SpawnCommand& spawn) { physics::write_body(writer, spawn.body); },
          [&](const JointCommand& joint) { physics::write_joint(writer, joint.joint); },
          [&](const RemoveBodyCommand& remove) { writer.write(remove.body_id.value); },
          [&](const RemoveJointCommand& remove) { writer.write(remove.joint_id.value); },
          [&](const FittedJointCommand& fitted) {
            physics::write_joint(writer, fitted.joint);
            writer.write(fitted.anchors.has_anchor_a);
            writer.write(fitted.anchors.has_anchor_b);
          },
          [&](const ReturnRoverCommand& rover) { writer.write(rover.body_id.value); },
          [&](const SetMotorCommand& motor) {
            writer.write(motor.joint_id.value);
            writer.write(motor.speed);
            write_optional(writer, motor.target);
            write_optional(writer, motor.force_max);
          },
          [&](const SetPausedCommand& pause) { writer.write(pause.is_paused); },
          [](const SingleStepCommand&) {},
          [](const ResetCommand&) {},
          [&](const SetSpawnLockedCommand& lock) { writer.write(lock.is_locked); },
          [&](const RemoveParticipantCommand& remove) {
            writer.write(remove.participant_id.value);
            writer.write(remove.is_blocked);
          },
          [&](const SetPermissionsCommand& set) { write_permissions(writer, set.permissions); },
          [&](const ChangePermissionsCommand& change) {
            write_optional(writer, change.can_move_unowned);
            write_optional(writer, change.can_move_others);
            write_optional(writer, change.can_remove_others);
            write_optional(writer, change.body_quota);
            write_optional(writer, change.joint_quota);
            write_optional(writer, change.is_drive_only);
          },
          [&](const SetGripperCommand& gripper) { writer.write(gripper.is_closed); },
          [&](const ClaimTeamRoverCommand& claim) { writer.write(claim.team); },
          [&](const StartRoundCommand& start) {
            if (lists_attendance(command)) {
              writer.write(static_cast<uint8_t>(start.teacher_ids.size()));
            }
            for (const ParticipantId teacher_id : start.teacher_ids) {
              writer.write(static_cast<uint16_t>(teacher_id.value - 1));
            }
            for (const ParticipantRange& range : start.absent_participants) {
              writer.write(static_cast<uint16_t>(range.first_id.value - 1));
              writer.write(static_cast<uint16_t>(range.last_id.value - 1));
            }
          },
          [](const EndRoundCommand&) {},
          [&](const AdjustScoreCommand& adjust) {
            writer.write(adjust.round);
            writer.write(adjust.participant_id.value);
            writer.write(adjust.team);
            writer.write(adjust.counter_index);
            writer.write(adjust.amount);
          },
          [&](const SetTeamCommand& set) {
            writer.write(set.participant_id.value);
            writer.write(set.team);
          },
          [](const AnnounceNamesCommand&) {},
      },
      command);
}

uint8_t get_type(const Command& command) {
  return std::visit([](const auto& fields) { return fields.kType; }, command);
}

Result<void> validate_duration(uint8_t duration_ticks) {
  if (duration_ticks == 0 || duration_ticks > kHoldTicksMax) {
    return make_error(ErrorCode::kInvalidArgument, "duration_ticks={} is outside the range [1, {}]",
                      duration_ticks, kHoldTicksMax);
  }
  return {};
}

Result<void> validate_motor(const SetMotorCommand& motor) {
  if (motor.target && motor.speed <= 0) {
    return make_error(ErrorCode::kInvalidArgument, "speed={:g} must be positive with a target",
                      physics::to_double(motor.speed));
  }
  // A revolute joint has the widest range of speeds.
  return physics::validate_joint({.type = physics::JointType::kRevolute,
                                  .body_b = {1},
                                  .motor_speed = motor.speed,
                                  .motor_force_max = motor.force_max.value_or(0)});
}

bool exceeds_student_size(const physics::Shape& shape) {
  const auto is_too_large = [](physics::Vector2 point) {
    return std::max(point.x, point.y) > kStudentHalfExtentMax ||
           std::min(point.x, point.y) < -kStudentHalfExtentMax;
  };
  return is_too_large(shape.half_extents) ||
         std::any_of(shape.vertices.begin(), shape.vertices.end(), is_too_large);
}

Result<void> validate_fields(const Command& command) {
  return std::visit(
      Overloaded{
          [](const ForceCommand& force) -> Result<void> {
            TICKARENA_RETURN_IF_ERROR(physics::validate_force(force.force, force.torque));
            return validate_duration(force.duration_ticks);
          },
          [](const DriveCommand& drive) -> Result<void> {
            TICKARENA_RETURN_IF_ERROR(physics::validate_drive(drive.left_speed, drive.right_speed));
            return validate_duration(drive.duration_ticks);
          },
          [](const DragCommand& drag) -> Result<void> {
            TICKARENA_RETURN_IF_ERROR(physics::validate_point(drag.target));
            return validate_duration(drag.duration_ticks);
          },
          [](const SpawnCommand& spawn) { return physics::validate_body(spawn.body); },
          [](const JointCommand& joint) { return physics::validate_joint(joint.joint); },
          [](const FittedJointCommand& fitted) -> Result<void> {
            TICKARENA_RETURN_IF_ERROR(physics::validate_joint(fitted.joint));
            return physics::validate_joint_fields(fitted.joint);
          },
          [](const SetMotorCommand& motor) { return validate_motor(motor); },
          [](const RemoveParticipantCommand& remove) -> Result<void> {
            if (remove.participant_id.value == 0) {
              return make_error(ErrorCode::kInvalidArgument, "participant_id=0 names nobody");
            }
            return {};
          },
          [](const AdjustScoreCommand& adjust) -> Result<void> {
            if ((adjust.participant_id.value == 0) == (adjust.team == 0)) {
              return make_error(ErrorCode::kInvalidArgument,
                                "adjust_score needs exactly one of participant_id and team");
            }
            return {};
          },
          [](const auto&) { return Result<void>(); },
      },
      command);
}

}  // namespace

std::string_view get_status_name(CommandStatus status) {
  static constexpr std::array<std::string_view, 16> kNames = {
      "ok",           "invalid",       "body_not_found",      "joint_not_found",
      "no_rover",     "not_permitted", "quota_exceeded",      "arena_full",
      "spawn_locked", "out_of_bounds", "participant_blocked", "not_paused",
      "too_frequent", "wrong_phase",   "out_of_reach",        "not_in_scene"};
  const auto index = static_cast<size_t>(status);
  return index < kNames.size() ? kNames[index] : "unknown";
}

Bytes encode_command(const Command& command) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write(get_type(command));
  write_fields(command, writer);
  return bytes;
}

Result<Command> decode_command(ByteView bytes) {
  ByteReader reader(bytes);
  const auto type = reader.read<uint8_t>();
  const std::optional<Command> command = read_fields(type, reader);
  if (!command) {
    return make_error(ErrorCode::kMalformed, "command type={} is unknown", type);
  }
  if (!reader.is_complete()) {
    return make_error(ErrorCode::kMalformed,
                      "command of type={} and size={} has a wrong size or an unknown enumerator",
                      type, bytes.size());
  }
  TICKARENA_RETURN_IF_ERROR(validate_fields(*command));
  return *command;
}

Result<void> validate_command(const Command& command) {
  TICKARENA_RETURN_IF_ERROR(validate_fields(command));
  if (std::holds_alternative<ClaimTeamRoverCommand>(command)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "only a link can select a team; send claim_rover");
  }
  if (lists_attendance(command)) {
    return make_error(ErrorCode::kInvalidArgument, "start_round has no fields");
  }
  const auto* spawn = std::get_if<SpawnCommand>(&command);
  return spawn != nullptr ? physics::validate_spin(spawn->body) : Result<void>();
}

bool requires_teacher(const Command& command) {
  if (const auto* spawn = std::get_if<SpawnCommand>(&command)) {
    return spawn->body.type != physics::BodyType::kDynamic ||
           exceeds_student_size(spawn->body.shape);
  }
  return get_type(command) >= SetPausedCommand::kType;
}

bool lists_attendance(const Command& command) {
  const auto* start = std::get_if<StartRoundCommand>(&command);
  return start != nullptr && *start != StartRoundCommand{};
}

bool requires_match(const Command& command) {
  // These are the last alternatives of Command.
  return command.index() >= Command(SetGripperCommand{}).index();
}

void write_permissions(ByteWriter& writer, const Permissions& permissions) {
  writer.write(permissions.can_move_unowned);
  writer.write(permissions.can_move_others);
  writer.write(permissions.can_remove_others);
  writer.write(permissions.body_quota);
  writer.write(permissions.joint_quota);
}

Permissions read_permissions(ByteReader& reader) {
  return {.can_move_unowned = read_bool(reader),
          .can_move_others = read_bool(reader),
          .can_remove_others = read_bool(reader),
          .body_quota = reader.read<uint16_t>(),
          .joint_quota = reader.read<uint16_t>()};
}

}  // namespace tickarena::world
