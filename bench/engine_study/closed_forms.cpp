// Prints results that have closed forms. TICKARENA_TEST_ENGINE_VERSION selects the version.
#include "property_sweep.hpp"

using namespace tickarena::physics;

namespace {

void print_result(const char* name, double actual, double expected) {
  fmt::print("{} actual={:.4f} expected={:.4f}\n", name, actual, expected);
}

double measure_bounce_height() {
  TestWorld world(kSideView);
  world.add_floor();
  const BodyIndex ball = world.add_body(
      {.shape = make_ball(0.1), .position = to_fixed(0, 2.1), .restitution = to_fixed(0.8)});
  world.run_for(0.7);
  double height = 0;
  for (int step = 0; step < 50; ++step) {
    world.engine.step();
    height = std::max(height, world.get_sample(ball).y - 0.1);
  }
  return height;
}

double measure_sliding_distance() {
  TestWorld world(kSideView);
  world.add_floor();
  const BodyIndex block = world.add_body(
      {.shape = make_crate(0.5, 0.1), .position = to_fixed(0, 0.1), .velocity = to_fixed(4, 0)});
  world.run_for(2);
  return world.get_sample(block).x;
}

/// Returns the speed of the last ball of a row, 0.5 s after another starts toward it at 4 m/s.
double measure_row_speed(const Settings& settings, int ball_count, double restitution) {
  TestWorld world(settings);
  for (int index = 0; index <= ball_count; ++index) {
    world.add_body({.shape = make_ball(0.25),
                    .position = to_fixed(index == 0 ? -0.2 : 0.5 * index, 0),
                    .velocity = to_fixed(index == 0 ? 4 : 0, 0),
                    .restitution = to_fixed(restitution)});
  }
  world.run_for(0.5);
  return world.get_sample(ball_count).velocity_x;
}

/// Returns the fraction of its energy that a horizontal pendulum of 1 m rods has after 10 s.
double measure_pendulum_energy(int rod_count) {
  TestWorld world(kSideView);
  world.add_pivot();
  for (int index = 1; index <= rod_count; ++index) {
    world.add_body({.shape = make_ball(0.1), .position = to_fixed(index, 0)});
    world.add_joint(index - 1, index, {.type = JointType::kRevolute, .anchor_b = to_fixed(-1, 0)});
  }
  world.run_for(10);
  double energy = 0;
  for (int index = 1; index <= rod_count; ++index) {
    const Sample sample = world.get_sample(index);
    energy += compute_kinetic_energy(sample, 0.005) + kGravity * (sample.y + index);
  }
  return energy / (kGravity * rod_count * (rod_count + 1) / 2);
}

}  // namespace

int main() {
  print_result("bounce_height", measure_bounce_height(), 1.28);
  print_result("sliding_distance", measure_sliding_distance(), 2);
  print_result("cradle_speed", measure_row_speed(kEmptySpace, 4, 1), 4);
  print_result("damped_row_speed", measure_row_speed(kTopDown, 8, 0), 4 / std::numbers::e / 9);
  print_result("pendulum_energy", measure_pendulum_energy(1), 1);
  print_result("double_pendulum_energy", measure_pendulum_energy(2), 1);
}
