#include "simulation/physics/contact_solver.hpp"

#include <cstdlib>

#include "simulation/physics/accuracy.hpp"
#include "simulation/physics/simd_targets.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulation/physics/contact_solver.cpp"
#include <hwy/foreach_target.h>

#include "simulation/physics/simd_math-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tickarena::physics::HWY_NAMESPACE {
namespace {

// Within a constraint, velocities and impulses are in Q13.18, a separation is the velocity that
// would close it in one substep, directions and arms are in Q3.28, and the entries of the
// normalized inverse mass matrix, which are at most 10, are in Q5.26.
constexpr int kCouplingFractionBits = 26;
constexpr int kBodyToConstraintShift = kArmFractionBits + kFixedFractionBits - kImpulseFractionBits;
constexpr int kConstraintToBodyShift = kArmFractionBits + kImpulseFractionBits - kFixedFractionBits;

constexpr int32_t kPushSpeedMax = to_q<kImpulseFractionBits>(3);
constexpr int32_t kGapSpeedMax = to_q<kImpulseFractionBits>(512);
/// An approach below this speed is rounding noise, not an impact.
constexpr int32_t kImpactSpeedMin = to_q<kImpulseFractionBits>(0.0002);
/// A point joins an impact if it is at most this far from closing within the same substep. The
/// first value is for the other point of that contact, the second for other contacts of its bodies.
constexpr int32_t kFlatImpactGapMax = to_q<kImpulseFractionBits>(0.001 * kSubstepsPerSecond);
constexpr int32_t kSimultaneousGapMax = to_q<kImpulseFractionBits>(0.0001 * kSubstepsPerSecond);
/// For IslandProjector, a point with a smaller gap is closed.
constexpr int32_t kClosedSeparationMax = to_q<kImpulseFractionBits>(0.00005 * kSubstepsPerSecond);

/// Returns the speed above which every impact bounces: three steps of gravity, or 0.05 m/s.
int32_t compute_bounce_speed(const Settings& settings) {
  const Fixed gravity = std::abs(settings.gravity.x) + std::abs(settings.gravity.y);
  return std::max(to_fixed(0.05), 3 * gravity / kStepsPerSecond) >>
         (kFixedFractionBits - kImpulseFractionBits);
}

/// A batch stores each body index times this, so that the processor's addressing can scale it.
constexpr uint32_t kOffsetsPerBody = 4;

template <typename Record, typename Member>
HWY_INLINE auto locate_bodies(Record* records, Member member, const uint16_t* offsets) {
  auto rows = locate_rows(records, member, offsets);
  rows.stride /= kOffsetsPerBody;
  return rows;
}

struct Arms {
  IntVector a, b;
};

struct PointConstraint {
  Arms arms;
  IntVector mass;
  IntVector tangent_coupling;
  IntVector initial_separation;
  IntVector separation;
  IntVector impulse;
  /// The sum of `impulse` over the completed substeps. Valid only for IslandProjector.
  IntVector step_impulse;
};

template <int kPointCount>
struct ContactBatch {
  alignas(kLaneCount * sizeof(int32_t)) uint16_t offsets_a[kLaneCount];
  uint16_t offsets_b[kLaneCount];
  PointVector normal;
  IntVector share_a;
  IntVector immovable_mask;
  /// From StiffnessSelector, like the next field.
  IntVector compliance;
  IntVector iteration_count;
  PointConstraint points[kPointCount];
  /// The impulse at each point that cancels a unit impulse at the other; unused for one point.
  IntVector point_couplings[kPointCount];
  Arms tangent_arms;
  IntVector tangent_mass;
  IntVector friction;
  IntVector tangent_impulse;
  /// As PointConstraint::step_impulse.
  IntVector tangent_step_impulse;
  IntVector restitution;
  int32_t iteration_count_max;
  /// No contact had an impulse at the start of the step.
  bool was_unloaded;
  bool has_small_island;
};

struct TwistPair {
  RowVectors a, b;
};

/// Visits the batches in the order of solving. `visit` receives a batch, the indices of the
/// group's remaining contacts, and `arguments`. Contacts with one point fill the spare lanes of a
/// group's last batch of two points.
template <typename Visitor, typename... Arguments>
HWY_INLINE void for_each_batch(Workspace& workspace, const Visitor& visit,
                               Arguments&... arguments) {
  auto* cursor = workspace.contact_batches.get_elements<std::byte>();
  for (const ContactGraph::Group& group : workspace.graph.get_groups()) {
    for (size_t first = 0; first < group.contact_indices.size(); first += kLaneCount) {
      const std::span<const uint32_t> contact_indices = group.contact_indices.subspan(first);
      if (first >= group.two_point_count) {
        visit(*reinterpret_cast<ContactBatch<1>*>(cursor), contact_indices, arguments...);
        cursor += sizeof(ContactBatch<1>);
      } else {
        visit(*reinterpret_cast<ContactBatch<2>*>(cursor), contact_indices, arguments...);
        cursor += sizeof(ContactBatch<2>);
      }
    }
  }
}

template <typename Batch, typename Record, typename Member>
HWY_INLINE TwistPair load_twists(const Batch& batch, const Record* records, Member member) {
  return {load_rows(locate_bodies(records, member, batch.offsets_a)),
          load_rows(locate_bodies(records, member, batch.offsets_b))};
}

HWY_INLINE WideVector project_linear(const TwistPair& twists, PointVector direction) {
  return (twists.b.x - twists.a.x) * direction.x + (twists.b.y - twists.a.y) * direction.y;
}

HWY_INLINE IntVector add_spin(WideVector linear, const TwistPair& twists, Arms arms) {
  return round_shift<kBodyToConstraintShift>(linear + twists.b.z * arms.b - twists.a.z * arms.a);
}

HWY_INLINE IntVector apply_coupling(IntVector impulse, IntVector coupling) {
  return round_shift<kCouplingFractionBits>(impulse * coupling);
}

HWY_INLINE IntVector limit_speed(IntVector velocity) {
  return clamp_magnitude(velocity, kSolverSpeedMax);
}

/// Adds the impulses to `velocities` and stores the result.
template <int kPointCount>
HWY_INLINE void apply_impulses(const ContactBatch<kPointCount>& batch, const TwistPair& velocities,
                               const IntVector (&normal_impulses)[kPointCount],
                               IntVector tangent_impulse, SolverBody* bodies) {
  IntVector normal_impulse = normal_impulses[0];
  WideVector torque_a = normal_impulses[0] * batch.points[0].arms.a;
  WideVector torque_b = normal_impulses[0] * batch.points[0].arms.b;
  if constexpr (kPointCount == 2) {
    normal_impulse = normal_impulse + normal_impulses[1];
    torque_a = torque_a + normal_impulses[1] * batch.points[1].arms.a;
    torque_b = torque_b + normal_impulses[1] * batch.points[1].arms.b;
  }
  const WideVector wide_x = normal_impulse * batch.normal.x - tangent_impulse * batch.normal.y;
  const WideVector wide_y = normal_impulse * batch.normal.y + tangent_impulse * batch.normal.x;
  torque_a = torque_a + tangent_impulse * batch.tangent_arms.a;
  torque_b = torque_b + tangent_impulse * batch.tangent_arms.b;
  const IntVector x = round_shift<kConstraintToBodyShift>(wide_x);
  const IntVector y = round_shift<kConstraintToBodyShift>(wide_y);
  const IntVector x_a = scale(x, batch.share_a);
  const IntVector y_a = scale(y, batch.share_a);
  const IntVector spin_a = scale(round_shift<kConstraintToBodyShift>(torque_a), batch.share_a);
  const IntVector spin_b =
      scale(round_shift<kConstraintToBodyShift>(torque_b), kUnitOne - batch.share_a);
  const auto& [a, b] = velocities;
  store_rows({limit_speed(a.x - x_a), limit_speed(a.y - y_a), limit_speed(a.z - spin_a), 0},
             locate_bodies(bodies, &SolverBody::velocity, batch.offsets_a));
  store_rows(
      {limit_speed(b.x + (x - x_a)), limit_speed(b.y + (y - y_a)), limit_speed(b.z + spin_b), 0},
      locate_bodies(bodies, &SolverBody::velocity, batch.offsets_b));
}

/// The contacts and pairs of one batch. Unused lanes repeat the last contact: they compute and
/// store the same values as its own lane.
template <typename StateType>
struct BatchSources {
  using PairType = std::conditional_t<std::is_const_v<StateType>, const Pair, Pair>;

  HWY_INLINE BatchSources(StateType& state, const ContactGraph& graph,
                          std::span<const uint32_t> remaining_indices) {
    for (uint32_t lane = 0; lane < kLaneCount; ++lane) {
      contact_indices[lane] =
          remaining_indices[std::min<size_t>(lane, remaining_indices.size() - 1)];
      const ContactGraph::Contact contact = graph.get_contacts()[contact_indices[lane]];
      auto& list = state.pair_lists[contact.pair_kind];
      pairs.rows[lane] = &list.pairs[contact.pair_index];
      materials.rows[lane] = &list.materials[contact.pair_index];
      point_counts[lane] = get_point_count(static_cast<PairKind>(contact.pair_kind));
    }
  }

  template <typename Row>
  struct Pointers {
    HWY_INLINE Row* operator()(uint32_t lane) const { return rows[lane]; }
    Row* rows[kLaneCount];
  };

  uint32_t contact_indices[kLaneCount];
  int32_t point_counts[kLaneCount];
  Pointers<PairType> pairs;
  Pointers<const PairMaterial> materials;
};

/// Returns the spin term of an entry of the inverse mass matrix.
HWY_INLINE IntVector compute_coupling(Arms weighted_arms, Arms arms) {
  return round_shift<2 * kArmFractionBits - kCouplingFractionBits>(weighted_arms.a * arms.a +
                                                                   weighted_arms.b * arms.b);
}

HWY_INLINE Arms weight_arms(Arms arms, IntVector share_a) {
  return {scale(arms.a, share_a), scale(arms.b, kUnitOne - share_a)};
}

struct BatchPreparer {
  template <int kPointCount>
  HWY_INLINE void operator()(ContactBatch<kPointCount>& batch,
                             std::span<const uint32_t> contact_indices, const State& state,
                             Workspace& workspace) const {
    constexpr int32_t kCouplingOne = 1 << kCouplingFractionBits;
    const BatchSources sources(state, workspace.graph, contact_indices);
    int32_t compliances[kLaneCount];
    int32_t iteration_counts[kLaneCount];
    for (uint32_t lane = 0; lane < kLaneCount; ++lane) {
      batch.offsets_a[lane] = kOffsetsPerBody * sources.pairs(lane)->index_a;
      batch.offsets_b[lane] = kOffsetsPerBody * sources.pairs(lane)->index_b;
      const uint32_t contact_index = sources.contact_indices[lane];
      compliances[lane] = workspace.stiffness_selector.get_compliance(contact_index);
      iteration_counts[lane] = workspace.stiffness_selector.get_iteration_count(contact_index);
    }
    batch.compliance = load_lanes(compliances);
    batch.iteration_count = load_lanes(iteration_counts);
    batch.iteration_count_max = std::ranges::max(iteration_counts);
    const Manifold* const manifolds = workspace.graph.get_manifolds().data();
    const RowVectors pair = load_rows(sources.pairs);
    const RowVectors material = load_rows(sources.materials);
    const RowVectors frame =
        load_rows(locate_rows(manifolds, &Manifold::frame, sources.contact_indices));
    batch.normal = {shift_right<2>(frame.x + 2), shift_right<2>(frame.y + 2)};
    batch.share_a = material.x;
    batch.friction = material.y;
    batch.restitution = material.z;
    batch.immovable_mask = material.w;
    batch.tangent_arms = {frame.z, frame.w};
    batch.tangent_impulse = pair.y;
    const Arms weighted_tangent_arms = weight_arms(batch.tangent_arms, batch.share_a);
    batch.tangent_mass = compute_reciprocal(
        kCouplingOne + compute_coupling(weighted_tangent_arms, batch.tangent_arms));
    for (int index = 0; index < kPointCount; ++index) {
      // An absent second point repeats the first without mass, so that it exerts no impulse.
      const Mask is_present = load_lanes(sources.point_counts) > index;
      const RowVectors row = load_rows([&, index](uint32_t lane) {
        const Manifold& manifold = manifolds[sources.contact_indices[lane]];
        return index == 1 && sources.point_counts[lane] == 2 ? &manifold.second_point
                                                             : &manifold.first_point;
      });
      PointConstraint& point = batch.points[index];
      point.arms = {row.y, row.z};
      batch.restitution = select(row.w < 0, 0, max(batch.restitution, shift_right<16>(row.w)));
      const Arms weighted_arms = weight_arms(point.arms, batch.share_a);
      point.mass =
          select(is_present,
                 compute_reciprocal(kCouplingOne + compute_coupling(weighted_arms, point.arms)), 0);
      point.tangent_coupling = compute_coupling(weighted_tangent_arms, point.arms);
      point.separation = point.initial_separation =
          round_shift<kFixedFractionBits - kImpulseFractionBits>(row.x * kSubstepsPerSecond);
      point.impulse = index == 0 ? pair.z : select(is_present, pair.w, 0);
      if (kPointCount == 2 && index == 1) {
        const IntVector coupling =
            kCouplingOne + compute_coupling(weighted_arms, batch.points[0].arms);
        batch.point_couplings[0] = scale(coupling, batch.points[0].mass);
        batch.point_couplings[index] = scale(coupling, point.mass);
      }
    }
    // ContactRefresher prepares the batches again within a step.
    RowVectors previous{0, 0, 0, 0};
    if (const auto results = workspace.island_projector.get_results(); !results.empty()) {
      static constexpr IslandProjector::ContactResult kNoResult;
      previous = load_rows([&](uint32_t lane) {
        const uint32_t index = sources.contact_indices[lane];
        return index < results.size() ? &results[index] : &kNoResult;
      });
    }
    for (int index = 0; index < kPointCount; ++index) {
      batch.points[index].step_impulse = index == 0 ? previous.x : previous.y;
    }
    batch.tangent_step_impulse = previous.z;
    batch.was_unloaded = get_lane_bits((abs(pair.y) | pair.z | pair.w) > 0) == 0;
    const MechanismSelector& selector = workspace.mechanism_selector;
    batch.has_small_island =
        !selector.get_small_island_contacts().empty() &&
        std::ranges::any_of(sources.contact_indices, [&](uint32_t index) {
          return selector.is_in_small_island(workspace.graph.get_contacts()[index]);
        });
    workspace.has_impacts |= get_lane_bits(batch.restitution > 0) != 0;
  }
};

struct BatchWarmStarter {
  template <int kPointCount>
  HWY_INLINE void operator()(ContactBatch<kPointCount>& batch, std::span<const uint32_t>,
                             SolverBody* bodies) const {
    if (batch.was_unloaded) {
      return;
    }
    IntVector impulses[kPointCount];
    for (int index = 0; index < kPointCount; ++index) {
      impulses[index] = batch.points[index].impulse;
    }
    apply_impulses(batch, load_twists(batch, bodies, &SolverBody::velocity), impulses,
                   batch.tangent_impulse, bodies);
  }
};

/// Returns the impulse that `point` needs if the other point's impulse does not change.
template <SolverPass kPass>
HWY_INLINE IntVector compute_needed_impulse(const PointConstraint& point, IntVector velocity) {
  // A gap may close within this substep. An overlap acts as a stiff, overdamped spring.
  IntVector bias = clamp(point.separation, 0, kGapSpeedMax);
  if constexpr (kPass == SolverPass::kPush) {
    bias = bias + clamp(shift_right<4>(point.separation) + shift_right<6>(point.separation),
                        -kPushSpeedMax, 0);
  }
  return point.impulse - scale(velocity + bias, point.mass);
}

/// Returns the part of `needed_impulse` that `point` can exert.
template <SolverPass kPass, int kPointCount>
HWY_INLINE IntVector limit_impulse(const PointConstraint& point, IntVector needed_impulse,
                                   const ContactBatch<kPointCount>& batch) {
  const IntVector impulse = clamp(needed_impulse, 0, kContactImpulseMax);
  if constexpr (kPass == SolverPass::kRelax) {
    return impulse;
  }
  const IntVector compliance =
      scale(select(batch.immovable_mask < 0, shift_right<6>(impulse), shift_right<4>(impulse)),
            batch.compliance);
  return select(point.separation > 0, impulse, impulse - compliance);
}

/// Updates the accumulated normal impulses and writes their changes to `changes`. Two points are
/// iterated against each other, because solving each once makes a flat impact spin the bodies.
template <SolverPass kPass, int kPointCount>
HWY_INLINE void solve_normals(ContactBatch<kPointCount>& batch,
                              const IntVector (&velocities)[kPointCount], Mask is_active,
                              IntVector (&changes)[kPointCount]) {
  IntVector needed_impulses[kPointCount];
  for (int index = 0; index < kPointCount; ++index) {
    needed_impulses[index] = compute_needed_impulse<kPass>(batch.points[index], velocities[index]);
  }
  const auto& first = batch.points[0];
  changes[0] = limit_impulse<kPass>(first, needed_impulses[0], batch) - first.impulse;
  if constexpr (kPointCount == 2) {
    for (const int index : {1, 0, 1}) {
      const PointConstraint& point = batch.points[index];
      const IntVector needed_impulse =
          needed_impulses[index] - apply_coupling(changes[1 - index], batch.point_couplings[index]);
      changes[index] = limit_impulse<kPass>(point, needed_impulse, batch) - point.impulse;
    }
  }
  for (int index = 0; index < kPointCount; ++index) {
    changes[index] = select(is_active, changes[index], 0);
    batch.points[index].impulse = batch.points[index].impulse + changes[index];
  }
}

template <int kPointCount>
HWY_INLINE void update_separations(ContactBatch<kPointCount>& batch, const SolverBody* bodies) {
  const TwistPair displacements = load_twists(batch, bodies, &SolverBody::displacement);
  const WideVector linear = project_linear(displacements, batch.normal);
  for (PointConstraint& point : batch.points) {
    point.separation = point.initial_separation + add_spin(linear, displacements, point.arms);
  }
}

/// Returns the tangent impulse, starting from `tangent_impulse`, that stops the sliding which
/// remains after the normal impulses change by `changes`, as far as friction under `normal_impulse`
/// can.
template <int kPointCount>
HWY_INLINE IntVector solve_friction(const ContactBatch<kPointCount>& batch, const TwistPair& twists,
                                    const IntVector (&changes)[kPointCount],
                                    IntVector normal_impulse, IntVector tangent_impulse,
                                    WideVector dither) {
  WideVector coupled = changes[0] * batch.points[0].tangent_coupling;
  if constexpr (kPointCount == 2) {
    coupled = coupled + changes[1] * batch.points[1].tangent_coupling;
  }
  const IntVector velocity = add_spin(project_linear(twists, {-batch.normal.y, batch.normal.x}),
                                      twists, batch.tangent_arms) +
                             round_shift<kCouplingFractionBits>(coupled);
  const IntVector limit =
      min(round_shift<kFixedFractionBits>(normal_impulse * batch.friction + dither),
          kContactImpulseMax);
  return clamp_magnitude(tangent_impulse - scale(velocity, batch.tangent_mass), limit);
}

template <int kPointCount>
HWY_INLINE IntVector sum_normal_impulses(const ContactBatch<kPointCount>& batch) {
  return batch.points[0].impulse + (kPointCount == 2 ? batch.points[kPointCount - 1].impulse : 0);
}

/// Returns true if no contact has an impulse or closes its gap, so that solving changes nothing.
template <int kPointCount>
HWY_INLINE bool is_idle(const ContactBatch<kPointCount>& batch,
                        const IntVector (&velocities)[kPointCount]) {
  IntVector signs = -(sum_normal_impulses(batch) | abs(batch.tangent_impulse));
  for (int index = 0; index < kPointCount; ++index) {
    const IntVector gap = min(batch.points[index].separation, kGapSpeedMax);
    signs = signs | gap | (gap + velocities[index]);
  }
  return get_lane_bits(signs < 0) == 0;
}

/// In the relaxation, shapes that are apart exert no impulse: the next substep's impact needs
/// the full speed.
template <SolverPass kPass>
struct BatchSolver {
  template <int kPointCount>
  HWY_INLINE void operator()(ContactBatch<kPointCount>& batch, std::span<const uint32_t>,
                             SolverBody* bodies) const {
    if (iteration >= batch.iteration_count_max) {
      return;
    }
    if (kPass == SolverPass::kRelax && iteration == 0) {
      update_separations(batch, bodies);
    }
    const TwistPair twists = load_twists(batch, bodies, &SolverBody::velocity);
    const WideVector linear = project_linear(twists, batch.normal);
    IntVector velocities[kPointCount];
    for (int index = 0; index < kPointCount; ++index) {
      const PointConstraint& point = batch.points[index];
      velocities[index] = add_spin(linear, twists, point.arms);
      if constexpr (kPass == SolverPass::kRelax) {
        const Mask is_deferred = mask_and(point.separation > 0, is_equal(point.impulse, 0));
        velocities[index] = select(is_deferred, 0, velocities[index]);
      }
    }
    if (batch.was_unloaded && is_idle(batch, velocities)) {
      return;
    }
    IntVector changes[kPointCount];
    const Mask is_active = batch.iteration_count > iteration;
    solve_normals<kPass>(batch, velocities, is_active, changes);
    const IntVector tangent_impulse =
        select(is_active,
               solve_friction(batch, twists, changes, sum_normal_impulses(batch),
                              batch.tangent_impulse, dither),
               batch.tangent_impulse);
    apply_impulses(batch, twists, changes, tangent_impulse - batch.tangent_impulse, bodies);
    batch.tangent_impulse = tangent_impulse;
  }

  /// compute_dither() in Q11.20.
  WideVector dither;
  int32_t iteration = 0;
};

template <int kPointCount>
HWY_INLINE bool is_in_impact_scope(const ContactBatch<kPointCount>& batch,
                                   const Workspace& workspace) {
  return batch.has_small_island || workspace.impact_solver.get_scope() == ImpactScope::kAllIslands;
}

/// Adds the contacts with restitution that close within this substep to Workspace::impact_solver.
struct BatchImpactFinder {
  template <int kPointCount>
  HWY_INLINE void operator()(ContactBatch<kPointCount>& batch,
                             std::span<const uint32_t> contact_indices, const State& state,
                             Workspace& workspace) const {
    const Mask is_elastic = batch.restitution > 0;
    if (!is_in_impact_scope(batch, workspace) || get_lane_bits(is_elastic) == 0) {
      return;
    }
    const TwistPair start =
        load_twists(batch, workspace.impact_bodies.data(), &ImpactBody::velocity);
    const WideVector start_linear = project_linear(start, batch.normal);
    IntVector speeds[kPointCount];
    for (int index = 0; index < kPointCount; ++index) {
      const PointConstraint& point = batch.points[index];
      speeds[index] = select(mask_and(is_elastic, point.mass > 0),
                             -add_spin(start_linear, start, point.arms), 0);
    }
    if (get_lane_bits(max(speeds[0], speeds[kPointCount - 1]) > kImpactSpeedMin) == 0) {
      return;
    }
    const TwistPair end = load_twists(batch, workspace.solver_bodies.data(), &SolverBody::velocity);
    const WideVector end_linear = project_linear(end, batch.normal);
    const IntVector load = sum_normal_impulses(batch);
    IntVector accelerations[kPointCount];
    IntVector remaining_gaps[kPointCount];
    IntVector closing_flags[kPointCount];
    for (int index = 0; index < kPointCount; ++index) {
      const PointConstraint& point = batch.points[index];
      const IntVector speed = speeds[index];
      accelerations[index] = -add_spin(end_linear, end, point.arms) - speed;
      // A rebound would chatter if what presses the bodies together reverses it within a step.
      const IntVector pressure = clamp(max(accelerations[index], 0) + load, 0, kContactImpulseMax);
      const IntVector speed_min =
          clamp(shift_left<2>(pressure), kImpactSpeedMin, compute_bounce_speed(state.settings));
      // The margin keeps the contact solver from absorbing an impact that rounding would hide.
      const IntVector reach =
          speed +
          min(max(accelerations[index], 0) + shift_right<5>(speed) + kImpactSpeedMin, speed);
      remaining_gaps[index] = point.separation - reach;
      closing_flags[index] = select(mask_and(speed > speed_min, remaining_gaps[index] < 0), 1, 0);
      speeds[index] =
          select(speed > max(speed_min - shift_right<5>(speed_min), kImpactSpeedMin), speed, 0);
    }
    // Both thresholds have a tolerance, so that neither splits simultaneous impacts by rounding.
    const IntVector gap_max = select((closing_flags[0] | closing_flags[kPointCount - 1]) > 0,
                                     kFlatImpactGapMax, kSimultaneousGapMax);
    for (int index = 0; index < kPointCount; ++index) {
      speeds[index] = select(remaining_gaps[index] < gap_max, speeds[index], 0);
    }
    for (uint32_t bits = get_lane_bits((speeds[0] | speeds[kPointCount - 1]) > 0); bits != 0;
         bits &= bits - 1) {
      const uint32_t lane = std::countr_zero(bits);
      if (lane >= contact_indices.size()) {
        break;
      }
      const auto read_speed = [lane](IntVector vector) HWY_ATTR {
        return get_lane(clamp_magnitude(vector, kGapSpeedMax), lane)
               << (kFixedFractionBits - kImpulseFractionBits);
      };
      std::array<ImpactPoint, 2> points;
      for (int index = 0; index < kPointCount; ++index) {
        points[index] = {read_speed(speeds[index]), read_speed(accelerations[index]),
                         read_speed(batch.points[index].separation),
                         get_lane(closing_flags[index], lane) != 0};
      }
      workspace.impact_solver.add_impact(state, workspace, contact_indices[lane], points);
    }
  }
};

struct BatchSeparationUpdater {
  template <int kPointCount>
  HWY_INLINE void operator()(ContactBatch<kPointCount>& batch, std::span<const uint32_t>,
                             Workspace& workspace) const {
    if (is_newly_prepared || is_in_impact_scope(batch, workspace)) {
      update_separations(batch, workspace.solver_bodies.data());
    }
  }

  /// Every batch has the separations of the start of the step.
  bool is_newly_prepared;
};

struct BatchReleaser {
  template <int kPointCount>
  HWY_INLINE void operator()(ContactBatch<kPointCount>& batch,
                             std::span<const uint32_t> contact_indices,
                             Workspace& workspace) const {
    constexpr int32_t kReleasedSeparation = to_q<kImpulseFractionBits>(2000);
    const RowVectors row = load_rows([&](uint32_t lane) {
      return &workspace.graph
                  .get_manifolds()[contact_indices[std::min<size_t>(lane,
                                                                    contact_indices.size() - 1)]]
                  .first_point;
    });
    PointConstraint& point = batch.points[0];
    const Mask is_released = is_equal(row.w & UINT16_MAX, substep);
    point.separation = select(is_released, kReleasedSeparation, point.separation);
    point.initial_separation = select(is_released, kReleasedSeparation, point.initial_separation);
  }

  int substep;
};

struct BatchFinisher {
  template <int kPointCount>
  HWY_INLINE void operator()(ContactBatch<kPointCount>& batch,
                             std::span<const uint32_t> contact_indices, State& state,
                             Workspace& workspace) const {
    const BatchSources sources(state, workspace.graph, contact_indices);
    store_rows({load_rows(sources.pairs).x, batch.tangent_impulse, batch.points[0].impulse,
                kPointCount == 2 ? batch.points[kPointCount - 1].impulse : 0},
               sources.pairs);
  }
};

struct BatchImpulseAccumulator {
  template <int kPointCount>
  HWY_INLINE void operator()(ContactBatch<kPointCount>& batch, std::span<const uint32_t>) const {
    for (PointConstraint& point : batch.points) {
      point.step_impulse = point.step_impulse + point.impulse;
    }
    batch.tangent_step_impulse = batch.tangent_step_impulse + batch.tangent_impulse;
  }
};

/// Stores the results for IslandProjector and, with `is_final`, passes the residuals to it.
struct BatchResidualFinder {
  template <int kPointCount>
  HWY_INLINE void operator()(ContactBatch<kPointCount>& batch,
                             std::span<const uint32_t> contact_indices,
                             Workspace& workspace) const {
    const PointConstraint& first = batch.points[0];
    const PointConstraint& last = batch.points[kPointCount - 1];
    // An absent second point must not count: whether a lane has one depends on the vector width.
    const IntVector separation =
        select(last.mass > 0, min(first.separation, last.separation), first.separation);
    // ImpactSolver needs the full speed of a contact with restitution. A value of 1 only selects
    // it.
    const Mask is_touching =
        mask_or((first.step_impulse | last.step_impulse) > 0,
                mask_and(separation < kClosedSeparationMax, batch.restitution < 2));
    IntVector point_bits = 0;
    for (int index = 0; index < kPointCount; ++index) {
      const PointConstraint& point = batch.points[index];
      const Mask is_near = mask_or(point.step_impulse > 0,
                                   point.separation - kFlatImpactGapMax < max(separation, 0));
      point_bits = point_bits |
                   select(mask_and(mask_and(is_touching, is_near), point.mass > 0), 1 << index, 0);
    }
    store_rows(
        {first.step_impulse, kPointCount == 2 ? last.step_impulse : 0, batch.tangent_step_impulse,
         point_bits},
        [&](uint32_t lane) {
          return &results[contact_indices[std::min<size_t>(lane, contact_indices.size() - 1)]];
        });
    if (!is_final || get_lane_bits(is_touching) == 0) {
      return;
    }
    const TwistPair twists =
        load_twists(batch, workspace.solver_bodies.data(), &SolverBody::velocity);
    const WideVector linear = project_linear(twists, batch.normal);
    IntVector residual = 0;
    for (const PointConstraint& point : batch.points) {
      const IntVector velocity = add_spin(linear, twists, point.arms);
      const IntVector approach = select(point.separation > kClosedSeparationMax, 0, -velocity);
      residual = max(residual, select(mask_and(is_touching, point.mass > 0),
                                      max(approach, min(velocity, point.step_impulse)), 0));
    }
    residual =
        shift_left<kFixedFractionBits - kImpulseFractionBits>(min(residual, kContactImpulseMax));
    const auto& [a, b] = twists;
    const IntVector speed = max(max(abs(a.x), abs(a.y)), max(abs(b.x), abs(b.y)));
    // The sum of smaller residuals stays below the tolerance of an island.
    uint32_t bits = get_lane_bits(residual > shift_right<13>(speed) + 8);
    if (bits == 0) {
      return;
    }
    int32_t residuals[kLaneCount];
    int32_t speeds[kLaneCount];
    store_lanes(residual, residuals);
    store_lanes(speed, speeds);
    for (; bits != 0; bits &= bits - 1) {
      const uint32_t lane = std::countr_zero(bits);
      if (lane >= contact_indices.size()) {
        break;
      }
      workspace.island_projector.add_residual(
          workspace.island_table.get_root(contact_indices[lane]), residuals[lane], speeds[lane]);
    }
  }

  IslandProjector::ContactResult* results;
  bool is_final;
};

}  // namespace

void prepare_batches(const State& state, Workspace& workspace) {
  size_t batch_count = 0;
  for (const ContactGraph::Group& group : workspace.graph.get_groups()) {
    batch_count += (group.contact_indices.size() + kLaneCount - 1) / kLaneCount;
  }
  workspace.contact_batches.reserve_bytes(batch_count * sizeof(ContactBatch<2>));
  workspace.has_impacts = false;
  for_each_batch(workspace, BatchPreparer(), state, workspace);
}

void warm_start_batches(Workspace& workspace) {
  SolverBody* const bodies = workspace.solver_bodies.data();
  for_each_batch(workspace, BatchWarmStarter(), bodies);
}

void solve_batches(const State& state, Workspace& workspace, SolverPass pass) {
  const WideVector dither =
      IntVector(compute_dither(state) >> (kUnitFractionBits - kFixedFractionBits)) * 1;
  SolverBody* const bodies = workspace.solver_bodies.data();
  const int32_t iteration_count = workspace.stiffness_selector.get_iteration_count_max();
  for (int32_t iteration = 0; iteration < iteration_count; ++iteration) {
    if (pass == SolverPass::kPush) {
      for_each_batch(workspace, BatchSolver<SolverPass::kPush>{dither, iteration}, bodies);
    } else {
      for_each_batch(workspace, BatchSolver<SolverPass::kRelax>{dither, iteration}, bodies);
    }
  }
  if (pass != SolverPass::kPush && has_island_projection(state)) {
    for_each_batch(workspace, BatchImpulseAccumulator());
  }
}

bool solve_impact_batches(State& state, Workspace& workspace, int substep) {
  ImpactSolver& solver = workspace.impact_solver;
  ContactRefresher& refresher = workspace.contact_refresher;
  solver.begin_substep(substep);
  bool has_impact = false;
  for (const ImpactScope scope : {ImpactScope::kSmallIslands, ImpactScope::kAllIslands}) {
    if (!solver.begin_scope(state, workspace, scope)) {
      continue;
    }
    if (scope == ImpactScope::kSmallIslands &&
        refresher.refresh_spinning_bodies(state, workspace, substep)) {
      for_each_batch(workspace, BatchSeparationUpdater{.is_newly_prepared = true}, workspace);
      // A body may have woken.
      has_impact = true;
    }
    while (solver.has_budget()) {
      for_each_batch(workspace, BatchImpactFinder(), state, workspace);
      if (!solver.solve_round(state, workspace)) {
        break;
      }
      has_impact = true;
      const bool is_newly_prepared = refresher.refresh_contacts(state, workspace, substep);
      for_each_batch(workspace, BatchSeparationUpdater{is_newly_prepared}, workspace);
    }
  }
  solver.finish_substep(state, workspace);
  return has_impact;
}

void release_batches(Workspace& workspace, int substep) {
  for_each_batch(workspace, BatchReleaser{substep}, workspace);
}

void finish_batches(State& state, Workspace& workspace, bool is_final) {
  for_each_batch(workspace, BatchFinisher(), state, workspace);
  if (has_island_projection(state) &&
      (!is_final || workspace.island_table.has_projectable_island())) {
    auto* const results = workspace.island_projector.allocate_results(state.contact_count);
    for_each_batch(workspace, BatchResidualFinder{results, is_final}, workspace);
  }
}

}  // namespace tickarena::physics::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickarena::physics {

HWY_EXPORT(prepare_batches);
HWY_EXPORT(warm_start_batches);
HWY_EXPORT(solve_batches);
HWY_EXPORT(solve_impact_batches);
HWY_EXPORT(release_batches);
HWY_EXPORT(finish_batches);

void prepare_contacts(const State& state, Workspace& workspace) {
  HWY_DYNAMIC_DISPATCH(prepare_batches)(state, workspace);
}

void warm_start_contacts(Workspace& workspace) {
  HWY_DYNAMIC_DISPATCH(warm_start_batches)(workspace);
}

void solve_contacts(const State& state, Workspace& workspace, SolverPass pass) {
  HWY_DYNAMIC_DISPATCH(solve_batches)(state, workspace, pass);
}

bool solve_impacts(State& state, Workspace& workspace, int substep) {
  return HWY_DYNAMIC_DISPATCH(solve_impact_batches)(state, workspace, substep);
}

void release_contacts(Workspace& workspace, int substep) {
  if (workspace.release_substeps[substep]) {
    HWY_DYNAMIC_DISPATCH(release_batches)(workspace, substep);
  }
}

void finish_contacts(State& state, Workspace& workspace, bool is_final) {
  HWY_DYNAMIC_DISPATCH(finish_batches)(state, workspace, is_final);
}

}  // namespace tickarena::physics
#endif
