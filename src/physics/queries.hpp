#pragma once

#include "physics/state.hpp"

namespace tickarena::physics {

/// Moves the body, whose center was at `start` before this step, back in front of the first static
/// body that its center has entered since. Contacts stop nearly all bodies; this catches those that
/// were struck or crushed during the step.
void stop_at_static_bodies(State& state, BodyIndex index, Vector2 start);

}  // namespace tickarena::physics
