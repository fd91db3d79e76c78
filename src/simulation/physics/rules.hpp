#pragma once

#include "simulation/formats/engine_version.hpp"

namespace tickarena::physics {

/// Every difference between engine versions in the stepper, whose other code compares no version
/// numbers.
struct Rules {
  /// A body is slow only if it would stay at rest. Otherwise every speed below 0.05 m/s is slow.
  bool has_exact_rest;
  /// A body moves at its mean velocity of a substep under any steady force. Otherwise it does so
  /// only in free fall.
  bool has_mean_velocity;
  /// A contact has the geometry of its time of impact, and corners that a flush surface covers have
  /// no contact. Otherwise it has the geometry of the start of the step.
  bool has_swept_contacts;
  /// Restitution uses ImpactSolver. Otherwise it uses bounce_contacts().
  bool has_impact_solver;
  /// Damping and friction below the resolution of a velocity act on average.
  bool has_dither;
  /// A spring's stiffness does not vary with its levers, and it gets extra damping only if the
  /// joints of its bodies could otherwise be unstable.
  bool has_exact_springs;
  /// A substep corrects 5/64 of an overlap. Otherwise it corrects 4/64.
  bool has_stiff_contacts;
  /// Forces, motors and travel below the resolution of their formats act on average.
  bool has_force_dither;
  /// A ray hits a body that it only grazes, so that it cannot pass between two that touch. A static
  /// body does not stop a body whose collision with it is disabled.
  bool has_watertight_rays;
  /// A running motor keeps its bodies awake.
  bool has_awake_motors;
  /// Every hash reads the pose of every body. Otherwise a resting one waits for the scrub.
  bool has_complete_hash;
  /// Small islands use MechanismSolver, and coupled impacts DirectSolver. accuracy.hpp selects more
  /// worlds.
  bool has_mechanism_solver;
  /// Impacts are solved in the order of their times, with the limits and motors that hold their
  /// bodies, and ContactRefresher follows each round.
  bool has_ordered_impacts;
  /// Only the speed of its rim limits a body's spin. Otherwise kAngularSpeedMax does too.
  bool has_fast_spin;
  /// A body without a contact or joint has a stricter bound for rest.
  bool has_strict_free_rest;
  /// A joint's rows are orthogonalized before their errors are rounded.
  bool has_precise_joint_errors;
  /// StiffnessSelector gives coupled contacts more stiffness and iterations. Otherwise each pass
  /// has one iteration.
  bool has_contact_iterations;
  /// MotionClamp keeps the center of each dynamic body out of the others.
  bool has_motion_clamp;
  /// IslandTable selects the islands that MechanismSelector examines. On a damped floor, the others
  /// use only the kernels.
  bool has_island_table;
  /// The budgets for factorization and contact iterations apply per island instead of per arena.
  bool has_island_budgets;
  /// On a damped floor, IslandProjector corrects the islands in which the kernels leave an error,
  /// and ImpactSolver solves an impact on a group at rest.
  bool has_island_projection;
  /// Distance joints between the same two anchors all hold their mean length.
  bool has_mean_joint_length;
  /// is_kernel_sufficient() applies its bounds on load and turn rate to free hinges too.
  bool has_kernel_hinges;
};

constexpr Rules get_rules(EngineVersion version) {
  return {.has_exact_rest = version >= 2,
          .has_mean_velocity = version >= 2,
          .has_swept_contacts = version >= 2,
          .has_impact_solver = version >= 2,
          .has_dither = version >= 2,
          .has_exact_springs = version >= 2,
          .has_stiff_contacts = version >= 2,
          .has_force_dither = version >= 3,
          .has_watertight_rays = version >= 3,
          .has_awake_motors = version >= 3,
          .has_complete_hash = version >= 3,
          .has_mechanism_solver = version >= 3,
          .has_ordered_impacts = version >= 3,
          .has_fast_spin = version >= 3,
          .has_strict_free_rest = version >= 3,
          .has_precise_joint_errors = version >= 3,
          .has_contact_iterations = version >= 3,
          .has_motion_clamp = version >= 4,
          .has_island_table = version >= 4,
          .has_island_budgets = false,
          .has_island_projection = version >= 4,
          .has_mean_joint_length = version >= 4,
          .has_kernel_hinges = version >= 4};
}

}  // namespace tickarena::physics
