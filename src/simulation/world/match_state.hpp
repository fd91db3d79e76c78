#pragma once

#include <memory>

#include "simulation/match/scoreboard.hpp"
#include "simulation/physics/engine.hpp"
#include "simulation/world/flat_map.hpp"

namespace tickarena::world {

/// Beyond either limit, a world drops its oldest round. A replay still reproduces that round.
inline constexpr size_t kPastRoundCountMax = 256;
inline constexpr size_t kPastPlayerCountMax = 16'000;

/// A rover or a tagged body.
struct TrackedBody {
  physics::BodyIndex index = 0;
  match::BodySelector selector = 0;
  /// The owner of a rover, or the last participant who gripped the body.
  ParticipantId participant_id;
  /// Bit i is set if a rule watches zone i for this body.
  uint32_t watched_zones = 0;
  // The fields below are current while a round runs.
  physics::Vector2 position;
  /// The watched zones that contain `position`.
  uint32_t occupied_zones = 0;
  /// See match::contains_point(). It decides no result.
  uint32_t segment_hint = 0;

  bool operator==(const TrackedBody&) const = default;
};

struct StayKey {
  BodyId body_id;
  uint32_t zone_index = 0;

  auto operator<=>(const StayKey&) const = default;
};

struct RuleSubject {
  uint32_t rule_index = 0;
  // The rule's trigger determines which one is set.
  ParticipantId participant_id;
  match::TeamNumber team = 0;

  auto operator<=>(const RuleSubject&) const = default;
};

/// The state that a scene with a match adds to a world.
struct MatchState {
  match::Scoreboard scoreboard;
  /// Oldest first. Shared between copies of the world.
  std::vector<std::shared_ptr<const match::Scoreboard>> past_rounds;
  /// Chains every change of `past_rounds`.
  uint64_t past_rounds_hash = 0;
  FlatMap<BodyId, TrackedBody> bodies;
  /// The clock at which a body entered a zone for which it has a `stay` rule.
  FlatMap<StayKey, uint32_t> entry_clocks;
  /// The clock at which a counter rule fired. It fires once per round and subject.
  FlatMap<RuleSubject, uint32_t> firing_clocks;
  FlatMap<JointId, ParticipantId> grips;
  /// The players who are teachers, from engine version 5 on. Each value is 1.
  FlatMap<ParticipantId, uint32_t> teachers;

  // The fields below affect no later tick.
  /// All events of the last tick.
  std::vector<match::Event> tick_events;
  /// See TickEvents::has_changes_after_step.
  std::vector<BodyId> moved_body_ids;
  /// The hash of `scoreboard` after the last tick, and whether that tick changed it.
  uint64_t scoreboard_hash = 0;
  bool has_scoreboard_changed = true;
  /// The same for its players alone.
  uint64_t player_hash = 0;
  bool has_player_changed = true;
};

/// An optional MatchState that costs a world without one only a pointer.
class OptionalMatchState : public std::unique_ptr<MatchState> {
 public:
  OptionalMatchState() = default;
  OptionalMatchState(const OptionalMatchState& other)
      : unique_ptr(other ? std::make_unique<MatchState>(*other) : nullptr) {}
  OptionalMatchState(OptionalMatchState&&) noexcept = default;
  OptionalMatchState& operator=(OptionalMatchState&&) noexcept = default;

  MatchState& emplace() { return *unique_ptr::operator=(std::make_unique<MatchState>()); }
};

struct MatchReference {
  const match::Definition& definition;
  const MatchState& state;
};

struct WorldState;

/// Also updates the hashes in `state`, and their flags.
[[nodiscard]] uint64_t update_match_hash(MatchState& state);
void write_match_state(ByteWriter& writer, physics::EngineVersion version, const MatchState& state);
/// Accepts untrusted bytes. The caller also checks the world with is_valid_match_state().
void read_match_state(ByteReader& reader, physics::EngineVersion version,
                      const match::Definition& definition, MatchState& state);
[[nodiscard]] bool is_valid_match_state(const WorldState& state);
/// Keeps all scores, and detaches them from the participants of the fork's source.
void convert_to_fork(MatchState& state);

}  // namespace tickarena::world
