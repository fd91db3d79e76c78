#include "simulation/match/scoreboard.hpp"

#include <algorithm>
#include <utility>

#include "base/hash.hpp"
#include "simulation/match/record_codec.hpp"

namespace tickarena::match {

template <typename Tag>
inline constexpr auto kFields<StrongId<Tag, uint32_t>> =
    std::tuple(&StrongId<Tag, uint32_t>::value);
template <>
inline constexpr auto kFields<Player> =
    std::tuple(&Player::id, &Player::team, &Player::status, &Player::end_clock,
               &Player::held_body_id, &Player::counters);
template <>
inline constexpr auto kFields<Event> =
    std::tuple(&Event::number, &Event::kind, &Event::round, &Event::clock, &Event::index,
               &Event::team, &Event::participant_id, &Event::amount);
template <>
inline constexpr auto kFields<RoundStatus> =
    std::tuple(&RoundStatus::round, &RoundStatus::phase, &RoundStatus::start_step,
               &RoundStatus::end_clock, &RoundStatus::first_body_id, &RoundStatus::names_revision);
template <>
inline constexpr auto kFields<Scoreboard> =
    std::tuple(&Scoreboard::status, &Scoreboard::team_counters, &Scoreboard::players,
               &Scoreboard::recent_events);

namespace {

constexpr uint8_t kStatusSectionId = 3;
constexpr uint8_t kTeamSectionId = 4;
constexpr uint8_t kFirstEventSectionId = 16;
constexpr uint8_t kFirstPlayerSectionId = 64;
constexpr size_t kPlayerSectionCount = 128;

template <typename Element>
uint64_t hash_elements(std::span<const Element> elements, uint64_t seed) {
  static_assert(std::has_unique_object_representations_v<Element>);
  return hash_bytes({reinterpret_cast<const char*>(elements.data()), elements.size_bytes()}, seed);
}

bool is_valid_scoreboard(const Scoreboard& scoreboard, const Definition& definition) {
  ParticipantId previous_id;
  const auto is_valid_player = [&](const Player& player) {
    return player.id > std::exchange(previous_id, player.id) &&
           player.team <= definition.teams.size() && player.status <= PlayerStatus::kWaiting;
  };
  std::optional<uint32_t> previous_number;
  const auto is_valid_event = [&](const Event& event) {
    const size_t index_limit =
        event.kind == EventKind::kRule ? definition.rules.size() : definition.counter_names.size();
    return std::exchange(previous_number, event.number).value_or(event.number - 1) ==
               event.number - 1 &&
           event.kind <= EventKind::kRoundEnd && event.index < index_limit &&
           event.team <= definition.teams.size();
  };
  return scoreboard.status.phase <= Phase::kFinished &&
         scoreboard.team_counters.size() == definition.teams.size() &&
         scoreboard.players.size() <= kPlayerCountMax &&
         scoreboard.recent_events.size() <= kRecentEventCountMax &&
         std::ranges::all_of(scoreboard.players, is_valid_player) &&
         std::ranges::all_of(scoreboard.recent_events, is_valid_event);
}

template <typename Value>
Bytes append_value(Bytes bytes, const Value& value) {
  ByteWriter writer(bytes);
  write_value(writer, value);
  return bytes;
}

}  // namespace

const Player* Scoreboard::find_player(ParticipantId id) const {
  const auto player = std::ranges::lower_bound(players, id, {}, &Player::id);
  return player != players.end() && player->id == id ? &*player : nullptr;
}

Player* Scoreboard::find_player(ParticipantId id) {
  return const_cast<Player*>(std::as_const(*this).find_player(id));
}

uint32_t Scoreboard::get_clock(uint64_t step_count) const {
  return status.phase == Phase::kRunning ? static_cast<uint32_t>(step_count - status.start_step)
                                         : status.end_clock;
}

uint64_t Scoreboard::compute_player_hash() const {
  return hash_elements<Player>(players, 0);
}

uint64_t Scoreboard::compute_hash(uint64_t player_hash) const {
  uint64_t hash = hash_elements<RoundStatus>({&status, 1}, player_hash);
  hash = hash_elements<Counters>(team_counters, hash);
  return hash_elements<Event>(recent_events, hash);
}

void write_scoreboard(ByteWriter& writer, const Scoreboard& scoreboard) {
  write_value(writer, scoreboard);
}

Scoreboard read_scoreboard(ByteReader& reader, const Definition& definition) {
  Scoreboard scoreboard;
  read_value(reader, scoreboard);
  if (!is_valid_scoreboard(scoreboard, definition)) {
    reader.fail();
  }
  return scoreboard;
}

void encode_sections(const Scoreboard& scoreboard, bool includes_players,
                     const std::function<void(uint8_t, Bytes)>& add_section) {
  const auto add_list = [&](const auto& elements, uint8_t first_id, size_t section_count,
                            auto get_key) {
    std::vector<Bytes> sections(section_count);
    for (const auto& element : elements) {
      Bytes& section = sections[get_key(element) % section_count];
      section = append_value(std::move(section), element);
    }
    for (Bytes& section : sections) {
      add_section(first_id++, std::move(section));
    }
  };
  add_section(kStatusSectionId, append_value({}, scoreboard.status));
  add_section(kTeamSectionId, append_value({}, scoreboard.team_counters));
  add_list(scoreboard.recent_events, kFirstEventSectionId, kRecentEventCountMax,
           [](const Event& event) { return event.number; });
  if (includes_players) {
    add_list(scoreboard.players, kFirstPlayerSectionId, kPlayerSectionCount,
             [](const Player& player) { return player.id.value; });
  }
}

std::optional<ViewedMatch> decode_sections(const std::function<ByteView(uint8_t)>& get_section) {
  if (get_section(kDefinitionSectionId).empty()) {
    return std::nullopt;
  }
  bool is_complete = true;
  const auto read_section = [&](uint8_t id, auto& value) {
    ByteReader reader(get_section(id));
    read_value(reader, value);
    is_complete &= reader.is_complete();
  };
  const auto read_list = [&](auto& elements, uint8_t first_id, size_t section_count) {
    for (size_t index = 0; index < section_count; ++index) {
      ByteReader reader(get_section(first_id++));
      while (!reader.get_remaining().empty() && elements.size() < kListSizeMax) {
        read_value(reader, elements.emplace_back());
      }
      is_complete &= reader.is_complete();
    }
  };
  ViewedMatch match;
  auto& [definition, scoreboard] = match;
  ByteReader definition_reader(get_section(kDefinitionSectionId));
  definition = read_definition(definition_reader);
  read_section(kStatusSectionId, scoreboard.status);
  read_section(kTeamSectionId, scoreboard.team_counters);
  read_list(scoreboard.recent_events, kFirstEventSectionId, kRecentEventCountMax);
  read_list(scoreboard.players, kFirstPlayerSectionId, kPlayerSectionCount);
  std::ranges::sort(scoreboard.recent_events, {}, &Event::number);
  std::ranges::sort(scoreboard.players, {}, &Player::id);
  if (!is_complete || !definition_reader.is_complete() ||
      !is_valid_scoreboard(scoreboard, definition)) {
    return std::nullopt;
  }
  return match;
}

}  // namespace tickarena::match
