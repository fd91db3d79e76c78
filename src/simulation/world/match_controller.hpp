#pragma once

#include "simulation/world/world_state.hpp"

namespace tickarena::world {

/// The rounds, players and equipment of a world that has a match.
class MatchController {
 public:
  /// The value of a command that succeeded, or the status of one that failed.
  using Outcome = tl::expected<uint32_t, CommandStatus>;

  MatchController(WorldState& state, TickEvents& events)
      : state_(state),
        events_(events),
        definition_(*state.scene->match),
        scoreboard_(state.match->scoreboard) {}

  /// Returns true if the phase and the student's status allow `command`.
  [[nodiscard]] bool permits_command(ParticipantId student_id, const Command& command) const;

  /// Creates the rover of a participant who has none. A player keeps their team; a new one joins
  /// `team`, or the smallest team if that is 0.
  [[nodiscard]] Result<BodyId> add_rover(ParticipantId participant_id, match::TeamNumber team,
                                         bool is_teacher);
  /// Follows the removal of the participant's rover. Their row stays until the round is archived.
  void withdraw_player(ParticipantId participant_id);
  /// Returns true if the clearing of an offline student leaves them in the round, as it does with
  /// `can_join` unless a player without a rover would outlast the others.
  [[nodiscard]] bool keeps_cleared_player(ParticipantId participant_id) const;
  Outcome set_team(const SetTeamCommand& command);
  Outcome set_gripper(ParticipantId participant_id, bool is_closed);
  Outcome adjust_score(const AdjustScoreCommand& command);

  /// Archives the round, and enters the lobby. The scene and the rovers have just been created.
  void enter_lobby();
  /// Follows enter_lobby().
  void start_countdown();
  void start_running();
  void end_round();
  /// Gives a player who is playing their final `status`.
  void stop_player(match::Player& player, match::PlayerStatus status);
  /// Returns true if so few players are playing that the round ends.
  [[nodiscard]] bool has_too_few_players() const;
  /// Returns true if a student who was absent at the round's start may enter now. That needs no
  /// `can_join` in the first seconds of a running round, which a reconnection may take.
  [[nodiscard]] bool admits_absent_students() const;
  /// Returns true if the round has players of this arena, and none of them plays. While all of them
  /// wait and may still enter, it returns false. Once one has finished, cleared ones do not count.
  [[nodiscard]] bool has_only_inactive_players() const;

  /// Sets the number, and the round and clock unless `event` has a round.
  void add_event(match::Event event);
  [[nodiscard]] uint32_t get_clock() const {
    return scoreboard_.get_clock(state_.engine.get_step_count());
  }

  [[nodiscard]] match::TeamNumber select_smallest_team() const;

 private:
  /// Returns id 0 if no free body is within reach of `point`.
  [[nodiscard]] BodyId find_grippable_body(physics::Vector2 point) const;
  void release_grip(ParticipantId participant_id);
  void archive_round();

  WorldState& state_;
  TickEvents& events_;
  const match::Definition& definition_;
  match::Scoreboard& scoreboard_;
};

/// Adds to the counter of `player`, if that is not null, and to that of `team`, if that is not 0.
void add_to_counter(match::Scoreboard& scoreboard, match::Player* player, match::TeamNumber team,
                    uint32_t counter_index, int64_t amount);

}  // namespace tickarena::world
