#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "base/time.hpp"
#include "simulation/match/zone.hpp"

/// The `match` of a scene (docs/matches.md). The limits are part of the engine version.
namespace tickarena::match {

inline constexpr size_t kRuleCountMax = 32;
inline constexpr size_t kActionCountMax = 8;
inline constexpr size_t kZoneCountMax = 32;
/// The points of all zones together.
inline constexpr size_t kZonePointCountMax = 512;
inline constexpr size_t kTeamCountMax = 8;
inline constexpr size_t kCounterCountMax = 4;
inline constexpr size_t kTagCountMax = 16;
inline constexpr size_t kTaggedBodyCountMax = 1000;
inline constexpr size_t kFloorSensorCountMax = 8;
inline constexpr size_t kNameBytesMax = 64;
inline constexpr size_t kInstructionsBytesMax = 4096;
inline constexpr uint32_t kDurationStepsMax = 24 * 3600 * kTicksPerSecond;
/// Counters saturate at this magnitude.
inline constexpr int32_t kCounterMagnitudeMax = 1'000'000'000;
/// The reach of a gripper, and the magnitude of each coordinate of a floor sensor.
inline constexpr physics::Fixed kEquipmentReachMax = physics::to_fixed(2);

/// A team's index plus 1; 0 is no team.
using TeamNumber = uint32_t;

/// Bit i selects the bodies with tag i.
using BodySelector = uint32_t;
inline constexpr BodySelector kRoverSelector = 1U << kTagCountMax;

enum class Phase : uint32_t { kLobby, kCountdown, kRunning, kFinished };
inline constexpr auto kPhaseNames =
    std::to_array<std::string_view>({"lobby", "countdown", "running", "finished"});

/// What students may do in one phase, in addition to the limits of the arena's permissions.
struct PhasePermissions {
  bool can_drive = false;
  bool can_grip = false;
  bool can_return_rover = false;
  /// Push, drag, spawn, link and remove bodies, and set motors.
  bool can_build = false;
  /// A new participant plays at once, instead of waiting for the next round.
  bool can_join = false;

  bool operator==(const PhasePermissions&) const = default;
};

struct Team {
  std::string name;
  Color color = 0;
  /// The team's range of the scene's rover starts.
  uint32_t first_start_index = 0;
  uint32_t start_count = 0;
  /// The corners of the rectangle for rovers that find no free start.
  physics::Vector2 area_minimum;
  physics::Vector2 area_maximum;

  bool operator==(const Team&) const = default;
};

struct TaggedBody {
  /// The index into the scene's bodies.
  uint32_t index = 0;
  BodySelector tags = 0;

  bool operator==(const TaggedBody&) const = default;
};

enum class Trigger : uint8_t { kEnter, kLeave, kStay, kPlayerCounter, kTeamCounter, kClock };
inline constexpr auto kTriggerNames = std::to_array<std::string_view>(
    {"enter", "leave", "stay", "player_counter", "team_counter", "clock"});

[[nodiscard]] constexpr bool is_zone_trigger(Trigger trigger) {
  return trigger <= Trigger::kStay;
}

enum class ActionType : uint8_t {
  kAdd,
  kSet,
  kReturnBody,
  kRemoveBody,
  kReturnRovers,
  kFinish,
  kEliminate,
  kEndRound,
};
inline constexpr auto kActionNames =
    std::to_array<std::string_view>({"add", "set", "return_body", "remove_body", "return_rovers",
                                     "finish", "eliminate", "end_round"});

struct Action {
  ActionType type = ActionType::kAdd;
  // The other fields apply to kAdd and kSet.
  uint32_t counter_index = 0;
  /// Without a team, the action changes the counter of the rule's player or team.
  TeamNumber team = 0;
  int32_t value = 0;

  bool operator==(const Action&) const = default;
};

/// Returns true if `action` has an effect only for the player or team that triggered its rule.
[[nodiscard]] constexpr bool needs_subject(const Action& action) {
  return action.type <= ActionType::kSet
             ? action.team == 0
             : action.type == ActionType::kFinish || action.type == ActionType::kEliminate;
}

struct CounterValue {
  uint32_t counter_index = 0;
  int32_t value = 0;

  bool operator==(const CounterValue&) const = default;
};

struct Rule {
  Trigger trigger = Trigger::kEnter;
  /// Zone triggers.
  BodySelector selector = 0;
  uint32_t zone_index = 0;
  /// kStay: the period. kClock: the time.
  uint32_t step_count = 0;
  /// Counter triggers: the threshold. Zone triggers: the value that the player's counter must have.
  std::optional<CounterValue> counter;
  /// If set, the rule applies only to this team and its players.
  TeamNumber team = 0;
  /// The name of the event that the rule reports; empty for none.
  std::string event_name;
  std::vector<Action> actions;

  bool operator==(const Rule&) const = default;
};

struct Definition {
  std::string title;
  std::string instructions;
  /// The name of the example that the code panel opens.
  std::string starter_program;
  uint32_t countdown_steps = 3 * kTicksPerSecond;
  /// 0 if a round has no time limit.
  uint32_t duration_steps = 0;
  /// The round ends when a player stops playing and at most this many still play.
  uint32_t remaining_player_count = 0;
  /// By Phase.
  std::array<PhasePermissions, kPhaseNames.size()> permissions = {{
      {true, true, true, true, true},
      {.can_join = true},
      {.can_drive = true, .can_grip = true, .can_join = true},
      {},
  }};
  /// The first counter decides the ranking.
  std::vector<std::string> counter_names = {"score"};
  std::vector<Team> teams;
  /// Later zones cover earlier ones.
  std::vector<Zone> zones;
  std::vector<std::string> tag_names;
  /// In ascending order of index.
  std::vector<TaggedBody> tagged_bodies;
  std::vector<Rule> rules;
  /// In the frame of the rover.
  std::vector<physics::Vector2> floor_sensors;
  /// 0 if rovers have no gripper.
  BodySelector gripper_selector = 0;
  /// From the center of the rover's front edge to the center of a body.
  physics::Fixed gripper_reach = 0;

  [[nodiscard]] const PhasePermissions& get_permissions(Phase phase) const {
    return permissions[static_cast<size_t>(phase)];
  }
  bool operator==(const Definition&) const = default;
};

/// Returns kInvalidArgument if `rule` provides no body, player or team that `action` needs.
[[nodiscard]] Result<void> validate_action(const Action& action, const Rule& rule);

/// Returns true if every index, count and value of `definition` is within its limit. Its references
/// to the scene's bodies and starts are not checked.
[[nodiscard]] bool is_valid_definition(const Definition& definition);

void write_definition(ByteWriter& writer, const Definition& definition);
/// Accepts untrusted bytes. Fails `reader` unless the result is valid.
[[nodiscard]] Definition read_definition(ByteReader& reader);

}  // namespace tickarena::match
