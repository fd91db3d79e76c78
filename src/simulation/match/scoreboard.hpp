#pragma once

#include <functional>

#include "base/ids.hpp"
#include "simulation/match/definition.hpp"

namespace tickarena::match {

/// The rows of one round, including those of participants who left.
inline constexpr size_t kPlayerCountMax = 2000;
inline constexpr size_t kRecentEventCountMax = 16;
/// A fork adds this to the participant ids of its source, so that they match none of its own.
inline constexpr uint32_t kInheritedIdOffset = 1 << 20;

using Counters = std::array<int32_t, kCounterCountMax>;

enum class PlayerStatus : uint32_t { kFinished, kPlaying, kEliminated, kWaiting };
inline constexpr auto kPlayerStatusNames =
    std::to_array<std::string_view>({"finished", "playing", "eliminated", "waiting"});

struct Player {
  ParticipantId id;
  TeamNumber team = 0;
  PlayerStatus status = PlayerStatus::kPlaying;
  /// The clock, in steps, at which the player finished or was eliminated.
  uint32_t end_clock = 0;
  BodyId held_body_id;
  Counters counters{};

  [[nodiscard]] bool is_inherited() const { return id.value >= kInheritedIdOffset; }
  [[nodiscard]] bool is_playing() const {
    return status == PlayerStatus::kPlaying && !is_inherited();
  }
  bool operator==(const Player&) const = default;
};

enum class EventKind : uint32_t { kRule, kCorrection, kCountdown, kRoundStart, kRoundEnd };
inline constexpr auto kEventKindNames = std::to_array<std::string_view>(
    {"rule", "correction", "countdown", "round_start", "round_end"});

struct Event {
  /// Counts the events of the arena from 1.
  uint32_t number = 0;
  EventKind kind = EventKind::kRule;
  uint32_t round = 0;
  /// The round's clock, in steps.
  uint32_t clock = 0;
  /// The index of the rule, or of the corrected counter.
  uint32_t index = 0;
  TeamNumber team = 0;
  ParticipantId participant_id;
  /// What a rule added to the first counter, or the amount of a correction.
  int32_t amount = 0;

  bool operator==(const Event&) const = default;
};

struct RoundStatus {
  /// The number of rounds that were started.
  uint32_t round = 0;
  Phase phase = Phase::kLobby;
  /// The world's step count at which the clock started or, in a countdown, will start.
  uint64_t start_step = 0;
  /// The clock of a finished round, in steps.
  uint32_t end_clock = 0;
  /// The id of the scene's first body, from which those of the tagged bodies follow.
  BodyId first_body_id;
  /// Changes with the names that a teacher has approved, which are not part of the world.
  uint64_t names_revision = 0;

  bool operator==(const RoundStatus&) const = default;
};

/// The state of a match that viewers see.
struct Scoreboard {
  RoundStatus status;
  /// One element for each team.
  std::vector<Counters> team_counters;
  /// In ascending order of id.
  std::vector<Player> players;
  /// Consecutive, oldest first.
  std::vector<Event> recent_events;

  [[nodiscard]] const Player* find_player(ParticipantId id) const;
  [[nodiscard]] Player* find_player(ParticipantId id);
  /// Returns the steps that the round has run when the world has made `step_count` steps.
  [[nodiscard]] uint32_t get_clock(uint64_t step_count) const;
  [[nodiscard]] uint64_t compute_hash() const { return compute_hash(compute_player_hash()); }
  [[nodiscard]] uint64_t compute_player_hash() const;
  /// `player_hash` is the result of compute_player_hash().
  [[nodiscard]] uint64_t compute_hash(uint64_t player_hash) const;
  bool operator==(const Scoreboard&) const = default;
};

void write_scoreboard(ByteWriter& writer, const Scoreboard& scoreboard);
/// Accepts untrusted bytes. Fails `reader` unless the result fits `definition`.
[[nodiscard]] Scoreboard read_scoreboard(ByteReader& reader, const Definition& definition);

/// The id of the view's extension section that holds the definition (docs/frames.md).
inline constexpr uint8_t kDefinitionSectionId = 2;

/// Calls `add_section` with the id and bytes of each extension section of `scoreboard`, empty ones
/// included. Players and events are spread over many sections, because a frame repeats a changed
/// section in full.
void encode_sections(const Scoreboard& scoreboard, bool includes_players,
                     const std::function<void(uint8_t, Bytes)>& add_section);

struct ViewedMatch {
  Definition definition;
  Scoreboard scoreboard;
};

/// Decodes untrusted sections. Returns nothing unless they hold a valid match.
[[nodiscard]] std::optional<ViewedMatch> decode_sections(
    const std::function<ByteView(uint8_t)>& get_section);

}  // namespace tickarena::match
