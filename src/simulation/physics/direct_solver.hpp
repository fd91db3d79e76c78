#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "simulation/physics/constraint_row.hpp"
#include "simulation/physics/memory.hpp"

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
  /// The geometry has not changed since DirectSolver last factored this row.
  bool is_factored = false;
  /// By side, the Q11.20 factors of a body's x, y and spin in the row's velocity.
  std::array<std::array<Fixed, 3>, 2> jacobians{};
  /// By side, the Q10.53 change of those three per unit of impulse. The low 23 bits are zero.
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

/// The LU factors of the rows of one system that are not at a bound.
class MatrixFactors {
 public:
  /// Allocates what a sparse system of `row_count` rows needs.
  void reserve_rows(size_t row_count) {
    free_indices_.reserve(row_count);
    rows_.resize(row_count);
    elements_.resize(8 * row_count);
  }

  [[nodiscard]] size_t get_memory_bytes() const {
    return sum_capacity_bytes(free_indices_, rows_, elements_);
  }

 private:
  friend class DirectSolver;

  /// An element that may not be zero, in Q33.30.
  struct Element {
    int64_t value = 0;
    uint32_t column = 0;
  };

  struct Row {
    /// The positions in `elements_` of a row of L and of the row of U that follows it.
    uint32_t lower_begin = 0;
    uint32_t upper_begin = 0;
    uint32_t upper_end = 0;
    /// Of the DirectRow, when it was factored.
    int32_t velocity_weight = 0;
    int32_t compliance = 0;
    int64_t inverse_pivot = 0;
  };

  /// The factorization was completed.
  bool is_valid_ = false;
  /// Its multiplications.
  int64_t cost_ = 0;
  std::vector<uint16_t> free_indices_;
  /// By the index of the DirectRow.
  std::vector<Row> rows_;
  std::vector<Element> elements_;
  uint32_t element_count_ = 0;
};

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
  /// The same with `factors`, which must not be used for other rows until all of these have been
  /// replaced. It reuses them if the matrix is unchanged, with the same result and `budget`.
  [[nodiscard]] bool solve_rows(std::span<DirectRow> rows, MatrixFactors& factors, int64_t& budget,
                                int sweep_count_max);
  /// Repeats the last call, for less of `budget`, after only targets have changed.
  [[nodiscard]] bool resolve_rows(std::span<DirectRow> rows, int64_t& budget, int sweep_count_max);

 private:
  using Element = MatrixFactors::Element;
  using FactorRow = MatrixFactors::Row;

  [[nodiscard]] Precise compute_residual(const DirectRow& row) const;
  void set_impulse(DirectRow& row, Precise impulse);
  /// Solves each row alone, and returns the greatest change of an impulse beyond its relative
  /// tolerance.
  Precise sweep_rows(std::span<DirectRow> rows);
  /// Writes row `index` of the matrix to `dense_row_` and the empty `columns`. Returns its cost.
  template <typename ColumnSet>
  int64_t assemble_row(std::span<const DirectRow> rows, uint32_t index, ColumnSet& columns);
  /// Consumes both to append row `index` of the factors. Returns its cost.
  template <typename ColumnSet>
  int64_t eliminate_row(uint32_t index, ColumnSet& columns);
  template <typename ColumnSet>
  void factor_rows(std::span<DirectRow> rows, int64_t budget_min);
  /// Computes the LU factors of the free rows, unless the budget falls to `budget_min`.
  void factor_matrix(std::span<DirectRow> rows, int64_t budget_min);
  /// Makes `factors_` those of the rows that are free now, as far as the budget lasts.
  void update_factors(std::span<DirectRow> rows);
  /// Solves the rows that are not at a bound together. Returns false if one reached its bound
  /// first.
  bool solve_free_rows(std::span<DirectRow> rows);

  std::vector<PreciseTwist> velocities_ = std::vector<PreciseTwist>(kBodyCountMax);
  /// Lists of the free rows that accelerate each body. An entry is 2 * row index + side. All lists
  /// are empty outside factor_matrix().
  std::vector<uint16_t> first_entries_ = std::vector<uint16_t>(kBodyCountMax, kNoIndex);
  std::array<uint16_t, size_t{2} * kRowCountMax> next_entries_{};
  /// For callers that keep no factors.
  MatrixFactors own_factors_;
  /// Those of the present solve.
  MatrixFactors* factors_ = nullptr;
  /// The budget of the present solve includes the cost of `factors_`.
  bool are_factors_charged_ = false;
  /// The row that eliminate_row() works on. All zero between calls.
  std::array<int64_t, kRowCountMax> dense_row_{};
  int64_t budget_ = 0;
};

}  // namespace tickarena::physics
