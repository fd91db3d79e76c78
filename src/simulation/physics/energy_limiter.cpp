#include "simulation/physics/energy_limiter.hpp"

#include <algorithm>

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

EnergyLimiter::EnergyLimiter() {
  members_.reserve(kBodyCountMax);
}

void EnergyLimiter::select_islands(const State& state, Workspace& workspace) {
  members_.clear();
  const MechanismSelector& selector = workspace.mechanism_selector;
  if (!selector.has_refined_contacts()) {
    return;
  }
  BodyPartition& partition = workspace.partition;
  BodySet contact_roots;
  BodySet powered_roots;
  const auto add_constraint = [&](BodyIndex index_a, BodyIndex index_b, BodySet& roots) {
    if (const BodyIndex index = selector.is_in_refined_island(index_a) ? index_a : index_b;
        selector.is_in_refined_island(index)) {
      roots.insert(partition.find_root(index));
    }
  };
  for (const uint32_t contact_index : workspace.island_table.get_precise_contacts()) {
    const ContactGraph::Contact contact = workspace.graph.get_contacts()[contact_index];
    add_constraint(contact.index_a, contact.index_b, contact_roots);
    if (is_moving_kinematic_body(state, contact.index_a) ||
        is_moving_kinematic_body(state, contact.index_b)) {
      add_constraint(contact.index_a, contact.index_b, powered_roots);
    }
  }
  state.awake_joints.for_each([&](uint32_t joint_index) {
    if (const Joint& joint = state.joints[joint_index]; can_do_work(state, joint)) {
      add_constraint(joint.body_indices[0], joint.body_indices[1], powered_roots);
    }
  });
  for (const BodyIndex index : std::span(state.moved_bodies).first(state.moved_body_count)) {
    if (!selector.is_in_refined_island(index)) {
      continue;
    }
    if (const uint32_t root = partition.find_root(index);
        contact_roots.contains(root) && !powered_roots.contains(root)) {
      members_.push_back({static_cast<uint16_t>(index), static_cast<uint16_t>(root)});
    }
  }
}

void EnergyLimiter::limit_energies(const State& state, Workspace& workspace) {
  const auto get_free_velocity = [&](BodyIndex index) {
    const auto& [start, change] = workspace.impact_bodies[index];
    return Twist{start.linear + change.linear, start.spin + change.spin};
  };
  for (const auto [index, root] : members_) {
    balances_[root] = {};
  }
  for (const auto [index, root] : members_) {
    balances_[root].add_body(state.properties[index].mass, get_free_velocity(index),
                             workspace.solver_bodies[index].velocity);
  }
  const auto has_gain = [&](const Member& member) { return balances_[member.root].has_gain(); };
  if (std::ranges::none_of(members_, has_gain)) {
    return;
  }
  // The warm start must stay that of the kernels' impulses.
  toggle_warm_start_tracking(state, workspace);
  for (const Member& member : members_) {
    if (has_gain(member)) {
      Twist& velocity = workspace.solver_bodies[member.index].velocity;
      velocity = scale_velocity_change(get_free_velocity(member.index), velocity,
                                       balances_[member.root].compute_factor(kFixedOne));
    }
  }
  toggle_warm_start_tracking(state, workspace);
}

}  // namespace tickarena::physics
