#include "simulation/physics/direct_solver.hpp"

#include <bit>
#include <cstdlib>
#include <utility>

#include "simulation/physics/wide_math.hpp"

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

/// Those of DirectRow::responses. With the impulse shifted too, the high word of their product is
/// the change of a velocity. A Jacobian is below 2^10, and a change of an impulse below 2^20.
constexpr int kResponseFractionBits = 53;

/// Multiplies by a factor with 30 fraction bits. The result must fit.
int64_t multiply_wide(int64_t value, int64_t factor) {
  return shift_wide<kUnitFractionBits>(Int128{value} * factor + kUnitOne / 2);
}

/// The same for the factors of a matrix, whose range only its conditioning bounds.
int64_t multiply_saturating(int64_t value, int64_t factor) {
  constexpr int64_t kHighWordLimit = kProductMax >> (64 - kUnitFractionBits);
  const Int128 product = Int128{value} * factor + kUnitOne / 2;
  if (const auto high_word = static_cast<int64_t>(product >> 64);
      high_word < -kHighWordLimit || high_word >= kHighWordLimit) [[unlikely]] {
    return high_word < 0 ? -kProductMax : kProductMax;
  }
  return shift_wide<kUnitFractionBits>(product);
}

template <int kShift = kFixedFractionBits>
int64_t project_twist(const std::array<Fixed, 3>& jacobian, const std::array<int64_t, 3>& twist) {
  return shift_wide<kShift>(Int128{jacobian[0]} * twist[0] + Int128{jacobian[1]} * twist[1] +
                            Int128{jacobian[2]} * twist[2]);
}

/// Returns a Q33.30 term of the matrix.
int64_t project_response(const std::array<Fixed, 3>& jacobian,
                         const std::array<int64_t, 3>& response) {
  return project_twist<kFixedFractionBits + kResponseFractionBits - kUnitFractionBits>(jacobian,
                                                                                       response);
}

int64_t weight_velocity(const DirectRow& row, int64_t velocity) {
  return row.velocity_weight == kUnitOne ? velocity : multiply_wide(velocity, row.velocity_weight);
}

/// Returns the Q33.30 change in the weighted velocity of `row` per unit of its own impulse.
int64_t compute_diagonal_entry(const DirectRow& row) {
  return weight_velocity(row, project_response(row.jacobians[0], row.responses[0]) +
                                  project_response(row.jacobians[1], row.responses[1]));
}

int64_t invert_pivot(int64_t pivot) {
  // An unsigned division is faster on older x86 processors.
  return static_cast<int64_t>((uint64_t{kUnitOne} * kUnitOne) /
                              static_cast<uint64_t>(std::max(pivot, kPivotMin)));
}

/// The non-zero columns of one row of a matrix with at most 64 columns.
class SmallColumnSet {
 public:
  static constexpr size_t kCapacity = 64;

  static void begin_row(uint32_t /*index*/) {}
  [[nodiscard]] bool is_empty() const { return bits_ == 0; }
  [[nodiscard]] bool contains(uint32_t column) const { return ((bits_ >> column) & 1) != 0; }
  void insert(uint32_t column) { bits_ |= uint64_t{1} << column; }
  uint32_t pop_first() { return std::countr_zero(std::exchange(bits_, bits_ & (bits_ - 1))); }

 private:
  uint64_t bits_ = 0;
};

/// The same for any matrix. The columns within 32 of the diagonal stay in a register.
class BandedColumnSet {
 public:
  /// The set must be empty.
  void begin_row(uint32_t index) { band_begin_ = index - std::min(index, 32U); }
  [[nodiscard]] bool is_empty() const { return band_.is_empty() && distant_columns_.is_empty(); }

  [[nodiscard]] bool contains(uint32_t column) const {
    return is_in_band(column) ? band_.contains(column - band_begin_)
                              : distant_columns_.contains(column);
  }

  void insert(uint32_t column) {
    if (is_in_band(column)) [[likely]] {
      band_.insert(column - band_begin_);
    } else {
      distant_columns_.insert(column);
    }
  }

  uint32_t pop_first() {
    if (!distant_columns_.is_empty()) [[unlikely]] {
      if (const uint32_t column = distant_columns_.get_first();
          band_.is_empty() || column < band_begin_) {
        distant_columns_.erase(column);
        return column;
      }
    }
    return band_begin_ + band_.pop_first();
  }

 private:
  [[nodiscard]] bool is_in_band(uint32_t column) const {
    return column - band_begin_ < SmallColumnSet::kCapacity;
  }

  SmallColumnSet band_;
  uint32_t band_begin_ = 0;
  BitSet<DirectSolver::kRowCountMax> distant_columns_;
};

}  // namespace

void DirectRow::set_geometry(const ConstraintRow& row) {
  is_factored = false;
  body_indices = row.body_indices;
  jacobians = {{{-row.direction.x, -row.direction.y, -row.arms[0]},
                {row.direction.x, row.direction.y, row.arms[1]}}};
  for (const int side : {0, 1}) {
    is_dynamic[side] = row.get_share(side) != 0;
    for (const int axis : {0, 1, 2}) {
      responses[side][axis] = jacobians[side][axis] * row.get_share(side) / kFixedOne *
                              (int64_t{1} << (kResponseFractionBits - kUnitFractionBits));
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
  own_factors_.reserve_rows(kRowCountMax);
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
  const int64_t shifted_impulse = impulse * (1 << (64 - kResponseFractionBits));
  // The responses of a body that is not dynamic are zero.
#pragma GCC unroll 2
  for (int side = 0; side < 2; ++side) {
    PreciseTwist& twist = velocities_[row.body_indices[side]];
#pragma GCC unroll 3
    for (int axis = 0; axis < 3; ++axis) {
      Precise& velocity = twist[axis];
      velocity += round_high_word(Int128{shifted_impulse} * row.responses[side][axis]);
      if (velocity < -kVelocityMax || velocity > kVelocityMax) [[unlikely]] {
        velocity = velocity < 0 ? -kVelocityMax : kVelocityMax;
      }
    }
  }
}

[[gnu::flatten]] inline Precise DirectSolver::compute_residual(const DirectRow& row) const {
  return row.target - weight_velocity(row, compute_row_velocity(row)) -
         multiply_wide(row.impulse, row.compliance);
}

void DirectSolver::set_impulse(DirectRow& row, Precise impulse) {
  if (const Precise change = std::clamp(impulse, row.impulse_min, row.impulse_max) - row.impulse) {
    apply_impulse(row, change);
    row.impulse += change;
  }
}

[[gnu::flatten]] Precise DirectSolver::sweep_rows(std::span<DirectRow> rows) {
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
    set_impulse(row, is_settled ? before
                                : before + multiply_saturating(
                                               residual, invert_pivot(compute_diagonal_entry(row) +
                                                                      row.compliance)));
    change_max = std::max(
        change_max, std::abs(row.impulse - before) - std::abs(before) / kRelativeToleranceInverse);
  }
  return change_max;
}

template <typename ColumnSet>
inline int64_t DirectSolver::assemble_row(std::span<const DirectRow> rows, uint32_t index,
                                          ColumnSet& columns) {
  const DirectRow& row = rows[index];
  int64_t column_count = 0;
#pragma GCC unroll 2
  for (int side = 0; side < 2; ++side) {
    for (uint32_t entry = first_entries_[row.body_indices[side]]; entry != kNoIndex;
         entry = next_entries_[entry]) {
      const uint32_t column = entry / 2;
      dense_row_[column] +=
          project_response(row.jacobians[side], rows[column].responses[entry % 2]);
      column_count += side == 0 || !columns.contains(column) ? 1 : 0;
      columns.insert(column);
    }
  }
  if (row.velocity_weight != kUnitOne) [[unlikely]] {
    for (ColumnSet remaining_columns = columns; !remaining_columns.is_empty();) {
      int64_t& value = dense_row_[remaining_columns.pop_first()];
      value = weight_velocity(row, value);
    }
  }
  dense_row_[index] += row.compliance;
  return kElementCost * column_count;
}

template <typename ColumnSet>
inline int64_t DirectSolver::eliminate_row(uint32_t index, ColumnSet& columns) {
  Element* const elements = factors_->elements_.data();
  FactorRow* const factor_rows = factors_->rows_.data();
  uint32_t element_count = factors_->element_count_;
  FactorRow& factors = factor_rows[index];
  factors.lower_begin = element_count;
  int64_t cost = 0;
  for (uint32_t column = columns.pop_first(); column != index; column = columns.pop_first()) {
    const FactorRow& pivot = factor_rows[column];
    const int64_t value =
        multiply_saturating(std::exchange(dense_row_[column], 0), pivot.inverse_pivot);
    cost += pivot.upper_end - pivot.upper_begin;
    for (const Element& element :
         std::span(elements + pivot.upper_begin, elements + pivot.upper_end)) {
      columns.insert(element.column);
      dense_row_[element.column] -= multiply_saturating(element.value, value);
    }
    elements[element_count++] = {value, column};
  }
  factors.inverse_pivot = invert_pivot(std::exchange(dense_row_[index], 0));
  factors.upper_begin = element_count;
  while (!columns.is_empty()) {
    const uint32_t column = columns.pop_first();
    elements[element_count++] = {std::exchange(dense_row_[column], 0), column};
  }
  factors.upper_end = factors_->element_count_ = element_count;
  return cost;
}

template <typename ColumnSet>
[[gnu::flatten]] void DirectSolver::factor_rows(std::span<DirectRow> rows, int64_t budget_min) {
  MatrixFactors& factors = *factors_;
  factors.element_count_ = 0;
  grow_to(factors.rows_, rows.size());
  ColumnSet columns;
  for (const uint32_t index : factors.free_indices_) {
    if (budget_ <= budget_min) {
      budget_ = 0;
      break;
    }
    grow_to(factors.elements_, factors.element_count_ + rows.size());
    columns.begin_row(index);
    budget_ -= assemble_row(rows, index, columns);
    budget_ -= eliminate_row(index, columns);
    factors.rows_[index].velocity_weight = rows[index].velocity_weight;
    factors.rows_[index].compliance = rows[index].compliance;
    rows[index].is_factored = true;
  }
}

void DirectSolver::factor_matrix(std::span<DirectRow> rows, int64_t budget_min) {
  const int64_t previous_budget = budget_;
  for (const uint32_t index : factors_->free_indices_) {
    for (const uint32_t side : {0, 1}) {
      if (rows[index].is_dynamic[side]) {
        next_entries_[2 * index + side] =
            std::exchange(first_entries_[rows[index].body_indices[side]], 2 * index + side);
      }
    }
  }
  if (rows.size() <= SmallColumnSet::kCapacity) {
    factor_rows<SmallColumnSet>(rows, budget_min);
  } else {
    factor_rows<BandedColumnSet>(rows, budget_min);
  }
  for (const uint32_t index : factors_->free_indices_) {
    for (const BodyIndex body_index : rows[index].body_indices) {
      first_entries_[body_index] = kNoIndex;
    }
  }
  factors_->is_valid_ = budget_ > 0;
  factors_->cost_ = previous_budget - budget_;
}

void DirectSolver::update_factors(std::span<DirectRow> rows) {
  std::array<uint16_t, kRowCountMax> buffer;
  size_t free_count = 0;
  for (size_t index = 0; index < rows.size(); ++index) {
    buffer[free_count] = static_cast<uint16_t>(index);
    free_count += rows[index].is_free() ? 1 : 0;
  }
  const std::span<const uint16_t> indices = std::span(buffer).first(free_count);
  MatrixFactors& factors = *factors_;
  const bool has_same_indices =
      factors.is_valid_ && std::ranges::equal(indices, factors.free_indices_);
  if (has_same_indices && are_factors_charged_) {
    return;
  }
  are_factors_charged_ = true;
  const int64_t budget_min =
      std::max<int64_t>(budget_ - kFactorCostPerRowMax * std::ssize(rows), 0);
  const auto is_unchanged = [&](uint32_t index) {
    const DirectRow& row = rows[index];
    return row.is_factored && row.velocity_weight == factors.rows_[index].velocity_weight &&
           row.compliance == factors.rows_[index].compliance;
  };
  if (has_same_indices && budget_ - factors.cost_ > budget_min &&
      std::ranges::all_of(indices, is_unchanged)) {
    budget_ -= factors.cost_;
    return;
  }
  factors.free_indices_.assign(indices.begin(), indices.end());
  factor_matrix(rows, budget_min);
}

bool DirectSolver::solve_free_rows(std::span<DirectRow> rows) {
  update_factors(rows);
  const std::span<const uint16_t> indices = factors_->free_indices_;
  const Element* const elements = factors_->elements_.data();
  const FactorRow* const factor_rows = factors_->rows_.data();
  if (budget_ <= 0) {
    return true;
  }
  budget_ -= kRowCost * std::ssize(indices) + factors_->element_count_;
  std::array<Precise, kRowCountMax> changes;
  const auto substitute = [&](Precise value, uint32_t begin, uint32_t end) {
    for (const Element& element : std::span(elements + begin, elements + end)) {
      value -= multiply_saturating(changes[element.column], element.value);
    }
    return value;
  };
  for (const uint32_t index : indices) {
    const FactorRow& factors = factor_rows[index];
    changes[index] =
        substitute(compute_residual(rows[index]), factors.lower_begin, factors.upper_begin);
  }
  // The greatest fraction of the changes that keeps every impulse within its bounds, rounded up.
  int64_t fraction = kUnitOne;
  for (size_t position = indices.size(); position-- > 0;) {
    const uint32_t index = indices[position];
    const FactorRow& factors = factor_rows[index];
    const Precise change = changes[index] = multiply_saturating(
        substitute(changes[index], factors.upper_begin, factors.upper_end), factors.inverse_pivot);
    const DirectRow& row = rows[index];
    const Precise range = (change < 0 ? row.impulse_min : row.impulse_max) - row.impulse;
    if (std::abs(change) > std::abs(range)) {
      fraction = std::min(fraction, static_cast<int64_t>(divide_wide(
                                        Int128{std::abs(range)} * kUnitOne, std::abs(change))) +
                                        1);
    }
  }
  for (const uint32_t index : indices) {
    set_impulse(rows[index], rows[index].impulse + multiply_wide(changes[index], fraction));
  }
  return fraction == kUnitOne;
}

bool DirectSolver::solve_rows(std::span<DirectRow> rows, int64_t& budget, int sweep_count_max) {
  own_factors_.is_valid_ = false;
  return solve_rows(rows, own_factors_, budget, sweep_count_max);
}

bool DirectSolver::solve_rows(std::span<DirectRow> rows, MatrixFactors& factors, int64_t& budget,
                              int sweep_count_max) {
  factors_ = &factors;
  are_factors_charged_ = false;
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
