#include "simulation/physics/contact_solver.hpp"

#include <cstdlib>

#include "simulation/physics/accuracy.hpp"
#include "simulation/physics/simd_targets.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulation/physics/contact_solver.cpp"
#include <hwy/foreach_target.h>

#include "simulation/physics/contact_batch-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tickarena::physics::HWY_NAMESPACE {
namespace {

constexpr int32_t kPushSpeedMax = to_q<kImpulseFractionBits>(3);
/// For IslandProjector, a point with a smaller gap is closed.
constexpr int32_t kClosedSeparationMax = to_q<kImpulseFractionBits>(0.00005 * kSubstepsPerSecond);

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
             locate_bodies<0>(bodies, &SolverBody::velocity, batch.offsets));
  store_rows(
      {limit_speed(b.x + (x - x_a)), limit_speed(b.y + (y - y_a)), limit_speed(b.z + spin_b), 0},
      locate_bodies<1>(bodies, &SolverBody::velocity, batch.offsets));
}

struct BatchWarmStarter {
  template <int kPointCount>
  HWY_INLINE void operator()(ContactBatch<kPointCount>& batch, SolverBody* bodies) const {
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
HWY_INLINE IntVector compute_needed_impulse(const PointConstraint& point, IntVector velocity,
                                            IntVector compliance) {
  // A gap may close within this substep. An overlap acts as a stiff, overdamped spring,
  // unless `compliance` is zero. Any other value exceeds kPushSpeedMax.
  static_assert(kUnitOne / kStiffnessFactorMax > kPushSpeedMax);
  IntVector bias = clamp(point.separation, 0, kGapSpeedMax);
  if constexpr (kPass == SolverPass::kPush) {
    bias = bias + clamp(shift_right<4>(point.separation) + shift_right<6>(point.separation),
                        -min(compliance, kPushSpeedMax), 0);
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
    needed_impulses[index] =
        compute_needed_impulse<kPass>(batch.points[index], velocities[index], batch.compliance);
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
  /// Sets the bits of each change of an impulse in `change_bits`, and `is_iterated` to whether the
  /// batch has a further iteration.
  template <int kPointCount>
  HWY_INLINE void operator()(ContactBatch<kPointCount>& batch, SolverBody* bodies,
                             IntVector& change_bits, bool& is_iterated) const {
    is_iterated = batch.iteration_count_max > iteration + 1;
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
    const IntVector tangent_change = tangent_impulse - batch.tangent_impulse;
    change_bits = change_bits | changes[0] | changes[kPointCount - 1] | tangent_change;
    apply_impulses(batch, twists, changes, tangent_change, bodies);
    batch.tangent_impulse = tangent_impulse;
  }

  /// compute_dither() in Q11.20.
  WideVector dither;
  int32_t iteration = 0;
};

/// An iteration after one that has changed no impulse would repeat it, so omitting it changes no
/// result.
template <SolverPass kPass>
HWY_INLINE void iterate_batches(Workspace& workspace, WideVector dither) {
  ContactBatchStore& store = workspace.contact_batches;
  SolverBody* const bodies = workspace.solver_bodies.data();
  auto* const storage = store.storage.get_elements<std::byte>();
  std::span<const ContactBatchAddress> addresses = store.batch_addresses;
  ContactBatchAddress* const iterated_addresses = store.iterated_addresses.data();
  for (int32_t iteration = 0; !addresses.empty(); ++iteration) {
    IntVector change_bits = 0;
    size_t iterated_count = 0;
    for (const ContactBatchAddress address : addresses) {
      bool is_iterated = false;
      visit_batch(storage, address, BatchSolver<kPass>{dither, iteration}, bodies, change_bits,
                  is_iterated);
      iterated_addresses[iterated_count] = address;
      iterated_count += is_iterated ? 1 : 0;
    }
    if (iterated_count == 0 || get_lane_bits(is_equal(change_bits, 0)) == (1U << kLaneCount) - 1) {
      return;
    }
    addresses = {iterated_addresses, iterated_count};
  }
}

struct BatchFinisher {
  template <int kPointCount>
  HWY_INLINE void operator()(ContactBatch<kPointCount>& batch, State& state,
                             Workspace& workspace) const {
    // The pair's first field holds both body indices.
    int32_t offsets[kLaneCount];
    std::memcpy(offsets, batch.offsets, sizeof(offsets));
    store_rows({shift_right<2>(load_lanes(offsets)), batch.tangent_impulse, batch.points[0].impulse,
                kPointCount == 2 ? batch.points[kPointCount - 1].impulse : 0},
               locate_pairs<&PairList::pairs>(state, workspace.graph, batch));
  }
};

struct BatchImpulseAccumulator {
  template <int kPointCount>
  HWY_INLINE void operator()(ContactBatch<kPointCount>& batch) const {
    for (PointConstraint& point : batch.points) {
      point.step_impulse = point.step_impulse + point.impulse;
    }
    batch.tangent_step_impulse = batch.tangent_step_impulse + batch.tangent_impulse;
  }
};

/// Stores the results for IslandProjector and passes the residuals to it.
struct BatchResidualFinder {
  template <int kPointCount>
  HWY_INLINE void operator()(ContactBatch<kPointCount>& batch, Workspace& workspace) const {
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
    store_rows({first.step_impulse, kPointCount == 2 ? last.step_impulse : 0,
                batch.tangent_step_impulse, point_bits},
               [&](uint32_t lane) { return &results[batch.contact_indices[lane]]; });
    if (get_lane_bits(is_touching) == 0) {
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
      if (lane >= batch.contact_count) {
        break;
      }
      workspace.island_projector.add_residual(
          workspace.island_table.get_contact_root(batch.contact_indices[lane]), residuals[lane],
          speeds[lane]);
    }
  }

  IslandProjector::ContactResult* results;
};

}  // namespace

void warm_start_batches(Workspace& workspace) {
  SolverBody* const bodies = workspace.solver_bodies.data();
  for_each_batch(workspace, BatchWarmStarter(), bodies);
}

void solve_batches(const State& state, Workspace& workspace, SolverPass pass) {
  const WideVector dither =
      IntVector(compute_dither(state) >> (kUnitFractionBits - kFixedFractionBits)) * 1;
  if (pass == SolverPass::kPush) {
    iterate_batches<SolverPass::kPush>(workspace, dither);
  } else {
    iterate_batches<SolverPass::kRelax>(workspace, dither);
  }
  if (pass != SolverPass::kPush && has_island_projection(state)) {
    for_each_batch(workspace, BatchImpulseAccumulator());
  }
}

void finish_batches(State& state, Workspace& workspace) {
  for_each_batch(workspace, BatchFinisher(), state, workspace);
  if (has_island_projection(state)) {
    auto* const results = workspace.island_projector.allocate_results(state.contact_count);
    for_each_batch(workspace, BatchResidualFinder{results}, workspace);
  }
}

}  // namespace tickarena::physics::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickarena::physics {

HWY_EXPORT(warm_start_batches);
HWY_EXPORT(solve_batches);
HWY_EXPORT(finish_batches);

void warm_start_contacts(Workspace& workspace) {
  TICKARENA_DISPATCH(workspace.contact_target, warm_start_batches)(workspace);
}

void solve_contacts(const State& state, Workspace& workspace, SolverPass pass) {
  TICKARENA_DISPATCH(workspace.contact_target, solve_batches)(state, workspace, pass);
}

void finish_contacts(State& state, Workspace& workspace) {
  TICKARENA_DISPATCH(workspace.contact_target, finish_batches)(state, workspace);
}

}  // namespace tickarena::physics
#endif
