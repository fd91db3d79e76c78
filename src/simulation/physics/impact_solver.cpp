#include "simulation/physics/impact_solver.hpp"

#include <cstdlib>
#include <optional>
#include <tuple>

#include "simulation/physics/accuracy.hpp"
#include "simulation/physics/energy_balance.hpp"
#include "simulation/physics/integrator.hpp"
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
constexpr int kDirectSolveCountMax = 3;
constexpr int kRefinementCountMax = 8;
/// A round with more impacts gets no supports, and a group with more gets the fewest iterations.
constexpr size_t kCrowdImpactCount = 8;
/// Iteration ends when no impulse changes by more than this.
constexpr int64_t kImpactTolerance = 8;
/// A contact carries a resting body below this separation and this speed.
constexpr Fixed kSupportDistanceMax = to_fixed(0.0005);
constexpr Fixed kSupportSpeedMax = to_fixed(0.1);
constexpr size_t kSupportCountMax = 32;
/// Bound on the impulse and on the velocity of a row.
constexpr Fixed kImpactValueMax = to_fixed(500);
constexpr int32_t kDirectCompliance = kUnitOne >> 14;
/// The multiplications of DirectSolver that take the time of one solve.
constexpr int64_t kMultiplicationsPerSolve = 32;
/// Impacts coincide if the later one has at most this gap, per substep duration, when the earlier
/// one happens. The second value is for bodies with edges.
constexpr Fixed kCoincidentGapMax = to_fixed(0.0001 * kSubstepsPerSecond);
constexpr Fixed kCoincidentEdgeGapMax = to_fixed(0.001 * kSubstepsPerSecond);
/// Bodies with at most this gap, per substep duration, are pushed together.
constexpr Fixed kTouchingGapMax = to_fixed(0.00005 * kSubstepsPerSecond);
/// A smaller change of its velocity moves a body by less than 1 mm within a step.
constexpr Fixed kDeflectionSpeedMin = to_fixed(0.05);
/// A group whose impulses need a smaller factor to add no energy is solved again.
constexpr Fixed kImpulseScaleMin = to_fixed(0.875);

/// Returns the change in the velocity of `row` per unit of impulse on `other`, of the same bodies.
int64_t compute_row_coupling(const ConstraintRow& row, const ConstraintRow& other) {
  int64_t sum = dot(row.direction, other.direction);
  for (const int side : {0, 1}) {
    sum += row.arms[side] * row.get_share(side) / kUnitOne * other.arms[side];
  }
  return sum / kFixedOne;
}

/// Adds the effect of `impulse` on the body of `side` to `twist`.
void add_response(const ConstraintRow& row, int side, int64_t impulse, Fixed speed_max,
                  Fixed spin_max, Twist& twist) {
  const int64_t change = (side == 0 ? -impulse : impulse) * row.get_share(side) / kUnitOne;
  twist = {{clamp_magnitude(twist.linear.x + change * row.direction.x / kFixedOne, speed_max),
            clamp_magnitude(twist.linear.y + change * row.direction.y / kFixedOne, speed_max)},
           clamp_magnitude(twist.spin + change * row.arms[side] / kFixedOne, spin_max)};
}

Fixed compute_row_velocity(const ConstraintRow& row, const Workspace& workspace) {
  const auto [index_a, index_b] = row.body_indices;
  return clamp_magnitude(row.project_twists(workspace.impact_bodies[index_a].velocity,
                                            workspace.impact_bodies[index_b].velocity),
                         kImpactValueMax);
}

/// One Gauss-Seidel iteration on Workspace::impact_bodies.
class ImpactIteration {
 public:
  explicit ImpactIteration(Workspace& workspace) : workspace_(workspace) {}

  void solve_joint_row(JointImpactRow& row) {
    ConstraintRow& constraint = row.constraint;
    set_impulse(constraint, std::clamp(constraint.impulse + compute_residual(constraint),
                                       row.impulse_min, row.impulse_max));
  }

  void solve_impact(Impact& impact) {
    auto& [first, second] = impact.normals;
    if (impact.point_count == 2) {
      solve_normal_pair(first, second);
    } else {
      solve_normal(first);
    }
    // Friction opposes the sliding after the impact. If the normal impulse has reversed the
    // sliding, friction against it would do positive work until it is as fast as it was before.
    ConstraintRow& tangent = impact.tangent;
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
  [[nodiscard]] int64_t compute_residual(const ConstraintRow& row) const {
    return row.target_velocity - compute_row_velocity(row, workspace_);
  }

  /// Returns the total impulse that changes the velocity of `row` by `residual`.
  static int64_t compute_impulse(const ConstraintRow& row, int64_t residual) {
    return row.impulse + residual * kFixedOne / compute_row_coupling(row, row);
  }

  void set_impulse(ConstraintRow& row, int64_t impulse) {
    const Fixed change = clamp_magnitude(impulse, kImpactValueMax) - row.impulse;
    row.impulse += change;
    has_converged_ &= std::abs(change) <= kImpactTolerance;
    for (const int side : {0, 1}) {
      add_response(row, side, change, kSolverSpeedMax, kSolverSpeedMax,
                   workspace_.impact_bodies[row.body_indices[side]].velocity);
    }
  }

  void solve_normal(ConstraintRow& row) {
    set_impulse(row, std::max<int64_t>(compute_impulse(row, compute_residual(row)), 0));
  }

  /// Inverts the 2 x 2 matrix: iteration hardly converges for the narrow end of a long box.
  void solve_normal_pair(ConstraintRow& first, ConstraintRow& second) {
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

/// Returns the row of `source` if it can resist an impact. A motor can resist with the impulse
/// that it has for one step.
std::optional<JointImpactRow> make_joint_row(const Workspace& workspace, const SourceRow& source) {
  JointImpactRow row{source.constraint, -DirectSolver::kImpulseMax, DirectSolver::kImpulseMax};
  row.constraint.impulse = 0;
  const Fixed velocity = row.constraint.target_velocity =
      compute_row_velocity(row.constraint, workspace);
  if (source.kind == RowKind::kRigid) {
    return row;
  }
  if (source.impulse_max == 0) {
    return std::nullopt;
  }
  if (source.kind == RowKind::kMotor) {
    const int64_t limit =
        std::clamp<int64_t>(kSubstepCount * source.impulse_max, 0, DirectSolver::kImpulseMax);
    return JointImpactRow{row.constraint, -limit, limit, true};
  }
  if (source.kind == RowKind::kLimit && source.error < kSupportDistanceMax &&
      std::abs(velocity) <= kSupportSpeedMax) {
    row.constraint.target_velocity = std::min(-velocity, 0);
    row.impulse_min = 0;
    return row;
  }
  return std::nullopt;
}

/// A motor that cannot hold its joint has no effect within the instant of an impact. `equations`
/// begins with those of `rows`. Returns true if a motor was released.
bool release_saturated_motors(std::span<JointImpactRow* const> rows,
                              std::span<DirectRow> equations) {
  bool has_released = false;
  for (size_t index = 0; index < rows.size(); ++index) {
    if (JointImpactRow& row = *rows[index];
        row.is_motor && row.impulse_max != 0 && !equations[index].is_free()) {
      row.impulse_min = row.impulse_max = 0;
      equations[index].impulse_min = equations[index].impulse_max = 0;
      has_released = true;
    }
  }
  return has_released;
}

bool has_rigid_joint(const State& state, BodyIndex index) {
  bool is_found = false;
  for_each_joint(state, index, [&](uint32_t joint_index) {
    is_found |= state.joints[joint_index].definition.type != JointType::kSpring;
  });
  return is_found;
}

/// Returns true if the body's joints only guide it along a fixed straight line.
bool is_free_slider(const State& state, BodyIndex index) {
  bool is_free = true;
  for_each_joint(state, index, [&](uint32_t joint_index) {
    const Joint& joint = state.joints[joint_index];
    const BodyIndex other_index = joint.body_indices[joint.body_indices[0] == index ? 1 : 0];
    is_free &= joint.definition.type == JointType::kPrismatic &&
               joint.definition.motor_force_max == 0 &&
               state.properties[other_index].type == BodyType::kStatic;
  });
  return is_free;
}

/// Returns the vector from the pivot to the center of a pendulum: a body whose only joint keeps
/// that center on a fixed circle, without a motor or limits.
std::optional<Vector2> find_pendulum_arm(const State& state, BodyIndex index) {
  if (state.properties[index].joint_count != 1) {
    return std::nullopt;
  }
  const Joint& joint = state.joints[state.properties[index].first_joint_index];
  const JointDefinition& definition = joint.definition;
  const int side = joint.body_indices[0] == index ? 0 : 1;
  const std::array anchors{definition.anchor_a, definition.anchor_b};
  const BodyIndex base_index = joint.body_indices[1 - side];
  const bool is_circular =
      definition.type == JointType::kRevolute
          ? !definition.has_limits && definition.motor_force_max == 0
          : definition.type == JointType::kDistance && anchors[side] == Vector2{};
  if (!is_circular || state.properties[base_index].type != BodyType::kStatic) {
    return std::nullopt;
  }
  const auto& base = state.bodies[base_index].transform;
  return state.bodies[index].transform.position - base.position -
         rotate(anchors[1 - side], base.rotation);
}

/// Returns true for a pendulum whose path is within 45 degrees of the Q1.30 `normal`. At a flatter
/// impact, the tangent of that path can wedge the body between its joint and the obstacle.
bool is_pendulum_struck_along_path(const State& state, BodyIndex index, Vector2 normal) {
  const std::optional<Vector2> arm = find_pendulum_arm(state, index);
  return arm && std::abs(dot(*arm, normal)) <= std::abs(dot(*arm, rotate_quarter_turn(normal)));
}

/// Returns the greatest Impact::delay of a jointed body whose velocity changes by `change`. Turning
/// it back along its new path opens its joints by the square of that angle.
int64_t compute_delay_max(const State& state, BodyIndex index, const Twist& change,
                          bool is_bouncing_pendulum) {
  const int64_t turn_max = is_bouncing_pendulum ? to_fixed(0.09) : to_fixed(0.03);
  const JointDefinition& joint = state.joints[state.properties[index].first_joint_index].definition;
  const int64_t rate =
      is_bouncing_pendulum && joint.type == JointType::kDistance
          ? int64_t{compute_square_root(dot(change.linear, change.linear))} * kFixedOne /
                (joint.length + 1)
          : (int64_t{std::abs(change.spin)} * state.bodies[index].extent.inverse_gyration_radius) >>
                kInverseRadiusFractionBits;
  return turn_max * kSubstepsPerSecond * kFixedOne / (rate + 1);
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

/// Returns an impact without points.
Impact make_impact(const State& state, Workspace& workspace, uint32_t contact_index) {
  const ContactGraph::Contact contact = workspace.graph.get_contacts()[contact_index];
  const Manifold::Frame& frame = workspace.graph.get_manifolds()[contact_index].frame;
  const PairMaterial& material = state.pair_lists[contact.pair_kind].materials[contact.pair_index];
  ConstraintRow tangent = make_tangent_row(contact, material.share_a, frame);
  tangent.target_velocity = -compute_row_velocity(tangent, workspace);
  return {.tangent = tangent, .friction = material.friction};
}

ConstraintRow& add_normal_row(const Manifold::Point& point, Impact& impact) {
  return impact.normals[impact.point_count++] = make_normal_row(impact.tangent, point);
}

/// Returns an inelastic impact of the contact's points for which `is_touching(point, row)` holds.
/// It has no points unless all of those are at rest.
template <typename Predicate>
Impact make_support(const State& state, Workspace& workspace, uint32_t contact_index, Fixed delay,
                    const Predicate& is_touching) {
  const ContactGraph::Contact contact = workspace.graph.get_contacts()[contact_index];
  const Manifold& manifold = workspace.graph.get_manifolds()[contact_index];
  Impact support = make_impact(state, workspace, contact_index);
  for (int index = 0; index < get_point_count(static_cast<PairKind>(contact.pair_kind)); ++index) {
    const Manifold::Point& point = index == 0 ? manifold.first_point : manifold.second_point;
    if (is_touching(point, make_normal_row(support.tangent, point))) {
      ConstraintRow& row = add_normal_row(point, support);
      const Fixed velocity = compute_row_velocity(row, workspace);
      if (std::abs(velocity) > kSupportSpeedMax) {
        return {};
      }
      row.target_velocity = std::min(-velocity, 0);
    }
  }
  support.is_support = true;
  support.delay = delay;
  return support;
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
    for (ConstraintRow& row : impact.normals) {
      row.target_velocity = clamp_magnitude(row.target_velocity + change, kImpactValueMax);
    }
  }
}

/// Returns the work of the row's impulse at `velocity`, as a mass times two Fixed velocities.
Int128 compute_row_work(const State& state, const ConstraintRow& row, int64_t velocity) {
  return Int128{compute_reduced_mass(state, row)} * row.impulse * velocity;
}

}  // namespace

ImpactSolver::ImpactSolver() {
  // Impacts are rare, so a list could otherwise first grow long after an arena has settled.
  const auto reserve_lists = [](auto&... lists) {
    (lists.reserve(DirectSolver::kRowCountMax), ...);
  };
  reserve_lists(impacts_, imminent_impacts_, coupled_impacts_, joint_rows_, sorted_joint_rows_,
                solved_rows_, direct_rows_, initial_velocities_, group_velocities_);
}

void ImpactSolver::begin_substep(int substep) {
  substep_ = substep;
  if (substep == 0) {
    total_budget_ = budget_;
  }
  delayed_bodies_.for_each([&](BodyIndex index) { delayed_bodies_.erase(index); });
}

bool ImpactSolver::begin_scope(const State& state, const Workspace& workspace, ImpactScope scope) {
  const int64_t small_count = std::ssize(workspace.mechanism_selector.get_small_island_contacts());
  const bool was_exhausted = budget_ <= 0;
  total_budget_ -= budget_;
  budget_ = scope == ImpactScope::kSmallIslands
                ? kImpactBudget
                : std::max(budget_, kImpactBudget / kReservedBudgetDivisor);
  total_budget_ += budget_;
  scope_ = scope;
  is_exact_scope_ = scope == ImpactScope::kSmallIslands;
  search_cost_ = state.contact_count / kContactsPerSolve;
  if (scope == ImpactScope::kAllIslands) {
    return was_exhausted || small_count != state.contact_count;
  }
  // These contacts share their batches with others.
  search_cost_ = 2 * small_count / kContactsPerSolve;
  return small_count != 0;
}

void ImpactSolver::add_body(const Workspace& workspace, BodyIndex index, Fixed delay) {
  last_delays_[index] = std::max(delay, get_last_delay(index));
  if (!delayed_bodies_.contains(index)) {
    delay_displacements_[index] = {};
  }
  delayed_bodies_.insert(index);
  struck_bodies_.insert(index);
  initial_velocities_.emplace_back(index, workspace.impact_bodies[index].velocity);
}

void ImpactSolver::add_impact(const State& state, Workspace& workspace, uint32_t contact_index,
                              const std::array<ImpactPoint, 2>& points) {
  if (scope_ == ImpactScope::kSmallIslands && !workspace.mechanism_selector.is_in_small_island(
                                                  workspace.graph.get_contacts()[contact_index])) {
    return;
  }
  Fixed delay = INT32_MAX;
  for (const ImpactPoint& point : points) {
    if (point.is_closing) {
      delay = std::min(delay, compute_delay(state.settings, point));
    }
  }
  for (const ImpactPoint& point : points) {
    if (point.speed != 0 && !points[0].is_closing && !points[1].is_closing) {
      delay = narrow(
          std::min<int64_t>(delay, std::clamp<int64_t>(int64_t{point.gap} * kFixedOne / point.speed,
                                                       0, int64_t{2} * kFixedOne)));
    }
  }
  imminent_impacts_.push_back({contact_index, points, delay});
}

Fixed ImpactSolver::find_delay(BodyIndex index) const {
  return std::ranges::find_if(impacts_,
                              [&](const Impact& impact) {
                                return std::ranges::count(impact.tangent.body_indices, index) != 0;
                              })
      ->delay;
}

void ImpactSolver::collect_earliest_impacts(const State& state, Workspace& workspace) {
  std::ranges::sort(imminent_impacts_, {}, [](const ImminentImpact& impact) {
    return std::tuple(!impact.is_closing(), impact.delay, impact.contact_index);
  });
  // An impact may also affect bodies that it does not touch yet. Waiting for it takes more rounds.
  const bool is_serial = imminent_impacts_.size() <= 2 * kCrowdImpactCount &&

                         budget_ > 3 * kImpactBudget / 4;
  BodySet waiting_bodies;
  for (const ImminentImpact& impact : imminent_impacts_) {
    const ContactGraph::Contact contact = workspace.graph.get_contacts()[impact.contact_index];
    const auto is_coincident = [&](Fixed earlier_delay) {
      const int64_t speed = std::max(impact.points[0].speed, impact.points[1].speed);
      return (impact.delay - earlier_delay) * speed / kFixedOne <=
             (get_point_count(static_cast<PairKind>(contact.pair_kind)) == 2 ? kCoincidentEdgeGapMax
                                                                             : kCoincidentGapMax);
    };
    std::optional<Fixed> struck_delay;
    bool is_waiting = false;
    for (const BodyIndex index : {contact.index_a, contact.index_b}) {
      is_waiting |= waiting_bodies.contains(index);
      if (struck_bodies_.contains(index)) {
        struck_delay = last_delays_[index];
        is_waiting |= !is_coincident(*struck_delay);
      }
    }
    if (!struck_delay) {
      if (!impact.is_closing()) {
        continue;
      }
      is_waiting |= is_serial && !impacts_.empty() && !is_coincident(impacts_[0].delay);
    }
    if (!is_waiting) {
      append_impact(state, workspace, impact.contact_index, impact.points,
                    struck_delay.value_or(impact.delay));
      continue;
    }
    for (const BodyIndex index : {contact.index_a, contact.index_b}) {
      if (state.properties[index].type == BodyType::kDynamic && !struck_bodies_.contains(index)) {
        waiting_bodies.insert(index);
      }
    }
  }
  budget_ -= std::ssize(imminent_impacts_) / 2;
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
  bool is_pendulum_bounce = false;
  for (const BodyIndex index : {contact.index_a, contact.index_b}) {
    const BodyProperties& properties = state.properties[index];
    if (properties.type != BodyType::kDynamic || properties.joint_count == 0) {
      continue;
    }
    if (has_rigid_joint(state, index)) {
      coupled_bodies_.insert(index);
    }
    if (material.restitution == 0 || is_free_slider(state, index)) {
      continue;
    }
    if (workspace.mechanism_solver.is_member(index) &&
        is_pendulum_struck_along_path(state, index, manifold.frame.normal)) {
      is_pendulum_bounce = true;
    } else {
      // A mechanism bounces at once: a kink within a substep would change the energy of its joints.
      delay = 0;
    }
  }
  for (const BodyIndex index : {contact.index_a, contact.index_b}) {
    if (state.properties[index].type != BodyType::kDynamic) {
      continue;
    }
    if (struck_bodies_.contains(index)) {
      coupled_bodies_.insert(index);
    } else {
      add_body(workspace, index, delay);
    }
  }
  Impact impact = make_impact(state, workspace, contact_index);
  impact.delay = delay;
  impact.is_pendulum_bounce = is_pendulum_bounce;
  impact.restitution = material.restitution;
  impact.acceleration_factor =
      narrow(int64_t{impact.delay} * (kFixedOne + material.restitution) / kFixedOne);
  has_rebound_ |= material.restitution > 0;
  for (const int index : {0, 1}) {
    if (const ImpactPoint& point = points[index]; point.speed != 0) {
      ConstraintRow& row =
          add_normal_row(index == 0 ? manifold.first_point : manifold.second_point, impact);
      impact.rebound_speeds[impact.point_count - 1] =
          clamp_magnitude(int64_t{point.speed} * material.restitution / kFixedOne, kImpactValueMax);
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
  const Fixed delay = find_delay(upper_index);
  const Impact support = make_support(state, workspace, contact_index, delay,
                                      [](const Manifold::Point& point, const ConstraintRow&) {
                                        return point.separation < kSupportDistanceMax;
                                      });
  if (support.point_count == 0) {
    return;
  }
  cancel_predicted_fall(state.settings, workspace, upper_index, support.normals[0].direction,
                        impacts_);
  impacts_.push_back(support);
  coupled_bodies_.insert(upper_index);
  if (state.properties[lower_index].type == BodyType::kDynamic) {
    coupled_bodies_.insert(lower_index);
    if (!struck_bodies_.contains(lower_index)) {
      add_body(workspace, lower_index, support.delay);
    }
  }
}

void ImpactSolver::collect_supports(const State& state, Workspace& workspace, bool is_selective) {
  const std::span<const ContactGraph::Contact> contacts = workspace.graph.get_contacts();
  const auto needs_support = [&](BodyIndex index) {
    return struck_bodies_.contains(index) &&
           (!is_selective || workspace.mechanism_solver.is_member(index));
  };
  if (std::ranges::none_of(initial_velocities_, needs_support,
                           &std::pair<BodyIndex, Twist>::first)) {
    return;
  }
  const bool is_small_scope = scope_ == ImpactScope::kSmallIslands;
  const auto small_island_contacts = workspace.mechanism_selector.get_small_island_contacts();
  const size_t count = is_small_scope ? small_island_contacts.size() : contacts.size();
  examined_contacts_.assign(contacts.size(), false);
  const size_t impact_count_max = impacts_.size() + kSupportCountMax;
  for (size_t impact_count = 0; impact_count != impacts_.size() && budget_ > kImpactBudget / 2;) {
    impact_count = impacts_.size();
    budget_ -= search_cost_;
    for (uint32_t position = 0; position < count && impacts_.size() < impact_count_max;
         ++position) {
      const uint32_t index = is_small_scope ? small_island_contacts[position] : position;
      if ((needs_support(contacts[index].index_a) || needs_support(contacts[index].index_b)) &&
          !examined_contacts_[index]) {
        add_support(state, workspace, index);
      }
    }
  }
}

void ImpactSolver::collect_pushed_bodies(const State& state, Workspace& workspace) {
  const BodySet impacted_bodies = struck_bodies_;
  BodySet pushing_bodies = struck_bodies_;
  for (const Impact& impact : impacts_) {
    if (impact.restitution > 0) {
      pushing_bodies.erase(impact.tangent.body_indices[0]);
      pushing_bodies.erase(impact.tangent.body_indices[1]);
    }
  }
  const std::span<const ContactGraph::Contact> contacts = workspace.graph.get_contacts();
  examined_contacts_.assign(contacts.size(), false);
  for (size_t count = 0; count != impacts_.size() && !pushing_bodies.is_empty() && has_budget();) {
    budget_ -= count == 0 ? 0 : search_cost_;
    count = impacts_.size();
    for (const uint32_t index : workspace.mechanism_selector.get_small_island_contacts()) {
      const ContactGraph::Contact contact = contacts[index];
      const bool is_a_pushing =
          pushing_bodies.contains(contact.index_a) && !impacted_bodies.contains(contact.index_b);
      const BodyIndex pushing_index = is_a_pushing ? contact.index_a : contact.index_b;
      const BodyIndex pushed_index = is_a_pushing ? contact.index_b : contact.index_a;
      if (pushing_bodies.contains(pushing_index) && !impacted_bodies.contains(pushed_index) &&
          !examined_contacts_[index]) {
        examined_contacts_[index] = true;
        if (add_pushed_body(state, workspace, index, pushing_index, pushed_index)) {
          pushing_bodies.insert(pushed_index);
        }
      }
    }
  }
}

bool ImpactSolver::add_pushed_body(const State& state, Workspace& workspace, uint32_t contact_index,
                                   BodyIndex pushing_index, BodyIndex pushed_index) {
  const ContactGraph::Contact contact = workspace.graph.get_contacts()[contact_index];
  const PairMaterial& material = state.pair_lists[contact.pair_kind].materials[contact.pair_index];
  const Vector2 gravity = rotate_inverse(
      state.settings.gravity, workspace.graph.get_manifolds()[contact_index].frame.normal);
  if (material.restitution > 0 || material.immovable_mask != 0 ||
      std::abs(gravity.x) > std::abs(gravity.y)) {
    return false;
  }
  const Fixed delay = last_delays_[pushing_index];
  const auto is_touching = [&](const Manifold::Point& point, const ConstraintRow& row) {
    return int64_t{point.separation} * kSubstepsPerSecond +
               row.project_twists(workspace.solver_bodies[contact.index_a].displacement,
                                  workspace.solver_bodies[contact.index_b].displacement) +
               int64_t{compute_row_velocity(row, workspace)} * delay / kFixedOne <=
           kTouchingGapMax;
  };
  const Impact support = make_support(state, workspace, contact_index, delay, is_touching);
  if (support.point_count == 0) {
    return false;
  }
  impacts_.push_back(support);
  coupled_bodies_.insert(pushing_index);
  coupled_bodies_.insert(pushed_index);
  if (!struck_bodies_.contains(pushed_index)) {
    add_body(workspace, pushed_index, delay);
  }
  return true;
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
          add_body(workspace, index, 0);
        }
      }
    });
  }
  joints_.for_each([&](uint32_t joint_index) {
    joints_.erase(joint_index);
    const JointRows joint = export_joint_rows(workspace, joint_index);
    for (const SourceRow& source : joint.get_rows()) {
      if (const auto row = make_joint_row(workspace, source)) {
        joint_rows_.push_back(*row);
      }
    }
  });
}

bool ImpactSolver::iterate(Workspace& workspace, const Group& group, int64_t iteration_count_max) {
  for (int64_t count = 0; count < iteration_count_max; ++count) {
    ImpactIteration iteration(workspace);
    for (Impact* const impact : group.impacts) {
      iteration.solve_impact(*impact);
    }
    for (JointImpactRow* const row : group.joint_rows) {
      iteration.solve_joint_row(*row);
    }
    budget_ -= group.get_size();
    if (iteration.has_converged() || (!has_budget() && count > 0)) {
      return true;
    }
  }
  return false;
}

bool ImpactSolver::solve_directly(Workspace& workspace, const Group& group) {
  DirectSolver& solver = workspace.direct_solver;
  direct_rows_.clear();
  solved_rows_.clear();
  const auto add_row = [&](ConstraintRow& row, Fixed target_velocity, int64_t impulse_min,
                           int64_t impulse_max) {
    for (const BodyIndex index : row.body_indices) {
      solver.set_velocity(index, workspace.impact_bodies[index].velocity);
    }
    direct_rows_.push_back({.compliance = kDirectCompliance,
                            .impulse = to_precise(row.impulse),
                            .impulse_min = to_precise(impulse_min),
                            .impulse_max = to_precise(impulse_max)});
    direct_rows_.back().set_geometry(row);
    solved_rows_.emplace_back(&row, target_velocity);
  };
  for (JointImpactRow* const row : group.joint_rows) {
    add_row(row->constraint, row->constraint.target_velocity, row->impulse_min, row->impulse_max);
  }
  for (Impact* const impact : group.impacts) {
    for (ConstraintRow& row : std::span(impact->normals).first(impact->point_count)) {
      add_row(row, row.target_velocity, 0, DirectSolver::kImpulseMax);
    }
    ConstraintRow& tangent = impact->tangent;
    add_row(tangent,
            std::clamp(compute_row_velocity(tangent, workspace),
                       std::min(tangent.target_velocity, 0), std::max(tangent.target_velocity, 0)),
            0, 0);
    direct_rows_.back().friction = impact->friction;
    direct_rows_.back().normal_count = impact->point_count;
  }
  const int64_t initial_budget = budget_ / 2 * kMultiplicationsPerSolve;
  int64_t budget = initial_budget;
  bool is_in_range = true;
  for (int count = 0; count < kRefinementCountMax; ++count) {
    // The compliance applies only to the change of the impulse.
    for (size_t index = 0; index < direct_rows_.size(); ++index) {
      DirectRow& row = direct_rows_[index];
      row.target =
          to_precise(solved_rows_[index].second) + row.impulse / (kUnitOne / kDirectCompliance);
    }
    if (!solver.solve_rows(direct_rows_, budget)) {
      budget_ /= 2;
      return true;
    }
    is_in_range = std::ranges::all_of(direct_rows_, [](const DirectRow& row) {
      return std::abs(row.impulse) < to_precise(kImpactValueMax);
    });
    if (!release_saturated_motors(group.joint_rows, direct_rows_) && is_in_range) {
      break;
    }
  }
  for (size_t row_index = 0; row_index < solved_rows_.size(); ++row_index) {
    ConstraintRow& row = *solved_rows_[row_index].first;
    row.impulse = clamp_magnitude(direct_rows_[row_index].impulse / to_precise(1), kImpactValueMax);
    for (const BodyIndex index : row.body_indices) {
      workspace.impact_bodies[index].velocity = solver.get_velocity(index, 0);
    }
  }
  budget_ -= (initial_budget - budget) / kMultiplicationsPerSolve;
  return is_in_range;
}

void ImpactSolver::solve_group(Workspace& workspace, const Group& group) {
  const bool is_pile =
      std::ranges::count(group.impacts, false, &Impact::is_support) > int64_t{kCrowdImpactCount} &&
      !is_exact_scope_ &&
      !workspace.mechanism_solver.is_member(group.impacts[0]->tangent.get_dynamic_body());
  const bool has_motor = std::ranges::any_of(group.joint_rows, &JointImpactRow::is_motor);
  if ((iterate(workspace, group, kCoupledIterationCountMin) && !has_motor) || is_pile) {
    return;
  }
  // Iteration converges slowly for uneven masses, and for a narrow body on two tiles.
  if (3 * group.impacts.size() + group.joint_rows.size() <= DirectSolver::kRowCountMax) {
    for (int count = 0; count < kDirectSolveCountMax && has_budget(); ++count) {
      if (!solve_directly(workspace, group) || iterate(workspace, group, 2)) {
        return;
      }
    }
  }
  // Most of the budget stays for other groups and later rounds.
  iterate(workspace, group,
          budget_ / (8 * (std::ssize(coupled_impacts_) + std::ssize(joint_rows_))));
}

Fixed ImpactSolver::compute_impulse_scale(const State& state, const Workspace& workspace,
                                          const Group& group) const {
  EnergyBalance balance;
  for (const auto& [index, before] : group_velocities_) {
    balance.add_body(state.properties[index].mass, before, workspace.impact_bodies[index].velocity);
  }
  // Kinematic bodies, motors and gravity may do work.
  bool is_work_unknown = false;
  const auto exclude_work = [&](const ConstraintRow& row, int64_t velocity) {
    balance.linear_term -= compute_row_work(state, row, velocity);
    is_work_unknown |= std::abs(row.impulse) == kImpactValueMax &&
                       std::abs(velocity) > EnergyBalance::kVelocityErrorMax;
  };
  group.for_each_row([&](const ConstraintRow& row) {
    const auto get_kinematic_velocity = [&](int side) {
      const BodyIndex index = row.body_indices[side];
      return row.get_share(side) == 0 ? workspace.impact_bodies[index].velocity : Twist{};
    };
    exclude_work(row, -row.project_twists(get_kinematic_velocity(0), get_kinematic_velocity(1)));
  });
  for (const JointImpactRow* const row : group.joint_rows) {
    if (row->is_motor) {
      exclude_work(row->constraint, row->constraint.target_velocity);
    }
  }
  const int64_t gravity = std::abs(state.settings.gravity.x) + std::abs(state.settings.gravity.y);
  Fixed restitution = 0;
  for (const Impact* const impact : group.impacts) {
    restitution = std::max(restitution, impact->restitution);
    for (const ConstraintRow& row : std::span(impact->normals).first(impact->point_count)) {
      balance.tolerance +=
          compute_row_work(state, row, gravity * impact->delay / kFixedOne / kSubstepsPerSecond);
    }
  }
  return is_work_unknown || !balance.has_gain() ? kFixedOne : balance.compute_factor(restitution);
}

void ImpactSolver::scale_impulses(Workspace& workspace, const Group& group, Fixed factor) {
  for (const auto& [index, before] : group_velocities_) {
    Twist& after = workspace.impact_bodies[index].velocity;
    after = scale_velocity_change(before, after, factor);
  }
  group.for_each_row(
      [&](ConstraintRow& row) { row.impulse = narrow(int64_t{row.impulse} * factor / kFixedOne); });
}

void ImpactSolver::solve_group_passively(const State& state, Workspace& workspace,
                                         const Group& group) {
  group_velocities_.clear();
  BodySet bodies;
  group.for_each_row([&](const ConstraintRow& row) {
    for (const int side : {0, 1}) {
      if (const BodyIndex index = row.body_indices[side];
          row.get_share(side) != 0 && !bodies.contains(index)) {
        bodies.insert(index);
        group_velocities_.emplace_back(index, workspace.impact_bodies[index].velocity);
      }
    }
  });
  solve_group(workspace, group);
  Fixed factor = compute_impulse_scale(state, workspace, group);
  if (factor < kImpulseScaleMin) {
    // Where friction locks a mechanism, DirectSolver can find huge impulses whose friction does
    // positive work. Iteration from zero impulses bounds that work in every pass.
    scale_impulses(workspace, group, 0);
    iterate(workspace, group,
            std::max(budget_ / (4 * group.get_size()), kCoupledIterationCountMin));
    factor = compute_impulse_scale(state, workspace, group);
  }
  if (factor < kFixedOne) {
    scale_impulses(workspace, group, factor);
  }
}

void ImpactSolver::synchronize_delays(const State& state, Workspace& workspace,
                                      const Group& group) {
  if (group.joint_rows.empty()) {
    return;
  }
  const bool has_pendulum_bounce = group.has_pendulum_bounce();
  int64_t delay = (*std::ranges::min_element(group.impacts, {}, &Impact::delay))->delay;
  const uint32_t root = workspace.partition.find_root(group.impacts[0]->tangent.get_dynamic_body());
  for (const auto& [index, before] : initial_velocities_) {
    if (state.properties[index].joint_count != 0 && workspace.partition.find_root(index) == root) {
      const Twist& after = workspace.impact_bodies[index].velocity;
      delay = std::min(
          delay,
          compute_delay_max(state, index, {after.linear - before.linear, after.spin - before.spin},
                            has_pendulum_bounce && find_pendulum_arm(state, index)));
    }
  }
  budget_ -= std::ssize(initial_velocities_) / kContactsPerSolve;
  for (const JointImpactRow* const row : group.joint_rows) {
    for (const BodyIndex index : row->constraint.body_indices) {
      last_delays_[index] = narrow(delay);
    }
  }
}

void ImpactSolver::apply_delay_work(const State& state, Workspace& workspace, const Group& group) {
  Int128 work = 0;
  Int128 change_energy = 0;
  for (const auto& [index, before] : group_velocities_) {
    const auto& [after, acceleration] = workspace.impact_bodies[index];
    const Twist change{after.linear - before.linear, after.spin - before.spin};
    const Twist shift =
        add_scaled({}, change, -last_delays_[index], kSolverSpeedMax, kSolverSpeedMax);
    Int128 specific_work =
        dot(acceleration.linear, shift.linear) + int64_t{acceleration.spin} * shift.spin;
    if (const std::optional<Vector2> arm = find_pendulum_arm(state, index)) {
      // finish_substep() returns the center from the tangent to the circle.
      bounced_pendulums_.insert(index);
      const auto compute_return_work = [&](Vector2 displacement) {
        const int64_t square = dot(displacement, displacement) / kSubstepsPerSecond;
        return -Int128{dot(acceleration.linear, *arm)} * square /
               (2 * dot(*arm, *arm) + square / kSubstepsPerSecond + 1);
      };
      const Vector2 earlier = delay_displacements_[index];
      specific_work += compute_return_work(earlier + shift.linear) - compute_return_work(earlier);
    }
    work += specific_work * state.properties[index].mass;
    change_energy += compute_kinetic_energy(state, index, change);
  }
  if (change_energy == 0) {
    return;
  }
  const Fixed restitution =
      (*std::ranges::max_element(group.impacts, {}, &Impact::restitution))->restitution;
  const Int128 increase = work * ((kFixedOne + restitution) / 2) / change_energy;
  scale_impulses(
      workspace, group,
      kFixedOne + static_cast<Fixed>(std::clamp<Int128>(increase, -kFixedOne / 4, kFixedOne / 4)));
}

void ImpactSolver::solve_coupled_impacts(const State& state, Workspace& workspace) {
  BodyPartition& partition = workspace.partition;
  for (const auto& [index, velocity] : initial_velocities_) {
    partition.set_parent(index, index);
  }
  for (const Impact* const impact : coupled_impacts_) {
    impact->tangent.unite_bodies(partition);
  }
  for (const JointImpactRow& row : joint_rows_) {
    row.constraint.unite_bodies(partition);
  }
  const auto find_row_root = [&](const JointImpactRow* row) {
    return partition.find_root(row->constraint.get_dynamic_body());
  };
  const auto find_impact_root = [&](const Impact* impact) {
    return partition.find_root(impact->tangent.get_dynamic_body());
  };
  // The addresses keep the order within a group.
  std::ranges::sort(coupled_impacts_, {},
                    [&](Impact* impact) { return std::pair(find_impact_root(impact), impact); });
  std::ranges::sort(sorted_joint_rows_, {},
                    [&](JointImpactRow* row) { return std::pair(find_row_root(row), row); });
  for (auto first = coupled_impacts_.begin(); first != coupled_impacts_.end();) {
    const uint32_t root = find_impact_root(*first);
    const auto impacts =
        std::ranges::equal_range(first, coupled_impacts_.end(), root, {}, find_impact_root);
    const Group group{impacts,
                      std::ranges::equal_range(sorted_joint_rows_, root, {}, find_row_root)};
    const bool has_pendulum = group.has_pendulum_bounce();
    for (Impact* const impact : impacts) {
      // The predicted acceleration includes a joint's force, which does no work.
      for (uint32_t index = 0; has_pendulum && !impact->is_support && index < impact->point_count;
           ++index) {
        impact->normals[index].target_velocity = impact->rebound_speeds[index];
      }
    }
    solve_group_passively(state, workspace, group);
    synchronize_delays(state, workspace, group);
    if (has_pendulum) {
      apply_delay_work(state, workspace, group);
    }
    first = impacts.end();
  }
}

void ImpactSolver::finish_round(const State& state, Workspace& workspace, bool has_rebound) {
  for (const auto& [index, before] : initial_velocities_) {
    const Fixed spin_max = state.bounds[index].traits.spin_max;
    Twist& after = workspace.impact_bodies[index].velocity;
    // The displacement must agree with the velocity at which the body will move.
    after = add_scaled(after, {}, 0, kSpeedMax, spin_max);
    const Twist change{after.linear - before.linear, after.spin - before.spin};
    SolverBody& body = workspace.solver_bodies[index];
    body.velocity = add_scaled(body.velocity, change, kFixedOne, kSolverSpeedMax, kSolverSpeedMax);
    // begin_substep() has damped the velocity before the impact.
    const Twist loss{scale(change.linear, compute_damping_loss(state.settings.linear_damping)),
                     multiply(change.spin, compute_damping_loss(state.settings.angular_damping),
                              kUnitFractionBits)};
    for (Twist* const twist : {&body.velocity, &workspace.impact_bodies[index].free_change}) {
      *twist = add_scaled(*twist, loss, -kFixedOne, kSolverSpeedMax, kSolverSpeedMax);
    }
    // The earlier substeps, and a reversal at the end of this one.
    const int32_t substep_count = substep_ + 2;
    body.displacement = add_scaled(body.displacement, change, -last_delays_[index],
                                   substep_count * kSpeedMax, substep_count * spin_max);
    delay_displacements_[index] =
        add_scaled({delay_displacements_[index]}, change, -last_delays_[index], kSolverSpeedMax, 0)
            .linear;
    if ((has_rebound || workspace.mechanism_selector.is_in_refined_island(index)) &&
        std::abs(change.linear.x) + std::abs(change.linear.y) + std::abs(change.spin) >
            kDeflectionSpeedMin) {
      deflected_bodies_.insert(index);
    }
    struck_bodies_.erase(index);
    coupled_bodies_.erase(index);
  }
  initial_velocities_.clear();
  impacts_.clear();
}

void ImpactSolver::finish_substep(const State& state, Workspace& workspace) {
  bounced_pendulums_.for_each([&](BodyIndex index) {
    bounced_pendulums_.erase(index);
    const Vector2 arm = find_pendulum_arm(state, index).value_or(Vector2{});
    // In Q1.30. The series are accurate within this bound.
    constexpr int32_t kAngleMax = kUnitOne / 4;
    const auto angle = static_cast<int32_t>(
        std::clamp<Int128>(Int128{dot(rotate_quarter_turn(arm), delay_displacements_[index])} *
                               kSubstepDuration / (dot(arm, arm) + 1),
                           -kAngleMax, kAngleMax));
    const int32_t square = multiply(angle, angle, kUnitFractionBits);
    const int32_t cosine_change = multiply(square, square, kUnitFractionBits) / 24 - square / 2;
    const int32_t sine = angle - multiply(angle, square, kUnitFractionBits) / 6;
    const Fixed spin_max = state.bounds[index].traits.spin_max;
    Twist& velocity = workspace.impact_bodies[index].velocity;
    const Twist change{scale(velocity.linear, cosine_change) +
                       scale(rotate_quarter_turn(velocity.linear), sine)};
    velocity = add_scaled(velocity, change, kFixedOne, kSpeedMax, spin_max);
    SolverBody& body = workspace.solver_bodies[index];
    body.velocity = add_scaled(body.velocity, change, kFixedOne, kSolverSpeedMax, kSolverSpeedMax);
    const Twist offset{scale(arm, cosine_change) + scale(rotate_quarter_turn(arm), sine - angle)};
    const int32_t substep_count = substep_ + 2;
    body.displacement =
        add_scaled(body.displacement, offset, int64_t{kSubstepsPerSecond} * kFixedOne,
                   substep_count * kSpeedMax, substep_count * spin_max);
  });
}

bool ImpactSolver::solve_round(const State& state, Workspace& workspace) {
  deflected_bodies_.for_each([&](BodyIndex index) { deflected_bodies_.erase(index); });
  collect_earliest_impacts(state, workspace);
  if (impacts_.empty()) {
    return false;
  }
  budget_ -= kRoundCost + search_cost_;
  const bool is_crowd = impacts_.size() > kCrowdImpactCount && !is_exact_scope_;
  const bool has_rebound = std::exchange(has_rebound_, false);
  if (scope_ == ImpactScope::kSmallIslands) {
    collect_pushed_bodies(state, workspace);
  }
  if (state.settings.gravity != Vector2{}) {
    const bool has_landing = std::ranges::any_of(impacts_, [](const Impact& impact) {
      return impact.tangent.share_a != 0 && impact.tangent.share_a != kUnitOne;
    });
    collect_supports(state, workspace,
                     is_crowd || (!has_rebound && !has_landing && !is_exact_scope_));
  }
  collect_joint_rows(state, workspace);
  coupled_impacts_.clear();
  for (Impact& impact : impacts_) {
    const auto [index_a, index_b] = impact.tangent.body_indices;
    if (coupled_bodies_.contains(index_a) || coupled_bodies_.contains(index_b)) {
      coupled_impacts_.push_back(&impact);
    } else {
      iterate(workspace, {std::array{&impact}, {}}, kIsolatedIterationCountMax);
    }
  }
  sorted_joint_rows_.clear();
  for (JointImpactRow& row : joint_rows_) {
    sorted_joint_rows_.push_back(&row);
  }
  solve_coupled_impacts(state, workspace);
  finish_round(state, workspace, has_rebound);
  return true;
}

}  // namespace tickarena::physics
