#pragma once

#include "simulation/world/world_state.hpp"

namespace tickarena::world {

/// Decides who of those with a rover takes part in a match. Absent students wait, and so do
/// teachers while a student takes part. Such a player is excluded: they have no start, and their
/// rover stands at the edge of the scene. Engine version 4 excludes nobody.
class Attendance {
 public:
  Attendance(WorldState& state, TickEvents& events)
      : state_(state), events_(events), match_(*state.match) {}

  /// Follows MatchController::enter_lobby().
  void select_players(const StartRoundCommand& command);
  /// Follows the creation of the rover of `teacher_id`.
  void record_teacher(ParticipantId teacher_id);
  /// Precedes the entry of a student, who may take a teacher's start and position in a team.
  void exclude_teachers();
  /// Lets a student who waits play, if the round admits them.
  void admit_student(ParticipantId student_id);

 private:
  [[nodiscard]] BodyId get_rover_id(const match::Player& player) const {
    return state_.ownership.rovers.get_value(player.id);
  }
  [[nodiscard]] bool has_included_student() const;
  void exclude_player(match::Player& player);
  void move_to_new_start(BodyId rover_id);

  WorldState& state_;
  TickEvents& events_;
  MatchState& match_;
  bool has_room_at_edge_ = true;
  /// In the lobby, teachers keep driving where they are.
  bool moves_excluded_rovers_ = match_.scoreboard.status.phase != match::Phase::kLobby;
};

}  // namespace tickarena::world
