#include "simulation/physics/impact_finder.hpp"

#include <cstdlib>

#include "simulation/physics/simd_targets.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulation/physics/impact_finder.cpp"
#include <hwy/foreach_target.h>

#include "simulation/physics/contact_batch-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tickarena::physics::HWY_NAMESPACE {
namespace {

/// An approach below this speed is rounding noise, not an impact.
constexpr int32_t kImpactSpeedMin = to_q<kImpulseFractionBits>(0.0002);
/// A contact joins an impact of its bodies if it is at most this far from closing within the
/// substep.
constexpr int32_t kSimultaneousGapMax = to_q<kImpulseFractionBits>(0.0001 * kSubstepsPerSecond);

/// Returns the speed above which every impact bounces: three steps of gravity, or 0.05 m/s.
int32_t compute_bounce_speed(const Settings& settings) {
  const Fixed gravity = std::abs(settings.gravity.x) + std::abs(settings.gravity.y);
  return std::max(to_fixed(0.05), 3 * gravity / kStepsPerSecond) >>
         (kFixedFractionBits - kImpulseFractionBits);
}

struct BatchImpactFinder {
  template <int kPointCount>
  HWY_INLINE void operator()(ContactBatch<kPointCount>& batch, const State& state,
                             Workspace& workspace) const {
    const Mask is_elastic = batch.restitution > 0;
    if (get_lane_bits(is_elastic) == 0) {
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
      if (lane >= batch.contact_count) {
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
      workspace.impact_queue.add_impact(state.settings, workspace.island_table,
                                        batch.contact_indices[lane], points);
    }
  }
};

struct LoadReader {
  template <int kPointCount>
  HWY_INLINE void operator()(const ContactBatch<kPointCount>& batch, int32_t& load) const {
    load = get_lane(sum_normal_impulses(batch), lane);
  }

  uint32_t lane;
};

}  // namespace

void find_batch_impacts(const State& state, Workspace& workspace) {
  for_each_batch(workspace, BatchImpactFinder(), state, workspace);
}

void find_contact_impacts(const State& state, Workspace& workspace,
                          std::span<const uint16_t> contact_indices) {
  ContactBatchStore& store = workspace.contact_batches;
  for (size_t first = 0; first < contact_indices.size(); first += kLaneCount) {
    ContactBatch<2> batch;
    assign_contacts(batch, contact_indices.subspan(first));
    load_geometry(batch, state, workspace.graph);
    update_separations(batch, workspace.solver_bodies.data());
    int32_t loads[kLaneCount] = {};
    for (uint32_t lane = 0; lane < kLaneCount && lane < batch.contact_count; ++lane) {
      if (const uint32_t index = batch.contact_indices[lane]; index < store.contact_count) {
        const ContactBatchAddress address = store.contact_addresses[index];
        visit_batch(store.storage.get_elements<std::byte>(), address, LoadReader{address.lane},
                    loads[lane]);
      }
    }
    // Only the sum of the two matters.
    batch.points[0].impulse = load_lanes(loads);
    batch.points[1].impulse = 0;
    BatchImpactFinder()(batch, state, workspace);
  }
}

}  // namespace tickarena::physics::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickarena::physics {

HWY_EXPORT(find_batch_impacts);
HWY_EXPORT(find_contact_impacts);

void find_impacts(const State& state, Workspace& workspace) {
  TICKARENA_DISPATCH(workspace.contact_target, find_batch_impacts)(state, workspace);
}

void find_impacts(const State& state, Workspace& workspace,
                  std::span<const uint16_t> contact_indices) {
  TICKARENA_DISPATCH(workspace.contact_target, find_contact_impacts)(state, workspace,
                                                                     contact_indices);
}

}  // namespace tickarena::physics
#endif
