#include "simulation/world/match_controller.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/random.hpp"
#include "simulation/formats/fixed_math.hpp"
#include "simulation/world/attendance.hpp"
#include "simulation/world/object_changes.hpp"
#include "simulation/world/population.hpp"
#include "simulation/world/zone_tracking.hpp"

namespace tickarena::world {

using match::Phase;
using match::Player;
using match::PlayerStatus;

void add_to_counter(match::Scoreboard& scoreboard, Player* player, match::TeamNumber team,
                    uint32_t counter_index, int64_t amount) {
  for (match::Counters* counters : {player != nullptr ? &player->counters : nullptr,
                                    team != 0 ? &scoreboard.team_counters[team - 1] : nullptr}) {
    if (counters != nullptr) {
      int32_t& counter = (*counters)[counter_index];
      counter = physics::clamp_magnitude(counter + amount, match::kCounterMagnitudeMax);
    }
  }
}

bool MatchController::permits_command(ParticipantId student_id, const Command& command) const {
  const Phase phase = scoreboard_.status.phase;
  match::PhasePermissions permissions = definition_.get_permissions(phase);
  if (phase == Phase::kCountdown || phase == Phase::kRunning) {
    if (const Player* player = scoreboard_.find_player(student_id);
        player == nullptr || !player->is_playing()) {
      permissions = {};
    }
  }
  return std::visit(
      Overloaded{[](const ClaimRoverCommand&) { return true; },
                 [](const ClaimTeamRoverCommand&) { return true; },
                 [&](const DriveCommand&) { return permissions.can_drive; },
                 [&](const SetGripperCommand&) { return permissions.can_grip; },
                 [&](const ReturnRoverCommand&) { return permissions.can_return_rover; },
                 [&](const auto&) { return permissions.can_build; }},
      command);
}

match::TeamNumber MatchController::select_smallest_team() const {
  if (definition_.teams.empty()) {
    return 0;
  }
  std::vector<uint32_t> sizes(definition_.teams.size() + 1);
  for (const Player& player : scoreboard_.players) {
    // An excluded player's rover has no start.
    const BodyId rover_id = state_.ownership.rovers.get_value(player.id);
    if (state_.rover_starts.contains(rover_id) && !state_.match->teachers.contains(player.id)) {
      ++sizes[player.team];
    }
  }
  return static_cast<match::TeamNumber>(std::min_element(sizes.begin() + 1, sizes.end()) -
                                        sizes.begin());
}

Result<BodyId> MatchController::add_rover(ParticipantId participant_id, match::TeamNumber team,
                                          bool is_teacher) {
  std::vector<Player>& players = scoreboard_.players;
  if (participant_id.value >= match::kInheritedIdOffset || team > definition_.teams.size()) {
    return make_error(ErrorCode::kInvalidArgument, "participant_id={} cannot join team={}",
                      participant_id, team);
  }
  const bool is_new = scoreboard_.find_player(participant_id) == nullptr;
  auto position = std::ranges::lower_bound(players, participant_id, {}, &Player::id);
  if (is_new) {
    if (players.size() >= match::kPlayerCountMax) {
      return make_error(ErrorCode::kLimitExceeded, "the round has {} players", players.size());
    }
    const bool can_join = definition_.get_permissions(scoreboard_.status.phase).can_join;
    if (can_join && !is_teacher) {
      Attendance(state_, events_).exclude_teachers();
    }
    position = players.insert(
        position, {.id = participant_id,
                   .team = team != 0 ? team : select_smallest_team(),
                   .status = can_join ? PlayerStatus::kPlaying : PlayerStatus::kWaiting});
  } else if (position->is_playing() && !is_teacher) {
    Attendance(state_, events_).exclude_teachers();
  }
  Result<BodyId> rover_id = create_rover(participant_id, state_);
  if (rover_id) {
    track_body(*rover_id, match::kRoverSelector, state_);
  } else if (is_new) {
    players.erase(position);
  }
  return rover_id;
}

void MatchController::withdraw_player(ParticipantId participant_id) {
  Player* player = scoreboard_.find_player(participant_id);
  if (player == nullptr) {
    return;
  }
  if (scoreboard_.status.phase <= Phase::kCountdown || player->status == PlayerStatus::kWaiting) {
    std::erase_if(scoreboard_.players, [&](const Player& row) { return row.id == participant_id; });
  } else if (scoreboard_.status.phase == Phase::kRunning && player->is_playing()) {
    stop_player(*player, PlayerStatus::kEliminated);
    if (has_too_few_players()) {
      end_round();
    }
  }
}

bool MatchController::keeps_cleared_player(ParticipantId participant_id) const {
  const auto eliminates_player = [](const match::Rule& rule) {
    return std::ranges::count(rule.actions, match::ActionType::kEliminate, &match::Action::type) !=
           0;
  };
  const Player* player = scoreboard_.find_player(participant_id);
  return state_.engine.get_version() >= 5 && player != nullptr && player->is_playing() &&
         scoreboard_.status.phase == Phase::kRunning &&
         definition_.get_permissions(Phase::kRunning).can_join &&
         definition_.remaining_player_count == 0 &&
         std::ranges::none_of(definition_.rules, eliminates_player);
}

MatchController::Outcome MatchController::set_team(const SetTeamCommand& command) {
  Player* player = scoreboard_.find_player(command.participant_id);
  const BodyId rover_id = state_.ownership.rovers.get_value(command.participant_id);
  if (command.team == 0 || command.team > definition_.teams.size()) {
    return tl::unexpected(CommandStatus::kInvalid);
  }
  if (player == nullptr || rover_id.value == 0) {
    return tl::unexpected(CommandStatus::kNoRover);
  }
  if (scoreboard_.status.phase != Phase::kLobby) {
    return tl::unexpected(CommandStatus::kWrongPhase);
  }
  if (state_.match->teachers.contains(player->id) && !player->is_playing()) {
    return tl::unexpected(CommandStatus::kNotPermitted);
  }
  player->team = command.team;
  // Without room, the rover moves with the next round.
  std::ignore = relocate_body(rover_id, assign_new_start(rover_id, state_), state_, events_);
  return 0;
}

BodyId MatchController::find_grippable_body(physics::Vector2 point) const {
  BodyId nearest_id;
  int64_t distance_limit = int64_t{definition_.gripper_reach} * definition_.gripper_reach + 1;
  for (const auto& [body_id, body] : state_.match->bodies.get_entries()) {
    if ((body.selector & definition_.gripper_selector) == 0) {
      continue;
    }
    const physics::Vector2 offset = state_.engine.get_pose(body.index).position - point;
    if (dot(offset, offset) < distance_limit &&
        std::ranges::count(scoreboard_.players, body_id, &Player::held_body_id) == 0) {
      distance_limit = dot(offset, offset);
      nearest_id = body_id;
    }
  }
  return nearest_id;
}

void MatchController::release_grip(ParticipantId participant_id) {
  for (const auto& [joint_id, holder_id] : state_.match->grips.get_entries()) {
    if (holder_id == participant_id) {
      remove_joint(joint_id, state_, events_);
      return;
    }
  }
}

MatchController::Outcome MatchController::set_gripper(ParticipantId participant_id,
                                                      bool is_closed) {
  const BodyId rover_id = state_.ownership.rovers.get_value(participant_id);
  Player* player = scoreboard_.find_player(participant_id);
  if (definition_.gripper_selector == 0) {
    return tl::unexpected(CommandStatus::kNotInScene);
  }
  if (player == nullptr || rover_id.value == 0) {
    return tl::unexpected(CommandStatus::kNoRover);
  }
  if (!is_closed) {
    release_grip(participant_id);
    return 0;
  }
  if (player->held_body_id.value != 0) {
    return player->held_body_id.value;
  }
  physics::Engine& engine = state_.engine;
  const physics::BodyDefinition rover = engine.get_body_definition(*engine.find_body(rover_id));
  constexpr physics::Vector2 kFront{kRoverDefinition.shape.half_extents.x, 0};
  const BodyId body_id = find_grippable_body(
      rover.position + physics::rotate(kFront, physics::compute_rotation(rover.angle)));
  if (body_id.value == 0) {
    return tl::unexpected(CommandStatus::kOutOfReach);
  }
  TrackedBody body = state_.match->bodies.get_value(body_id);
  physics::JointDefinition weld{
      .type = physics::JointType::kWeld, .body_a = rover_id, .body_b = body_id, .anchor_a = kFront};
  const Result<JointId> joint_id =
      fit_anchors(rover, engine.get_body_definition(body.index), {.has_anchor_a = true}, weld)
          .and_then([&] { return engine.create_joint(weld); });
  if (!joint_id) {
    return tl::unexpected(CommandStatus::kArenaFull);
  }
  events_.added_joints.push_back(*joint_id);
  state_.match->grips.assign(*joint_id, participant_id);
  body.participant_id = participant_id;
  state_.match->bodies.assign(body_id, body);
  player->held_body_id = body_id;
  return body_id.value;
}

MatchController::Outcome MatchController::adjust_score(const AdjustScoreCommand& command) {
  const uint32_t round = command.round != 0 ? command.round : scoreboard_.status.round;
  const auto apply_correction = [&](match::Scoreboard& scoreboard) {
    Player* player = scoreboard.find_player(command.participant_id);
    const bool has_target = command.team != 0
                                ? command.team <= definition_.teams.size()
                                : player != nullptr && player->status != PlayerStatus::kWaiting;
    if (!has_target || command.counter_index >= definition_.counter_names.size()) {
      return false;
    }
    const match::TeamNumber team = player != nullptr ? player->team : command.team;
    add_to_counter(scoreboard, player, team, command.counter_index, command.amount);
    add_event({.kind = match::EventKind::kCorrection,
               .round = round,
               .clock = scoreboard.get_clock(state_.engine.get_step_count()),
               .index = command.counter_index,
               .team = team,
               .participant_id = command.participant_id,
               .amount = command.amount});
    return true;
  };
  for (auto& past_round : state_.match->past_rounds) {
    if (past_round->status.round == round) {
      auto copy = std::make_shared<match::Scoreboard>(*past_round);
      if (!apply_correction(*copy)) {
        return tl::unexpected(CommandStatus::kInvalid);
      }
      state_.match->past_rounds_hash =
          mix_bits(state_.match->past_rounds_hash ^ copy->compute_hash());
      past_round = std::move(copy);
      return 0;
    }
  }
  if (round == scoreboard_.status.round && scoreboard_.status.phase <= Phase::kCountdown) {
    return tl::unexpected(CommandStatus::kWrongPhase);
  }
  if (round != scoreboard_.status.round || !apply_correction(scoreboard_)) {
    return tl::unexpected(CommandStatus::kInvalid);
  }
  return 0;
}

void MatchController::archive_round() {
  auto round = std::make_shared<match::Scoreboard>(scoreboard_);
  round->recent_events.clear();
  state_.match->past_rounds_hash = mix_bits(state_.match->past_rounds_hash ^ round->compute_hash());
  auto& rounds = state_.match->past_rounds;
  rounds.push_back(std::move(round));
  size_t player_count = 0;
  for (const auto& past_round : rounds) {
    player_count += past_round->players.size();
  }
  while (rounds.size() > kPastRoundCountMax || player_count > kPastPlayerCountMax) {
    player_count -= rounds.front()->players.size();
    rounds.erase(rounds.begin());
  }
}

void MatchController::enter_lobby() {
  match::RoundStatus& status = scoreboard_.status;
  if (status.phase == Phase::kRunning) {
    end_round();
  }
  if (status.phase == Phase::kFinished) {
    archive_round();
  }
  // A round that never ran leaves no gap in the numbers.
  status = {.round = status.round - (status.phase == Phase::kCountdown ? 1 : 0),
            .first_body_id = state_.counters.first_scene_body_id,
            .names_revision = status.names_revision};
  scoreboard_.team_counters.assign(definition_.teams.size(), {});
  std::erase_if(scoreboard_.players,
                [&](const Player& player) { return !state_.ownership.rovers.contains(player.id); });
  MatchState& match_state = *state_.match;
  match_state.bodies = {};
  match_state.entry_clocks = {};
  match_state.firing_clocks = {};
  match_state.grips = {};
  for (const match::TaggedBody& body : definition_.tagged_bodies) {
    track_body({status.first_body_id.value + body.index}, body.tags, state_);
  }
  for (Player& player : scoreboard_.players) {
    player = {.id = player.id, .team = player.team};
    track_body(state_.ownership.rovers.get_value(player.id), match::kRoverSelector, state_);
  }
}

void MatchController::start_countdown() {
  match::RoundStatus& status = scoreboard_.status;
  ++status.round;
  status.phase = Phase::kCountdown;
  status.start_step = state_.engine.get_step_count() + definition_.countdown_steps;
  if (definition_.countdown_steps == 0) {
    start_running();
  } else {
    add_event({.kind = match::EventKind::kCountdown});
  }
}

void MatchController::start_running() {
  scoreboard_.status.phase = Phase::kRunning;
  for (const auto& entry : state_.match->bodies.get_entries()) {
    reset_zones(entry.key, state_);
  }
  add_event({.kind = match::EventKind::kRoundStart});
}

void MatchController::end_round() {
  scoreboard_.status.end_clock = get_clock();
  scoreboard_.status.phase = Phase::kFinished;
  state_.holds = {};
  add_event({.kind = match::EventKind::kRoundEnd});
}

void MatchController::stop_player(Player& player, PlayerStatus status) {
  player.status = status;
  player.end_clock = get_clock();
  release_grip(player.id);
  state_.holds.erase_if([&](const auto& entry) { return entry.key.sender == player.id; });
}

bool MatchController::has_too_few_players() const {
  return std::cmp_less_equal(std::ranges::count_if(scoreboard_.players, &Player::is_playing),
                             definition_.remaining_player_count);
}

bool MatchController::admits_absent_students() const {
  constexpr uint32_t kReturnStepCount = 5 * kTicksPerSecond;
  const Phase phase = scoreboard_.status.phase;
  return definition_.get_permissions(phase).can_join ||
         (phase == Phase::kRunning && get_clock() < kReturnStepCount);
}

bool MatchController::has_only_inactive_players() const {
  // Inherited players have the highest ids.
  const std::vector<Player>& players = scoreboard_.players;
  const auto is_waiting = [](const Player& player) {
    return player.status == PlayerStatus::kWaiting;
  };
  // A cleared student plays without a rover, and delays nobody who has finished.
  const auto has_finished = [](const Player& player) {
    return player.status == PlayerStatus::kFinished && !player.is_inherited();
  };
  const auto plays_with_rover = [&](const Player& player) {
    return player.is_playing() && state_.ownership.rovers.contains(player.id);
  };
  return !players.empty() && !players.front().is_inherited() &&
         std::ranges::none_of(players, plays_with_rover) &&
         (std::ranges::none_of(players, &Player::is_playing) ||
          std::ranges::any_of(players, has_finished)) &&
         !(admits_absent_students() && std::ranges::all_of(players, is_waiting));
}

void MatchController::add_event(match::Event event) {
  std::vector<match::Event>& recent_events = scoreboard_.recent_events;
  event.number = recent_events.empty() ? 1 : recent_events.back().number + 1;
  if (event.round == 0) {
    event.round = scoreboard_.status.round;
    event.clock = get_clock();
  }
  if (recent_events.size() == match::kRecentEventCountMax) {
    recent_events.erase(recent_events.begin());
  }
  recent_events.push_back(event);
  state_.match->tick_events.push_back(event);
}

}  // namespace tickarena::world
