#include "simulation/scene/scene_export.hpp"

#include <nlohmann/json.hpp>

#include <cmath>
#include <set>

#include "simulation/formats/fixed_math.hpp"
#include "simulation/scene/rover_starts.hpp"
#include "simulation/scene/scene_capture.hpp"
#include "simulation/scene/scene_document.hpp"

namespace tickarena::scene {
namespace {

using OrderedJson = nlohmann::ordered_json;
using physics::Fixed;

/// Returns `number` with the fewest decimals for which `is_exact` holds.
template <typename Predicate>
double shorten_number(double number, Predicate is_exact) {
  double scale = 1;
  for (int decimal_count = 0; decimal_count < 12; ++decimal_count, scale *= 10) {
    if (const double rounded = std::round(number * scale) / scale; is_exact(rounded)) {
      return rounded;
    }
  }
  return number;
}

double export_fixed(Fixed value) {
  return shorten_number(physics::to_double(value),
                        [&](double number) { return physics::to_fixed(number) == value; });
}

/// The inverse of the document's halving of a size or a width. `rounding` is added before it.
double export_doubled(Fixed half, int rounding) {
  return shorten_number(2 * physics::to_double(half), [&](double number) {
    return (physics::to_fixed(number) + rounding) / 2 == half;
  });
}

double export_angle(physics::Angle angle) {
  return shorten_number(std::remainder(physics::to_radians(angle), physics::kRadiansPerTurn),
                        [&](double number) { return physics::to_angle(number) == angle; });
}

double export_steps(uint32_t step_count) {
  return shorten_number(static_cast<double>(step_count) / kTicksPerSecond, [&](double number) {
    return std::llround(number * kTicksPerSecond) == step_count;
  });
}

OrderedJson export_vector(physics::Vector2 vector) {
  return {export_fixed(vector.x), export_fixed(vector.y)};
}

OrderedJson export_rectangle(const world::Rectangle& rectangle) {
  return {{"min", export_vector(rectangle.minimum)}, {"max", export_vector(rectangle.maximum)}};
}

template <typename Range, typename Converter>
OrderedJson export_list(const Range& elements, Converter convert) {
  OrderedJson list = OrderedJson::array();
  for (const auto& element : elements) {
    list.push_back(convert(element));
  }
  return list;
}

/// An element is empty if a rover has no room at that start.
using ExportedStarts = std::span<const std::optional<world::StartPose>>;

OrderedJson export_starts(ExportedStarts starts) {
  OrderedJson list = OrderedJson::array();
  for (const std::optional<world::StartPose>& start : starts) {
    if (start) {
      list.push_back(
          {{"position", export_vector(start->position)}, {"angle", export_angle(start->angle)}});
    }
  }
  return list;
}

void add_text(OrderedJson& object, const char* key, std::string_view text) {
  if (!text.empty()) {
    object[key] = text;
  }
}

void add_fixed(OrderedJson& object, const char* key, Fixed value, Fixed default_value = 0) {
  if (value != default_value) {
    object[key] = export_fixed(value);
  }
}

OrderedJson export_body(const physics::BodyDefinition& body) {
  constexpr auto kTypeNames = std::to_array<std::string_view>({"static", "kinematic", "dynamic"});
  constexpr physics::BodyDefinition kDefaults;
  const physics::Shape& shape = body.shape;
  OrderedJson object = {{"type", kTypeNames.at(static_cast<size_t>(body.type))}};
  if (shape.type == physics::ShapeType::kCircle) {
    object["radius"] = export_fixed(shape.half_extents.x);
  } else if (shape.type == physics::ShapeType::kBox) {
    object["size"] = {export_doubled(shape.half_extents.x, 1),
                      export_doubled(shape.half_extents.y, 1)};
  } else {
    object["vertices"] =
        export_list(std::span(shape.vertices).first(shape.vertex_count), export_vector);
  }
  object["position"] = export_vector(body.position);
  object["angle"] = export_angle(body.angle);
  if (body.velocity != physics::Vector2{}) {
    object["velocity"] = export_vector(body.velocity);
  }
  add_fixed(object, "angular_velocity", body.angular_velocity);
  if (body.type == physics::BodyType::kDynamic) {
    add_fixed(object, "density", body.density, kDefaults.density);
  }
  add_fixed(object, "friction", body.friction, kDefaults.friction);
  add_fixed(object, "restitution", body.restitution);
  return object;
}

/// Omits the two bodies.
OrderedJson export_joint(const physics::JointDefinition& joint) {
  using enum physics::JointType;
  constexpr auto kTypeNames =
      std::to_array<std::string_view>({"distance", "spring", "revolute", "prismatic", "weld"});
  OrderedJson object = {{"type", kTypeNames.at(static_cast<size_t>(joint.type))},
                        {"anchor_a", export_vector(joint.anchor_a)},
                        {"anchor_b", export_vector(joint.anchor_b)}};
  if (joint.type == kDistance || joint.type == kSpring) {
    add_fixed(object, "length", joint.length);
  }
  if (joint.type == kSpring) {
    object["frequency"] = export_fixed(joint.frequency);
    object["damping_ratio"] = export_fixed(joint.damping_ratio);
  } else if (joint.type == kPrismatic) {
    object["axis_angle"] = export_angle(joint.axis_angle);
  }
  if (joint.has_limits) {
    object["limits"] = export_vector({joint.lower_limit, joint.upper_limit});
  }
  if (joint.motor_force_max != 0) {
    object["motor_speed"] = export_fixed(joint.motor_speed);
    object["motor_force_max"] = std::ldexp(joint.motor_force_max, -physics::kForceFractionBits);
  }
  return object;
}

OrderedJson export_tags(const match::Definition& definition, match::BodySelector selector) {
  OrderedJson tags = OrderedJson::array();
  for (size_t index = 0; index < definition.tag_names.size(); ++index) {
    if ((selector >> index & 1) != 0) {
      tags.push_back(definition.tag_names[index]);
    }
  }
  return tags;
}

/// Returns true if the fields `size` and `position` can give the zone's vertices.
bool is_rectangle(const match::Zone& zone) {
  if (zone.radius != 0 || zone.points.size() != 4) {
    return false;
  }
  const physics::Vector2 lower = zone.points[0];
  const physics::Vector2 upper = zone.points[2];
  const auto [width, height] = upper - lower;
  return zone.points[1] == physics::Vector2{upper.x, lower.y} &&
         zone.points[3] == physics::Vector2{lower.x, upper.y} && std::min(width, height) > 0 &&
         std::max(width, height) <= physics::kCoordinateMax && width % 2 == 0 && height % 2 == 0;
}

OrderedJson export_zone(const match::Zone& zone) {
  OrderedJson object = OrderedJson::object();
  add_text(object, "name", zone.name);
  if (zone.color) {
    object["color"] = fmt::format("#{:06x}", *zone.color);
  }
  if (is_rectangle(zone)) {
    const physics::Vector2 size = zone.points[2] - zone.points[0];
    object["size"] = {export_doubled(size.x / 2, 0), export_doubled(size.y / 2, 0)};
    object["position"] = export_vector(zone.points[0] + physics::Vector2{size.x / 2, size.y / 2});
  } else if (zone.radius == 0) {
    object["vertices"] = export_list(zone.points, export_vector);
  } else if (zone.points.size() == 1) {
    object["radius"] = export_fixed(zone.radius);
    object["position"] = export_vector(zone.points[0]);
  } else {
    object["width"] = export_doubled(zone.radius, 0);
    object["line"] = export_list(zone.points, export_vector);
  }
  return object;
}

OrderedJson export_rule(const match::Definition& definition, const match::Rule& rule) {
  const auto add_counter = [&](OrderedJson& object, uint32_t counter_index, int32_t value) {
    add_text(object, "counter", counter_index != 0 ? definition.counter_names[counter_index] : "");
    object["value"] = value;
  };
  const auto add_team = [&](OrderedJson& object, match::TeamNumber team) {
    add_text(object, "team", team != 0 ? definition.teams[team - 1].name : "");
  };
  OrderedJson object = {{"when", match::kTriggerNames.at(static_cast<size_t>(rule.trigger))}};
  if (is_zone_trigger(rule.trigger)) {
    object["body"] = rule.selector == match::kRoverSelector
                         ? OrderedJson("rover")
                         : export_tags(definition, rule.selector)[0];
    object["zone"] = definition.zones[rule.zone_index].name;
  }
  if (rule.step_count != 0) {
    object["time_s"] = export_steps(rule.step_count);
  }
  if (rule.counter) {
    add_counter(object, rule.counter->counter_index, rule.counter->value);
  }
  add_team(object, rule.team);
  add_text(object, "event", rule.event_name);
  object["actions"] = export_list(rule.actions, [&](const match::Action& action) {
    OrderedJson fields = {{"type", match::kActionNames.at(static_cast<size_t>(action.type))}};
    if (action.type <= match::ActionType::kSet) {
      add_counter(fields, action.counter_index, action.value);
      add_team(fields, action.team);
    }
    return fields;
  });
  return object;
}

/// Removes the teams' own starts from the end of `starts`.
OrderedJson export_teams(const match::Definition& definition, ExportedStarts& starts) {
  OrderedJson teams = OrderedJson::array();
  for (auto team = definition.teams.rbegin(); team != definition.teams.rend(); ++team) {
    OrderedJson object = {{"name", team->name}, {"color", fmt::format("#{:06x}", team->color)}};
    const auto has_same_starts = [&](const match::Team& other) {
      return other.first_start_index == 0 && other.start_count == team->start_count;
    };
    // A team's own starts follow those of the scene and of all earlier teams.
    const bool precedes_earlier_team =
        std::any_of(std::next(team), definition.teams.rend(),
                    [](const match::Team& earlier) { return earlier.first_start_index != 0; });
    const bool shares_starts =
        team->first_start_index == 0 && team->start_count != 0 &&
        (precedes_earlier_team || std::ranges::count_if(definition.teams, has_same_starts) > 1);
    if (!shares_starts && team->first_start_index + team->start_count == starts.size()) {
      object["rover_starts"] = export_starts(starts.last(team->start_count));
      object["rover_area"] = export_rectangle({team->area_minimum, team->area_maximum});
      starts = starts.first(team->first_start_index);
    }
    teams.insert(teams.begin(), std::move(object));
  }
  return teams;
}

OrderedJson export_match(const match::Definition& definition, ExportedStarts& starts) {
  OrderedJson object = OrderedJson::object();
  add_text(object, "title", definition.title);
  add_text(object, "instructions", definition.instructions);
  add_text(object, "starter_program", definition.starter_program);
  object["countdown_s"] = export_steps(definition.countdown_steps);
  if (definition.duration_steps != 0) {
    object["duration_s"] = export_steps(definition.duration_steps);
  }
  for (size_t index = 0; index < match::kPhaseNames.size(); ++index) {
    if (const match::PhasePermissions& phase = definition.permissions[index];
        phase != match::Definition().permissions[index]) {
      object["phases"][std::string(match::kPhaseNames[index])] = {
          {"can_drive", phase.can_drive},
          {"can_grip", phase.can_grip},
          {"can_return_rover", phase.can_return_rover},
          {"can_build", phase.can_build},
          {"can_join", phase.can_join}};
    }
  }
  object["remaining_players"] = definition.remaining_player_count;
  object["counters"] = definition.counter_names;
  object["teams"] = export_teams(definition, starts);
  object["zones"] = export_list(definition.zones, export_zone);
  object["rules"] = export_list(
      definition.rules, [&](const match::Rule& rule) { return export_rule(definition, rule); });
  object["floor_sensors"] = export_list(definition.floor_sensors, export_vector);
  if (definition.gripper_selector != 0) {
    object["gripper"] = {{"tags", export_tags(definition, definition.gripper_selector)},
                         {"reach", export_fixed(definition.gripper_reach)}};
  }
  return object;
}

void add_objects(const world::Scene& scene, OrderedJson& document) {
  OrderedJson bodies = export_list(scene.bodies, export_body);
  std::set<std::string> names;
  for (const auto& [index, name] : scene.body_names) {
    add_text(bodies[index], "name", name);
    names.insert(name);
  }
  if (scene.match) {
    for (const match::TaggedBody& body : scene.match->tagged_bodies) {
      bodies[body.index]["tags"] = export_tags(*scene.match, body.tags);
    }
  }
  const auto require_name = [&](BodyId id) {
    OrderedJson& body = bodies[id.value - 1];
    for (uint32_t number = id.value; !body.contains("name"); ++number) {
      if (const auto [name, is_new] = names.insert(fmt::format("body {}", number)); is_new) {
        body["name"] = *name;
      }
    }
    return body["name"];
  };
  OrderedJson joints = export_list(scene.joints, [&](const physics::JointDefinition& joint) {
    OrderedJson object = export_joint(joint);
    object["body_a"] = require_name(joint.body_a);
    object["body_b"] = require_name(joint.body_b);
    return object;
  });
  for (const auto& [index, target] : scene.motor_targets) {
    joints[index]["motor_target"] = export_fixed(target);
  }
  document["bodies"] = std::move(bodies);
  document["joints"] = std::move(joints);
}

}  // namespace

Result<std::string> export_scene(const world::World& world) {
  const Result<world::Scene> scene = capture_scene(world);
  TICKARENA_RETURN_IF_ERROR(scene);
  OrderedJson document = {{"gravity", export_vector(scene->settings.gravity)},
                          {"linear_damping", export_fixed(scene->settings.linear_damping)},
                          {"angular_damping", export_fixed(scene->settings.angular_damping)},
                          {"bounds", export_rectangle(scene->bounds)},
                          {"starts_asleep", scene->starts_asleep},
                          {"permissions",
                           {{"can_move_unowned", scene->permissions.can_move_unowned},
                            {"can_move_others", scene->permissions.can_move_others},
                            {"can_remove_others", scene->permissions.can_remove_others},
                            {"body_quota", scene->permissions.body_quota},
                            {"joint_quota", scene->permissions.joint_quota},
                            {"is_drive_only", scene->is_drive_only}}},
                          {"rover_area", export_rectangle(scene->rovers.area)}};
  std::vector<std::optional<world::StartPose>> usable_starts;
  for (const Result<void>& result : check_rover_starts(*scene)) {
    const world::StartPose& start = scene->rovers.start_poses[usable_starts.size()];
    usable_starts.push_back(result ? std::optional(start) : std::nullopt);
  }
  ExportedStarts starts = usable_starts;
  if (scene->match) {
    document["match"] = export_match(*scene->match, starts);
  }
  document["rover_starts"] = export_starts(starts);
  add_objects(*scene, document);
  std::string text = document.dump(-1, ' ', false, OrderedJson::error_handler_t::replace);
  TICKARENA_RETURN_IF_ERROR(compile_scene(text));
  return text;
}

}  // namespace tickarena::scene
