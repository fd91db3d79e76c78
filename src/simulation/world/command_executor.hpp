#pragma once

#include "simulation/world/match_controller.hpp"

namespace tickarena::world {

/// Returns true if `joint` has a motor that can reach `target`.
[[nodiscard]] bool is_valid_motor_target(physics::JointDefinition joint, const MotorTarget& target);

/// Applies the commands of one tick: the rules of ownership, permissions and quotas.
class CommandExecutor {
 public:
  /// `is_step_requested` is true if an earlier command of the tick requested a single step.
  CommandExecutor(WorldState& state, TickEvents& events, bool is_step_requested)
      : state_(state), events_(events), is_step_requested_(is_step_requested) {}

  /// Applies `command` and records its result in the events.
  void execute_command(const TickCommand& command);

  [[nodiscard]] bool is_step_requested() const { return is_step_requested_; }

 private:
  using Outcome = MatchController::Outcome;
  using BodyLookup = tl::expected<BodyId, CommandStatus>;

  Outcome decode_and_apply(ByteView data);
  Outcome reset_world(const StartRoundCommand& command);
  /// Returns true if `command` shows that a student who waits is ready to play.
  [[nodiscard]] bool is_return_to_play(const Command& command) const;

  Outcome apply(const ClaimRoverCommand& command);
  Outcome apply(const ForceCommand& command);
  Outcome apply(const DriveCommand& command);
  Outcome apply(const DragCommand& command);
  Outcome apply(const SpawnCommand& command);
  Outcome apply(const JointCommand& command);
  Outcome apply(const FittedJointCommand& command);
  Outcome apply(const RemoveBodyCommand& command);
  Outcome apply(const RemoveJointCommand& command);
  Outcome apply(const ReturnRoverCommand& command);
  Outcome apply(const SetMotorCommand& command);
  Outcome apply(const SetPausedCommand& command);
  Outcome apply(const SingleStepCommand& command);
  Outcome apply(const ResetCommand& command);
  Outcome apply(const SetSpawnLockedCommand& command);
  Outcome apply(const RemoveParticipantCommand& command);
  Outcome apply(const SetPermissionsCommand& command);
  Outcome apply(const ChangePermissionsCommand& command);
  Outcome apply(const SetGripperCommand& command);
  Outcome apply(const ClaimTeamRoverCommand& command);
  Outcome apply(const StartRoundCommand& command);
  Outcome apply(const EndRoundCommand& command);
  Outcome apply(const AdjustScoreCommand& command);
  Outcome apply(const SetTeamCommand& command);
  Outcome apply(const AnnounceNamesCommand& command);

  /// Resolves kOwnRover and checks that the body exists.
  [[nodiscard]] BodyLookup resolve_body(BodyId body_id) const;
  /// Also checks that the sender may push and link the body.
  [[nodiscard]] BodyLookup resolve_movable_body(BodyId body_id) const;
  /// Returns true if `command` claims, drives or returns the sender's rover, or sets its gripper.
  [[nodiscard]] bool is_driving_command(const Command& command) const;
  [[nodiscard]] bool may_move(ParticipantId owner) const;
  [[nodiscard]] bool may_remove(ParticipantId owner) const;
  /// Returns the status that forbids the sender to create another object listed in `owners`.
  template <typename Id>
  [[nodiscard]] CommandStatus check_creation(const FlatMap<Id, ParticipantId>& owners,
                                             uint32_t quota) const;

  /// Counts the other bodies that the sender of the new `key` holds; before engine 5, all its
  /// holds.
  [[nodiscard]] uint32_t count_other_holds(const HoldKey& key) const;
  Outcome set_hold(const HoldKey& key, const Hold& hold);
  /// Returns false if a body or joint did not fit.
  bool restore_scene(const Scene& scene, const WorldState& previous_state);
  /// Also withdraws the owner of a rover from the match.
  void remove_body_and_player(BodyId body_id);
  [[nodiscard]] MatchController get_match() const { return {state_, events_}; }

  WorldState& state_;
  TickEvents& events_;
  ParticipantId sender_;
  bool is_teacher_ = false;
  bool is_step_requested_;
};

}  // namespace tickarena::world
