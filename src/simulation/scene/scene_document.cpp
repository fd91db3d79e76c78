#include "simulation/scene/scene_document.hpp"

#include <algorithm>
#include <limits>
#include <map>

#include "base/assert.hpp"
#include "base/limits.hpp"
#include "match_templates.hpp"
#include "simulation/formats/fixed_math.hpp"
#include "simulation/physics/engine.hpp"
#include "simulation/scene/field_reader.hpp"
#include "simulation/scene/generators.hpp"
#include "simulation/scene/match_document.hpp"
#include "simulation/scene/rover_starts.hpp"
#include "simulation/world/population.hpp"

namespace tickarena::scene {
namespace {

constexpr uint64_t kDocumentVersion = 1;

void read_settings(const FieldReader& root, physics::Settings& settings) {
  const FieldReader gravity = root.get_member("gravity");
  settings.gravity = gravity.read_vector(settings.gravity);
  gravity.check_result(physics::validate_settings(settings));
  for (const auto& [key, value] : {std::pair("linear_damping", &settings.linear_damping),
                                   std::pair("angular_damping", &settings.angular_damping)}) {
    const FieldReader field = root.get_member(key);
    *value = field.read_fixed(*value);
    field.check_result(physics::validate_settings(settings));
  }
}

world::Permissions read_permissions(const FieldReader& field) {
  field.expect_keys({"can_move_unowned", "can_move_others", "can_remove_others", "body_quota",
                     "joint_quota", "is_drive_only"});
  constexpr world::Permissions kDefaults;
  const auto read_quota = [&](std::string_view key, uint16_t default_value) {
    return static_cast<uint16_t>(field.get_member(key).read_integer(UINT16_MAX, default_value));
  };
  return {field.get_member("can_move_unowned").read_bool(kDefaults.can_move_unowned),
          field.get_member("can_move_others").read_bool(kDefaults.can_move_others),
          field.get_member("can_remove_others").read_bool(kDefaults.can_remove_others),
          read_quota("body_quota", kDefaults.body_quota),
          read_quota("joint_quota", kDefaults.joint_quota)};
}

void read_rover_placement(const FieldReader& root, world::Scene& scene) {
  const world::Rectangle default_area =
      root.get_member("bounds").is_present() ? scene.bounds : scene.rovers.area;
  scene.rovers.area = read_rectangle(root.get_member("rover_area"), default_area);
  const FieldReader starts = root.get_member("rover_starts");
  if (starts.is_present() && scene.match && !scene.match->teams.empty()) {
    starts.fail("the field would have no effect: the template's teams have their own starts");
  } else if (starts.is_present()) {
    scene.rovers.start_poses.clear();
  }
  read_rover_starts(starts, scene);
}

/// Returns the field that defines the shape.
FieldReader read_shape(const FieldReader& body, physics::Shape& shape) {
  FieldReader radius = body.get_member("radius");
  FieldReader size = body.get_member("size");
  FieldReader vertices = body.get_member("vertices");
  if (int{radius.is_present()} + int{size.is_present()} + int{vertices.is_present()} != 1) {
    body.fail("expected exactly one of radius, size and vertices");
  }
  if (radius.is_present()) {
    shape = physics::make_circle(radius.read_fixed());
    return radius;
  }
  if (size.is_present()) {
    const physics::Vector2 extents = size.read_vector();
    shape = physics::make_box((extents.x + 1) / 2, (extents.y + 1) / 2);
    return size;
  }
  shape.type = physics::ShapeType::kPolygon;
  for (const FieldReader& vertex : vertices.get_elements(physics::kPolygonVertexCountMax)) {
    shape.vertices[shape.vertex_count++] = vertex.read_vector();
  }
  return vertices;
}

physics::BodyDefinition read_body(const FieldReader& field) {
  field.expect_keys({"name", "type", "radius", "size", "vertices", "position", "angle", "velocity",
                     "angular_velocity", "density", "friction", "restitution", "tags"});
  physics::BodyDefinition body;
  body.type = static_cast<physics::BodyType>(
      field.get_member("type").read_choice({"static", "kinematic", "dynamic"}, 2));
  // Validating after each field attributes an error to the field that caused it.
  const FieldReader shape = read_shape(field, body.shape);
  shape.check_result(physics::validate_body(body));
  body.angle = field.get_member("angle").read_angle();
  for (const auto& [key, value] :
       {std::pair("position", &body.position), std::pair("velocity", &body.velocity)}) {
    if (const FieldReader member = field.get_member(key); member.is_present()) {
      *value = member.read_vector();
      member.check_result(physics::validate_body(body));
    }
  }
  for (const auto& [key, value] :
       {std::pair("angular_velocity", &body.angular_velocity), std::pair("density", &body.density),
        std::pair("friction", &body.friction), std::pair("restitution", &body.restitution)}) {
    if (const FieldReader member = field.get_member(key); member.is_present()) {
      *value = member.read_fixed();
      member.check_result(physics::validate_body(body));
    }
  }
  if (body.angular_velocity != 0 && physics::validate_body(body)) {
    field.get_member("angular_velocity").check_result(physics::validate_spin(body));
  }
  if (const FieldReader density = field.get_member("density");
      density.is_present() && body.type != physics::BodyType::kDynamic) {
    density.fail("the field would have no effect: it needs a dynamic body");
  }
  return body;
}

using BodyIdsByName = std::map<std::string, BodyId>;

BodyIdsByName read_bodies(const FieldReader& bodies, world::Scene& scene) {
  BodyIdsByName names;
  if (!bodies.has_type(JsonNode::Type::kArray)) {
    return names;
  }
  for (const FieldReader& field : bodies.get_elements(physics::kBodyCountMax)) {
    scene.bodies.push_back(read_body(field));
    const BodyId id{static_cast<uint32_t>(scene.bodies.size())};
    const FieldReader name = field.get_member("name");
    if (!name.is_present()) {
      continue;
    }
    const std::string text = name.read_string();
    if (text.size() > world::kBodyNameBytesMax) {
      name.fail(fmt::format("the name has more than {} bytes", world::kBodyNameBytesMax));
    } else if (!names.emplace(text, id).second) {
      name.fail("an earlier body has the same name");
    }
    scene.body_names.emplace(id.value - 1, text);
  }
  return names;
}

physics::JointDefinition read_joint(const FieldReader& field, const BodyIdsByName& names,
                                    const world::Scene& scene) {
  physics::JointDefinition joint;
  joint.type = static_cast<physics::JointType>(field.get_required_member("type").read_choice(
      {"distance", "spring", "revolute", "prismatic", "weld"}, 0));
  field.expect_keys({"type", "body_a", "body_b", "anchor_a", "anchor_b", "length", "frequency",
                     "damping_ratio", "axis_angle", "limits", "motor_speed", "motor_force_max",
                     "motor_target"});
  for (const auto& [key, body_id] :
       {std::pair("body_a", &joint.body_a), std::pair("body_b", &joint.body_b)}) {
    const FieldReader member = field.get_required_member(key);
    if (const auto entry = names.find(member.read_string()); entry != names.end()) {
      *body_id = entry->second;
    } else {
      member.fail(fmt::format("no body has the name \"{}\"", truncate_text(member.read_string())));
    }
  }
  joint.anchor_a = field.get_member("anchor_a").read_vector();
  joint.anchor_b = field.get_member("anchor_b").read_vector();
  const FieldReader length = field.get_member("length");
  joint.length = length.read_fixed();
  if (length.is_present() && joint.length == 0) {
    length.fail("the length must be above 0; omit it for the initial distance");
  }
  joint.frequency = field.get_member("frequency").read_fixed(joint.frequency);
  joint.damping_ratio = field.get_member("damping_ratio").read_fixed(joint.damping_ratio);
  joint.axis_angle = field.get_member("axis_angle").read_angle();
  const physics::Vector2 limits = field.get_member("limits").read_vector();
  joint.has_limits = field.get_member("limits").is_present();
  joint.lower_limit = limits.x;
  joint.upper_limit = limits.y;
  joint.motor_speed = field.get_member("motor_speed").read_fixed();
  joint.motor_force_max = field.get_member("motor_force_max").read_force();
  const Result<void> validation = physics::validate_joint(joint);
  field.check_result(validation);
  const auto has_member = [&](std::string_view key) { return field.get_member(key).is_present(); };
  field.check_result(physics::validate_joint_fields(
      joint, has_member("frequency") || has_member("damping_ratio")));
  if (validation && joint.body_a.value != 0 && joint.body_b.value != 0) {
    field.check_result(world::fit_anchors(scene.bodies[joint.body_a.value - 1],
                                          scene.bodies[joint.body_b.value - 1],
                                          {has_member("anchor_a"), has_member("anchor_b")}, joint));
  }
  return joint;
}

/// Applies the document `root` to `scene`.
world::Scene read_scene(const FieldReader& root, world::Scene scene) {
  read_settings(root, scene.settings);
  scene.starts_asleep =
      root.get_member("starts_asleep")
          .read_bool(scene.starts_asleep && scene.settings.gravity == physics::Vector2{});
  scene.bounds = read_rectangle(root.get_member("bounds"), scene.bounds);
  scene.permissions = read_permissions(root.get_member("permissions"));
  scene.is_drive_only =
      root.get_member("permissions").get_member("is_drive_only").read_bool(scene.is_drive_only);
  const BodyIdsByName names = read_bodies(root.get_member("bodies"), scene);
  const std::vector<FieldReader> joints =
      root.get_member("joints").get_elements(physics::kJointCountMax);
  for (const FieldReader& field : joints) {
    scene.joints.push_back(read_joint(field, names, scene));
    if (const FieldReader target = field.get_member("motor_target"); target.is_present()) {
      scene.motor_targets.emplace(scene.joints.size() - 1, target.read_fixed());
      field.check_result(world::validate_motor_target(scene.joints.back(), target.read_fixed()));
    }
  }
  read_rover_placement(root, scene);
  read_match(root, scene);
  return scene;
}

world::Scene read_template(const MatchTemplate& match_template) {
  const Result<JsonNode> tree = parse_json(match_template.document);
  TICKARENA_ASSERT(tree.has_value());
  std::optional<Error> error;
  world::Scene scene = read_scene(FieldReader(*tree, error), {});
  TICKARENA_ASSERT(!error);
  return scene;
}

/// Returns how many rovers fit on a template's starts, or in the areas of its teams.
size_t count_player_positions(const world::Scene& scene) {
  constexpr physics::Fixed kRoverSpacing = physics::to_fixed(2);
  size_t count = scene.match->teams.empty() ? scene.rovers.start_poses.size() : 0;
  for (const match::Team& team : scene.match->teams) {
    const auto [width, height] = team.area_maximum - team.area_minimum;
    count += static_cast<size_t>(width / kRoverSpacing + 1) * (height / kRoverSpacing + 1);
  }
  return count;
}

/// A document without a kind starts from nothing.
world::Scene read_base_scene(const FieldReader& root) {
  const FieldReader kind = root.get_member("kind");
  const FieldReader bodies = root.get_member("bodies");
  const bool has_body_list = bodies.has_type(JsonNode::Type::kArray);
  if (!kind.is_present() && has_body_list) {
    for (const std::string_view key : {"seed", "rovers"}) {
      if (const FieldReader field = root.get_member(key); field.is_present()) {
        field.fail("the field would have no effect: it needs a kind");
      }
    }
    const world::Rectangle bounds{physics::to_fixed(-10, -10), physics::to_fixed(10, 10)};
    return {.bounds = bounds, .rovers = {.area = bounds}};
  }
  std::vector<std::string_view> kinds = get_generator_kinds();
  std::ranges::transform(kMatchTemplates, std::back_inserter(kinds), &MatchTemplate::kind);
  const std::string_view default_kind = bodies.is_present() ? "field" : "empty";
  GeneratorParameters parameters;
  parameters.kind =
      kinds[kind.read_choice(kinds, std::ranges::find(kinds, default_kind) - kinds.begin())];
  if (bodies.is_present() && !has_body_list) {
    parameters.body_count = bodies.read_integer(world::kDynamicBodyCountMax, 0);
  }
  parameters.rover_count =
      root.get_member("rovers").read_integer(world::kRoverCountMax, parameters.rover_count);
  parameters.seed =
      root.get_member("seed").read_integer(std::numeric_limits<uint64_t>::max(), parameters.seed);
  const std::span templates(kMatchTemplates);
  if (const auto match_template =
          std::ranges::find(templates, parameters.kind, &MatchTemplate::kind);
      match_template != templates.end()) {
    if (parameters.body_count) {
      root.fail(fmt::format("bodies={} would have no effect: kind=\"{}\" has fixed contents",
                            *parameters.body_count, parameters.kind));
    }
    world::Scene scene = read_template(*match_template);
    if (const FieldReader rovers = root.get_member("rovers");
        rovers.is_present() && parameters.rover_count > count_player_positions(scene)) {
      rovers.fail(fmt::format("kind=\"{}\" has starts for {} rovers, not for {}", parameters.kind,
                              count_player_positions(scene), parameters.rover_count));
    }
    return scene;
  }
  Result<world::Scene> scene = generate_scene(parameters);
  root.check_result(scene);
  return std::move(scene).value_or(world::Scene{});
}

/// Fails the element of `list` that defines object `index` of `count`. Generated objects come first
/// and have no element.
void fail_object(const FieldReader& list, size_t index, size_t count, std::string_view message) {
  const std::vector<FieldReader> fields =
      list.has_type(JsonNode::Type::kArray) ? list.get_elements(count) : std::vector<FieldReader>();
  const size_t generated_count = count - fields.size();
  (index < generated_count ? list : fields[index - generated_count]).fail(message);
}

/// Only an engine can tell whether each body has room and each joint fits its bodies.
void check_objects_fit(const world::Scene& scene, const FieldReader& root) {
  physics::Engine engine(scene.settings);
  engine.reserve_bodies(static_cast<uint32_t>(scene.bodies.size()));
  for (uint32_t index = 0; index < scene.bodies.size(); ++index) {
    if (const auto body_id = engine.create_body(scene.bodies[index], scene.starts_asleep);
        !body_id) {
      const auto name = scene.body_names.find(index);
      const std::string prefix = name != scene.body_names.end()
                                     ? fmt::format("body \"{}\": ", truncate_text(name->second))
                                     : "";
      fail_object(root.get_member("bodies"), index, scene.bodies.size(),
                  prefix + body_id.error().message);
      return;
    }
  }
  for (size_t index = 0; index < scene.joints.size(); ++index) {
    if (const auto joint_id = engine.create_joint(scene.joints[index]); !joint_id) {
      fail_object(root.get_member("joints"), index, scene.joints.size(), joint_id.error().message);
      return;
    }
  }
}

}  // namespace

Result<Bytes> compile_scene(std::string_view document) {
  if (document.size() > limits::kSceneBytesMax) {
    return make_error(ErrorCode::kTooLarge, "the scene's size={} exceeds the maximum of {} bytes",
                      document.size(), limits::kSceneBytesMax);
  }
  const Result<JsonNode> tree = parse_json(document);
  TICKARENA_RETURN_IF_ERROR(tree);
  std::optional<Error> error;
  const FieldReader root(*tree, error);
  const FieldReader version = root.get_member("version");
  if (const uint64_t value = version.read_integer(UINT32_MAX, kDocumentVersion);
      value != kDocumentVersion) {
    version.fail(fmt::format("{} is not the supported version {}", value, kDocumentVersion));
  }
  root.expect_keys({"version", "kind", "seed", "rovers", "bodies", "joints", "gravity",
                    "linear_damping", "angular_damping", "bounds", "starts_asleep", "rover_starts",
                    "rover_area", "permissions", "match"});
  const world::Scene scene = read_scene(root, read_base_scene(root));
  root.check_result(world::validate_scene(scene));
  if (!error) {
    check_objects_fit(scene, root);
  }
  if (error) {
    return tl::unexpected(*error);
  }
  return world::encode_scene(scene);
}

}  // namespace tickarena::scene
