#pragma once

#include <span>

#include "simulation/physics/state.hpp"

namespace tickarena::physics {

struct MotionMargin {
  /// A bound on the travel of any point of the body.
  Fixed travel = 0;
  /// No other body started closer than this to the clearance around the body's center.
  Fixed slack = 0;
};

/// Sets MotionMargin::travel from `start_poses` for State::moved_bodies, and adds those that may
/// have left their boxes to `protruding_bodies`. Both arrays are by body index, and `start_poses`
/// needs one element of padding.
void measure_motions(const State& state, std::span<const Pose> start_poses,
                     std::span<MotionMargin> margins, BodySet& protruding_bodies);

}  // namespace tickarena::physics
