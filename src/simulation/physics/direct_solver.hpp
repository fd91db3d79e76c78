#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "simulation/physics/constraint_row.hpp"

namespace tickarena::physics {

/// The x, y and spin components.
using PreciseTwist = std::array<Precise, 3>;

constexpr PreciseTwist to_precise(const Twist& twist) {
  return {to_precise(twist.linear.x), to_precise(twist.linear.y), to_precise(twist.spin)};
}

/// The equation `velocity_weight` * velocity + `compliance` * `impulse` = `target`. It need not
/// hold while `impulse` is at a bound.
struct DirectRow {
  void set_geometry(const ConstraintRow& row);
  [[nodiscard]] bool is_free() const { return impulse_min < impulse && impulse < impulse_max; }

  std::array<uint16_t, 2> body_indices{};
  std::array<bool, 2> is_dynamic{};
  /// By side, the Q11.20 factors of a body's x, y and spin in the row's velocity.
  std::array<std::array<Fixed, 3>, 2> jacobians{};
  /// By side, the Q33.30 change of those three per unit of impulse.
  std::array<std::array<int64_t, 3>, 2> responses{};
  /// Q1.30, like `compliance`, which makes redundant rows share their load.
  int32_t velocity_weight = kUnitOne;
  int32_t compliance = 0;
  Precise target = 0;
  Precise impulse = 0;
  Precise impulse_min = 0;
  Precise impulse_max = 0;
  /// Unless `normal_count` is zero, the bounds are `friction` times the impulses of that many
  /// preceding rows.
  Fixed friction = 0;
  uint32_t normal_count = 0;
};

/// Sets the bounds of row `index`, whose `normal_count` is not zero, from the present impulses.
void update_friction_bounds(std::span<DirectRow> rows, size_t index);

/// Solves a small set of coupled rows by factorization, so that its accuracy does not depend on the
/// ratios of masses. Gauss-Seidel sweeps only find out which impulses are at their bounds.
class DirectSolver {
 public:
  static constexpr uint32_t kRowCountMax = 1024;
  static constexpr int kSweepCountMax = 8;
  /// Bound on an impulse, as a Fixed. A light body that is held passes on that of a heavy one.
  static constexpr int64_t kImpulseMax = int64_t{kFixedOne} << 16;

  DirectSolver();

  void set_velocity(BodyIndex index, const Twist& velocity);
  void set_precise_velocity(BodyIndex index, const PreciseTwist& velocity) {
    velocities_[index] = velocity;
  }
  [[nodiscard]] const PreciseTwist& get_precise_velocity(BodyIndex index) const {
    return velocities_[index];
  }
  /// Adds the Q1.30 `dither` before rounding. Each component is at most kSolverSpeedMax.
  [[nodiscard]] Twist get_velocity(BodyIndex index, int32_t dither) const;
  [[nodiscard]] Precise compute_row_velocity(const DirectRow& row) const;
  /// Changes the velocities of the row's bodies, but not DirectRow::impulse.
  void apply_impulse(const DirectRow& row, Precise impulse);

  /// Changes the impulses of at most kRowCountMax `rows`, and the velocities with them. The
  /// velocities must include the initial impulses. Subtracts its multiplications from `budget`, and
  /// returns false with an unusable result if that runs out.
  [[nodiscard]] bool solve_rows(std::span<DirectRow> rows, int64_t& budget,
                                int sweep_count_max = kSweepCountMax);
  /// The same, but faster, if only targets have changed since solve_rows() of `rows`.
  [[nodiscard]] bool resolve_rows(std::span<DirectRow> rows, int64_t& budget, int sweep_count_max);

 private:
  /// An element of the LU factors that may not be zero, in Q33.30.
  struct Element {
    int64_t value = 0;
    uint32_t column = 0;
  };

  /// The positions in `elements_` of a row of L and of the row of U that follows it.
  struct FactorRow {
    uint32_t lower_begin = 0;
    uint32_t upper_begin = 0;
    uint32_t upper_end = 0;
    int64_t inverse_pivot = 0;
  };

  [[nodiscard]] Precise compute_residual(const DirectRow& row) const;
  void set_impulse(DirectRow& row, Precise impulse);
  /// Solves each row alone, and returns the greatest change of an impulse beyond its relative
  /// tolerance.
  Precise sweep_rows(std::span<DirectRow> rows);
  /// Appends row `index` of the factors.
  void eliminate_row(std::span<const DirectRow> rows, uint32_t index);
  /// Computes the LU factors of `free_indices_`, as far as the budget lasts.
  void factor_matrix(std::span<const DirectRow> rows);
  /// Solves the rows that are not at a bound together. Returns false if one reached its bound
  /// first.
  bool solve_free_rows(std::span<DirectRow> rows);

  std::vector<PreciseTwist> velocities_ = std::vector<PreciseTwist>(kBodyCountMax);
  /// Lists of the free rows that accelerate each body. An entry is 2 * row index + side. All lists
  /// are empty outside factor_matrix().
  std::vector<uint16_t> first_entries_ = std::vector<uint16_t>(kBodyCountMax, kNoIndex);
  std::array<uint16_t, size_t{2} * kRowCountMax> next_entries_{};
  /// The rows that the factors include, and their indices. The pointer is null if none are valid.
  const DirectRow* factored_rows_ = nullptr;
  std::vector<uint16_t> free_indices_;
  std::array<FactorRow, kRowCountMax> factor_rows_{};
  std::vector<Element> elements_;
  uint32_t element_count_ = 0;
  /// The row that eliminate_row() works on. All zero between calls.
  std::array<int64_t, kRowCountMax> dense_row_{};
  /// The columns of `dense_row_` that are far from the diagonal. Empty between calls.
  BitSet<kRowCountMax> distant_columns_;
  int64_t budget_ = 0;
};

}  // namespace tickarena::physics
