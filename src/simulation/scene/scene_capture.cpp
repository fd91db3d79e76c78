#include "simulation/scene/scene_capture.hpp"

#include <algorithm>
#include <map>
#include <set>

#include "simulation/formats/fixed_math.hpp"
#include "simulation/scene/rule_checks.hpp"

namespace tickarena::scene {
namespace {

/// Returns the tags of the bodies that rules return to their starts.
match::BodySelector find_returned_tags(const match::Definition& definition) {
  match::BodySelector tags = 0;
  for (const match::Rule& rule : definition.rules) {
    if (std::ranges::count(rule.actions, match::ActionType::kReturnBody, &match::Action::type) !=
        0) {
      tags |= rule.selector;
    }
  }
  return tags;
}

void remove_ineffective_rules(world::Scene& scene) {
  match::Definition& definition = *scene.match;
  match::BodySelector used_tags = 0;
  for (const match::TaggedBody& body : definition.tagged_bodies) {
    used_tags |= body.tags;
  }
  definition.gripper_selector &= used_tags;
  for (match::Rule& rule : definition.rules) {
    std::erase_if(rule.actions,
                  [&](const match::Action& action) { return !check_action(scene, rule, action); });
  }
  std::erase_if(definition.rules, [&](const match::Rule& rule) {
    return !check_trigger(scene, rule) || (rule.actions.empty() && rule.event_name.empty());
  });
}

/// A new hinge counts its angle from the pose at its creation, which is `angle` of the old one.
void subtract_angle(physics::Fixed angle, physics::JointDefinition& joint,
                    std::optional<world::MotorTarget>& target) {
  constexpr physics::Fixed kHalfTurn = physics::to_fixed(physics::kRadiansPerTurn / 2);
  if (joint.has_limits) {
    for (physics::Fixed* limit : {&joint.lower_limit, &joint.upper_limit}) {
      *limit = physics::clamp_magnitude(*limit - angle, physics::kJointAngleLimitMax);
    }
  }
  if (!target) {
    return;
  }
  physics::Fixed& position = target->position;
  position -= angle;
  if (!joint.has_limits && std::abs(position) > kHalfTurn) {
    position -= position > 0 ? 2 * kHalfTurn : -2 * kHalfTurn;
  }
  position = joint.has_limits ? std::clamp(position, joint.lower_limit, joint.upper_limit)
                              : physics::clamp_magnitude(position, kHalfTurn);
}

/// Adds each object to an engine as well, which decides whether a new world would accept it.
class SceneCapture {
 public:
  SceneCapture(const world::World& world, const world::Scene& original)
      : world_(world), original_(original), scene_(original), engine_(original.settings) {
    scene_.bodies.clear();
    scene_.joints.clear();
    scene_.motor_targets.clear();
    scene_.body_names.clear();
    if (scene_.match) {
      scene_.match->tagged_bodies.clear();
      collect_returned_bodies(world.find_match().value());
    }
  }

  void add_bodies() {
    const world::EngineView source = world_.get_engine();
    // By id, which is the order of their creation.
    std::map<BodyId, physics::BodyDefinition> bodies;
    for (physics::BodyIndex index = 0; index < source.get_body_index_limit(); ++index) {
      if (const BodyId id = source.get_body_id(index);
          id != BodyId{} && !world_.get_ownership().is_rover(id)) {
        bodies[id] = source.get_body_definition(index);
      }
    }
    for (const auto& [id, body] : bodies) {
      add_body(id, body);
    }
  }

  void add_joints() {
    const world::EngineView source = world_.get_engine();
    for (const JointId id : source.get_joint_ids()) {
      physics::JointDefinition joint = source.find_joint(id).value();
      if (!new_ids_.contains(joint.body_a) || !new_ids_.contains(joint.body_b)) {
        continue;
      }
      const bool is_returned =
          returned_ids_.contains(joint.body_a) || returned_ids_.contains(joint.body_b);
      if (is_returned && !is_scene_joint(joint)) {
        continue;
      }
      std::optional<world::MotorTarget> target = world_.find_motor_target(id);
      if (target && source.get_version() < 5) {
        // The cluster may not accept a target yet, so the motor holds its position.
        joint.motor_speed = 0;
        target.reset();
      }
      joint.body_a = new_ids_[joint.body_a];
      joint.body_b = new_ids_[joint.body_b];
      if (joint.type == physics::JointType::kRevolute && !is_returned) {
        subtract_angle(source.find_joint_position(id).value(), joint, target);
      }
      joint.motor_speed = target ? target->speed_max : joint.motor_speed;
      if (engine_.create_joint(joint)) {
        if (target) {
          scene_.motor_targets.emplace(scene_.joints.size(), target->position);
        }
        scene_.joints.push_back(joint);
      }
    }
  }

  world::Scene take_scene() { return std::move(scene_); }

 private:
  [[nodiscard]] bool is_scene_joint(const physics::JointDefinition& joint) const {
    return scene_pairs_.contains({joint.body_a, joint.body_b});
  }

  /// Collects the bodies that rules return, and those that the scene's joints connect to them.
  void collect_returned_bodies(const world::MatchReference& match) {
    const world::EngineView source = world_.get_engine();
    first_body_id_ = match.state.scoreboard.status.first_body_id;
    for (const physics::JointDefinition& joint : original_.joints) {
      scene_pairs_.emplace(BodyId{first_body_id_.value + joint.body_a.value - 1},
                           BodyId{first_body_id_.value + joint.body_b.value - 1});
    }
    std::multimap<BodyId, BodyId> neighbor_ids;
    for (const JointId id : source.get_joint_ids()) {
      if (const physics::JointDefinition joint = source.find_joint(id).value();
          is_scene_joint(joint)) {
        neighbor_ids.insert({{joint.body_a, joint.body_b}, {joint.body_b, joint.body_a}});
      }
    }
    const match::BodySelector tags = find_returned_tags(match.definition);
    std::vector<BodyId> pending_ids;
    for (const auto& [id, body] : match.state.bodies.get_entries()) {
      if ((body.selector & tags) != 0) {
        pending_ids.push_back(id);
      }
    }
    while (!pending_ids.empty()) {
      const BodyId id = pending_ids.back();
      pending_ids.pop_back();
      const uint32_t index = id.value - first_body_id_.value;
      if (index < original_.bodies.size() &&
          original_.bodies[index].type != physics::BodyType::kStatic &&
          returned_ids_.insert(id).second) {
        for (auto [entry, end] = neighbor_ids.equal_range(id); entry != end; ++entry) {
          pending_ids.push_back(entry->second);
        }
      }
    }
  }

  void add_body(BodyId id, physics::BodyDefinition body) {
    const auto match = world_.find_match();
    const match::BodySelector tags = match ? match->state.bodies.get_value(id).selector : 0;
    if (returned_ids_.contains(id)) {
      body = original_.bodies[id.value - first_body_id_.value];
    }
    if (!physics::validate_spin(body)) {
      body.angular_velocity = 0;
    }
    const Result<BodyId> new_id = engine_.create_body(body, scene_.starts_asleep);
    if (!new_id) {
      return;
    }
    new_ids_[id] = *new_id;
    const auto index = static_cast<uint32_t>(scene_.bodies.size());
    scene_.bodies.push_back(body);
    if (const std::string_view name = world_.get_body_name(id); !name.empty()) {
      scene_.body_names.emplace(index, name);
    }
    if (tags != 0) {
      scene_.match->tagged_bodies.push_back({index, tags});
    }
  }

  const world::World& world_;
  const world::Scene& original_;
  world::Scene scene_;
  physics::Engine engine_;
  std::map<BodyId, BodyId> new_ids_;
  /// The following are set only for a match.
  BodyId first_body_id_;
  std::set<std::pair<BodyId, BodyId>> scene_pairs_;
  std::set<BodyId> returned_ids_;
};

}  // namespace

Result<world::Scene> capture_scene(const world::World& world) {
  const Result<world::Scene> original = world.find_scene_bytes().and_then(world::decode_scene);
  TICKARENA_RETURN_IF_ERROR(original);
  SceneCapture capture(world, *original);
  capture.add_bodies();
  capture.add_joints();
  world::Scene scene = capture.take_scene();
  const world::Controls& controls = world.get_controls();
  scene.permissions = controls.permissions;
  scene.is_drive_only = controls.is_drive_only;
  if (controls.is_spawn_locked) {
    scene.permissions.body_quota = scene.permissions.joint_quota = 0;
  }
  if (scene.match) {
    remove_ineffective_rules(scene);
  }
  return scene;
}

}  // namespace tickarena::scene
