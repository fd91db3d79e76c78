#include "simulation/physics/energy_limiter.hpp"

#include <utility>

#include "simulation/physics/energy_balance.hpp"
#include "simulation/physics/integrator.hpp"
#include "simulation/physics/workspace.hpp"

namespace tickarena::physics {
namespace {

bool is_moving_kinematic_body(const State& state, BodyIndex index) {
  const auto& motion = state.bodies[index].motion;
  return state.properties[index].type == BodyType::kKinematic &&
         (motion.velocity != Vector2{} || motion.spin != 0);
}

bool can_do_work(const State& state, const Joint& joint) {
  const JointDefinition& definition = joint.definition;
  return definition.type == JointType::kSpring ||
         (definition.motor_force_max != 0 && definition.motor_speed != 0) ||
         is_moving_kinematic_body(state, joint.body_indices[0]) ||
         is_moving_kinematic_body(state, joint.body_indices[1]);
}

}  // namespace

bool is_island_passive(const State& state, const Workspace& workspace, const Island& island) {
  bool is_powered = false;
  if (island.touches_kinematic_body) {
    for (const uint32_t index : workspace.island_table.get_contacts(island)) {
      const ContactGraph::Contact contact = workspace.graph.get_contacts()[index];
      is_powered |= is_moving_kinematic_body(state, contact.index_a) ||
                    is_moving_kinematic_body(state, contact.index_b);
    }
  }
  for (const uint32_t index : workspace.island_table.get_joints(island)) {
    is_powered |= can_do_work(state, state.joints[index]);
  }
  return !is_powered;
}

void limit_energies(const State& state, Workspace& workspace) {
  const auto get_free_velocity = [&](BodyIndex index) {
    const auto& [start, change] = workspace.impact_bodies[index];
    return Twist{start.linear + change.linear, start.spin + change.spin};
  };
  const IslandTable& table = workspace.island_table;
  bool has_limited_island = false;
  for (const uint16_t root : table.get_roots()) {
    const Island& island = table.get_island(root);
    if (!island.method.has_energy_limit) {
      continue;
    }
    EnergyBalance balance;
    for (const BodyIndex index : table.get_bodies(island)) {
      balance.add_body(state.properties[index].mass, get_free_velocity(index),
                       workspace.solver_bodies[index].velocity);
    }
    if (!balance.has_gain()) {
      continue;
    }
    // The warm start must stay that of the kernels' impulses.
    if (!std::exchange(has_limited_island, true)) {
      toggle_warm_start_tracking(state, workspace);
    }
    const Fixed factor = balance.compute_factor(kFixedOne);
    for (const BodyIndex index : table.get_bodies(island)) {
      Twist& velocity = workspace.solver_bodies[index].velocity;
      velocity = scale_velocity_change(get_free_velocity(index), velocity, factor);
    }
  }
  if (has_limited_island) {
    toggle_warm_start_tracking(state, workspace);
  }
}

}  // namespace tickarena::physics
