#pragma once

#include <compare>
#include <cstdint>
#include <memory>
#include <vector>

#include "simulation/formats/command.hpp"
#include "simulation/physics/engine.hpp"
#include "simulation/world/flat_map.hpp"
#include "simulation/world/match_state.hpp"
#include "simulation/world/scene.hpp"

namespace tickarena::world {

/// A command as the log holds it.
struct TickCommand {
  ParticipantId sender;
  bool is_teacher = false;
  /// Any bytes: those that do not decode give CommandStatus::kInvalid.
  ByteView data;
};

struct BodyStart {
  StartPose pose;
  physics::Vector2 velocity;
  physics::Fixed angular_velocity = 0;
};

/// What a world keeps of its scene. Immutable, and shared between copies of the world.
struct StoredScene {
  /// Decoded again by a reset.
  Bytes bytes;
  Rectangle bounds;
  RoverPlacement rovers;
  BodyNames body_names;
  uint32_t body_count = 0;
  std::optional<match::Definition> match;
  /// In a match, the bodies that have a tag or a joint, by index.
  FlatMap<uint32_t, BodyStart> body_starts;
  /// In a match, the indices of the two bodies of each joint, sorted.
  std::vector<std::pair<uint32_t, uint32_t>> joined_indices;
};

/// What teachers set.
struct Controls {
  bool is_paused = false;
  bool is_spawn_locked = false;
  Permissions permissions;
  bool is_drive_only = false;

  bool operator==(const Controls&) const = default;
};

/// Bodies and joints of the scene have no entry, so their owner reads as participant 0.
struct Ownership {
  /// Includes rovers.
  FlatMap<BodyId, ParticipantId> body_owners;
  FlatMap<JointId, ParticipantId> joint_owners;
  FlatMap<ParticipantId, BodyId> rovers;
  /// The value is the teacher who blocked the participant.
  FlatMap<ParticipantId, ParticipantId> blocked_participants;

  [[nodiscard]] bool is_rover(BodyId body_id) const {
    const ParticipantId owner = body_owners.get_value(body_id);
    return owner.value != 0 && rovers.get_value(owner) == body_id;
  }
};

enum class HoldKind : uint32_t { kForce, kDrive, kDrag };

struct HoldKey {
  ParticipantId sender;
  BodyId body_id;
  HoldKind kind = HoldKind::kForce;

  auto operator<=>(const HoldKey&) const = default;
};

/// A force, drive or drag that applies to the next steps.
struct Hold {
  /// The force, the left and right wheel speeds, or the target.
  physics::Vector2 vector;
  physics::Force torque = 0;
  uint32_t remaining_step_count = 0;

  bool operator==(const Hold&) const = default;
};

/// The angle or travel toward which a motor moves.
struct MotorTarget {
  physics::Fixed position = 0;
  physics::Fixed speed_max = 0;

  bool operator==(const MotorTarget&) const = default;
};

/// Consecutive ids. Some of their bodies may have been removed.
struct BodyIdRange {
  BodyId first_id;
  uint32_t count = 0;

  bool operator==(const BodyIdRange&) const = default;
};

/// Where a rover was created.
struct RoverStart {
  static constexpr uint32_t kUnlisted = UINT32_MAX;

  StartPose pose;
  /// The index into RoverPlacement::start_poses.
  uint32_t index = kUnlisted;

  bool operator==(const RoverStart&) const = default;
};

struct Counters {
  uint32_t non_dynamic_body_count = 0;
  /// Selects the start pose of the next rover.
  uint32_t placement_count = 0;
  /// The first tick at which a reset is allowed.
  Tick next_reset_tick;
  /// The scene's bodies have consecutive ids from this one. Zero from an upgrade that could not
  /// deduce it until the next reset.
  BodyId first_scene_body_id;

  bool operator==(const Counters&) const = default;
};

/// Everything that affects a later tick.
struct WorldState {
  std::shared_ptr<const StoredScene> scene;
  physics::Engine engine;
  Tick tick;
  uint64_t hash = 0;
  Controls controls;
  Counters counters;
  Ownership ownership;
  FlatMap<HoldKey, Hold> holds;
  FlatMap<JointId, MotorTarget> motor_targets;
  FlatMap<BodyId, RoverStart> rover_starts;
  /// Present if the scene has a match.
  OptionalMatchState match;
};

struct CommandResult {
  /// Position of the command within its tick.
  uint32_t index = 0;
  CommandStatus status = CommandStatus::kOk;
  /// The id of the body or joint that the command created or claimed, or 0.
  uint32_t value = 0;

  bool operator==(const CommandResult&) const = default;
};

/// What one tick did. An object may be both added and removed.
struct TickEvents {
  uint32_t command_count = 0;
  /// Omits the commands that succeeded without a value.
  std::vector<CommandResult> results;
  /// Every body and joint was replaced, and the lists below are incomplete.
  bool is_reset = false;
  /// The engine stepped, so Engine::get_moved_bodies() is valid.
  bool has_stepped = false;
  /// A rule acted after the step, so MatchState::moved_body_ids replaces that list.
  bool has_changes_after_step = false;
  /// The tick is that of a checkpoint of engine version 1 or 2, which lacks `has_stepped`.
  bool is_step_unknown = false;
  /// The set of joints with a motor may have changed.
  bool has_motor_changes = false;
  std::vector<BodyId> added_bodies;
  std::vector<JointId> added_joints;
  std::vector<BodyId> removed_bodies;
  std::vector<JointId> removed_joints;
};

}  // namespace tickarena::world
