#include "simulation/physics/impact_solver.hpp"

#include <cstdlib>

#include "simulation/physics/joint_solver.hpp"
#include "simulation/physics/joints.hpp"
#include "simulation/physics/workspace.hpp"

// This file rounds by division, toward zero, so that mirrored inputs give mirrored results.
namespace tickarena::physics {
namespace {

/// The work of one substep, in solves of one impact or joint row.
constexpr int64_t kImpactBudget = 8192;
/// The search for a round's impacts examines this many contacts in the time of one solve.
constexpr int64_t kContactsPerSolve = 16;
/// The least work that a round counts as, which bounds the number of rounds.
constexpr int64_t kRoundCost = 32;
constexpr int64_t kImpactSetupCost = 3;
constexpr int64_t kIsolatedIterationCountMax = 16;
constexpr int64_t kCoupledIterationCountMin = 4;
/// A round with more impacts is a crowd, which gets no supports and the fewest iterations.
constexpr size_t kCrowdImpactCount = 8;
/// Iteration ends when no impulse changes by more than this.
constexpr int64_t kImpactTolerance = 8;
/// A contact carries a resting body below this separation and this speed.
constexpr Fixed kSupportDistanceMax = to_fixed(0.0005);
constexpr Fixed kSupportSpeedMax = to_fixed(0.1);
constexpr size_t kSupportCountMax = 32;
constexpr size_t kImminentImpactCountMax = 1024;
/// Bound on the impulse and on the velocity of a row.
constexpr Fixed kImpactValueMax = to_fixed(500);

int64_t get_share(const ImpactRow& row, int side) {
  return side == 0 ? row.share_a : kUnitOne - row.share_a;
}

/// Returns the change in the velocity of `row` per unit of impulse on `other`, of the same bodies.
int64_t compute_row_coupling(const ImpactRow& row, const ImpactRow& other) {
  int64_t sum = dot(row.direction, other.direction);
  for (const int side : {0, 1}) {
    sum += row.arms[side] * get_share(row, side) / kUnitOne * other.arms[side];
  }
  return sum / kFixedOne;
}

/// Adds the effect of `impulse` on the body of `side` to `twist`.
void add_response(const ImpactRow& row, int side, int64_t impulse, Fixed speed_max, Fixed spin_max,
                  Twist& twist) {
  const int64_t change = (side == 0 ? -impulse : impulse) * get_share(row, side) / kUnitOne;
  twist = {{clamp_magnitude(twist.linear.x + change * row.direction.x / kFixedOne, speed_max),
            clamp_magnitude(twist.linear.y + change * row.direction.y / kFixedOne, speed_max)},
           clamp_magnitude(twist.spin + change * row.arms[side] / kFixedOne, spin_max)};
}

Fixed compute_row_velocity(const ImpactRow& row, const Workspace& workspace) {
  const Twist& a = workspace.impact_bodies[row.body_indices[0]].velocity;
  const Twist& b = workspace.impact_bodies[row.body_indices[1]].velocity;
  const int64_t sum = dot(b.linear - a.linear, row.direction) + int64_t{b.spin} * row.arms[1] -
                      int64_t{a.spin} * row.arms[0];
  return clamp_magnitude(sum / kFixedOne, kImpactValueMax);
}

/// One Gauss-Seidel iteration on Workspace::impact_bodies.
class ImpactIteration {
 public:
  explicit ImpactIteration(Workspace& workspace) : workspace_(workspace) {}

  void solve_joint_row(ImpactRow& row) { set_impulse(row, row.impulse + compute_residual(row)); }

  void solve_impact(Impact& impact) {
    auto& [first, second] = impact.normals;
    if (impact.point_count == 2) {
      solve_normal_pair(first, second);
    } else {
      solve_normal(first);
    }
    // Friction opposes the sliding after the impact. If the normal impulse has reversed the
    // sliding, friction against it would do positive work until it is as fast as it was before.
    ImpactRow& tangent = impact.tangent;
    const int64_t stopping_impulse =
        compute_impulse(tangent, -compute_row_velocity(tangent, workspace_));
    const int64_t reversing_impulse = compute_impulse(tangent, compute_residual(tangent));
    const int64_t least_impulse =
        std::clamp<int64_t>(0, std::min(stopping_impulse, reversing_impulse),
                            std::max(stopping_impulse, reversing_impulse));
    const int64_t limit = (int64_t{first.impulse} + second.impulse) * impact.friction / kFixedOne;
    set_impulse(tangent, std::clamp(least_impulse, -limit, limit));
  }

  [[nodiscard]] bool has_converged() const { return has_converged_; }

 private:
  [[nodiscard]] int64_t compute_residual(const ImpactRow& row) const {
    return row.target_velocity - compute_row_velocity(row, workspace_);
  }

  /// Returns the total impulse that changes the velocity of `row` by `residual`.
  static int64_t compute_impulse(const ImpactRow& row, int64_t residual) {
    return row.impulse + residual * kFixedOne / compute_row_coupling(row, row);
  }

  void set_impulse(ImpactRow& row, int64_t impulse) {
    const Fixed change = clamp_magnitude(impulse, kImpactValueMax) - row.impulse;
    row.impulse += change;
    has_converged_ &= std::abs(change) <= kImpactTolerance;
    for (const int side : {0, 1}) {
      add_response(row, side, change, kSolverSpeedMax, kSolverSpeedMax,
                   workspace_.impact_bodies[row.body_indices[side]].velocity);
    }
  }

  void solve_normal(ImpactRow& row) {
    set_impulse(row, std::max<int64_t>(compute_impulse(row, compute_residual(row)), 0));
  }

  /// Inverts the 2 x 2 matrix: iteration hardly converges for the narrow end of a long box.
  void solve_normal_pair(ImpactRow& first, ImpactRow& second) {
    constexpr int64_t kDeterminantMin = 16;
    const int64_t first_coupling = compute_row_coupling(first, first);
    const int64_t second_coupling = compute_row_coupling(second, second);
    const int64_t mutual_coupling = compute_row_coupling(first, second);
    const int64_t determinant =
        (first_coupling * second_coupling - mutual_coupling * mutual_coupling) / kFixedOne;
    if (determinant < kDeterminantMin) {
      solve_normal(first);
      solve_normal(second);
      return;
    }
    const int64_t first_residual = compute_residual(first);
    const int64_t second_residual = compute_residual(second);
    const int64_t first_impulse =
        first.impulse +
        (first_residual * second_coupling - second_residual * mutual_coupling) / determinant;
    const int64_t second_impulse =
        second.impulse +
        (second_residual * first_coupling - first_residual * mutual_coupling) / determinant;
    if (std::min(first_impulse, second_impulse) >= 0) {
      set_impulse(first, first_impulse);
      set_impulse(second, second_impulse);
    } else {
      const bool is_first_unloaded = first_impulse < second_impulse;
      set_impulse(is_first_unloaded ? first : second, 0);
      solve_normal(is_first_unloaded ? second : first);
    }
  }

  Workspace& workspace_;
  bool has_converged_ = true;
};

/// The new velocities count for the whole substep, so this subtracts their part before the impact.
void correct_displacements(const State& state, const Impact& impact, Workspace& workspace) {
  constexpr int32_t kEarlierSubstepCount = kSubstepCount - 1;
  for (const ImpactRow& row : {impact.normals[0], impact.normals[1], impact.tangent}) {
    for (int side = 0; side < 2 && row.impulse != 0; ++side) {
      const BodyIndex index = row.body_indices[side];
      add_response(row, side, -int64_t{row.impulse} * impact.delay / kFixedOne,
                   kEarlierSubstepCount * kSpeedMax,
                   kEarlierSubstepCount * state.bounds[index].traits.spin_max,
                   workspace.solver_bodies[index].displacement);
    }
  }
}

bool has_rigid_joint(const State& state, BodyIndex index) {
  bool is_found = false;
  for_each_joint(state, index, [&](uint32_t joint_index) {
    is_found |= state.joints[joint_index].definition.type != JointType::kSpring;
  });
  return is_found;
}

/// Limits the acceleration, which is only a prediction, to what gravity can cause.
int64_t get_steady_acceleration(const Settings& settings, const ImpactPoint& point) {
  const Fixed gravity = std::abs(settings.gravity.x) + std::abs(settings.gravity.y);
  return clamp_magnitude(point.acceleration,
                         std::min(gravity / kSubstepsPerSecond, point.speed / 4));
}

Fixed compute_delay(const Settings& settings, const ImpactPoint& point) {
  const int64_t gap = std::max(point.gap, 0);
  const int64_t mean_speed =
      point.speed + get_steady_acceleration(settings, point) * gap / point.speed / 2;
  return narrow(gap * kFixedOne / mean_speed);
}

std::array<Fixed, 2> convert_arms(int32_t arm_a, int32_t arm_b) {
  constexpr int32_t kDivisor = (1 << kArmFractionBits) / kFixedOne;
  return {arm_a / kDivisor, arm_b / kDivisor};
}

/// Returns an impact without points.
Impact make_impact(const State& state, Workspace& workspace, uint32_t contact_index) {
  constexpr int32_t kDivisor = kUnitOne / kFixedOne;
  const ContactGraph::Contact contact = workspace.graph.get_contacts()[contact_index];
  const Manifold::Frame& frame = workspace.graph.get_manifolds()[contact_index].frame;
  const PairMaterial& material = state.pair_lists[contact.pair_kind].materials[contact.pair_index];
  ImpactRow tangent{
      .body_indices = {contact.index_a, contact.index_b},
      .share_a = material.share_a,
      .direction = rotate_quarter_turn({frame.normal.x / kDivisor, frame.normal.y / kDivisor}),
      .arms = convert_arms(frame.tangent_arm_a, frame.tangent_arm_b)};
  tangent.target_velocity = -compute_row_velocity(tangent, workspace);
  return {.tangent = tangent, .friction = material.friction};
}

ImpactRow& add_normal_row(const Manifold::Point& point, Impact& impact) {
  return impact.normals[impact.point_count++] = {
             .body_indices = impact.tangent.body_indices,
             .share_a = impact.tangent.share_a,
             .direction = -rotate_quarter_turn(impact.tangent.direction),
             .arms = convert_arms(point.arm_a, point.arm_b)};
}

/// The support of a body that has just woken has no impulse yet, so the body was predicted to fall.
/// Removes that acceleration along `support_normal` from the body's `impacts`, once for each.
void cancel_predicted_fall(const Settings& settings, const Workspace& workspace, BodyIndex index,
                           Vector2 support_normal, std::span<Impact> impacts) {
  const Vector2 fall = workspace.solver_bodies[index].velocity.linear;
  const Vector2 gravity = scale(settings.gravity, kSubstepDuration);
  // The tolerance covers damping.
  if (workspace.impact_bodies[index].velocity.linear != Vector2{} ||
      dot(fall - gravity, fall - gravity) > dot(gravity, gravity) / 64) {
    return;
  }
  const int64_t normal_fall = dot(fall, support_normal) / kFixedOne;
  for (Impact& impact : impacts) {
    const auto [index_a, index_b] = impact.tangent.body_indices;
    if (index != index_a && index != index_b) {
      continue;
    }
    const int64_t cosine = dot(support_normal, impact.normals[0].direction) / kFixedOne;
    const int64_t change = (index == index_a ? -normal_fall : normal_fall) * cosine / kFixedOne *
                           std::exchange(impact.acceleration_factor, 0) / kFixedOne;
    for (ImpactRow& row : impact.normals) {
      row.target_velocity = clamp_magnitude(row.target_velocity + change, kImpactValueMax);
    }
  }
}

}  // namespace

void ImpactSolver::begin_substep() {
  budget_ = kImpactBudget;
}

void ImpactSolver::add_body(const Workspace& workspace, BodyIndex index) {
  struck_bodies_.insert(index);
  initial_velocities_.emplace_back(index, workspace.impact_bodies[index].velocity);
}

void ImpactSolver::add_impact(const State& state, Workspace& workspace, uint32_t contact_index,
                              const std::array<ImpactPoint, 2>& points) {
  Fixed delay = INT32_MAX;
  for (const ImpactPoint& point : points) {
    if (point.is_closing) {
      delay = std::min(delay, compute_delay(state.settings, point));
    }
  }
  if (delay != INT32_MAX) {
    append_impact(state, workspace, contact_index, points, delay);
  } else if (imminent_impacts_.size() < kImminentImpactCountMax) {
    imminent_impacts_.push_back({contact_index, points});
  }
}

Fixed ImpactSolver::find_delay(BodyIndex index) const {
  return std::ranges::find_if(impacts_,
                              [&](const Impact& impact) {
                                return std::ranges::count(impact.tangent.body_indices, index) != 0;
                              })
      ->delay;
}

void ImpactSolver::collect_simultaneous_impacts(const State& state, Workspace& workspace) {
  for (const auto& [contact_index, points] : imminent_impacts_) {
    const ContactGraph::Contact contact = workspace.graph.get_contacts()[contact_index];
    const BodyIndex index =
        struck_bodies_.contains(contact.index_a) ? contact.index_a : contact.index_b;
    if (struck_bodies_.contains(index) && has_budget()) {
      append_impact(state, workspace, contact_index, points, find_delay(index));
    }
  }
  imminent_impacts_.clear();
}

void ImpactSolver::append_impact(const State& state, Workspace& workspace, uint32_t contact_index,
                                 const std::array<ImpactPoint, 2>& points, Fixed delay) {
  if (!has_budget()) {
    return;
  }
  budget_ -= kImpactSetupCost;
  const ContactGraph::Contact contact = workspace.graph.get_contacts()[contact_index];
  const Manifold& manifold = workspace.graph.get_manifolds()[contact_index];
  const PairMaterial& material = state.pair_lists[contact.pair_kind].materials[contact.pair_index];
  bool is_jointed = false;
  for (const BodyIndex index : {contact.index_a, contact.index_b}) {
    if (state.properties[index].type != BodyType::kDynamic) {
      continue;
    }
    if (has_rigid_joint(state, index)) {
      is_jointed = true;
      coupled_bodies_.insert(index);
    }
    if (struck_bodies_.contains(index)) {
      coupled_bodies_.insert(index);
    } else {
      add_body(workspace, index);
    }
  }
  Impact impact = make_impact(state, workspace, contact_index);
  // A mechanism bounces at once: displacing one of its bodies would violate the joints.
  impact.delay = is_jointed ? 0 : delay;
  impact.acceleration_factor =
      narrow(int64_t{impact.delay} * (kFixedOne + material.restitution) / kFixedOne);
  has_rebound_ |= material.restitution > 0;
  for (const int index : {0, 1}) {
    if (const ImpactPoint& point = points[index]; point.speed != 0) {
      ImpactRow& row =
          add_normal_row(index == 0 ? manifold.first_point : manifold.second_point, impact);
      // The rebound at the time of impact, extrapolated back to the start of the substep.
      const int64_t gain =
          get_steady_acceleration(state.settings, point) * impact.delay / kFixedOne;
      row.target_velocity = clamp_magnitude(
          (point.speed + gain) * material.restitution / kFixedOne + gain, kImpactValueMax);
    }
  }
  impacts_.push_back(impact);
}

void ImpactSolver::add_support(const State& state, Workspace& workspace, uint32_t contact_index) {
  const ContactGraph::Contact contact = workspace.graph.get_contacts()[contact_index];
  const Manifold& manifold = workspace.graph.get_manifolds()[contact_index];
  const Vector2 gravity = rotate_inverse(state.settings.gravity, manifold.frame.normal);
  const BodyIndex upper_index = gravity.x > 0 ? contact.index_a : contact.index_b;
  const BodyIndex lower_index = gravity.x > 0 ? contact.index_b : contact.index_a;
  if (std::abs(gravity.x) < std::abs(gravity.y) || !struck_bodies_.contains(upper_index)) {
    return;
  }
  examined_contacts_[contact_index] = true;
  Impact support = make_impact(state, workspace, contact_index);
  for (int index = 0; index < get_point_count(static_cast<PairKind>(contact.pair_kind)); ++index) {
    const Manifold::Point& point = index == 0 ? manifold.first_point : manifold.second_point;
    if (point.separation < kSupportDistanceMax) {
      ImpactRow& row = add_normal_row(point, support);
      const Fixed velocity = compute_row_velocity(row, workspace);
      if (std::abs(velocity) > kSupportSpeedMax) {
        return;
      }
      row.target_velocity = std::min(-velocity, 0);
    }
  }
  if (support.point_count == 0) {
    return;
  }
  support.delay = find_delay(upper_index);
  cancel_predicted_fall(state.settings, workspace, upper_index, support.normals[0].direction,
                        impacts_);
  impacts_.push_back(support);
  coupled_bodies_.insert(upper_index);
  if (state.properties[lower_index].type == BodyType::kDynamic) {
    coupled_bodies_.insert(lower_index);
    if (!struck_bodies_.contains(lower_index)) {
      add_body(workspace, lower_index);
    }
  }
}

void ImpactSolver::collect_supports(const State& state, Workspace& workspace) {
  const std::span<const ContactGraph::Contact> contacts = workspace.graph.get_contacts();
  examined_contacts_.assign(contacts.size(), false);
  const size_t impact_count_max = impacts_.size() + kSupportCountMax;
  for (size_t impact_count = 0; impact_count != impacts_.size() && budget_ > kImpactBudget / 2;) {
    impact_count = impacts_.size();
    budget_ -= std::ssize(contacts) / kContactsPerSolve;
    for (uint32_t index = 0; index < contacts.size() && impacts_.size() < impact_count_max;
         ++index) {
      if ((struck_bodies_.contains(contacts[index].index_a) ||
           struck_bodies_.contains(contacts[index].index_b)) &&
          !examined_contacts_[index]) {
        add_support(state, workspace, index);
      }
    }
  }
}

void ImpactSolver::collect_joint_rows(const State& state, Workspace& workspace) {
  joint_rows_.clear();
  // NOLINTNEXTLINE(modernize-loop-convert): the loop appends to the vector.
  for (size_t cursor = 0; cursor < initial_velocities_.size(); ++cursor) {
    for_each_joint(state, initial_velocities_[cursor].first, [&](uint32_t joint_index) {
      if (state.joints[joint_index].definition.type == JointType::kSpring) {
        return;
      }
      joints_.insert(joint_index);
      for (const BodyIndex index : state.joints[joint_index].body_indices) {
        if (state.properties[index].type == BodyType::kDynamic && !struck_bodies_.contains(index)) {
          add_body(workspace, index);
        }
      }
    });
  }
  joints_.for_each([&](uint32_t joint_index) {
    joints_.erase(joint_index);
    append_rigid_rows(workspace, joint_index, joint_rows_);
  });
  for (ImpactRow& row : joint_rows_) {
    row.target_velocity = compute_row_velocity(row, workspace);
  }
}

void ImpactSolver::iterate(Workspace& workspace, std::span<Impact* const> impacts,
                           std::span<ImpactRow> joint_rows, int64_t iteration_count_max) {
  const int64_t size = std::ssize(impacts) + std::ssize(joint_rows);
  for (int64_t count = 0; count < iteration_count_max; ++count) {
    ImpactIteration iteration(workspace);
    for (Impact* const impact : impacts) {
      iteration.solve_impact(*impact);
    }
    for (ImpactRow& row : joint_rows) {
      iteration.solve_joint_row(row);
    }
    budget_ -= size;
    if (iteration.has_converged() || (!has_budget() && count > 0)) {
      return;
    }
  }
}

bool ImpactSolver::solve_round(const State& state, Workspace& workspace) {
  collect_simultaneous_impacts(state, workspace);
  if (impacts_.empty()) {
    return false;
  }
  budget_ -= kRoundCost + state.contact_count / kContactsPerSolve;
  const bool is_crowd = impacts_.size() > kCrowdImpactCount && !is_small_experiment(state);
  if ((std::exchange(has_rebound_, false) || is_small_experiment(state)) && !is_crowd &&
      state.settings.gravity != Vector2{}) {
    collect_supports(state, workspace);
  }
  collect_joint_rows(state, workspace);
  coupled_impacts_.clear();
  for (Impact& impact : impacts_) {
    const auto [index_a, index_b] = impact.tangent.body_indices;
    if (coupled_bodies_.contains(index_a) || coupled_bodies_.contains(index_b)) {
      coupled_impacts_.push_back(&impact);
    } else {
      iterate(workspace, std::array{&impact}, {}, kIsolatedIterationCountMax);
    }
  }
  if (const int64_t size = std::ssize(coupled_impacts_) + std::ssize(joint_rows_); size != 0) {
    // Most of the budget stays for later rounds.
    iterate(workspace, coupled_impacts_, joint_rows_,
            std::max(is_crowd ? 0 : budget_ / (4 * size), kCoupledIterationCountMin));
  }
  for (const Impact& impact : impacts_) {
    correct_displacements(state, impact, workspace);
  }
  for (const auto& [index, before] : initial_velocities_) {
    const Twist& after = workspace.impact_bodies[index].velocity;
    Twist& velocity = workspace.solver_bodies[index].velocity;
    const Vector2 linear = velocity.linear + after.linear - before.linear;
    velocity = {
        {clamp_magnitude(linear.x, kSolverSpeedMax), clamp_magnitude(linear.y, kSolverSpeedMax)},
        clamp_magnitude(velocity.spin + after.spin - before.spin, kSolverSpeedMax)};
    struck_bodies_.erase(index);
    coupled_bodies_.erase(index);
  }
  initial_velocities_.clear();
  impacts_.clear();
  return true;
}

}  // namespace tickarena::physics
