#pragma once

#include "simulation/physics/workspace.hpp"

/// The per-body stages of a step. Each works on State::moved_bodies.
namespace tickarena::physics {

/// Replaces each box that would not contain its body during this step, and marks the body unpaired.
void refit_boxes(State& state);

/// Writes the velocities to `workspace`.
void begin_integration(const State& state, Workspace& workspace);

/// Adds the bodies from position `previous_count` of State::moved_bodies on, which have woken since
/// begin_substep().
void extend_integration(const State& state, Workspace& workspace, uint32_t previous_count);

/// Applies forces and damping, and repeats the velocity change that the
/// constraints caused in the previous substep. That warm starts them without visiting them.
void begin_substep(const State& state, Workspace& workspace, bool is_first);

/// Velocity changes between two calls count as part of the free motion: begin_substep() does not
/// repeat them.
void toggle_warm_start_tracking(const State& state, Workspace& workspace);

/// Adopts the velocities and displacements that an ImpactSolver changed as part of the free motion.
void absorb_impacts(const State& state, Workspace& workspace);

/// Adds the present velocities to the displacements.
void integrate_displacements(const State& state, Workspace& workspace);

/// Moves the bodies by their displacements so far.
/// Unless `is_final`, it may skip the bodies without joints.
void update_transforms(State& state, Workspace& workspace, bool is_final);

/// Stores the velocities, clears the forces and the solver bodies, and counts slow steps.
/// The transforms must be up to date.
void finish_integration(State& state, Workspace& workspace);

/// Returns the Q1.30 fraction of a velocity that `damping` removes in one substep.
constexpr int32_t compute_damping_loss(Fixed damping) {
  return narrow((int64_t{damping} << kUnitFractionBits) /
                (int64_t{kSubstepsPerSecond} * kFixedOne + damping / 2));
}

}  // namespace tickarena::physics
