#include "roles/gateway/api/object_details.hpp"

#include <cmath>
#include <nlohmann/json.hpp>

namespace tickarena::api {
namespace {

nlohmann::json format_joint_details(const world::EngineView& engine, JointId joint_id) {
  const physics::JointDefinition joint = *engine.find_joint(joint_id);
  const double position = physics::to_double(*engine.find_joint_position(joint_id));
  const physics::Angle relative_angle = engine.get_pose(*engine.find_body(joint.body_b)).angle -
                                        engine.get_pose(*engine.find_body(joint.body_a)).angle;
  const bool is_angular =
      joint.type == physics::JointType::kRevolute || joint.type == physics::JointType::kWeld;
  return {{"id", joint_id.value},
          {"body_a", joint.body_a.value},
          {"body_b", joint.body_b.value},
          {"position", position},
          {"zero_angle",
           is_angular ? physics::to_radians(relative_angle - physics::to_angle(position)) : 0}};
}

}  // namespace

Bytes format_object_details(const world::World& world) {
  const world::EngineView engine = world.get_engine();
  nlohmann::json bodies = nlohmann::json::array();
  for (physics::BodyIndex index = 0; index < engine.get_body_index_limit(); ++index) {
    if (const BodyId body_id = engine.get_body_id(index); body_id.value != 0) {
      const double mass =
          std::ldexp(static_cast<double>(engine.get_mass(index)), -physics::kMassFractionBits);
      bodies.push_back(
          {{"id", body_id.value}, {"name", world.get_body_name(body_id)}, {"mass", mass}});
    }
  }
  nlohmann::json joints = nlohmann::json::array();
  for (const JointId joint_id : engine.get_joint_ids()) {
    joints.push_back(format_joint_details(engine, joint_id));
  }
  // A name from an uploaded checkpoint may be invalid UTF-8.
  return nlohmann::json{{"tick", world.get_tick().value}, {"bodies", bodies}, {"joints", joints}}
      .dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

}  // namespace tickarena::api
