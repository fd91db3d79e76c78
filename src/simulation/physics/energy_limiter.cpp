#include "simulation/physics/energy_limiter.hpp"

#include <algorithm>

#include "simulation/physics/integrator.hpp"
#include "simulation/physics/workspace.hpp"

namespace tickarena::physics {

EnergyLimiter::EnergyLimiter() {
  members_.reserve(kBodyCountMax);
}

void EnergyLimiter::select_islands(const State& state, Workspace& workspace) {
  members_.clear();
  const MechanismSelector& selector = workspace.mechanism_selector;
  if (!selector.has_refined_contacts()) {
    return;
  }
  BodySet bodies;
  BodySet excluded_roots;
  for (const ContactGraph::Contact contact : workspace.graph.get_contacts()) {
    if (!selector.is_in_refined_island(contact)) {
      continue;
    }
    const uint32_t root = workspace.partition.find_root(
        selector.is_in_refined_island(contact.index_a) ? contact.index_a : contact.index_b);
    for (const BodyIndex index : {contact.index_a, contact.index_b}) {
      const BodyProperties& properties = state.properties[index];
      const auto& motion = state.bodies[index].motion;
      const bool is_dynamic = properties.type == BodyType::kDynamic;
      if (is_dynamic) {
        bodies.insert(index);
      }
      if (is_dynamic ? properties.joint_count != 0
                     : motion.velocity != Vector2{} || motion.spin != 0) {
        excluded_roots.insert(root);
      }
    }
  }
  bodies.for_each([&](BodyIndex index) {
    if (const uint32_t root = workspace.partition.find_root(index);
        !excluded_roots.contains(root)) {
      members_.push_back({static_cast<uint16_t>(index), static_cast<uint16_t>(root)});
    }
  });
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
