#include "simulation/physics/direct_solver.hpp"

#include <bit>
#include <cstdlib>
#include <utility>

#include "simulation/physics/memory.hpp"

namespace tickarena::physics {
namespace {

/// The solves of the free rows between two sweeps.
constexpr int kFreeSolveCountMax = 4;
/// A solve ends when a sweep changes no impulse by more than a fraction of it plus a constant.
constexpr int64_t kRelativeToleranceInverse = 8192;
constexpr Precise kImpulseTolerance = to_precise(1) / 8;
/// The multiplications that compute a row's residual and apply its impulse.
constexpr int64_t kRowCost = 12;
/// The same for an element of the matrix.
constexpr int64_t kElementCost = 4;
/// A denser matrix would exhaust any budget, so the solver gives up at once.
constexpr int64_t kFactorCostPerRowMax = 256;
/// A smaller Q33.30 pivot would be mostly rounding error.
constexpr int64_t kPivotMin = kUnitOne >> 25;
/// Bounds every product, so that sums of kRowCountMax of them cannot overflow.
constexpr int64_t kProductMax = int64_t{1} << 52;

/// Multiplies by a factor with 30 fraction bits. The result must fit.
int64_t multiply_wide(int64_t value, int64_t factor) {
  return static_cast<int64_t>((Int128{value} * factor + kUnitOne / 2) >> kUnitFractionBits);
}

/// The same for the factors of a matrix, whose range only its conditioning bounds.
int64_t multiply_saturating(int64_t value, int64_t factor) {
  constexpr int64_t kHighWordLimit = kProductMax >> (64 - kUnitFractionBits);
  const Int128 product = Int128{value} * factor + kUnitOne / 2;
  if (const auto high_word = static_cast<int64_t>(product >> 64);
      high_word < -kHighWordLimit || high_word >= kHighWordLimit) [[unlikely]] {
    return high_word < 0 ? -kProductMax : kProductMax;
  }
  return static_cast<int64_t>(product >> kUnitFractionBits);
}

int64_t project_twist(const std::array<Fixed, 3>& jacobian, const std::array<int64_t, 3>& twist) {
  return static_cast<int64_t>((Int128{jacobian[0]} * twist[0] + Int128{jacobian[1]} * twist[1] +
                               Int128{jacobian[2]} * twist[2]) >>
                              kFixedFractionBits);
}

/// Returns the Q33.30 change in the weighted velocity of `row` per unit of impulse on `other`.
int64_t compute_matrix_entry(const DirectRow& row, const DirectRow& other) {
  int64_t sum = 0;
  for (const int side : {0, 1}) {
    for (const int other_side : {0, 1}) {
      if (row.is_dynamic[side] && row.body_indices[side] == other.body_indices[other_side]) {
        sum += project_twist(row.jacobians[side], other.responses[other_side]);
      }
    }
  }
  return multiply_wide(sum, row.velocity_weight);
}

int64_t invert_pivot(int64_t pivot) {
  // An unsigned division is faster on older x86 processors.
  return static_cast<int64_t>((uint64_t{kUnitOne} * kUnitOne) /
                              static_cast<uint64_t>(std::max(pivot, kPivotMin)));
}

}  // namespace

void DirectRow::set_geometry(const ConstraintRow& row) {
  body_indices = row.body_indices;
  jacobians = {{{-row.direction.x, -row.direction.y, -row.arms[0]},
                {row.direction.x, row.direction.y, row.arms[1]}}};
  for (const int side : {0, 1}) {
    is_dynamic[side] = row.get_share(side) != 0;
    for (const int axis : {0, 1, 2}) {
      responses[side][axis] = jacobians[side][axis] * row.get_share(side) / kFixedOne;
    }
  }
}

void update_friction_bounds(std::span<DirectRow> rows, size_t index) {
  DirectRow& row = rows[index];
  const Precise load =
      rows[index - 1].impulse + (row.normal_count == 2 ? rows[index - 2].impulse : 0);
  row.impulse_max = multiply_wide(load, int64_t{row.friction} * (kUnitOne / kFixedOne));
  row.impulse_min = -row.impulse_max;
}

DirectSolver::DirectSolver() {
  free_indices_.reserve(kRowCountMax);
  elements_.resize(size_t{32} * kRowCountMax);
}

void DirectSolver::set_velocity(BodyIndex index, const Twist& velocity) {
  velocities_[index] = to_precise(velocity);
}

Twist DirectSolver::get_velocity(BodyIndex index, int32_t dither) const {
  const auto round_axis = [&](int axis) {
    return clamp_magnitude(round_precise(velocities_[index][axis], dither), kSolverSpeedMax);
  };
  return {{round_axis(0), round_axis(1)}, round_axis(2)};
}

Precise DirectSolver::compute_row_velocity(const DirectRow& row) const {
  return project_twist(row.jacobians[0], velocities_[row.body_indices[0]]) +
         project_twist(row.jacobians[1], velocities_[row.body_indices[1]]);
}

void DirectSolver::apply_impulse(const DirectRow& row, Precise impulse) {
  // Far above any velocity that the impulses of one solve, which may cancel, can cause in turn.
  constexpr Precise kVelocityMax = to_precise(int64_t{kFixedOne} << 17);
  for (const int side : {0, 1}) {
    for (int axis = 0; axis < 3 && row.is_dynamic[side]; ++axis) {
      Precise& velocity = velocities_[row.body_indices[side]][axis];
      velocity += multiply_wide(impulse, row.responses[side][axis]);
      if (velocity < -kVelocityMax || velocity > kVelocityMax) [[unlikely]] {
        velocity = velocity < 0 ? -kVelocityMax : kVelocityMax;
      }
    }
  }
}

Precise DirectSolver::compute_residual(const DirectRow& row) const {
  return row.target - multiply_wide(compute_row_velocity(row), row.velocity_weight) -
         multiply_wide(row.impulse, row.compliance);
}

void DirectSolver::set_impulse(DirectRow& row, Precise impulse) {
  if (const Precise change = std::clamp(impulse, row.impulse_min, row.impulse_max) - row.impulse) {
    apply_impulse(row, change);
    row.impulse += change;
  }
}

Precise DirectSolver::sweep_rows(std::span<DirectRow> rows) {
  budget_ -= kRowCost * std::ssize(rows);
  Precise change_max = 0;
  for (size_t index = 0; index < rows.size(); ++index) {
    DirectRow& row = rows[index];
    if (row.normal_count != 0) {
      update_friction_bounds(rows, index);
    }
    const Precise before = row.impulse;
    // Most rows stay at their bounds or are already solved, which needs no division.
    const Precise residual = compute_residual(row);
    const bool is_settled = std::abs(residual) <= kImpulseTolerance / 16 ||
                            before == (residual < 0 ? row.impulse_min : row.impulse_max);
    set_impulse(row, is_settled
                         ? before
                         : before + multiply_saturating(
                                        residual, invert_pivot(compute_matrix_entry(row, row) +
                                                               row.compliance)));
    change_max = std::max(
        change_max, std::abs(row.impulse - before) - std::abs(before) / kRelativeToleranceInverse);
  }
  return change_max;
}

void DirectSolver::eliminate_row(std::span<const DirectRow> rows, uint32_t index) {
  const DirectRow& row = rows[index];
  // The bits of the columns within 32 of the diagonal stay in a register.
  const uint32_t band_begin = index - std::min(index, 32U);
  uint64_t band_bits = 0;
  const auto insert_column = [&](uint32_t column) {
    if (column - band_begin < 64) [[likely]] {
      band_bits |= uint64_t{1} << (column - band_begin);
    } else {
      distant_columns_.insert(column);
    }
  };
  int64_t cost = 0;
  for (const int side : {0, 1}) {
    for (uint32_t entry = first_entries_[row.body_indices[side]]; entry != kNoIndex;
         entry = next_entries_[entry]) {
      const DirectRow& other = rows[entry / 2];
      const uint32_t other_side = entry % 2;
      int64_t sum = project_twist(row.jacobians[side], other.responses[other_side]);
      if (row.is_dynamic[1 - side] &&
          row.body_indices[1 - side] == other.body_indices[1 - other_side]) {
        if (side == 1) {
          continue;
        }
        sum += project_twist(row.jacobians[1], other.responses[1 - other_side]);
      }
      insert_column(entry / 2);
      dense_row_[entry / 2] =
          row.velocity_weight == kUnitOne ? sum : multiply_wide(sum, row.velocity_weight);
      cost += kElementCost;
    }
  }
  dense_row_[index] += row.compliance;
  grow_to(elements_, element_count_ + rows.size());
  Element* const elements = elements_.data();
  uint32_t element_count = element_count_;
  FactorRow& factors = factor_rows_[index];
  factors.lower_begin = element_count;
  while (band_bits != 0 || !distant_columns_.is_empty()) {
    uint32_t column = band_bits != 0 ? band_begin + std::countr_zero(band_bits) : kRowCountMax;
    if (!distant_columns_.is_empty() && distant_columns_.get_first() < column) [[unlikely]] {
      column = distant_columns_.get_first();
      distant_columns_.erase(column);
    } else {
      band_bits &= band_bits - 1;
    }
    int64_t value = std::exchange(dense_row_[column], 0);
    if (column == index) {
      factors.inverse_pivot = invert_pivot(value);
      factors.upper_begin = element_count;
      continue;
    }
    if (column < index) {
      const FactorRow pivot = factor_rows_[column];
      value = multiply_saturating(value, pivot.inverse_pivot);
      for (uint32_t position = pivot.upper_begin; position < pivot.upper_end; ++position) {
        const Element element = elements[position];
        insert_column(element.column);
        dense_row_[element.column] -= multiply_saturating(element.value, value);
      }
      cost += pivot.upper_end - pivot.upper_begin;
    }
    elements[element_count++] = {value, column};
  }
  factors.upper_end = element_count_ = element_count;
  budget_ -= cost;
}

void DirectSolver::factor_matrix(std::span<const DirectRow> rows) {
  for (const uint32_t index : free_indices_) {
    for (const uint32_t side : {0, 1}) {
      if (rows[index].is_dynamic[side]) {
        next_entries_[2 * index + side] =
            std::exchange(first_entries_[rows[index].body_indices[side]], 2 * index + side);
      }
    }
  }
  element_count_ = 0;
  const int64_t budget_min =
      std::max<int64_t>(budget_ - kFactorCostPerRowMax * std::ssize(rows), 0);
  for (const uint32_t index : free_indices_) {
    if (budget_ <= budget_min) {
      budget_ = 0;
      break;
    }
    eliminate_row(rows, index);
  }
  for (const uint32_t index : free_indices_) {
    for (const BodyIndex body_index : rows[index].body_indices) {
      first_entries_[body_index] = kNoIndex;
    }
  }
  factored_rows_ = budget_ > 0 ? rows.data() : nullptr;
}

bool DirectSolver::solve_free_rows(std::span<DirectRow> rows) {
  std::array<uint16_t, kRowCountMax> buffer;
  size_t free_count = 0;
  for (size_t index = 0; index < rows.size(); ++index) {
    buffer[free_count] = static_cast<uint16_t>(index);
    free_count += rows[index].is_free() ? 1 : 0;
  }
  const std::span<const uint16_t> indices = std::span(buffer).first(free_count);
  if (factored_rows_ != rows.data() || !std::ranges::equal(indices, free_indices_)) {
    free_indices_.assign(indices.begin(), indices.end());
    factor_matrix(rows);
  }
  if (budget_ <= 0) {
    return true;
  }
  budget_ -= kRowCost * std::ssize(indices) + element_count_;
  std::array<Precise, kRowCountMax> changes;
  const auto substitute = [&](Precise value, uint32_t begin, uint32_t end) {
    for (const Element& element : std::span(elements_).subspan(begin, end - begin)) {
      value -= multiply_saturating(changes[element.column], element.value);
    }
    return value;
  };
  for (const uint32_t index : indices) {
    const FactorRow& factors = factor_rows_[index];
    changes[index] =
        substitute(compute_residual(rows[index]), factors.lower_begin, factors.upper_begin);
  }
  // The greatest fraction of the changes that keeps every impulse within its bounds, rounded up.
  int64_t fraction = kUnitOne;
  for (size_t position = free_count; position-- > 0;) {
    const uint32_t index = indices[position];
    const FactorRow& factors = factor_rows_[index];
    const Precise change = changes[index] = multiply_saturating(
        substitute(changes[index], factors.upper_begin, factors.upper_end), factors.inverse_pivot);
    const DirectRow& row = rows[index];
    const Precise range = (change < 0 ? row.impulse_min : row.impulse_max) - row.impulse;
    if (std::abs(change) > std::abs(range)) {
      fraction = std::min(fraction, static_cast<int64_t>(Int128{range} * kUnitOne / change) + 1);
    }
  }
  for (const uint32_t index : indices) {
    set_impulse(rows[index], rows[index].impulse + multiply_wide(changes[index], fraction));
  }
  return fraction == kUnitOne;
}

bool DirectSolver::solve_rows(std::span<DirectRow> rows, int64_t& budget, int sweep_count_max) {
  factored_rows_ = nullptr;
  return resolve_rows(rows, budget, sweep_count_max);
}

bool DirectSolver::resolve_rows(std::span<DirectRow> rows, int64_t& budget, int sweep_count_max) {
  budget_ = budget;
  const bool has_bound_row = std::ranges::any_of(
      rows, [](const DirectRow& row) { return !row.is_free() || row.normal_count != 0; });
  if (has_bound_row) {
    sweep_rows(rows);
  }
  for (int count = 0; count < sweep_count_max && budget_ > 0; ++count) {
    int solve_count = 1;
    while (!solve_free_rows(rows) && solve_count < kFreeSolveCountMax) {
      ++solve_count;
    }
    if ((!has_bound_row && solve_count == 1) || sweep_rows(rows) <= kImpulseTolerance) {
      break;
    }
  }
  budget = budget_;
  return budget > 0;
}

}  // namespace tickarena::physics
