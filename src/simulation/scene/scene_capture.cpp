#include "simulation/scene/scene_capture.hpp"

#include <algorithm>
#include <map>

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

/// Adds each object to an engine as well, which decides whether a new world would accept it.
class SceneCapture {
 public:
  SceneCapture(const world::World& world, const world::Scene& original)
      : world_(world), original_(original), scene_(original), engine_(original.settings) {
    scene_.bodies.clear();
    scene_.joints.clear();
    scene_.body_names.clear();
    if (scene_.match) {
      scene_.match->tagged_bodies.clear();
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
      joint.body_a = new_ids_[joint.body_a];
      joint.body_b = new_ids_[joint.body_b];
      if (joint.type == physics::JointType::kRevolute && joint.has_limits) {
        // A new hinge counts its angle from the pose at its creation.
        const physics::Fixed angle = source.find_joint_position(id).value();
        for (physics::Fixed* limit : {&joint.lower_limit, &joint.upper_limit}) {
          *limit = physics::clamp_magnitude(*limit - angle, physics::kJointAngleLimitMax);
        }
      }
      if (engine_.create_joint(joint)) {
        scene_.joints.push_back(joint);
      }
    }
  }

  world::Scene take_scene() { return std::move(scene_); }

 private:
  void add_body(BodyId id, physics::BodyDefinition body) {
    const auto match = world_.find_match();
    const match::BodySelector tags = match ? match->state.bodies.get_value(id).selector : 0;
    if (tags != 0 && (tags & find_returned_tags(match->definition)) != 0) {
      const uint32_t index = id.value - match->state.scoreboard.status.first_body_id.value;
      const auto is_joined = [&](const physics::JointDefinition& joint) {
        return joint.body_a.value == index + 1 || joint.body_b.value == index + 1;
      };
      if (index < original_.bodies.size() && std::ranges::none_of(original_.joints, is_joined)) {
        body = original_.bodies[index];
      }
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
