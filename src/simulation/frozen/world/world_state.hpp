#pragma once

#include <compare>
#include <cstdint>
#include <memory>
#include <vector>

#include "simulation/frozen/formats/command.hpp"
#include "simulation/frozen/physics/engine.hpp"
#include "simulation/frozen/world/flat_map.hpp"
#include "simulation/frozen/world/scene.hpp"

namespace tickarena::frozen::world {

/// What a world keeps of its scene. Immutable, and shared between copies of the world.
struct StoredScene {
  /// Decoded again by a reset.
  Bytes bytes;
  Rectangle bounds;
  RoverPlacement rovers;
  BodyNames body_names;
};

/// What teachers set.
struct Controls {
  bool is_paused = false;
  bool is_spawn_locked = false;
  Permissions permissions;
  /// From engine version 2.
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

enum class HoldKind : uint32_t { kForce, kDrive };

struct HoldKey {
  ParticipantId sender;
  BodyId body_id;
  HoldKind kind = HoldKind::kForce;

  auto operator<=>(const HoldKey&) const = default;
};

/// A force or drive that applies to the next steps.
struct Hold {
  /// The force, or the left and right wheel speeds.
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

struct Counters {
  uint32_t non_dynamic_body_count = 0;
  /// Selects the start pose of the next rover.
  uint32_t placement_count = 0;
  /// The first tick at which a reset is allowed.
  Tick next_reset_tick;
  /// The scene's bodies have consecutive ids from this one. From engine version 2, whose scenes
  /// have names.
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
  // Empty in engine version 1.
  FlatMap<JointId, MotorTarget> motor_targets;
  FlatMap<BodyId, StartPose> rover_starts;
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
  std::vector<BodyId> added_bodies;
  std::vector<JointId> added_joints;
  std::vector<BodyId> removed_bodies;
  std::vector<JointId> removed_joints;
};

}  // namespace tickarena::frozen::world
