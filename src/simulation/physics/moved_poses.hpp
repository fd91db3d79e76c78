#pragma once

#include "simulation/physics/engine.hpp"
#include "simulation/physics/state.hpp"

namespace tickarena::physics {

template <typename Visitor>
void Engine::visit_moved_poses(Visitor visit) const {
  const State& state = *state_;
  const Body* const bodies = state.bodies.data();
  const BodyProperties* const properties = state.properties.data();
  for (const BodyIndex index : get_moved_bodies()) {
    visit(properties[index].id, Pose{bodies[index].transform.position, bodies[index].motion.angle},
          state.awake_bodies.contains(index));
  }
}

}  // namespace tickarena::physics
