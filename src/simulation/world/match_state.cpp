#include "simulation/world/match_state.hpp"

#include <utility>

#include "base/hash.hpp"
#include "simulation/world/world_state.hpp"

namespace tickarena::world {
namespace {

/// Calls `visit` with each FlatMap that `state` has in every engine version.
template <typename State, typename Visitor>
void visit_maps(State& state, Visitor visit) {
  visit(state.bodies);
  visit(state.entry_clocks);
  visit(state.firing_clocks);
  visit(state.grips);
}

void inherit_players(match::Scoreboard& scoreboard) {
  std::erase_if(scoreboard.players, [](const match::Player& player) {
    return player.id.value > UINT32_MAX - match::kInheritedIdOffset;
  });
  for (match::Player& player : scoreboard.players) {
    player.id.value += match::kInheritedIdOffset;
    player.held_body_id = {};
  }
  for (match::Event& event : scoreboard.recent_events) {
    event.participant_id.value += event.participant_id.value != 0 ? match::kInheritedIdOffset : 0;
  }
}

}  // namespace

uint64_t update_match_hash(MatchState& state) {
  const uint64_t player_hash = state.scoreboard.compute_player_hash();
  state.has_player_changed = std::exchange(state.player_hash, player_hash) != player_hash;
  uint64_t hash = state.scoreboard.compute_hash(player_hash);
  state.has_scoreboard_changed = std::exchange(state.scoreboard_hash, hash) != hash;
  hash += state.past_rounds_hash;
  visit_maps(state, [&](const auto& map) { hash = hash_bytes(map.get_bytes(), hash); });
  // The role of a single player has no effect, and an offline simulation has no roles.
  const std::vector<match::Player>& players = state.scoreboard.players;
  return state.teachers.get_size() != 0 && players.size() > 1 && !players[1].is_inherited()
             ? hash_bytes(state.teachers.get_bytes(), hash)
             : hash;
}

void write_match_state(ByteWriter& writer, physics::EngineVersion version,
                       const MatchState& state) {
  match::write_scoreboard(writer, state.scoreboard);
  writer.write(static_cast<uint32_t>(state.past_rounds.size()));
  for (const auto& round : state.past_rounds) {
    match::write_scoreboard(writer, *round);
  }
  writer.write(state.past_rounds_hash);
  visit_maps(state, [&](const auto& map) { map.write(writer); });
  if (version >= 5) {
    state.teachers.write(writer);
  }
}

void read_match_state(ByteReader& reader, physics::EngineVersion version,
                      const match::Definition& definition, MatchState& state) {
  state.scoreboard = match::read_scoreboard(reader, definition);
  for (uint32_t count = read_count(reader, kPastRoundCountMax); count > 0; --count) {
    state.past_rounds.push_back(
        std::make_shared<match::Scoreboard>(match::read_scoreboard(reader, definition)));
  }
  state.past_rounds_hash = reader.read<uint64_t>();
  visit_maps(state, [&](auto& map) { map.read(reader); });
  if (version >= 5) {
    state.teachers.read(reader);
  }
}

bool is_valid_match_state(const WorldState& state) {
  const auto is_valid_body = [&](const auto& entry) {
    const TrackedBody& body = entry.value;
    return state.engine.find_body(entry.key) == body.index &&
           uint64_t{body.watched_zones} >> state.scene->match->zones.size() == 0 &&
           physics::validate_point(body.position);
  };
  const auto is_valid_grip = [&](const auto& entry) {
    return state.engine.find_joint(entry.key).has_value();
  };
  return std::ranges::all_of(state.match->bodies.get_entries(), is_valid_body) &&
         std::ranges::all_of(state.match->grips.get_entries(), is_valid_grip);
}

void convert_to_fork(MatchState& state) {
  if (state.scoreboard.status.phase <= match::Phase::kCountdown) {
    state.scoreboard.players.clear();
  }
  inherit_players(state.scoreboard);
  for (auto& round : state.past_rounds) {
    auto copy = std::make_shared<match::Scoreboard>(*round);
    inherit_players(*copy);
    round = std::move(copy);
  }
  state.bodies.erase_if(
      [](const auto& entry) { return entry.value.selector == match::kRoverSelector; });
  for (auto& [body_id, body] : state.bodies.get_mutable_entries()) {
    body.participant_id = {};
  }
  state.entry_clocks.erase_if(
      [&](const auto& entry) { return !state.bodies.contains(entry.key.body_id); });
  state.firing_clocks.erase_if(
      [](const auto& entry) { return entry.key.participant_id.value != 0; });
  state.grips = {};
  state.teachers = {};
}

}  // namespace tickarena::world
