#include "simulation/physics/direct_solver.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"
#include "simulation/physics/wide_math.hpp"

namespace tickarena::physics {
namespace {

/// Returns a chain of rows between bodies of equal mass, of which some link distant bodies and some
/// are unilateral. Body 0 is static.
std::vector<DirectRow> make_random_rows(Random& random, uint16_t row_count) {
  const auto draw_fraction = [&] {
    return static_cast<Fixed>(random.draw_between(-kFixedOne, kFixedOne));
  };
  constexpr Precise kImpulseLimit = to_precise(DirectSolver::kImpulseMax);
  std::vector<DirectRow> rows;
  for (uint16_t index = 1; index <= row_count; ++index) {
    const auto other_index =
        static_cast<uint16_t>(random.draw_below(16) == 0 ? random.draw_below(index) : index - 1);
    DirectRow& row =
        rows.emplace_back(DirectRow{.velocity_weight = index % 5 == 0 ? kUnitOne / 2 : kUnitOne,
                                    .compliance = kUnitOne >> 10,
                                    .target = to_precise(draw_fraction()),
                                    .impulse_min = index % 16 == 3 ? 0 : -kImpulseLimit,
                                    .impulse_max = kImpulseLimit});
    row.set_geometry({.body_indices = {other_index, index},
                      .share_a = other_index == 0 ? 0 : kUnitOne / 2,
                      .direction = {draw_fraction(), draw_fraction()},
                      .arms = {draw_fraction(), draw_fraction()}});
  }
  return rows;
}

TEST(DirectSolver, SatisfiesEveryEquationThatIsNotAtABound) {
  const auto solver = std::make_unique<DirectSolver>();
  Random random(1);
  for (uint16_t row_count = 1; row_count < 300; row_count += 7) {
    std::vector<DirectRow> rows = make_random_rows(random, row_count);
    for (BodyIndex index = 0; index <= row_count; ++index) {
      solver->set_velocity(index, {});
    }
    int64_t budget = INT32_MAX;
    ASSERT_TRUE(solver->solve_rows(rows, budget));
    for (const DirectRow& row : rows) {
      const double residual =
          static_cast<double>(row.target) -
          static_cast<double>(Int128{solver->compute_row_velocity(row)} * row.velocity_weight +
                              Int128{row.impulse} * row.compliance) /
              kUnitOne;
      const double violation = row.is_free() ? std::abs(residual) : residual;
      EXPECT_LT(violation / to_precise(kFixedOne), 1e-6) << "row_count=" << row_count;
    }
  }
}

TEST(DirectSolver, KeptFactorsChangeNeitherResultsNorBudgets) {
  const auto solver = std::make_unique<DirectSolver>();
  Random random(2);
  for (uint16_t row_count = 1; row_count < 100; row_count += 3) {
    std::vector<DirectRow> rows = make_random_rows(random, row_count);
    MatrixFactors factors;
    for (int round = 0; round < 20; ++round) {
      DirectRow& changed_row = rows[random.draw_below(row_count)];
      if (round % 5 == 1) {
        changed_row.compliance *= 2;
      } else if (round % 5 == 2) {
        changed_row.velocity_weight /= 2;
      } else if (round % 5 == 3) {
        changed_row.set_geometry({.body_indices = {0, changed_row.body_indices[1]},
                                  .direction = {kFixedOne, round * 1000}});
      }
      // The last rounds exhaust their budgets.
      const int64_t initial_budget = round < 15 ? INT32_MAX : (20 - round) * 8 * row_count;
      const auto solve = [&](std::span<DirectRow> equations, MatrixFactors& solve_factors) {
        for (BodyIndex index = 0; index <= row_count; ++index) {
          solver->set_velocity(index, {});
        }
        for (DirectRow& row : equations) {
          row.impulse = row.impulse_min == 0 ? 1 : 0;
          row.target = std::abs(row.target);
        }
        std::vector<int64_t> results{initial_budget};
        std::ignore = solver->solve_rows(equations, solve_factors, results[0], 1);
        for (const DirectRow& row : equations) {
          results.push_back(row.impulse);
        }
        return results;
      };
      std::vector<DirectRow> copies = rows;
      MatrixFactors new_factors;
      ASSERT_EQ(solve(rows, factors), solve(copies, new_factors))
          << "row_count=" << row_count << " round=" << round;
    }
  }
}

TEST(WideMath, MatchesTheOperators) {
  Random random(3);
  for (int trial = 0; trial < 10'000; ++trial) {
    const auto draw_integer = [&] {
      return static_cast<int64_t>(random.draw()) >> random.draw_below(64);
    };
    const Int128 product = Int128{draw_integer()} * draw_integer();
    const uint64_t divisor = (random.draw() >> random.draw_below(64)) | 1;
    ASSERT_EQ(shift_wide<30>(product), static_cast<int64_t>(product >> 30));
    ASSERT_EQ(round_high_word(product), static_cast<int64_t>((product + (Int128{1} << 63)) >> 64));
    ASSERT_TRUE(divide_wide(product, divisor) == product / divisor) << "trial=" << trial;
  }
}

}  // namespace
}  // namespace tickarena::physics
