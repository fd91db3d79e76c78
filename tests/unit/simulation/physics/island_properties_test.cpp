#include "distant_crowds.hpp"
#include "property_sweep.hpp"

namespace tickarena::physics {
namespace {

/// Throws bodies at each other and at a floor, and links some of them. Returns their indices.
std::vector<BodyIndex> add_random_experiment(Trial& trial, TestWorld& world) {
  world.add_floor();
  std::vector<BodyIndex> bodies;
  const double restitution = trial.draw_restitution();
  for (int count = 1 + trial.draw_index("extra_body_count", 6); count > 0; --count) {
    const int shape_kind = trial.draw_index("kind", 4);
    bodies.push_back(
        world.add_body({.shape = make_test_shape(shape_kind, trial.draw_uniform("size", 0.1, 0.25)),
                        .position = to_fixed(trial.draw_uniform("x", -0.3, 0.3), 0.6 * count),
                        .velocity = to_fixed(trial.draw_uniform("velocity_x", -1, 1), -count),
                        .angular_velocity = to_fixed(trial.draw_uniform("rate", -5, 5)),
                        .density = to_fixed(trial.draw_magnitude("density", 1, 20)),
                        .restitution = to_fixed(restitution)}));
    if (bodies.size() > 1 && trial.draw_index("link", 4) == 0) {
      world.add_joint(bodies[bodies.size() - 2], bodies.back(), {});
    }
  }
  return bodies;
}

/// Returns the greatest distance by which a distant pile displaces a body of an experiment in 2 s.
double measure_pile_influence(Trial& trial) {
  const Settings settings = trial.draw_index("has_gravity", 2) == 1 ? kSideView : kEmptySpace;
  TestWorld alone(settings);
  TestWorld crowded(settings);
  Trial copy = trial;
  add_random_experiment(copy, alone);
  const std::vector<BodyIndex> bodies = add_random_experiment(trial, crowded);
  add_distant_pile(crowded);
  alone.run_for(2);
  crowded.run_for(2);
  double distance = 0;
  for (const BodyIndex index : bodies) {
    const Sample expected = alone.get_sample(index);
    const Sample actual = crowded.get_sample(index);
    distance = std::max(distance, std::hypot(actual.x - expected.x, actual.y - expected.y));
  }
  return distance;
}

TEST(IslandProperty, DistantPileDoesNotChangeAnExperiment) {
  // In 2% of the trials, a step has more impacts than its budgets allow; see the next test.
  int trial_count = 0;
  int changed_count = 0;
  run_trials(60, [&](Trial& trial) {
    ++trial_count;
    changed_count += measure_pile_influence(trial) != 0 ? 1 : 0;
  });
  EXPECT_LE(changed_count, trial_count / 25);
  Trial trial(69);
  trial.expect_below("influence", measure_pile_influence(trial), 0.005);
}

TEST(KnownError, DistantPileChangesAStepWithDozensOfImpacts) {
  Trial trial(16);
  expect_known_error(measure_pile_influence(trial), 0.005);
}

}  // namespace
}  // namespace tickarena::physics
