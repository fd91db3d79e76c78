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
/// Bounds the factors, so that a sum of kRowCountMax products of two fits in 128 bits.
constexpr int64_t kProductMax = int64_t{1} << 52;

/// Multiplies by a factor with 30 fraction bits. The result must fit.
int64_t multiply_wide(int64_t value, int64_t factor) {
  return static_cast<int64_t>((Int128{value} * factor + kUnitOne / 2) >> kUnitFractionBits);
}

/// Drops 30 fraction bits of a sum of products of factors, whose range only the conditioning of the
/// matrix bounds.
int64_t round_saturating(Int128 sum) {
  constexpr int64_t kHighWordLimit = kProductMax >> (64 - kUnitFractionBits);
  sum += kUnitOne / 2;
  if (const auto high_word = static_cast<int64_t>(sum >> 64);
      high_word < -kHighWordLimit || high_word >= kHighWordLimit) [[unlikely]] {
    return high_word < 0 ? -kProductMax : kProductMax;
  }
  return static_cast<int64_t>(sum >> kUnitFractionBits);
}

int64_t multiply_saturating(int64_t value, int64_t factor) {
  return round_saturating(Int128{value} * factor);
}

Int128 project_velocity(const std::array<Fixed, 3>& jacobian, const PreciseTwist& twist) {
  return Int128{jacobian[0]} * twist[0] + Int128{jacobian[1]} * twist[1] +
         Int128{jacobian[2]} * twist[2];
}

/// Returns the Q33.30 change in the velocity of `row` per unit of impulse on `other`, through the
/// body that is on `side` of the one and on `other_side` of the other. The sum fits, because only
/// the arm of a Jacobian exceeds 1, up to 1,000, and no response exceeds 3.
int64_t compute_coupling(const DirectRow& row, uint32_t side, const DirectRow& other,
                         uint32_t other_side) {
  const std::array<Fixed, 3>& jacobian = row.jacobians[side];
  const std::array<int64_t, 3>& response = other.responses[other_side];
  return (jacobian[0] * response[0] + jacobian[1] * response[1] + jacobian[2] * response[2]) >>
         kFixedFractionBits;
}

int64_t apply_weight(const DirectRow& row, int64_t velocity) {
  return row.velocity_weight == kUnitOne ? velocity : multiply_wide(velocity, row.velocity_weight);
}

int64_t compute_diagonal_entry(const DirectRow& row) {
  return apply_weight(row, compute_coupling(row, 0, row, 0) + compute_coupling(row, 1, row, 1)) +
         row.compliance;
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
  elements_.resize(size_t{16} * kRowCountMax);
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
  return static_cast<Precise>(
      (project_velocity(row.jacobians[0], velocities_[row.body_indices[0]]) +
       project_velocity(row.jacobians[1], velocities_[row.body_indices[1]])) >>
      kFixedFractionBits);
}

void DirectSolver::apply_impulse(const DirectRow& row, Precise impulse) {
  // Far above any velocity that the impulses of one solve, which may cancel, can cause in turn.
  constexpr Precise kVelocityMax = to_precise(int64_t{kFixedOne} << 17);
  for (const int side : {0, 1}) {
    // The responses of a body that is not dynamic are zero.
    PreciseTwist& velocity = velocities_[row.body_indices[side]];
    uint64_t offset_bits = 0;
    for (const int axis : {0, 1, 2}) {
      velocity[axis] += multiply_wide(impulse, row.responses[side][axis]);
      offset_bits |= static_cast<uint64_t>(velocity[axis] + kVelocityMax);
    }
    if (offset_bits >= 2 * kVelocityMax) [[unlikely]] {
      for (Precise& component : velocity) {
        component = std::clamp(component, -kVelocityMax, kVelocityMax);
      }
    }
  }
}

Precise DirectSolver::compute_residual(const DirectRow& row) const {
  return row.target - apply_weight(row, compute_row_velocity(row)) -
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
                         : before + multiply_saturating(residual,
                                                        invert_pivot(compute_diagonal_entry(row))));
    change_max = std::max(
        change_max, std::abs(row.impulse - before) - std::abs(before) / kRelativeToleranceInverse);
  }
  return change_max;
}

void DirectSolver::eliminate_row(std::span<const DirectRow> rows, uint32_t index) {
  const DirectRow& row = rows[index];
  // The bits of the columns within 64 of the diagonal stay in a register.
  const uint32_t band_begin = index - std::min(index, 64U);
  uint64_t band_bits = 0;
  bool has_distant_columns = false;
  const auto insert_column = [&](uint32_t column) {
    if (column >= band_begin) [[likely]] {
      band_bits |= uint64_t{1} << (column - band_begin);
    } else {
      distant_columns_.insert(column);
      has_distant_columns = true;
    }
  };
  int64_t cost = kElementCost;
  for (const uint32_t side : {0, 1}) {
    for (uint32_t entry = first_entries_[row.body_indices[side]]; entry != kNoIndex;
         entry = next_entries_[entry]) {
      const DirectRow& other = rows[entry / 2];
      insert_column(entry / 2);
      dense_row_[entry / 2].lower +=
          apply_weight(row, compute_coupling(row, side, other, entry % 2));
      dense_row_[entry / 2].upper +=
          apply_weight(other, compute_coupling(other, entry % 2, row, side));
      cost += 2 * kElementCost;
    }
  }
  grow_to(elements_, element_count_ + index);
  Element* const elements = elements_.data();
  Element* const begin = elements + element_count_;
  Element* end = begin;
  Int128 pivot_loss = 0;
  const auto eliminate_column = [&](uint32_t column) {
    FactorRow& factors = factor_rows_[column];
    Int128 lower_loss = 0;
    Int128 upper_loss = 0;
    for (const Element& element : std::span(elements + factors.begin, elements + factors.end)) {
      lower_loss += Int128{dense_row_[element.column].lower} * element.values.upper;
      upper_loss += Int128{dense_row_[element.column].upper} * element.values.lower;
    }
    ValuePair& values = dense_row_[column];
    values = {
        multiply_saturating(values.lower - round_saturating(lower_loss), factors.inverse_pivot),
        values.upper - round_saturating(upper_loss)};
    pivot_loss += Int128{values.lower} * values.upper;
    *end++ = {values, column};
    cost += factors.end - factors.begin + 1;
    // The fill-in of a row is the union of the paths from its entries in the elimination tree.
    factors.parent = std::min(factors.parent, index);
    if (factors.parent != index) {
      insert_column(factors.parent);
    }
  };
  while (has_distant_columns && !distant_columns_.is_empty()) {
    const uint32_t column = distant_columns_.get_first();
    distant_columns_.erase(column);
    eliminate_column(column);
  }
  while (band_bits != 0) {
    const uint32_t column = band_begin + std::countr_zero(band_bits);
    band_bits &= band_bits - 1;
    eliminate_column(column);
  }
  for (const Element& element : std::span(begin, end)) {
    dense_row_[element.column] = {};
  }
  factor_rows_[index] = {
      .begin = element_count_,
      .end = static_cast<uint32_t>(end - elements),
      .inverse_pivot = invert_pivot(compute_diagonal_entry(row) - round_saturating(pivot_loss))};
  element_count_ = factor_rows_[index].end;
  budget_ -= cost;
}

void DirectSolver::factor_matrix(std::span<const DirectRow> rows, size_t valid_count) {
  element_count_ = valid_count == 0 ? 0 : factor_rows_[free_indices_[valid_count - 1]].end;
  const int64_t budget_min =
      std::max<int64_t>(budget_ - kFactorCostPerRowMax * std::ssize(rows), 0);
  for (size_t position = 0; position < free_indices_.size(); ++position) {
    const uint32_t index = free_indices_[position];
    if (position < valid_count) {
      uint32_t& parent = factor_rows_[index].parent;
      parent = parent > free_indices_[valid_count - 1] ? kRowCountMax : parent;
    } else if (budget_ > budget_min) {
      eliminate_row(rows, index);
    } else {
      budget_ = 0;
      break;
    }
    for (const uint32_t side : {0, 1}) {
      uint16_t& first_entry = first_entries_[rows[index].body_indices[side]];
      next_entries_[2 * index + side] = first_entry;
      first_entry = rows[index].is_dynamic[side] ? 2 * index + side : kNoIndex;
    }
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
  // The factors of a row depend only on the rows before it.
  const size_t valid_count =
      factored_rows_ == rows.data()
          ? std::ranges::mismatch(indices, free_indices_).in1 - indices.begin()
          : 0;
  if (valid_count != free_count || valid_count != free_indices_.size()) {
    free_indices_.assign(indices.begin(), indices.end());
    factor_matrix(rows, valid_count);
  }
  if (budget_ <= 0) {
    return true;
  }
  budget_ -= kRowCost * std::ssize(indices) + 2 * int64_t{element_count_};
  std::array<Precise, kRowCountMax> changes;
  std::array<Int128, kRowCountMax> upper_sums;
  const auto get_elements = [elements = elements_.data()](const FactorRow& factors) {
    return std::span(elements + factors.begin, elements + factors.end);
  };
  for (const uint32_t index : indices) {
    Int128 sum = 0;
    for (const Element& element : get_elements(factor_rows_[index])) {
      sum += Int128{changes[element.column]} * element.values.lower;
    }
    changes[index] = compute_residual(rows[index]) - round_saturating(sum);
    upper_sums[index] = 0;
  }
  // The greatest fraction of the changes that keeps every impulse within its bounds, rounded up.
  int64_t fraction = kUnitOne;
  for (size_t position = free_count; position-- > 0;) {
    const uint32_t index = indices[position];
    const FactorRow& factors = factor_rows_[index];
    const Precise change = changes[index] = multiply_saturating(
        changes[index] - round_saturating(upper_sums[index]), factors.inverse_pivot);
    for (const Element& element : get_elements(factors)) {
      upper_sums[element.column] += Int128{change} * element.values.upper;
    }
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
