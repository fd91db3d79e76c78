#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <variant>
#include <vector>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "base/ids.hpp"
#include "simulation/formats/definitions.hpp"
#include "simulation/formats/engine_version.hpp"
#include "simulation/formats/world_limits.hpp"

/// The commands of an arena, in the units of physics/units.hpp. docs/commands.md specifies their
/// bytes. Links without the stepper.
namespace tickarena::world {

/// Stands for the sender's rover wherever a command names a body.
inline constexpr BodyId kOwnRover{0};

/// What students may do in an arena. Teachers may do everything.
struct Permissions {
  /// Push and link the bodies that nobody owns, such as those of the scene.
  bool can_move_unowned = true;
  /// Push, drive and link the bodies of other participants.
  bool can_move_others = false;
  /// Remove any body or joint other than a rover.
  bool can_remove_others = false;
  /// The bodies (without the rover) and the joints that one student may own.
  uint16_t body_quota = 100;
  uint16_t joint_quota = 100;

  bool operator==(const Permissions&) const = default;
};

/// Creates the sender's rover unless it exists. The result's value is its id.
struct ClaimRoverCommand {
  static constexpr uint8_t kType = 1;

  bool operator==(const ClaimRoverCommand&) const = default;
};

/// Holds a force at the center of mass and a torque, starting with this tick's step. Replaces the
/// sender's earlier force or drag on the same body.
struct ForceCommand {
  static constexpr uint8_t kType = 2;
  BodyId body_id = kOwnRover;
  /// In the world's frame.
  physics::Vector2 force;
  physics::Force torque = 0;
  /// From 1 to kHoldTicksMax.
  uint8_t duration_ticks = 1;

  bool operator==(const ForceCommand&) const = default;
};

/// Holds a rover's wheel speeds. Replaces the sender's earlier drive command for the same rover.
struct DriveCommand {
  static constexpr uint8_t kType = 3;
  BodyId body_id = kOwnRover;
  physics::Fixed left_speed = 0;
  physics::Fixed right_speed = 0;
  /// From 1 to kHoldTicksMax.
  uint8_t duration_ticks = 1;

  bool operator==(const DriveCommand&) const = default;
};

/// Creates a body that the sender owns. The result's value is its id. Only a teacher may spawn a
/// body that is not dynamic or exceeds kStudentHalfExtentMax.
struct SpawnCommand {
  static constexpr uint8_t kType = 4;
  physics::BodyDefinition body;

  bool operator==(const SpawnCommand&) const = default;
};

/// Creates a joint that the sender owns. The result's value is its id. Two zero anchors count as
/// omitted; see FittedJointCommand.
struct JointCommand {
  static constexpr uint8_t kType = 5;
  physics::JointDefinition joint;

  bool operator==(const JointCommand&) const = default;
};

/// Also removes the body's joints. Only a teacher may remove a rover.
struct RemoveBodyCommand {
  static constexpr uint8_t kType = 6;
  BodyId body_id;

  bool operator==(const RemoveBodyCommand&) const = default;
};

/// A student may also remove any joint that is attached to their rover.
struct RemoveJointCommand {
  static constexpr uint8_t kType = 7;
  JointId joint_id;

  bool operator==(const RemoveJointCommand&) const = default;
};

/// States which anchors of a joint definition were specified.
struct SpecifiedAnchors {
  bool has_anchor_a = false;
  bool has_anchor_b = false;

  bool operator==(const SpecifiedAnchors&) const = default;
};

/// As JointCommand, but omitted anchors are computed so that the joint holds the bodies at their
/// present poses, and a field without an effect is invalid.
struct FittedJointCommand {
  static constexpr uint8_t kType = 8;
  physics::JointDefinition joint;
  SpecifiedAnchors anchors;

  bool operator==(const FittedJointCommand&) const = default;
};

/// Puts a rover at its start, at rest and without its joints and held commands. It keeps its id.
/// Only a teacher may name another participant's rover.
struct ReturnRoverCommand {
  static constexpr uint8_t kType = 9;
  BodyId body_id = kOwnRover;

  bool operator==(const ReturnRoverCommand&) const = default;
};

/// Sets the motor of a revolute or prismatic joint until the next such command.
struct SetMotorCommand {
  static constexpr uint8_t kType = 10;
  JointId joint_id;
  /// With a target, the positive maximum speed of the approach.
  physics::Fixed speed = 0;
  /// The angle or travel to reach and hold.
  std::optional<physics::Fixed> target;
  /// Unchanged if absent.
  std::optional<physics::Force> force_max;

  bool operator==(const SetMotorCommand&) const = default;
};

/// Steers the center of a dynamic body to `target` with a force in proportion to its mass. Replaces
/// the sender's earlier force or drag on the same body.
struct DragCommand {
  static constexpr uint8_t kType = 11;
  BodyId body_id = kOwnRover;
  physics::Vector2 target;
  /// From 1 to kHoldTicksMax.
  uint8_t duration_ticks = 1;

  bool operator==(const DragCommand&) const = default;
};

/// Welds the nearest body within the gripper's reach to the sender's rover, or releases it. The
/// result's value is the id of the held body.
struct SetGripperCommand {
  static constexpr uint8_t kType = 12;
  bool is_closed = true;

  bool operator==(const SetGripperCommand&) const = default;
};

/// What the sequencer logs for the ClaimRoverCommand of a participant whose link has a team. No
/// client may send it.
struct ClaimTeamRoverCommand {
  static constexpr uint8_t kType = 13;
  /// Counts from 1, as in the commands below.
  uint8_t team = 0;

  bool operator==(const ClaimTeamRoverCommand&) const = default;
};

// The commands below need the teacher role.

/// While the world is paused, ticks continue and commands apply, but nothing moves.
struct SetPausedCommand {
  static constexpr uint8_t kType = 16;
  bool is_paused = true;

  bool operator==(const SetPausedCommand&) const = default;
};

/// Steps a paused world once.
struct SingleStepCommand {
  static constexpr uint8_t kType = 17;

  bool operator==(const SingleStepCommand&) const = default;
};

/// Replaces all bodies and joints with those of the scene, and each rover with a new one. All get
/// new ids.
struct ResetCommand {
  static constexpr uint8_t kType = 18;

  bool operator==(const ResetCommand&) const = default;
};

/// While spawning is locked, students cannot create bodies (other than rovers) or joints.
struct SetSpawnLockedCommand {
  static constexpr uint8_t kType = 19;
  bool is_locked = true;

  bool operator==(const SetSpawnLockedCommand&) const = default;
};

/// The sender of the commands that come from the HTTP API. No participant has this id.
inline constexpr ParticipantId kApiSender{UINT32_MAX};

/// Removes a participant's rover, bodies and joints.
struct RemoveParticipantCommand {
  static constexpr uint8_t kType = 20;
  ParticipantId participant_id;
  /// Whether the participant's later student commands fail. False lifts an earlier block, but
  /// not if the sender is kApiSender, which clears offline students with it.
  bool is_blocked = true;

  bool operator==(const RemoveParticipantCommand&) const = default;
};

struct SetPermissionsCommand {
  static constexpr uint8_t kType = 21;
  Permissions permissions;

  bool operator==(const SetPermissionsCommand&) const = default;
};

/// Changes the permissions that are present, and keeps the others.
struct ChangePermissionsCommand {
  static constexpr uint8_t kType = 22;
  std::optional<bool> can_move_unowned;
  std::optional<bool> can_move_others;
  std::optional<bool> can_remove_others;
  std::optional<uint16_t> body_quota;
  std::optional<uint16_t> joint_quota;
  /// Students may only claim, drive and return their own rover.
  std::optional<bool> is_drive_only;

  bool operator==(const ChangePermissionsCommand&) const = default;
};

/// Consecutive ids from 1 to kParticipantIdMax.
struct ParticipantRange {
  ParticipantId first_id;
  ParticipantId last_id;

  [[nodiscard]] bool contains(ParticipantId id) const { return first_id <= id && id <= last_id; }
  bool operator==(const ParticipantRange&) const = default;
};

/// Resets the world and starts the countdown. The result's value is the number of the round.
struct StartRoundCommand {
  static constexpr uint8_t kType = 23;
  static constexpr size_t kTeacherCountMax = UINT8_MAX;
  // Only the sequencer sets these fields, from engine version 5 on.
  /// Those who have no connection.
  std::vector<ParticipantRange> absent_participants;
  /// The connected teachers. An earlier engine version did not record who claimed a rover as one.
  std::vector<ParticipantId> teacher_ids;

  bool operator==(const StartRoundCommand&) const = default;
};

/// Ends the running round.
struct EndRoundCommand {
  static constexpr uint8_t kType = 24;

  bool operator==(const EndRoundCommand&) const = default;
};

/// Adds to a counter of a team, or of a participant and their team.
struct AdjustScoreCommand {
  static constexpr uint8_t kType = 25;
  /// 0 selects the latest round.
  uint32_t round = 0;
  /// Exactly one of this and `team` is 0.
  ParticipantId participant_id;
  uint8_t team = 0;
  uint8_t counter_index = 0;
  int32_t amount = 0;

  bool operator==(const AdjustScoreCommand&) const = default;
};

/// Moves a participant and their rover to another team, in the lobby.
struct SetTeamCommand {
  static constexpr uint8_t kType = 26;
  ParticipantId participant_id;
  uint8_t team = 0;

  bool operator==(const SetTeamCommand&) const = default;
};

/// Tells viewers that the approved names have changed. The sequencer logs it with each change.
struct AnnounceNamesCommand {
  static constexpr uint8_t kType = 27;

  bool operator==(const AnnounceNamesCommand&) const = default;
};

using Command =
    std::variant<ClaimRoverCommand, ForceCommand, DriveCommand, SpawnCommand, JointCommand,
                 RemoveBodyCommand, RemoveJointCommand, SetPausedCommand, SingleStepCommand,
                 ResetCommand, SetSpawnLockedCommand, RemoveParticipantCommand,
                 SetPermissionsCommand, FittedJointCommand, ReturnRoverCommand, SetMotorCommand,
                 ChangePermissionsCommand, DragCommand, SetGripperCommand, ClaimTeamRoverCommand,
                 StartRoundCommand, EndRoundCommand, AdjustScoreCommand, SetTeamCommand,
                 AnnounceNamesCommand>;

/// The result of applying a saved command. A command that fails changes nothing. The values and
/// their names are part of the client protocol: append only.
enum class CommandStatus : uint8_t {
  kOk = 0,
  /// The bytes do not decode, or the values do not fit the bodies that they name.
  kInvalid = 1,
  kBodyNotFound = 2,
  kJointNotFound = 3,
  /// The command names kOwnRover, but the sender has no rover.
  kNoRover = 4,
  kNotPermitted = 5,
  kQuotaExceeded = 6,
  /// The arena, or a body of the joint, is at its limit.
  kArenaFull = 7,
  kSpawnLocked = 8,
  kOutOfBounds = 9,
  kParticipantBlocked = 10,
  kNotPaused = 11,
  /// A second single step in one tick, or a reset within kResetIntervalTicks of the previous one.
  kTooFrequent = 12,
  /// The phase of the match, or the sender's status in the round, does not allow the command.
  kWrongPhase = 13,
  /// No free body that the gripper can hold is within its reach.
  kOutOfReach = 14,
  /// The scene has no match, or no gripper.
  kNotInScene = 15,
};

/// Returns the stable snake_case name of `status`, or "unknown" for a value outside the enum.
[[nodiscard]] std::string_view get_status_name(CommandStatus status);

/// Does not validate.
[[nodiscard]] Bytes encode_command(const Command& command);

/// Accepts untrusted bytes. Returns kMalformed, or kInvalidArgument for a value that no engine
/// version accepts.
[[nodiscard]] Result<Command> decode_command(ByteView bytes);

/// Checks what does not depend on the state of the world, under the newest engine version.
[[nodiscard]] Result<void> validate_command(const Command& command);

/// Returns true if only a teacher or an admin may send `command`. Students may send the others.
[[nodiscard]] bool requires_teacher(const Command& command);

[[nodiscard]] bool lists_attendance(const Command& command);

/// Returns true if `command` fails in a scene without a match.
[[nodiscard]] bool requires_match(const Command& command);

void write_permissions(ByteWriter& writer, const Permissions& permissions);
[[nodiscard]] Permissions read_permissions(ByteReader& reader);

}  // namespace tickarena::world
