// Counts violations of invariants in random scenes without restitution.
// Usage: invariant_sweep ENGINE_VERSION SCENE_COUNT [CROWDED_SCENE_COUNT]
#include <algorithm>
#include <cmath>
#include <complex>
#include <cstdio>
#include <ctime>
#include <string>

#include "base/random.hpp"
#include "simulation/formats/fixed_math.hpp"
#include "simulation/physics/engine.hpp"

namespace {

using namespace tickarena;
using namespace tickarena::physics;

enum class Cause { kRover, kProjectile, kForce };

struct Family {
  const char* name;
  Cause cause;
  int body_count_min, body_count_max;
  double size_min, size_max;
  /// In m/s, or in N for Cause::kForce.
  double intensity_min, intensity_max;
  /// The bodies are balls on the x axis, so their order must not change.
  bool is_row = false;
  bool has_gravity = false;
};

constexpr Family kFamilies[] = {
    {"rover_4", Cause::kRover, 10, 100, 0.3, 0.8, 2, 4},
    {"rover_10", Cause::kRover, 10, 100, 0.3, 0.8, 10, 10},
    {"rover_10_small", Cause::kRover, 10, 100, 0.1, 0.3, 10, 10},
    {"throw_30", Cause::kProjectile, 5, 30, 0.1, 0.6, 3, 58},
    {"throw_200", Cause::kProjectile, 60, 200, 0.1, 0.6, 3, 58},
    {"throw_row", Cause::kProjectile, 5, 100, 0.1, 0.6, 3, 58, true},
    {"throw_gravity", Cause::kProjectile, 5, 30, 0.1, 0.6, 3, 58, false, true},
    {"force", Cause::kForce, 5, 30, 0.1, 0.6, 300, 30'000},
};

struct Outcome {
  /// After some step, a center was inside another body, or a row had changed its order.
  bool has_entry = false;
  /// The greatest rise above an earlier minimum, as a fraction of the initial energy.
  double energy_gain = 0;
  double step_seconds = 0;
  /// The rover did not back out by 1 m within 1.5 s afterwards.
  bool is_stuck = false;
  std::vector<BodyDefinition> final_bodies;
};

std::complex<double> to_complex(Vector2 vector) {
  return {to_double(vector.x), to_double(vector.y)};
}

bool contains_center(const BodyDefinition& body, const BodyDefinition& other) {
  const std::complex<double> extents = to_complex(body.shape.half_extents);
  const std::complex<double> offset = to_complex(other.position) - to_complex(body.position);
  if (std::norm(offset) > std::norm(extents) || body.shape.type == ShapeType::kCircle) {
    return std::norm(offset) < extents.real() * extents.real();
  }
  const std::complex<double> local = offset * std::polar(1.0, -to_radians(body.angle));
  return std::abs(local.real()) < extents.real() && std::abs(local.imag()) < extents.imag();
}

double compute_energy(const Engine& engine, BodyIndex index, const BodyDefinition& body) {
  const double gyration_square = std::norm(to_complex(body.shape.half_extents)) /
                                 (body.shape.type == ShapeType::kCircle ? 4 : 3);
  const double angular_velocity = to_double(engine.get_body_state(index).angular_velocity);
  return std::ldexp(engine.get_mass(index), -kMassFractionBits) *
         ((std::norm(to_complex(body.velocity)) + gyration_square * std::pow(angular_velocity, 2)) /
              2 -
          to_double(engine.get_settings().gravity.y) * to_double(body.position.y));
}

/// Body 0 moves along the x axis into a grid of bodies that lies in front of a wall.
Outcome run_scene(const Family& family, EngineVersion version, uint64_t seed,
                  bool has_distant_crowd = false) {
  Random random(seed);
  const auto draw_uniform = [&](double low, double high) {
    return low + (high - low) * random.draw_fraction();
  };
  const auto draw_magnitude = [&](double low, double high) {
    return low * std::pow(high / low, random.draw_fraction());
  };
  Engine engine(family.has_gravity
                    ? Settings{.gravity = to_fixed(0, -10)}
                    : Settings{.linear_damping = to_fixed(2), .angular_damping = to_fixed(2)},
                version);
  const int body_count =
      static_cast<int>(draw_uniform(family.body_count_min, family.body_count_max + 1));
  const int row_count = family.is_row ? 1 : static_cast<int>(std::sqrt(body_count));
  const double size_max = draw_magnitude(1.01 * family.size_min, family.size_max);
  const double pitch = size_max + draw_magnitude(0.001, 0.1);
  const double intensity = draw_uniform(family.intensity_min, family.intensity_max);
  const bool is_projectile = family.cause == Cause::kProjectile;
  const double speed = family.cause == Cause::kForce ? 0 : intensity;
  engine
      .create_body(
          {.shape = is_projectile ? make_circle(to_fixed(draw_uniform(0.051, 0.3)))
                                  : make_box(to_fixed(0.45), to_fixed(0.3)),
           .position = to_fixed(draw_uniform(-2, -1),
                                family.is_row ? pitch / 2 : std::max(0.31, pitch * row_count / 2)),
           .velocity = to_fixed(speed, 0),
           .density = to_fixed(is_projectile ? draw_magnitude(5, 500) : 20)})
      .value();
  for (int index = 0; index < body_count; ++index) {
    const Fixed half_size = to_fixed(draw_uniform(1.01 * family.size_min, size_max) / 2);
    const bool is_ball = family.is_row || random.draw_fraction() < 0.5;
    engine
        .create_body(
            {.shape = is_ball ? make_circle(half_size) : make_box(half_size, half_size),
             .position = to_fixed(pitch * (index / row_count), pitch * (index % row_count + 0.5))})
        .value();
  }
  engine
      .create_body(
          {.type = BodyType::kStatic,
           .shape = make_box(to_fixed(0.5), to_fixed(100)),
           .position = to_fixed(pitch * (body_count / row_count + 1) + draw_uniform(0.5, 1.5), 0)})
      .value();
  if (family.has_gravity) {
    engine
        .create_body({.type = BodyType::kStatic,
                      .shape = make_box(to_fixed(100), to_fixed(0.5)),
                      .position = to_fixed(0, -0.5)})
        .value();
  }
  for (int index = 0; has_distant_crowd && index < 1600; ++index) {
    engine
        .create_body({.shape = make_circle(to_fixed(0.2)),
                      .position = to_fixed(-300 + 0.4 * (index % 40), 300 + 0.4 * (index / 40)),
                      .velocity = to_fixed(draw_uniform(-3, 3), draw_uniform(-3, 3))})
        .value();
  }
  Outcome outcome;
  double initial_energy = 0;
  double energy_min = INFINITY;
  std::vector<BodyDefinition> bodies(body_count + 1);
  for (int step = 0; step < 90; ++step) {
    double energy = 0;
    for (BodyIndex index = 0; index < bodies.size(); ++index) {
      const BodyDefinition& body = bodies[index] = engine.get_body_definition(index);
      energy += compute_energy(engine, index, body);
      for (const BodyDefinition& other : std::span(bodies).first(index)) {
        outcome.has_entry |= contains_center(body, other) || contains_center(other, body) ||
                             (family.is_row && other.position.x > body.position.x &&
                              std::abs(other.position.y - body.position.y) < to_fixed(0.001));
      }
    }
    initial_energy = step == 0 ? energy : initial_energy;
    energy_min = std::min(energy_min, energy);
    if (is_projectile) {
      outcome.energy_gain = std::max(outcome.energy_gain, (energy - energy_min) / initial_energy);
    } else {
      // The traction of Engine::apply_drive(): 25 m/s^2 per axis for 10.8 kg.
      const auto compute_traction = [](double error) {
        return to_force(std::clamp(648 * error, -270.0, 270.0));
      };
      engine.apply_force(0,
                         {family.cause == Cause::kForce
                              ? to_force(intensity)
                              : compute_traction(speed - to_double(bodies[0].velocity.x)),
                          compute_traction(-to_double(bodies[0].velocity.y))},
                         0);
    }
    const std::clock_t start_time = std::clock();
    engine.step();
    outcome.step_seconds += static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC / 90;
  }
  outcome.final_bodies = bodies;
  const Fixed start_x = engine.get_pose(0).position.x;
  outcome.is_stuck = !is_projectile && !has_distant_crowd;
  for (int step = 0; outcome.is_stuck && step < 90; ++step) {
    engine.apply_force(0, {to_force(-270), 0}, 0);
    engine.step();
    outcome.is_stuck = start_x - engine.get_pose(0).position.x < kFixedOne;
  }
  return outcome;
}

}  // namespace

int main(int argument_count, char** arguments) {
  const int scene_count = std::stoi(arguments[2]);
  for (const Family& family : kFamilies) {
    int entry_count = 0;
    int gain_count = 0;
    int stuck_count = 0;
    int nonlocal_count = 0;
    double gain_max = 0;
    double step_seconds = 0;
    for (int seed = 1; seed <= scene_count; ++seed) {
      const Outcome outcome = run_scene(family, std::stoi(arguments[1]), seed);
      entry_count += outcome.has_entry ? 1 : 0;
      stuck_count += outcome.is_stuck ? 1 : 0;
      if (argument_count > 3 && seed <= std::stoi(arguments[3])) {
        const Outcome crowded = run_scene(family, std::stoi(arguments[1]), seed, true);
        nonlocal_count += crowded.final_bodies != outcome.final_bodies ? 1 : 0;
      }
      gain_count += outcome.energy_gain > 0.02 ? 1 : 0;
      gain_max = std::max(gain_max, outcome.energy_gain);
      step_seconds += outcome.step_seconds / scene_count;
    }
    std::printf(
        "%-15s entry_count=%-4d gain_count=%-4d gain_max=%.3f stuck_count=%-4d nonlocal_count=%-3d "
        "step_us=%.0f\n",
        family.name, entry_count, gain_count, gain_max, stuck_count, nonlocal_count,
        1e6 * step_seconds);
  }
}
