#include "simulation/scene/scene_export.hpp"

#include <nlohmann/json.hpp>

#include <cmath>
#include <set>

#include "simulation/formats/units.hpp"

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

OrderedJson export_starts(std::span<const world::StartPose> starts) {
  return export_list(starts, [](const world::StartPose& start) {
    return OrderedJson{{"position", export_vector(start.position)},
                       {"angle", export_angle(start.angle)}};
  });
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

/// Omits the two bodies. `position` is the joint's present angle, travel or length.
OrderedJson export_joint(const physics::JointDefinition& joint, Fixed position) {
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
    // A new hinge counts its angle from the pose at its creation.
    const Fixed offset = joint.type == kRevolute ? position : 0;
    object["limits"] = export_vector({joint.lower_limit - offset, joint.upper_limit - offset});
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

OrderedJson export_zone(const match::Zone& zone) {
  OrderedJson object = OrderedJson::object();
  add_text(object, "name", zone.name);
  if (zone.color) {
    object["color"] = fmt::format("#{:06x}", *zone.color);
  }
  if (zone.radius == 0) {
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
OrderedJson export_teams(const match::Definition& definition,
                         std::span<const world::StartPose>& starts) {
  OrderedJson teams = OrderedJson::array();
  for (auto team = definition.teams.rbegin(); team != definition.teams.rend(); ++team) {
    OrderedJson object = {{"name", team->name}, {"color", fmt::format("#{:06x}", team->color)}};
    const auto has_same_starts = [&](const match::Team& other) {
      return other.first_start_index == 0 && other.start_count == team->start_count;
    };
    const bool shares_starts = team->first_start_index == 0 && team->start_count != 0 &&
                               std::ranges::count_if(definition.teams, has_same_starts) > 1;
    if (!shares_starts && team->first_start_index + team->start_count == starts.size()) {
      object["rover_starts"] = export_starts(starts.last(team->start_count));
      object["rover_area"] = export_rectangle({team->area_minimum, team->area_maximum});
      starts = starts.first(team->first_start_index);
    }
    teams.insert(teams.begin(), std::move(object));
  }
  return teams;
}

OrderedJson export_match(const match::Definition& definition,
                         std::span<const world::StartPose>& starts) {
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

void add_objects(const world::World& world, OrderedJson& document) {
  const world::EngineView engine = world.get_engine();
  const auto match = world.find_match();
  // By id, which is the order of their creation.
  std::map<BodyId, OrderedJson> bodies;
  std::set<std::string> names;
  for (physics::BodyIndex index = 0; index < engine.get_body_index_limit(); ++index) {
    const BodyId id = engine.get_body_id(index);
    if (id == BodyId{} || world.get_ownership().is_rover(id)) {
      continue;
    }
    OrderedJson& body = bodies[id] = export_body(engine.get_body_definition(index));
    add_text(body, "name", world.get_body_name(id));
    names.emplace(world.get_body_name(id));
    if (const OrderedJson tags =
            match ? export_tags(match->definition, match->state.bodies.get_value(id).selector)
                  : OrderedJson();
        !tags.empty()) {
      body["tags"] = tags;
    }
  }
  const auto require_name = [&](BodyId id) {
    OrderedJson& body = bodies[id];
    for (uint32_t number = id.value; !body.contains("name"); ++number) {
      if (const auto [name, is_new] = names.insert(fmt::format("body {}", number)); is_new) {
        body["name"] = *name;
      }
    }
    return body["name"];
  };
  OrderedJson joints = OrderedJson::array();
  std::vector<JointId> joint_ids = engine.get_joint_ids();
  std::ranges::sort(joint_ids);
  for (const JointId id : joint_ids) {
    const std::optional<physics::JointDefinition> joint = engine.find_joint(id);
    if (joint && bodies.contains(joint->body_a) && bodies.contains(joint->body_b)) {
      OrderedJson object = export_joint(*joint, engine.find_joint_position(id).value_or(0));
      object["body_a"] = require_name(joint->body_a);
      object["body_b"] = require_name(joint->body_b);
      joints.push_back(std::move(object));
    }
  }
  document["bodies"] = export_list(bodies, [](const auto& entry) { return entry.second; });
  document["joints"] = std::move(joints);
}

}  // namespace

Result<std::string> export_scene(const world::World& world) {
  const Result<world::Scene> scene = world.find_scene_bytes().and_then(world::decode_scene);
  TICKARENA_RETURN_IF_ERROR(scene);
  const world::Controls& controls = world.get_controls();
  OrderedJson document = {{"gravity", export_vector(scene->settings.gravity)},
                          {"linear_damping", export_fixed(scene->settings.linear_damping)},
                          {"angular_damping", export_fixed(scene->settings.angular_damping)},
                          {"bounds", export_rectangle(scene->bounds)},
                          {"starts_asleep", scene->starts_asleep},
                          {"permissions",
                           {{"can_move_unowned", controls.permissions.can_move_unowned},
                            {"can_move_others", controls.permissions.can_move_others},
                            {"can_remove_others", controls.permissions.can_remove_others},
                            {"body_quota", controls.permissions.body_quota},
                            {"joint_quota", controls.permissions.joint_quota},
                            {"is_drive_only", controls.is_drive_only}}},
                          {"rover_area", export_rectangle(scene->rovers.area)}};
  std::span<const world::StartPose> starts = scene->rovers.start_poses;
  if (scene->match) {
    document["match"] = export_match(*scene->match, starts);
  }
  document["rover_starts"] = export_starts(starts);
  add_objects(world, document);
  return document.dump(-1, ' ', false, OrderedJson::error_handler_t::replace);
}

}  // namespace tickarena::scene
