#include "simulation/scene/match_document.hpp"

#include <algorithm>
#include <charconv>
#include <cmath>

#include "base/text.hpp"
#include "simulation/formats/fixed_math.hpp"
#include "simulation/scene/rover_starts.hpp"
#include "simulation/scene/rule_checks.hpp"

namespace tickarena::scene {
namespace {

using match::Definition;

constexpr std::string_view kRoverTag = "rover";

std::string read_name(const FieldReader& field, std::string_view default_value = {}) {
  std::string name = field.read_string(default_value);
  if (field.is_present() &&
      (name.empty() || name.size() > match::kNameBytesMax || has_control_character(name))) {
    field.fail(
        fmt::format("expected 1 to {} bytes without control characters, got {} bytes of UTF-8",
                    match::kNameBytesMax, name.size()));
  }
  return name;
}

/// Fails if one of `elements` has the name.
template <typename Element, typename Projection = std::identity>
std::string read_unique_name(const FieldReader& field, const std::vector<Element>& elements,
                             Projection get_name = {}) {
  std::string name = read_name(field);
  if (!name.empty() && std::ranges::count(elements, name, get_name) != 0) {
    field.fail(fmt::format("the name \"{}\" appears twice", truncate_text(name)));
  }
  return name;
}

/// Returns the index of the element that `field` names, or 0 if the field is absent.
template <typename Element, typename Projection = std::identity>
uint32_t read_reference(const FieldReader& field, const std::vector<Element>& elements,
                        Projection get_name = {}) {
  if (!field.is_present()) {
    return 0;
  }
  std::vector<std::string_view> names(elements.size());
  std::ranges::transform(elements, names.begin(), get_name);
  if (names.empty()) {
    field.fail(fmt::format("the match does not define \"{}\"", truncate_text(field.read_string())));
    return 0;
  }
  return static_cast<uint32_t>(field.read_choice(names, 0));
}

match::TeamNumber read_team_number(const FieldReader& field, const Definition& definition) {
  return field.is_present() ? read_reference(field, definition.teams, &match::Team::name) + 1 : 0;
}

match::BodySelector read_selector(const FieldReader& field, const Definition& definition) {
  std::vector<std::string> names = definition.tag_names;
  names.emplace_back(kRoverTag);
  const uint32_t index = read_reference(field, names);
  return index + 1 == names.size() ? match::kRoverSelector : 1U << index;
}

match::Color read_color(const FieldReader& field) {
  const std::string text = field.read_string();
  const char* const end = text.data() + text.size();
  match::Color color = 0;
  if (text.size() != 7 || text[0] != '#' || std::from_chars(&text[1], end, color, 16).ptr != end) {
    field.fail(fmt::format("\"{}\" is not a color of the form #rrggbb", truncate_text(text)));
  }
  return color;
}

uint32_t read_steps(const FieldReader& field, uint32_t minimum, uint32_t default_value) {
  constexpr double kSecondsMax = double{match::kDurationStepsMax} / kTicksPerSecond;
  const std::optional<double> seconds = field.read_number(kSecondsMax);
  const int64_t step_count = seconds ? std::llround(*seconds * kTicksPerSecond) : default_value;
  if (seconds && step_count < minimum) {
    field.fail(fmt::format("{} s is less than {} steps of 1/60 s", *seconds, minimum));
  }
  return static_cast<uint32_t>(step_count);
}

int32_t read_counter_value(const FieldReader& field, int32_t default_value = 0) {
  const double value = field.read_number(match::kCounterMagnitudeMax).value_or(default_value);
  if (value != std::floor(value)) {
    field.fail(fmt::format("{} is not an integer", value));
  }
  return static_cast<int32_t>(value);
}

physics::Fixed read_length(const FieldReader& field, physics::Fixed maximum,
                           physics::Fixed default_value = 0) {
  constexpr physics::Fixed kLengthMin = physics::to_fixed(0.01);
  const physics::Fixed length = field.read_fixed(default_value);
  if (length < kLengthMin || length > maximum) {
    field.fail(fmt::format("{:.4g} m is outside the range [0.01, {:g}]", physics::to_double(length),
                           physics::to_double(maximum)));
    return kLengthMin;
  }
  return length;
}

void read_tags(const FieldReader& bodies, size_t body_count, Definition& definition) {
  if (!bodies.has_type(JsonNode::Type::kArray)) {
    return;
  }
  const std::vector<FieldReader> fields = bodies.get_elements(physics::kBodyCountMax);
  std::vector<std::string>& names = definition.tag_names;
  // Generated bodies come first.
  auto body_index = static_cast<uint32_t>(body_count - fields.size());
  for (const FieldReader& field : fields) {
    match::TaggedBody body{body_index++};
    for (const FieldReader& tag : field.get_member("tags").get_elements(match::kTagCountMax)) {
      const std::string name = read_name(tag);
      const size_t index = std::ranges::find(names, name) - names.begin();
      if (name == kRoverTag) {
        tag.fail("the tag \"rover\" is reserved");
      } else if (index == match::kTagCountMax ||
                 definition.tagged_bodies.size() == match::kTaggedBodyCountMax) {
        tag.fail(fmt::format("a scene has at most {} different tags and {} tagged bodies",
                             match::kTagCountMax, match::kTaggedBodyCountMax));
        return;
      } else if (index == names.size()) {
        names.push_back(name);
      }
      body.tags |= 1U << index;
    }
    if (body.tags != 0) {
      definition.tagged_bodies.push_back(body);
    }
  }
}

match::Team read_team(const FieldReader& field, world::Scene& scene) {
  field.expect_keys({"name", "color", "rover_starts", "rover_area"});
  const auto first_index = static_cast<uint32_t>(scene.rovers.start_poses.size());
  read_rover_starts(field.get_member("rover_starts"), scene);
  const world::Rectangle area = read_rectangle(field.get_member("rover_area"), scene.rovers.area);
  return {.name = read_unique_name(field.get_required_member("name"), scene.match->teams,
                                   &match::Team::name),
          .color = read_color(field.get_required_member("color")),
          .first_start_index = first_index,
          .start_count = static_cast<uint32_t>(scene.rovers.start_poses.size()) - first_index,
          .area_minimum = area.minimum,
          .area_maximum = area.maximum};
}

void read_zone_shape(const FieldReader& field, match::Zone& zone) {
  const auto has_member = [&](std::string_view key) { return field.get_member(key).is_present(); };
  const auto read_points = [&](std::string_view key) {
    for (const FieldReader& point : field.get_member(key).get_elements(match::kZonePointCountMax)) {
      zone.points.push_back(point.read_vector());
    }
  };
  const physics::Vector2 position = field.get_member("position").read_vector();
  if (const Result<void> validation = physics::validate_point(position); !validation) {
    field.get_member("position").check_result(validation);
  } else if (has_member("radius")) {
    field.expect_keys({"name", "color", "radius", "position"});
    zone.radius = read_length(field.get_member("radius"), physics::kCoordinateMax);
    zone.points = {position};
  } else if (has_member("size")) {
    field.expect_keys({"name", "color", "size", "position"});
    const auto [width, height] = field.get_member("size").read_vector();
    if (std::min(width, height) <= 0) {
      field.get_member("size").fail("the width and height must be above 0");
    }
    for (const auto& [x_sign, y_sign] : {std::pair(-1, -1), {1, -1}, {1, 1}, {-1, 1}}) {
      zone.points.push_back(position + physics::Vector2{x_sign * width / 2, y_sign * height / 2});
    }
  } else if (has_member("vertices")) {
    field.expect_keys({"name", "color", "vertices"});
    read_points("vertices");
  } else if (has_member("line")) {
    field.expect_keys({"name", "color", "line", "width"});
    zone.radius = read_length(field.get_required_member("width"), physics::kCoordinateMax) / 2;
    read_points("line");
  } else {
    field.fail("expected one of radius, size, vertices and line");
  }
}

void read_zones(const FieldReader& zones, Definition& definition) {
  size_t point_count = 0;
  for (const FieldReader& field : zones.get_elements(match::kZoneCountMax)) {
    match::Zone zone{
        read_unique_name(field.get_member("name"), definition.zones, &match::Zone::name)};
    if (const FieldReader color = field.get_member("color"); color.is_present()) {
      zone.color = read_color(color);
    }
    read_zone_shape(field, zone);
    point_count += zone.points.size();
    if (point_count > match::kZonePointCountMax) {
      field.fail(fmt::format("the zones have more than {} points", match::kZonePointCountMax));
      return;
    }
    field.check_result(match::validate_zone(zone));
    definition.zones.push_back(std::move(zone));
  }
}

match::Action read_action(const FieldReader& field, const Definition& definition) {
  match::Action action{static_cast<match::ActionType>(
      field.get_required_member("type").read_choice(match::kActionNames, 0))};
  if (action.type > match::ActionType::kSet) {
    field.expect_keys({"type"});
    return action;
  }
  field.expect_keys({"type", "counter", "team", "value"});
  action.counter_index = read_reference(field.get_member("counter"), definition.counter_names);
  action.team = read_team_number(field.get_member("team"), definition);
  action.value = action.type == match::ActionType::kAdd
                     ? read_counter_value(field.get_member("value"), 1)
                     : read_counter_value(field.get_required_member("value"));
  return action;
}

void read_trigger(const FieldReader& field, const Definition& definition, match::Rule& rule) {
  rule.trigger = static_cast<match::Trigger>(
      field.get_required_member("when").read_choice(match::kTriggerNames, 0));
  const bool is_clock_rule = rule.trigger == match::Trigger::kClock;
  const auto refuse_members = [&](std::initializer_list<std::string_view> keys) {
    for (const std::string_view key : keys) {
      if (const FieldReader member = field.get_member(key); member.is_present()) {
        member.fail(fmt::format("the field would have no effect with when=\"{}\"",
                                match::kTriggerNames[static_cast<size_t>(rule.trigger)]));
      }
    }
  };
  if (is_zone_trigger(rule.trigger)) {
    rule.selector = read_selector(field.get_required_member("body"), definition);
    rule.zone_index =
        read_reference(field.get_required_member("zone"), definition.zones, &match::Zone::name);
  } else {
    refuse_members({"body", "zone"});
  }
  if (is_clock_rule || rule.trigger == match::Trigger::kStay) {
    rule.step_count = read_steps(field.get_required_member("time_s"), 1, 0);
  } else {
    refuse_members({"time_s"});
  }
  const FieldReader counter = field.get_member("counter");
  if (is_clock_rule) {
    refuse_members({"counter", "value", "team"});
  } else if (!is_zone_trigger(rule.trigger) || counter.is_present() ||
             field.get_member("value").is_present()) {
    rule.counter = {read_reference(counter, definition.counter_names),
                    read_counter_value(field.get_required_member("value"))};
  }
  rule.team = read_team_number(field.get_member("team"), definition);
}

match::Rule read_rule(const FieldReader& field, const Definition& definition) {
  field.expect_keys(
      {"when", "body", "zone", "time_s", "counter", "value", "team", "event", "actions"});
  match::Rule rule{.event_name = read_name(field.get_member("event"))};
  read_trigger(field, definition, rule);
  for (const FieldReader& action :
       field.get_member("actions").get_elements(match::kActionCountMax)) {
    rule.actions.push_back(read_action(action, definition));
    action.check_result(match::validate_action(rule.actions.back(), rule));
  }
  if (rule.actions.empty() && rule.event_name.empty()) {
    field.fail("the rule would have no effect: it needs actions or an event");
  }
  return rule;
}

void read_equipment(const FieldReader& field, Definition& definition) {
  for (const FieldReader& sensor :
       field.get_member("floor_sensors").get_elements(match::kFloorSensorCountMax)) {
    const physics::Vector2 offset = definition.floor_sensors.emplace_back(sensor.read_vector());
    if (std::max(std::abs(offset.x), std::abs(offset.y)) > match::kEquipmentReachMax) {
      sensor.fail(fmt::format("each coordinate must be within {:g} m of the rover's center",
                              physics::to_double(match::kEquipmentReachMax)));
    }
  }
  const FieldReader gripper = field.get_member("gripper");
  if (!gripper.is_present()) {
    return;
  }
  gripper.expect_keys({"tags", "reach"});
  const FieldReader tags = gripper.get_required_member("tags");
  for (const FieldReader& tag : tags.get_elements(match::kTagCountMax)) {
    definition.gripper_selector |= 1U << read_reference(tag, definition.tag_names);
  }
  if (definition.gripper_selector == 0) {
    tags.fail("expected at least one tag");
  }
  definition.gripper_reach =
      read_length(gripper.get_member("reach"), match::kEquipmentReachMax, physics::to_fixed(0.6));
}

void read_phase(const FieldReader& field, match::PhasePermissions& permissions) {
  field.expect_keys({"can_drive", "can_grip", "can_return_rover", "can_build", "can_join"});
  for (const auto& [key, value] : {std::pair("can_drive", &permissions.can_drive),
                                   {"can_grip", &permissions.can_grip},
                                   {"can_return_rover", &permissions.can_return_rover},
                                   {"can_build", &permissions.can_build},
                                   {"can_join", &permissions.can_join}}) {
    *value = field.get_member(key).read_bool(*value);
  }
}

/// Reads the fields on which no rule depends.
void read_round_settings(const FieldReader& field, Definition& definition) {
  definition.title = read_name(field.get_member("title"), definition.title);
  definition.starter_program =
      read_name(field.get_member("starter_program"), definition.starter_program);
  const FieldReader instructions = field.get_member("instructions");
  definition.instructions = instructions.read_string(definition.instructions);
  if (definition.instructions.size() > match::kInstructionsBytesMax) {
    instructions.fail(fmt::format("the text has more than {} bytes", match::kInstructionsBytesMax));
  }
  definition.countdown_steps =
      read_steps(field.get_member("countdown_s"), 0, definition.countdown_steps);
  definition.duration_steps =
      read_steps(field.get_member("duration_s"), 1, definition.duration_steps);
  const FieldReader phases = field.get_member("phases");
  phases.expect_keys({"lobby", "countdown", "running", "finished"});
  for (size_t index = 0; index < match::kPhaseNames.size(); ++index) {
    read_phase(phases.get_member(match::kPhaseNames[index]), definition.permissions[index]);
  }
}

void read_definition(const FieldReader& root, world::Scene& scene) {
  const FieldReader field = root.get_member("match");
  field.expect_keys({"title", "instructions", "starter_program", "countdown_s", "duration_s",
                     "phases", "remaining_players", "counters", "teams", "zones", "rules",
                     "floor_sensors", "gripper"});
  Definition& definition = scene.match.emplace();
  read_tags(root.get_member("bodies"), scene.bodies.size(), definition);
  definition.remaining_player_count = static_cast<uint32_t>(
      field.get_member("remaining_players").read_integer(world::kRoverCountMax, 0));
  std::vector<std::string> counter_names;
  for (const FieldReader& name :
       field.get_member("counters").get_elements(match::kCounterCountMax)) {
    counter_names.push_back(read_unique_name(name, counter_names));
  }
  if (!counter_names.empty()) {
    definition.counter_names = std::move(counter_names);
  }
  const auto shared_start_count = static_cast<uint32_t>(scene.rovers.start_poses.size());
  for (const FieldReader& element : field.get_member("teams").get_elements(match::kTeamCountMax)) {
    match::Team team = read_team(element, scene);
    if (team.start_count == 0 && !element.get_member("rover_area").is_present()) {
      team.first_start_index = 0;
      team.start_count = shared_start_count;
    }
    definition.teams.push_back(std::move(team));
  }
  read_zones(field.get_member("zones"), definition);
  for (const FieldReader& rule : field.get_member("rules").get_elements(match::kRuleCountMax)) {
    definition.rules.push_back(read_rule(rule, definition));
  }
  read_equipment(field, definition);
}

void check_rules(const FieldReader& rules, const world::Scene& scene) {
  const std::vector<FieldReader> fields = rules.get_elements(match::kRuleCountMax);
  for (size_t index = 0; index < fields.size(); ++index) {
    const match::Rule& rule = scene.match->rules[index];
    fields[index].check_result(check_trigger(scene, rule));
    const std::vector<FieldReader> actions =
        fields[index].get_member("actions").get_elements(match::kActionCountMax);
    for (size_t action_index = 0; action_index < actions.size(); ++action_index) {
      actions[action_index].check_result(check_action(scene, rule, rule.actions[action_index]));
    }
  }
}

}  // namespace

void read_match(const FieldReader& root, world::Scene& scene) {
  const FieldReader field = root.get_member("match");
  const FieldReader bodies = root.get_member("bodies");
  const bool defines_match = field.is_present() && !scene.match;
  if (defines_match) {
    read_definition(root, scene);
  } else {
    field.expect_keys(
        {"title", "instructions", "starter_program", "countdown_s", "duration_s", "phases"});
    for (const FieldReader& body : bodies.has_type(JsonNode::Type::kArray)
                                       ? bodies.get_elements(physics::kBodyCountMax)
                                       : std::vector<FieldReader>()) {
      if (const FieldReader tags = body.get_member("tags"); tags.is_present()) {
        tags.fail("the field would have no effect: it needs a match that this document defines");
      }
    }
  }
  if (scene.match) {
    read_round_settings(field, *scene.match);
  }
  if (defines_match) {
    check_rules(field.get_member("rules"), scene);
  }
}

}  // namespace tickarena::scene
