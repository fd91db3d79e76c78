#include "simulation/match/report.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/utf8.hpp"
#include "simulation/formats/csv_field.hpp"

namespace tickarena::match {
namespace {

/// One line of a ranking. Equal results have equal ranks.
struct Standing {
  /// The index into the scoreboard's teams or players.
  size_t index = 0;
  size_t rank = 0;
};

/// A lower key is a better result.
template <typename Element, typename KeyFunction>
std::vector<Standing> rank_elements(const std::vector<Element>& elements, KeyFunction get_key) {
  const auto get_standing_key = [&](const Standing& standing) {
    return get_key(elements[standing.index]);
  };
  std::vector<Standing> standings(elements.size());
  for (size_t index = 0; index < standings.size(); ++index) {
    standings[index].index = index;
  }
  std::ranges::sort(standings, {}, [&](const Standing& standing) {
    return std::pair(get_standing_key(standing), standing.index);
  });
  for (size_t index = 0; index < standings.size(); ++index) {
    const bool is_tied =
        index > 0 && get_standing_key(standings[index - 1]) == get_standing_key(standings[index]);
    standings[index].rank = is_tied ? standings[index - 1].rank : index + 1;
  }
  return standings;
}

std::vector<Standing> rank_teams(const Scoreboard& scoreboard) {
  return rank_elements(scoreboard.team_counters,
                       [](const Counters& counters) { return -int64_t{counters[0]}; });
}

/// By score; then those who finished, earliest first; those who play; and the eliminated, latest
/// first. Waiting players come last, if at all.
std::vector<Standing> rank_players(const Scoreboard& scoreboard, bool includes_waiting) {
  std::vector<Standing> standings = rank_elements(scoreboard.players, [](const Player& player) {
    const int64_t clock = player.end_clock;
    return std::tuple(player.status == PlayerStatus::kWaiting, -int64_t{player.counters[0]},
                      player.status, player.status == PlayerStatus::kEliminated ? -clock : clock);
  });
  std::erase_if(standings, [&](const Standing& standing) {
    return !includes_waiting && scoreboard.players[standing.index].status == PlayerStatus::kWaiting;
  });
  return standings;
}

std::string quote_text(std::string_view text) {
  std::string quoted = "\"";
  // A name from an uploaded checkpoint may be invalid UTF-8.
  for (const char character : replace_invalid_utf8(text)) {
    if (character == '"' || character == '\\' || static_cast<unsigned char>(character) < ' ') {
      quoted += fmt::format("\\u{:04x}", int{character});
    } else {
      quoted += character;
    }
  }
  return quoted + '"';
}

template <typename Elements, typename Formatter>
std::string format_array(const Elements& elements, Formatter format_element) {
  std::string text = "[";
  for (const auto& element : elements) {
    text.append(text.size() > 1 ? "," : "").append(format_element(element));
  }
  return text + ']';
}

std::string format_color(std::optional<Color> color) {
  return color ? fmt::format("\"#{:06x}\"", *color) : "null";
}

/// Milliseconds distinguish all step counts.
std::string format_seconds(uint64_t step_count) {
  return fmt::format("{:.3f}", static_cast<double>(step_count) / kTicksPerSecond);
}

/// A spreadsheet whose thousands separator is a point would read 17.600 as 17600.
std::string format_csv_seconds(uint64_t step_count) {
  return format_seconds(step_count) + '0';
}

std::string format_point(physics::Vector2 point) {
  return fmt::format(R"({{"x":{},"y":{}}})", physics::to_double(point.x),
                     physics::to_double(point.y));
}

std::string format_team_name(const Definition& definition, TeamNumber team) {
  return team != 0 ? quote_text(definition.teams[team - 1].name) : "null";
}

std::string format_optional_id(uint32_t id) {
  return id != 0 ? fmt::to_string(id) : "null";
}

std::string format_participant_fields(ParticipantId id) {
  return fmt::format(R"("participant_id":{},"is_inherited":{})",
                     format_optional_id(id.value % kInheritedIdOffset),
                     id.value >= kInheritedIdOffset);
}

std::string join_counters(const Definition& definition, const Counters& counters) {
  return fmt::to_string(fmt::join(std::span(counters).first(definition.counter_names.size()), ","));
}

std::string_view get_status_name(const Player& player) {
  return kPlayerStatusNames[static_cast<size_t>(player.status)];
}

bool has_end_time(const Player& player) {
  return player.status == PlayerStatus::kFinished || player.status == PlayerStatus::kEliminated;
}

std::string_view get_name(const ParticipantNames& names, const Player& player) {
  const auto entry = names.find(player.id);
  return entry != names.end() ? entry->second : std::string_view();
}

const RoundInput& get_input(const RoundInputs& inputs, const Scoreboard& round,
                            const Player& player) {
  static const RoundInput kNoInput;
  const auto entry = inputs.find({round.status.round, player.id});
  return entry != inputs.end() ? entry->second : kNoInput;
}

/// Starts with a comma.
std::string format_input_fields(const RoundInput& input) {
  const auto format_run = [](const ProgramRun& run) {
    return fmt::format(R"({{"id":{},"version":{},"name":{}}})", run.program_id, run.version,
                       quote_text(run.name));
  };
  return fmt::format(R"(,"programs":{},"uses_keys":{})", format_array(input.runs, format_run),
                     input.uses_keys);
}

/// Starts with a comma.
std::string format_input_columns(const RoundInput& input) {
  std::string programs;
  for (const ProgramRun& run : input.runs) {
    programs += fmt::format("{}{} v{}", programs.empty() ? "" : "; ", run.name, run.version);
  }
  return fmt::format(",{},{}", world::format_text_field(programs), int{input.uses_keys});
}

/// A result, for which `names` is not null, has names instead of held bodies and waiting players.
std::string format_standings(const Definition& definition, const Scoreboard& scoreboard,
                             const ParticipantNames* names,
                             const std::optional<RoundInputs>& inputs = {}) {
  const auto format_score = [&](const Standing& standing, const Counters& counters) {
    return fmt::format(R"("rank":{},"score":{},"counters":[{}])", standing.rank, counters[0],
                       join_counters(definition, counters));
  };
  const auto format_team = [&](const Standing& standing) {
    const Team& team = definition.teams[standing.index];
    return fmt::format(R"({{"name":{},"color":{},{}}})", quote_text(team.name),
                       format_color(team.color),
                       format_score(standing, scoreboard.team_counters[standing.index]));
  };
  const auto format_player = [&](const Standing& standing) {
    const Player& player = scoreboard.players[standing.index];
    return fmt::format(
        R"({{{}{},{},"team":{},{},"status":"{}","time_s":{}{}}})",
        format_participant_fields(player.id),
        names != nullptr && player.is_inherited()
            ? fmt::format(R"(,"inherited_id":{})", player.id.value)
            : "",
        names != nullptr ? "\"name\":" + quote_text(get_name(*names, player))
                         : "\"held_body_id\":" + format_optional_id(player.held_body_id.value),
        format_team_name(definition, player.team), format_score(standing, player.counters),
        get_status_name(player), has_end_time(player) ? format_seconds(player.end_clock) : "null",
        inputs ? format_input_fields(get_input(*inputs, scoreboard, player)) : "");
  };
  return fmt::format(R"("round":{},"phase":"{}","teams":{},"players":{})", scoreboard.status.round,
                     kPhaseNames[static_cast<size_t>(scoreboard.status.phase)],
                     format_array(rank_teams(scoreboard), format_team),
                     format_array(rank_players(scoreboard, names == nullptr), format_player));
}

}  // namespace

std::string format_definition(const Definition& definition) {
  const auto format_team = [](const Team& team) {
    return fmt::format(R"({{"name":{},"color":{}}})", quote_text(team.name),
                       format_color(team.color));
  };
  const auto format_zone = [](const Zone& zone) {
    return fmt::format(R"({{"name":{},"color":{},"radius":{},"points":{}}})", quote_text(zone.name),
                       format_color(zone.color), physics::to_double(zone.radius),
                       format_array(zone.points, format_point));
  };
  return fmt::format(
      R"({{"title":{},"instructions":{},"starter_program":{},"counter_names":{},"teams":{},)"
      R"("zones":{},"floor_sensors":{},"gripper_reach":{}}})",
      quote_text(definition.title), quote_text(definition.instructions),
      quote_text(definition.starter_program), format_array(definition.counter_names, quote_text),
      format_array(definition.teams, format_team), format_array(definition.zones, format_zone),
      format_array(definition.floor_sensors, format_point),
      definition.gripper_selector != 0
          ? fmt::to_string(physics::to_double(definition.gripper_reach))
          : "null");
}

std::string format_scoreboard(const Definition& definition, const Scoreboard& scoreboard) {
  const auto format_body = [&](const TaggedBody& body) {
    std::vector<std::string_view> tags;
    for (size_t index = 0; index < definition.tag_names.size(); ++index) {
      if ((body.tags >> index & 1) != 0) {
        tags.push_back(definition.tag_names[index]);
      }
    }
    return fmt::format(R"({{"id":{},"tags":{}}})",
                       scoreboard.status.first_body_id.value + body.index,
                       format_array(tags, quote_text));
  };
  const PhasePermissions& permissions = definition.get_permissions(scoreboard.status.phase);
  return fmt::format(
      R"({{{},"events":{},"tagged_bodies":{},"names_revision":{},"can_drive":{},"can_grip":{},)"
      R"("can_return_rover":{},"can_build":{}}})",
      format_standings(definition, scoreboard, nullptr),
      format_array(scoreboard.recent_events,
                   [&](const Event& event) { return format_event(definition, event); }),
      format_array(definition.tagged_bodies, format_body), scoreboard.status.names_revision,
      permissions.can_drive, permissions.can_grip, permissions.can_return_rover,
      permissions.can_build);
}

std::string format_clock(const Definition& definition, const Scoreboard& scoreboard,
                         uint64_t step_count) {
  const uint32_t clock = scoreboard.get_clock(step_count);
  const uint32_t duration = definition.duration_steps;
  const RoundStatus& status = scoreboard.status;
  return fmt::format(
      R"({{"countdown_s":{},"elapsed_s":{},"remaining_s":{}}})",
      format_seconds(status.phase == Phase::kCountdown ? status.start_step - step_count : 0),
      format_seconds(clock), duration != 0 ? format_seconds(duration - clock) : "null");
}

std::string format_event(const Definition& definition, const Event& event,
                         std::optional<Tick> tick) {
  std::string name = "null";
  if (event.kind == EventKind::kRule) {
    name = quote_text(definition.rules[event.index].event_name);
  } else if (event.kind == EventKind::kCorrection) {
    name = quote_text(definition.counter_names[event.index]);
  }
  return fmt::format(
      R"({{"number":{},"tick":{},"kind":"{}","name":{},"round":{},"time_s":{},"team":{},{},)"
      R"("amount":{}}})",
      event.number, tick ? fmt::to_string(tick->value) : "null",
      kEventKindNames[static_cast<size_t>(event.kind)], name, event.round,
      format_seconds(event.clock), format_team_name(definition, event.team),
      format_participant_fields(event.participant_id), event.amount);
}

std::string format_results_json(const Results& results, const ParticipantNames& names) {
  const auto format_round = [&](const Scoreboard& round) {
    return fmt::format(R"({{{},"time_s":{}}})",
                       format_standings(results.definition, round, &names, results.inputs),
                       format_seconds(round.get_clock(results.step_count)));
  };
  return fmt::format(R"({{"tick":{},"counter_names":{},"omitted_round_count":{},"rounds":{}}})",
                     results.tick, format_array(results.definition.counter_names, quote_text),
                     results.rounds.empty() ? 0 : results.rounds.front().status.round - 1,
                     format_array(results.rounds, format_round));
}

std::string format_results_csv(const Results& results, const ParticipantNames& names) {
  const Definition& definition = results.definition;
  const auto format_team = [&](size_t team) {
    return team != 0 ? world::format_text_field(definition.teams[team - 1].name) : "";
  };
  std::string text = "round,kind,rank,team,participant_id,name,status,time_s";
  for (const std::string& name : definition.counter_names) {
    text += ',' + world::format_text_field(name);
  }
  text += results.inputs ? ",programs,uses_keys\r\n" : "\r\n";
  for (const Scoreboard& round : results.rounds) {
    for (const auto [index, rank] : rank_teams(round)) {
      text += fmt::format(
          "{},team,{},{},,,,,{}{}\r\n", round.status.round, rank, format_team(index + 1),
          join_counters(definition, round.team_counters[index]), results.inputs ? ",," : "");
    }
    for (const auto [index, rank] : rank_players(round, /*includes_waiting=*/false)) {
      const Player& player = round.players[index];
      // A row has no phase, unlike a round in JSON.
      const bool has_played =
          player.status == PlayerStatus::kPlaying && round.status.phase == Phase::kFinished;
      text += fmt::format(
          "{},{},{},{},{},{},{},{},{}{}\r\n", round.status.round,
          player.is_inherited() ? "inherited_player" : "player", rank, format_team(player.team),
          player.id.value % kInheritedIdOffset, world::format_name_field(get_name(names, player)),
          has_played ? "played" : get_status_name(player),
          has_end_time(player) ? format_csv_seconds(player.end_clock) : "",
          join_counters(definition, player.counters),
          results.inputs ? format_input_columns(get_input(*results.inputs, round, player)) : "");
    }
  }
  // The byte order mark makes spreadsheets read UTF-8.
  const bool is_ascii = std::ranges::all_of(text, [](unsigned char byte) { return byte < 0x80; });
  return is_ascii ? text : "\xEF\xBB\xBF" + replace_invalid_utf8(text);
}

}  // namespace tickarena::match
