#pragma once

#include <algorithm>
#include <cstdint>
#include <cstdlib>

#include "simulation/frozen/physics/state.hpp"

namespace tickarena::frozen::physics {

/// Returns `twist` + `factor` * `change`, limited to `speed_max` per axis and to `spin_max`.
inline Twist add_scaled(const Twist& twist, const Twist& change, int64_t factor, Fixed speed_max,
                        Fixed spin_max) {
  return {{clamp_magnitude(twist.linear.x + change.linear.x * factor / kFixedOne, speed_max),
           clamp_magnitude(twist.linear.y + change.linear.y * factor / kFixedOne, speed_max)},
          clamp_magnitude(twist.spin + change.spin * factor / kFixedOne, spin_max)};
}

/// Returns `before` plus `factor` times its change to `after`.
inline Twist scale_velocity_change(const Twist& before, const Twist& after, Fixed factor) {
  return add_scaled(before, {after.linear - before.linear, after.spin - before.spin}, factor,
                    kSolverSpeedMax, kSolverSpeedMax);
}

/// Velocity changes that are scaled by s add the energy s * linear_term + s^2 * quadratic_term / 2.
/// All fields are a mass times two Fixed velocities.
struct EnergyBalance {
  /// Bound on the rounding error of a solved velocity, as a Fixed.
  static constexpr int64_t kVelocityErrorMax = 64;
  /// The inverse of the relative error that the balance of a converged solve may have.
  static constexpr int64_t kToleranceInverse = 1024;

  void add_body(Int128 mass, const Twist& before, const Twist& after) {
    const Twist change{after.linear - before.linear, after.spin - before.spin};
    linear_term += mass * (dot(change.linear, before.linear) + int64_t{change.spin} * before.spin);
    quadratic_term +=
        mass * (dot(change.linear, change.linear) + int64_t{change.spin} * change.spin);
    tolerance += mass * kVelocityErrorMax *
                 (kVelocityErrorMax + std::abs(before.linear.x) + std::abs(before.linear.y) +
                  std::abs(before.spin));
  }

  [[nodiscard]] bool has_gain() const {
    return quadratic_term != 0 &&
           linear_term + quadratic_term / 2 > tolerance + quadratic_term / kToleranceInverse;
  }

  /// Returns the factor at which the bodies as a whole rebound with `restitution`. Needs
  /// has_gain().
  [[nodiscard]] Fixed compute_factor(Fixed restitution) const {
    return static_cast<Fixed>(std::clamp<Int128>(
        -linear_term * (kFixedOne + restitution) / quadratic_term, 0, kFixedOne));
  }

  Int128 linear_term = 0;
  Int128 quadratic_term = 0;
  Int128 tolerance = 0;
};

}  // namespace tickarena::frozen::physics
