#include "simulation/world/attendance.hpp"

#include <algorithm>
#include <tuple>

#include "simulation/world/match_controller.hpp"
#include "simulation/world/object_changes.hpp"
#include "simulation/world/population.hpp"

namespace tickarena::world {

bool Attendance::has_included_student() const {
  return std::ranges::any_of(match_.scoreboard.players, [&](const match::Player& player) {
    return !match_.teachers.contains(player.id) && player.status != match::PlayerStatus::kWaiting &&
           state_.rover_starts.contains(get_rover_id(player));
  });
}

void Attendance::exclude_player(match::Player& player) {
  const BodyId rover_id = get_rover_id(player);
  MatchController(state_, events_).stop_player(player, match::PlayerStatus::kWaiting);
  player.end_clock = 0;
  state_.rover_starts.erase(rover_id);
  if (moves_excluded_rovers_ && has_room_at_edge_) {
    const std::optional<StartPose> pose = find_edge_pose(state_, rover_id);
    has_room_at_edge_ = pose && relocate_body(rover_id, *pose, state_, events_);
  }
}

void Attendance::move_to_new_start(BodyId rover_id) {
  // Without room, the rover moves with the next round.
  std::ignore = relocate_body(rover_id, assign_new_start(rover_id, state_), state_, events_);
}

void Attendance::exclude_teachers() {
  if (match_.scoreboard.status.phase == match::Phase::kFinished) {
    return;
  }
  for (const auto& entry : match_.teachers.get_entries()) {
    match::Player* player = match_.scoreboard.find_player(entry.key);
    if (player != nullptr && get_rover_id(*player).value != 0 &&
        state_.rover_starts.contains(get_rover_id(*player)) &&
        (player->is_playing() || player->status == match::PlayerStatus::kWaiting)) {
      exclude_player(*player);
      player->team = 0;
    }
  }
}

void Attendance::record_teacher(ParticipantId teacher_id) {
  if (state_.engine.get_version() >= 5) {
    match_.teachers.assign(teacher_id, 1);
    if (has_included_student()) {
      exclude_teachers();
    }
  }
}

void Attendance::select_players(const StartRoundCommand& command) {
  for (const ParticipantId teacher_id : command.teacher_ids) {
    match_.teachers.assign(teacher_id, 1);
  }
  match_.teachers.erase_if(
      [&](const auto& entry) { return !state_.ownership.rovers.contains(entry.key); });
  moves_excluded_rovers_ = true;
  std::vector<match::Player>& players = match_.scoreboard.players;
  for (match::Player& player : players) {
    if (std::ranges::any_of(command.absent_participants,
                            [&](const auto& range) { return range.contains(player.id); })) {
      exclude_player(player);
    }
  }
  if (has_included_student()) {
    exclude_teachers();
  }
  const bool has_vacated_starts = !std::ranges::all_of(players, &match::Player::is_playing);
  for (match::Player& player : players) {
    if (!player.is_playing()) {
      continue;
    }
    const BodyId rover_id = get_rover_id(player);
    if (player.team == 0 && match_.teachers.contains(player.id) &&
        !state_.scene->match->teams.empty()) {
      player.team = MatchController(state_, events_).select_smallest_team();
      move_to_new_start(rover_id);
    } else if (has_vacated_starts && can_take_listed_start(rover_id, state_)) {
      move_to_new_start(rover_id);
    }
  }
}

void Attendance::admit_student(ParticipantId student_id) {
  match::Player* player = match_.scoreboard.find_player(student_id);
  if (state_.engine.get_version() < 5 || player == nullptr ||
      player->status != match::PlayerStatus::kWaiting || get_rover_id(*player).value == 0 ||
      match_.teachers.contains(student_id)) {
    return;
  }
  const bool is_newcomer = state_.rover_starts.contains(get_rover_id(*player));
  if (is_newcomer ? !state_.scene->match->get_permissions(match_.scoreboard.status.phase).can_join
                  : !MatchController(state_, events_).admits_absent_students()) {
    return;
  }
  exclude_teachers();
  player->status = match::PlayerStatus::kPlaying;
  move_to_new_start(get_rover_id(*player));
}

}  // namespace tickarena::world
