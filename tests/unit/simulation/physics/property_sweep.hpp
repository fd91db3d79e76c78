#pragma once

#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include <cstdlib>
#include <numbers>
#include <string>

#include "base/random.hpp"
#include "simulation/formats/fixed_math.hpp"
#include "test_world.hpp"

namespace tickarena::physics {

/// The random parameters of one experiment. A failed expectation lists them.
class Trial {
 public:
  explicit Trial(uint64_t seed) : random_(seed), description_(fmt::format("seed={}", seed)) {}

  double draw_uniform(std::string_view name, double minimum, double maximum) {
    return record_value(name, minimum + (maximum - minimum) * random_.draw_fraction());
  }

  /// Every order of magnitude is equally likely.
  double draw_magnitude(std::string_view name, double minimum, double maximum) {
    return record_value(name, minimum * std::pow(maximum / minimum, random_.draw_fraction()));
  }

  int draw_index(std::string_view name, int count) {
    return static_cast<int>(record_value(name, static_cast<double>(random_.draw_below(count))));
  }

  /// Both ends of the range are frequent.
  double draw_restitution() {
    return record_value("restitution", std::clamp(1.4 * random_.draw_fraction() - 0.2, 0.0, 1.0));
  }

  Fixed draw_density() { return to_fixed(draw_magnitude("density", 0.11, 1000)); }

  /// Expects an error of at most 2%, or of `tolerance_min`.
  void expect_close(std::string_view name, double actual, double expected,
                    double tolerance_min = 0) const {
    EXPECT_NEAR(actual, expected, std::max(0.02 * std::abs(expected), tolerance_min))
        << fmt::format("{}={:.5g}, expected {:.5g}: {}", name, actual, expected, description_);
  }

  void expect_below(std::string_view name, double actual, double limit) const {
    EXPECT_LT(actual, limit) << fmt::format("{}={:.5g}, limit {:.5g}: {}", name, actual, limit,
                                            description_);
  }

 private:
  double record_value(std::string_view name, double value) {
    description_ += fmt::format(" {}={:.4g}", name, value);
    return value;
  }

  Random random_;
  std::string description_;
};

/// Calls `run_trial(trial)` for `trial_count` seeds, times TICKARENA_TRIAL_FACTOR if that is set.
/// They start at TICKARENA_FIRST_SEED, or at 1.
template <typename Function>
void run_trials(uint64_t trial_count, const Function& run_trial) {
  if (const char* factor = std::getenv("TICKARENA_TRIAL_FACTOR")) {
    trial_count *= std::stoull(factor);
  }
  const char* first_seed = std::getenv("TICKARENA_FIRST_SEED");
  for (uint64_t index = 0; index < trial_count; ++index) {
    Trial trial(index + (first_seed != nullptr ? std::stoull(first_seed) : 1));
    run_trial(trial);
  }
}

/// The same, and then once for each of `extra_seeds`.
template <typename Function>
void run_trials(uint64_t trial_count, std::initializer_list<uint64_t> extra_seeds,
                const Function& run_trial) {
  run_trials(trial_count, run_trial);
  for (const uint64_t seed : extra_seeds) {
    Trial trial(seed);
    run_trial(trial);
  }
}

/// Pins a figure of the approximations in docs/physics.md.
inline void expect_approximation(double error, double error_max) {
  testing::Test::RecordProperty("error", fmt::format("{:.3g}", error));
  EXPECT_LT(error, error_max);
}

/// Also expects that the error fails the `tolerance` of a correct result, as a known issue.
inline void expect_known_error(double error, double error_max, double tolerance) {
  expect_approximation(error, error_max);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(error, tolerance), "tolerance");
}

inline Angle convert_to_angle(double radians) {
  return static_cast<Angle>(round_to_integer(std::ldexp(radians / kRadiansPerTurn, 32)));
}

inline double get_mass(const TestWorld& world, BodyIndex index) {
  return std::ldexp(static_cast<double>(world.engine.get_mass(index)), -kMassFractionBits);
}

/// Returns the kinetic energy per unit mass.
inline double compute_kinetic_energy(const Sample& sample, double gyration_square) {
  return (std::pow(sample.velocity_x, 2) + std::pow(sample.velocity_y, 2) +
          gyration_square * std::pow(sample.angular_velocity, 2)) /
         2;
}

/// Runs to the first step that ends at least a substep after `seconds`. A later sample could follow
/// the next landing of a body that rebounds at that time by 2 mm.
inline void run_until_after(TestWorld& world, double seconds) {
  world.run_for(std::ceil(60 * seconds + 0.25) / 60);
}

/// Returns a box, a polygon box, a hexagon or a ball, for a `kind` of 0 to 3. Its lowest side or
/// point is `half_height` below its center.
inline Shape make_test_shape(int kind, double half_height, double aspect_ratio = 1) {
  const double half_width = half_height * aspect_ratio;
  if (kind == 2) {
    return {.type = ShapeType::kPolygon,
            .vertex_count = 6,
            .vertices = {to_fixed(half_width, -half_height), to_fixed(1.5 * half_width, 0),
                         to_fixed(half_width, half_height), to_fixed(-half_width, half_height),
                         to_fixed(-1.5 * half_width, 0), to_fixed(-half_width, -half_height)}};
  }
  if (kind == 3) {
    return make_ball(half_height);
  }
  return kind == 0 ? make_crate(half_width, half_height)
                   : make_polygon_crate(half_width, half_height);
}

inline constexpr int kBallKind = 3;

/// Coordinates along a surface through the origin that rises by `angle`, and above it.
struct Incline {
  [[nodiscard]] Vector2 to_world(double along, double above) const {
    return to_fixed(along * std::cos(angle) - above * std::sin(angle),
                    along * std::sin(angle) + above * std::cos(angle));
  }

  [[nodiscard]] Sample to_local(Sample sample) const {
    const auto rotate = [&](double& x, double& y) {
      y = y * std::cos(angle) -
          std::exchange(x, x * std::cos(angle) + y * std::sin(angle)) * std::sin(angle);
    };
    rotate(sample.x, sample.y);
    rotate(sample.velocity_x, sample.velocity_y);
    return sample;
  }

  double angle = 0;
};

}  // namespace tickarena::physics
