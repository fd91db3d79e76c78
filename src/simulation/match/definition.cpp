#include "simulation/match/definition.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "simulation/match/record_codec.hpp"

namespace tickarena::match {

template <>
inline constexpr auto kFields<PhasePermissions> = std::tuple(
    &PhasePermissions::can_drive, &PhasePermissions::can_grip, &PhasePermissions::can_return_rover,
    &PhasePermissions::can_build, &PhasePermissions::can_join);
template <>
inline constexpr auto kFields<Team> =
    std::tuple(&Team::name, &Team::color, &Team::first_start_index, &Team::start_count,
               &Team::area_minimum, &Team::area_maximum);
template <>
inline constexpr auto kFields<Zone> =
    std::tuple(&Zone::name, &Zone::color, &Zone::radius, &Zone::points);
template <>
inline constexpr auto kFields<TaggedBody> = std::tuple(&TaggedBody::index, &TaggedBody::tags);
template <>
inline constexpr auto kFields<Action> =
    std::tuple(&Action::type, &Action::counter_index, &Action::team, &Action::value);
template <>
inline constexpr auto kFields<CounterValue> =
    std::tuple(&CounterValue::counter_index, &CounterValue::value);
template <>
inline constexpr auto kFields<Rule> =
    std::tuple(&Rule::trigger, &Rule::selector, &Rule::zone_index, &Rule::step_count,
               &Rule::counter, &Rule::team, &Rule::event_name, &Rule::actions);
template <>
inline constexpr auto kFields<Definition> = std::tuple(
    &Definition::title, &Definition::instructions, &Definition::starter_program,
    &Definition::countdown_steps, &Definition::duration_steps, &Definition::remaining_player_count,
    &Definition::permissions, &Definition::counter_names, &Definition::teams, &Definition::zones,
    &Definition::tag_names, &Definition::tagged_bodies, &Definition::rules,
    &Definition::floor_sensors, &Definition::gripper_selector, &Definition::gripper_reach);

namespace {

bool is_valid_name(const std::string& name) {
  return name.size() <= kNameBytesMax;
}

bool is_within(int32_t value, int32_t magnitude_max) {
  return -magnitude_max <= value && value <= magnitude_max;
}

template <typename Element, typename Predicate>
bool is_valid_list(const std::vector<Element>& elements, size_t count_max, Predicate is_valid) {
  return elements.size() <= count_max && std::ranges::all_of(elements, is_valid);
}

bool is_valid_rule(const Rule& rule, const Definition& definition) {
  const auto is_valid_counter = [&](uint32_t counter_index, int32_t value) {
    return counter_index < definition.counter_names.size() &&
           is_within(value, kCounterMagnitudeMax);
  };
  const auto is_valid_action = [&](const Action& action) {
    return action.type <= ActionType::kEndRound && action.team <= definition.teams.size() &&
           is_valid_counter(action.counter_index, action.value) && validate_action(action, rule);
  };
  const bool needs_time = rule.trigger == Trigger::kStay || rule.trigger == Trigger::kClock;
  const bool has_operands = is_zone_trigger(rule.trigger)
                                ? std::has_single_bit(rule.selector) &&
                                      rule.selector <= kRoverSelector &&
                                      rule.zone_index < definition.zones.size()
                                : rule.trigger == Trigger::kClock || rule.counter;
  return rule.trigger <= Trigger::kClock && has_operands && (rule.step_count != 0) == needs_time &&
         (!rule.counter || is_valid_counter(rule.counter->counter_index, rule.counter->value)) &&
         rule.team <= definition.teams.size() && is_valid_name(rule.event_name) &&
         is_valid_list(rule.actions, kActionCountMax, is_valid_action);
}

}  // namespace

Result<void> validate_action(const Action& action, const Rule& rule) {
  const bool has_body = is_zone_trigger(rule.trigger);
  const auto require = [&](bool is_met, std::string_view requirement) -> Result<void> {
    if (!is_met) {
      return make_error(ErrorCode::kInvalidArgument, "type=\"{}\" needs {}",
                        kActionNames[static_cast<size_t>(action.type)], requirement);
    }
    return {};
  };
  switch (action.type) {
    case ActionType::kAdd:
    case ActionType::kSet:
      return require(action.team != 0 || rule.trigger != Trigger::kClock, "a team in a clock rule");
    case ActionType::kReturnBody:
      return require(has_body, "a rule with a body");
    case ActionType::kRemoveBody:
      return require(has_body && rule.selector != kRoverSelector, "a rule with a tagged body");
    case ActionType::kFinish:
    case ActionType::kEliminate:
      return require(has_body || rule.trigger == Trigger::kPlayerCounter,
                     "a rule with a body or a player's counter");
    default:
      return {};
  }
}

bool is_valid_definition(const Definition& definition) {
  size_t point_count = 0;
  const auto is_valid_zone = [&](const Zone& zone) {
    point_count += zone.points.size();
    return point_count <= kZonePointCountMax && is_valid_name(zone.name) &&
           zone.color.value_or(0) <= kColorMax && validate_zone(zone);
  };
  const auto is_valid_team = [](const Team& team) {
    return is_valid_name(team.name) && team.color <= kColorMax;
  };
  const auto is_valid_sensor = [](physics::Vector2 offset) {
    return is_within(offset.x, kEquipmentReachMax) && is_within(offset.y, kEquipmentReachMax);
  };
  uint64_t index_min = 0;
  const auto is_valid_body = [&](const TaggedBody& body) {
    return body.index >= std::exchange(index_min, uint64_t{body.index} + 1) &&
           body.tags < kRoverSelector;
  };
  return is_valid_name(definition.title) && is_valid_name(definition.starter_program) &&
         definition.instructions.size() <= kInstructionsBytesMax &&
         std::max(definition.countdown_steps, definition.duration_steps) <= kDurationStepsMax &&
         !definition.counter_names.empty() &&
         is_valid_list(definition.counter_names, kCounterCountMax, is_valid_name) &&
         is_valid_list(definition.tag_names, kTagCountMax, is_valid_name) &&
         is_valid_list(definition.teams, kTeamCountMax, is_valid_team) &&
         is_valid_list(definition.zones, kZoneCountMax, is_valid_zone) &&
         is_valid_list(definition.tagged_bodies, kTaggedBodyCountMax, is_valid_body) &&
         is_valid_list(definition.floor_sensors, kFloorSensorCountMax, is_valid_sensor) &&
         is_valid_list(definition.rules, kRuleCountMax,
                       [&](const Rule& rule) { return is_valid_rule(rule, definition); }) &&
         definition.gripper_selector < kRoverSelector && definition.gripper_reach >= 0 &&
         definition.gripper_reach <= kEquipmentReachMax;
}

void write_definition(ByteWriter& writer, const Definition& definition) {
  write_value(writer, definition);
}

Definition read_definition(ByteReader& reader) {
  Definition definition;
  read_value(reader, definition);
  if (!is_valid_definition(definition)) {
    reader.fail();
  }
  return definition;
}

}  // namespace tickarena::match
