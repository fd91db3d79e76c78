#include "simulation/world/command_executor.hpp"

#include <algorithm>
#include <utility>

#include "simulation/world/attendance.hpp"
#include "simulation/world/object_changes.hpp"
#include "simulation/world/population.hpp"

namespace tickarena::world {
namespace {

using enum CommandStatus;
using tl::unexpected;

/// Bounds the state that teachers' commands can add. It applies only to ids that no participant can
/// have.
constexpr size_t kBlockedParticipantCountMax = 4096;

CommandStatus convert_engine_error(const Error& error) {
  return error.code == ErrorCode::kLimitExceeded ? kArenaFull : kInvalid;
}

/// Returns false if the motor or limits of `joint` are set but have no effect.
bool has_effective_motor(const physics::JointDefinition& joint) {
  return physics::validate_joint_fields({.type = joint.type,
                                         .has_limits = joint.has_limits,
                                         .motor_speed = joint.motor_speed,
                                         .motor_force_max = joint.motor_force_max})
      .has_value();
}

template <typename Id>
std::vector<Id> collect_owned_ids(const FlatMap<Id, ParticipantId>& owners, ParticipantId owner) {
  std::vector<Id> ids;
  for (const auto& [id, entry_owner] : owners.get_entries()) {
    if (entry_owner == owner) {
      ids.push_back(id);
    }
  }
  return ids;
}

}  // namespace

bool is_valid_motor_target(physics::JointDefinition joint, const MotorTarget& target) {
  const physics::Fixed magnitude_max = joint.type == physics::JointType::kRevolute
                                           ? physics::to_fixed(physics::kRadiansPerTurn / 2)
                                           : physics::kJointLengthMax;
  joint.motor_speed = target.speed_max;
  return target.speed_max > 0 && physics::validate_joint(joint) && has_effective_motor(joint) &&
         target.position >= (joint.has_limits ? joint.lower_limit : -magnitude_max) &&
         target.position <= (joint.has_limits ? joint.upper_limit : magnitude_max);
}

void CommandExecutor::execute_command(const TickCommand& command) {
  sender_ = command.sender;
  is_teacher_ = command.is_teacher;
  const uint32_t index = events_.command_count++;
  const Outcome outcome = decode_and_apply(command.data);
  if (!outcome) {
    events_.results.push_back({.index = index, .status = outcome.error()});
  } else if (*outcome != 0) {
    events_.results.push_back({.index = index, .value = *outcome});
  }
}

CommandExecutor::Outcome CommandExecutor::decode_and_apply(ByteView data) {
  const Result<Command> command = decode_command(data);
  if (!command || sender_.value == 0 ||
      (lists_attendance(*command) && state_.engine.get_version() < 5)) {
    return unexpected(kInvalid);
  }
  if (!is_teacher_ && state_.ownership.blocked_participants.contains(sender_)) {
    return unexpected(kParticipantBlocked);
  }
  if (!is_teacher_ && (requires_teacher(*command) ||
                       (state_.controls.is_drive_only && !is_driving_command(*command)))) {
    return unexpected(kNotPermitted);
  }
  if (!state_.match && requires_match(*command)) {
    return unexpected(kNotInScene);
  }
  if (state_.match && !is_teacher_) {
    if (is_return_to_play(*command)) {
      Attendance(state_, events_).admit_student(sender_);
    }
    if (!get_match().permits_command(sender_, *command)) {
      return unexpected(kWrongPhase);
    }
  }
  return std::visit([this](const auto& fields) { return apply(fields); }, *command);
}

CommandExecutor::Outcome CommandExecutor::apply(const ClaimRoverCommand& /*command*/) {
  return apply(ClaimTeamRoverCommand{});
}

CommandExecutor::Outcome CommandExecutor::apply(const ClaimTeamRoverCommand& command) {
  if (const BodyId rover_id = state_.ownership.rovers.get_value(sender_); rover_id.value != 0) {
    return rover_id.value;
  }
  if (state_.ownership.rovers.get_size() >= kRoverCountMax) {
    return unexpected(kArenaFull);
  }
  const Result<BodyId> body_id = state_.match
                                     ? get_match().add_rover(sender_, command.team, is_teacher_)
                                     : create_rover(sender_, state_);
  if (!body_id) {
    return unexpected(convert_engine_error(body_id.error()));
  }
  events_.added_bodies.push_back(*body_id);
  if (state_.match && is_teacher_) {
    Attendance(state_, events_).record_teacher(sender_);
  }
  return body_id->value;
}

CommandExecutor::Outcome CommandExecutor::apply(const ForceCommand& command) {
  return resolve_movable_body(command.body_id).and_then([&](BodyId body_id) -> Outcome {
    const HoldKey key{sender_, body_id, HoldKind::kForce};
    if (command.force == physics::Vector2{} && command.torque == 0) {
      state_.holds.erase(key);
      state_.holds.erase({sender_, body_id, HoldKind::kDrag});
      return 0;
    }
    return set_hold(key, {command.force, command.torque, command.duration_ticks});
  });
}

CommandExecutor::Outcome CommandExecutor::apply(const DriveCommand& command) {
  return resolve_movable_body(command.body_id).and_then([&](BodyId body_id) -> Outcome {
    if (!state_.ownership.is_rover(body_id)) {
      return unexpected(kInvalid);
    }
    return set_hold({sender_, body_id, HoldKind::kDrive},
                    {{command.left_speed, command.right_speed}, 0, command.duration_ticks});
  });
}

CommandExecutor::Outcome CommandExecutor::apply(const DragCommand& command) {
  return resolve_movable_body(command.body_id).and_then([&](BodyId body_id) -> Outcome {
    if (state_.engine.get_mass(*state_.engine.find_body(body_id)) == 0) {
      return unexpected(kInvalid);
    }
    return set_hold({sender_, body_id, HoldKind::kDrag},
                    {command.target, 0, command.duration_ticks});
  });
}

CommandExecutor::Outcome CommandExecutor::apply(const SpawnCommand& command) {
  if (!physics::validate_spin(command.body)) {
    return unexpected(kInvalid);
  }
  Ownership& ownership = state_.ownership;
  const uint32_t quota =
      state_.controls.permissions.body_quota + (ownership.rovers.contains(sender_) ? 1 : 0);
  if (const CommandStatus status = check_creation(ownership.body_owners, quota); status != kOk) {
    return unexpected(status);
  }
  if (!state_.scene->bounds.contains(command.body.position)) {
    return unexpected(kOutOfBounds);
  }
  const bool is_dynamic = command.body.type == physics::BodyType::kDynamic;
  uint32_t& non_dynamic_count = state_.counters.non_dynamic_body_count;
  const uint32_t dynamic_count = state_.engine.get_statistics().body_count - non_dynamic_count;
  if (is_dynamic ? dynamic_count >= kDynamicBodyCountMax
                 : non_dynamic_count >= kNonDynamicBodyCountMax) {
    return unexpected(kArenaFull);
  }
  const Result<BodyId> body_id = state_.engine.create_body(command.body);
  if (!body_id) {
    return unexpected(convert_engine_error(body_id.error()));
  }
  non_dynamic_count += is_dynamic ? 0 : 1;
  ownership.body_owners.assign(*body_id, sender_);
  events_.added_bodies.push_back(*body_id);
  return body_id->value;
}

CommandExecutor::Outcome CommandExecutor::apply(const JointCommand& command) {
  const physics::JointDefinition& joint = command.joint;
  // The other fields that a joint type ignores may hold any value in this command.
  if (!has_effective_motor(joint)) {
    return unexpected(kInvalid);
  }
  const bool has_anchors =
      joint.anchor_a != physics::Vector2{} || joint.anchor_b != physics::Vector2{};
  return apply(FittedJointCommand{joint, {has_anchors, has_anchors}});
}

CommandExecutor::Outcome CommandExecutor::apply(const FittedJointCommand& command) {
  physics::JointDefinition joint = command.joint;
  for (BodyId* body_id : {&joint.body_a, &joint.body_b}) {
    const BodyLookup lookup = resolve_movable_body(*body_id);
    if (!lookup) {
      return unexpected(lookup.error());
    }
    *body_id = *lookup;
  }
  const CommandStatus status =
      check_creation(state_.ownership.joint_owners, state_.controls.permissions.joint_quota);
  if (status != kOk) {
    return unexpected(status);
  }
  const auto get_definition = [&](BodyId body_id) {
    return state_.engine.get_body_definition(*state_.engine.find_body(body_id));
  };
  if (!fit_anchors(get_definition(joint.body_a), get_definition(joint.body_b), command.anchors,
                   joint)) {
    return unexpected(kInvalid);
  }
  const Result<JointId> joint_id = state_.engine.create_joint(joint);
  if (!joint_id) {
    return unexpected(convert_engine_error(joint_id.error()));
  }
  state_.ownership.joint_owners.assign(*joint_id, sender_);
  events_.added_joints.push_back(*joint_id);
  events_.has_motor_changes |= joint.motor_force_max != 0;
  return joint_id->value;
}

CommandExecutor::Outcome CommandExecutor::apply(const RemoveBodyCommand& command) {
  return resolve_body(command.body_id).and_then([&](BodyId body_id) -> Outcome {
    if (!may_remove(state_.ownership.body_owners.get_value(body_id)) ||
        (!is_teacher_ && state_.ownership.is_rover(body_id))) {
      return unexpected(kNotPermitted);
    }
    remove_body_and_player(body_id);
    return 0;
  });
}

CommandExecutor::Outcome CommandExecutor::apply(const RemoveJointCommand& command) {
  const std::optional<physics::JointDefinition> joint = state_.engine.find_joint(command.joint_id);
  if (!joint) {
    return unexpected(kJointNotFound);
  }
  // A student can always free their rover from someone else's joint.
  const BodyId rover_id = state_.ownership.rovers.get_value(sender_);
  if (!may_remove(state_.ownership.joint_owners.get_value(command.joint_id)) &&
      joint->body_a != rover_id && joint->body_b != rover_id) {
    return unexpected(kNotPermitted);
  }
  remove_joint(command.joint_id, state_, events_);
  return 0;
}

CommandExecutor::Outcome CommandExecutor::apply(const ReturnRoverCommand& command) {
  return resolve_body(command.body_id).and_then([&](BodyId body_id) -> Outcome {
    if (!state_.ownership.is_rover(body_id)) {
      return unexpected(kInvalid);
    }
    if (!is_teacher_ && state_.ownership.body_owners.get_value(body_id) != sender_) {
      return unexpected(kNotPermitted);
    }
    const std::optional<StartPose> start = select_return_pose(body_id, state_);
    if (!start) {
      return unexpected(kArenaFull);
    }
    if (const auto result = relocate_body(body_id, *start, state_, events_); !result) {
      return unexpected(convert_engine_error(result.error()));
    }
    return 0;
  });
}

CommandExecutor::Outcome CommandExecutor::apply(const SetMotorCommand& command) {
  std::optional<physics::JointDefinition> joint = state_.engine.find_joint(command.joint_id);
  if (!joint) {
    return unexpected(kJointNotFound);
  }
  if (!may_move(state_.ownership.joint_owners.get_value(command.joint_id))) {
    return unexpected(kNotPermitted);
  }
  const bool had_motor = joint->motor_force_max != 0;
  joint->motor_speed = command.speed;
  joint->motor_force_max = command.force_max.value_or(joint->motor_force_max);
  const MotorTarget target{command.target.value_or(0), command.speed};
  if (!has_effective_motor(*joint) || (command.target && !is_valid_motor_target(*joint, target)) ||
      !state_.engine.set_motor(command.joint_id, joint->motor_speed, joint->motor_force_max)) {
    return unexpected(kInvalid);
  }
  events_.has_motor_changes |= had_motor != (joint->motor_force_max != 0);
  if (command.target) {
    state_.motor_targets.assign(command.joint_id, target);
  } else {
    state_.motor_targets.erase(command.joint_id);
  }
  return 0;
}

CommandExecutor::Outcome CommandExecutor::apply(const SetPausedCommand& command) {
  state_.controls.is_paused = command.is_paused;
  return 0;
}

CommandExecutor::Outcome CommandExecutor::apply(const SingleStepCommand& /*command*/) {
  if (!state_.controls.is_paused) {
    return unexpected(kNotPaused);
  }
  if (is_step_requested_) {
    return unexpected(kTooFrequent);
  }
  is_step_requested_ = true;
  return 0;
}

CommandExecutor::Outcome CommandExecutor::apply(const ResetCommand& /*command*/) {
  return reset_world({});
}

CommandExecutor::Outcome CommandExecutor::reset_world(const StartRoundCommand& command) {
  if (state_.tick < state_.counters.next_reset_tick) {
    return unexpected(kTooFrequent);
  }
  const Result<Scene> scene = decode_scene(state_.scene->bytes);
  if (!scene) {
    return unexpected(kInvalid);
  }
  WorldState previous_state = state_;
  if (!restore_scene(*scene, previous_state)) {
    state_ = std::move(previous_state);
    return unexpected(kArenaFull);
  }
  if (state_.match) {
    get_match().enter_lobby();
    Attendance(state_, events_).select_players(command);
  }
  events_.is_reset = true;
  return 0;
}

bool CommandExecutor::restore_scene(const Scene& scene, const WorldState& previous_state) {
  physics::Engine& engine = state_.engine;
  for (physics::BodyIndex index = engine.get_body_index_limit(); index-- > 0;) {
    if (index < engine.get_body_index_limit() && engine.get_body_id(index).value != 0) {
      engine.remove_body(index);
    }
  }
  state_.ownership = {.blocked_participants = previous_state.ownership.blocked_participants};
  state_.holds = {};
  state_.motor_targets = {};
  state_.rover_starts = {};
  state_.counters = {.next_reset_tick = {state_.tick.value + kResetIntervalTicks}};
  // The scene fitted an empty engine before, so this fails only once the ids are exhausted.
  return populate_scene(scene, state_) && restore_rovers(previous_state, state_);
}

CommandExecutor::Outcome CommandExecutor::apply(const SetSpawnLockedCommand& command) {
  state_.controls.is_spawn_locked = command.is_locked;
  return 0;
}

CommandExecutor::Outcome CommandExecutor::apply(const RemoveParticipantCommand& command) {
  Ownership& ownership = state_.ownership;
  const ParticipantId participant_id = command.participant_id;
  if (!command.is_blocked) {
    if (sender_ != kApiSender) {
      ownership.blocked_participants.erase(participant_id);
    }
  } else if (participant_id.value <= kParticipantIdMax ||
             ownership.blocked_participants.contains(participant_id) ||
             ownership.blocked_participants.get_size() < kBlockedParticipantCountMax) {
    ownership.blocked_participants.assign(participant_id, sender_);
  } else {
    return unexpected(kArenaFull);
  }
  for (const JointId joint_id : collect_owned_ids(ownership.joint_owners, participant_id)) {
    remove_joint(joint_id, state_, events_);
  }
  const bool keeps_player = state_.match && sender_ == kApiSender && !command.is_blocked &&
                            get_match().keeps_cleared_player(participant_id);
  if (state_.match && state_.engine.get_version() >= 5 && !keeps_player &&
      !ownership.rovers.contains(participant_id)) {
    // A cleared student plays without a rover, so no removal of a body withdraws them.
    const auto* player = state_.match->scoreboard.find_player(participant_id);
    if (player != nullptr && player->is_playing()) {
      get_match().withdraw_player(participant_id);
    }
  }
  for (const BodyId body_id : collect_owned_ids(ownership.body_owners, participant_id)) {
    if (keeps_player) {
      remove_body(body_id, state_, events_);
    } else {
      remove_body_and_player(body_id);
    }
  }
  state_.holds.erase_if([&](const auto& entry) { return entry.key.sender == participant_id; });
  return 0;
}

CommandExecutor::Outcome CommandExecutor::apply(const SetPermissionsCommand& command) {
  state_.controls.permissions = command.permissions;
  return 0;
}

CommandExecutor::Outcome CommandExecutor::apply(const ChangePermissionsCommand& command) {
  const auto assign_if_present = [](auto& value, const auto& change) {
    value = change.value_or(value);
  };
  Permissions& permissions = state_.controls.permissions;
  assign_if_present(permissions.can_move_unowned, command.can_move_unowned);
  assign_if_present(permissions.can_move_others, command.can_move_others);
  assign_if_present(permissions.can_remove_others, command.can_remove_others);
  assign_if_present(permissions.body_quota, command.body_quota);
  assign_if_present(permissions.joint_quota, command.joint_quota);
  assign_if_present(state_.controls.is_drive_only, command.is_drive_only);
  return 0;
}

CommandExecutor::Outcome CommandExecutor::apply(const SetGripperCommand& command) {
  return get_match().set_gripper(sender_, command.is_closed);
}

CommandExecutor::Outcome CommandExecutor::apply(const StartRoundCommand& command) {
  const match::Phase phase = state_.match->scoreboard.status.phase;
  if (phase == match::Phase::kCountdown || phase == match::Phase::kRunning) {
    return unexpected(kWrongPhase);
  }
  return reset_world(command).map([&](uint32_t /*value*/) {
    get_match().start_countdown();
    return state_.match->scoreboard.status.round;
  });
}

CommandExecutor::Outcome CommandExecutor::apply(const EndRoundCommand& /*command*/) {
  if (state_.match->scoreboard.status.phase != match::Phase::kRunning) {
    return unexpected(kWrongPhase);
  }
  get_match().end_round();
  return 0;
}

CommandExecutor::Outcome CommandExecutor::apply(const AdjustScoreCommand& command) {
  return get_match().adjust_score(command);
}

CommandExecutor::Outcome CommandExecutor::apply(const SetTeamCommand& command) {
  return get_match().set_team(command);
}

CommandExecutor::Outcome CommandExecutor::apply(const AnnounceNamesCommand& /*command*/) {
  ++state_.match->scoreboard.status.names_revision;
  return 0;
}

bool CommandExecutor::is_return_to_play(const Command& command) const {
  if (std::holds_alternative<DriveCommand>(command)) {
    return is_driving_command(command);
  }
  return std::holds_alternative<ClaimRoverCommand>(command) ||
         std::holds_alternative<ClaimTeamRoverCommand>(command);
}

bool CommandExecutor::is_driving_command(const Command& command) const {
  if (const auto* drive = std::get_if<DriveCommand>(&command)) {
    return drive->body_id == kOwnRover ||
           drive->body_id == state_.ownership.rovers.get_value(sender_);
  }
  return std::holds_alternative<ClaimRoverCommand>(command) ||
         std::holds_alternative<ClaimTeamRoverCommand>(command) ||
         std::holds_alternative<SetGripperCommand>(command) ||
         std::holds_alternative<ReturnRoverCommand>(command);
}

CommandExecutor::BodyLookup CommandExecutor::resolve_body(BodyId body_id) const {
  if (body_id == kOwnRover) {
    const BodyId rover_id = state_.ownership.rovers.get_value(sender_);
    return rover_id.value != 0 ? BodyLookup(rover_id) : unexpected(kNoRover);
  }
  return state_.engine.find_body(body_id) ? BodyLookup(body_id) : unexpected(kBodyNotFound);
}

CommandExecutor::BodyLookup CommandExecutor::resolve_movable_body(BodyId body_id) const {
  const BodyLookup lookup = resolve_body(body_id);
  if (!lookup || is_teacher_ || body_id == kOwnRover) {
    return lookup;
  }
  return may_move(state_.ownership.body_owners.get_value(body_id)) ? lookup
                                                                   : unexpected(kNotPermitted);
}

bool CommandExecutor::may_move(ParticipantId owner) const {
  const Permissions& permissions = state_.controls.permissions;
  return is_teacher_ || owner == sender_ ||
         (owner.value == 0 ? permissions.can_move_unowned : permissions.can_move_others);
}

bool CommandExecutor::may_remove(ParticipantId owner) const {
  return is_teacher_ || owner == sender_ || state_.controls.permissions.can_remove_others;
}

template <typename Id>
CommandStatus CommandExecutor::check_creation(const FlatMap<Id, ParticipantId>& owners,
                                              uint32_t quota) const {
  if (is_teacher_) {
    return kOk;
  }
  if (state_.controls.is_spawn_locked) {
    return kSpawnLocked;
  }
  const auto entries = owners.get_entries();
  const auto owned_count = static_cast<uint32_t>(std::count_if(
      entries.begin(), entries.end(), [&](const auto& entry) { return entry.value == sender_; }));
  return owned_count < quota ? kOk : kQuotaExceeded;
}

uint32_t CommandExecutor::count_other_holds(const HoldKey& key) const {
  const bool counts_bodies = state_.engine.get_version() >= 5;
  uint32_t hold_count = 0;
  BodyId previous_id;
  for (const auto& entry : state_.holds.get_entries_from({.sender = key.sender})) {
    if (entry.key.sender != key.sender) {
      break;
    }
    if (!counts_bodies || (entry.key.body_id != key.body_id && entry.key.body_id != previous_id)) {
      ++hold_count;
    }
    previous_id = entry.key.body_id;
  }
  return hold_count;
}

CommandExecutor::Outcome CommandExecutor::set_hold(const HoldKey& key, const Hold& hold) {
  // A sender's force and drag on one body replace each other, so that their sum is within
  // kForceMax.
  if (key.kind != HoldKind::kDrive) {
    state_.holds.erase({key.sender, key.body_id,
                        key.kind == HoldKind::kForce ? HoldKind::kDrag : HoldKind::kForce});
  }
  if (!state_.holds.contains(key)) {
    if (count_other_holds(key) >= kHoldsPerParticipantMax) {
      return unexpected(kQuotaExceeded);
    }
    if (state_.holds.get_size() >= kHoldCountMax) {
      return unexpected(kArenaFull);
    }
  }
  state_.holds.assign(key, hold);
  return 0;
}

void CommandExecutor::remove_body_and_player(BodyId body_id) {
  const ParticipantId owner = state_.ownership.body_owners.get_value(body_id);
  const bool is_rover = state_.ownership.is_rover(body_id);
  remove_body(body_id, state_, events_);
  if (is_rover && state_.match) {
    get_match().withdraw_player(owner);
  }
}

}  // namespace tickarena::world
