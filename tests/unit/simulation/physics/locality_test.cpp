#include <functional>

#include "distant_crowds.hpp"
#include "random_cell.hpp"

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

TEST(Locality, DistantPileDoesNotChangeAnExperiment) {
  // Seeds 16 and 69 have steps with dozens of successive impacts.
  run_trials(60, {69}, [](Trial& trial) {
    trial.expect_close("influence", measure_pile_influence(trial), 0);
  });
}

constexpr int kCellPitch = 40;

/// Adds bodies at y >= 100 m.
using CrowdBuilder = std::function<void(TestWorld&)>;

struct Comparison {
  uint64_t seed = 0;
  int cell_count = 0;
  int body_count_max = 0;
  int step_count = 0;
  bool is_crowd_first = false;
};

/// Steps all cells in one arena with a crowd, and expects the bits that each has in an arena of its
/// own.
void compare_cells(const Comparison& comparison, const Settings& settings,
                   const CrowdBuilder& add_crowd) {
  const auto create_cell = [&](TestWorld& world, int index) {
    const int row = index / 20;
    return RandomCell(world, comparison.seed + index,
                      to_fixed(kCellPitch * (index % 20 - 10), -kCellPitch * row),
                      comparison.body_count_max);
  };
  TestWorld shared_world(settings);
  if (comparison.is_crowd_first) {
    add_crowd(shared_world);
  }
  std::vector<TestWorld> separate_worlds(comparison.cell_count, TestWorld(settings));
  std::vector<std::array<RandomCell, 2>> cells;
  cells.reserve(comparison.cell_count);
  for (int index = 0; index < comparison.cell_count; ++index) {
    cells.push_back({create_cell(shared_world, index), create_cell(separate_worlds[index], index)});
  }
  if (!comparison.is_crowd_first) {
    add_crowd(shared_world);
  }
  for (int step = 0; step < comparison.step_count; ++step) {
    for (auto& [shared_cell, separate_cell] : cells) {
      shared_cell.issue_commands();
      separate_cell.issue_commands();
    }
    shared_world.engine.step();
    for (int index = 0; index < comparison.cell_count; ++index) {
      separate_worlds[index].engine.step();
      ASSERT_TRUE(cells[index][0].get_states() == cells[index][1].get_states()) << fmt::format(
          "cell_seed={} cell_index={} differs at step={}", comparison.seed, index, step);
    }
  }
}

class LocalitySweep : public testing::TestWithParam<int> {
 protected:
  static void run_sweep(
      uint64_t trial_count, Comparison comparison,
      const CrowdBuilder& add_crowd = [](TestWorld&) {}) {
    constexpr std::array kSettings = {kSideView, kTopDown, kEmptySpace};
    run_trials(trial_count, [&](Trial& trial) {
      comparison.seed = trial.draw_index("cell_seed", INT32_MAX);
      comparison.is_crowd_first = !comparison.is_crowd_first;
      compare_cells(comparison, kSettings.at(GetParam()), add_crowd);
    });
  }
};

std::string get_settings_name(const testing::TestParamInfo<int>& parameter) {
  return std::array{"SideView", "TopDown", "EmptySpace"}.at(parameter.param);
}

INSTANTIATE_TEST_SUITE_P(, LocalitySweep, testing::Range(0, 3), get_settings_name);

// The other cells are each cell's crowd. They collide, sleep, wake, and free body and joint
// indices.
TEST_P(LocalitySweep, SmallCellsDoNotChangeEachOther) {
  run_sweep(3, {.cell_count = 12, .body_count_max = 16, .step_count = 150});
}

TEST_P(LocalitySweep, LargeCellsDoNotChangeEachOther) {
  run_sweep(1, {.cell_count = 8, .body_count_max = 400, .step_count = 60});
}

TEST_P(LocalitySweep, CrowdThatFallsAsleepChangesNoCell) {
  run_sweep(6, {.cell_count = 1, .body_count_max = 30, .step_count = 120},
            add_distant_settling_crates);
}

TEST_P(LocalitySweep, CrowdThatExhaustsEveryBudgetChangesNoCell) {
  run_sweep(1, {.cell_count = 30, .body_count_max = 100, .step_count = 12}, add_distant_overload);
}

}  // namespace
}  // namespace tickarena::physics
