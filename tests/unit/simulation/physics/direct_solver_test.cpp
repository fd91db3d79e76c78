#include "simulation/physics/direct_solver.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"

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

}  // namespace
}  // namespace tickarena::physics
