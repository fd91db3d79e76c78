#include "simulation/physics/motion_bounds.hpp"

#include "simulation/physics/kernel_target.hpp"
#include "simulation/physics/simd_targets.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulation/physics/motion_bounds.cpp"
#include <hwy/foreach_target.h>

#include "simulation/physics/simd_math-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tickarena::physics::HWY_NAMESPACE {

void measure_motion_batches(const State& state, std::span<const Pose> start_poses,
                            std::span<MotionMargin> margins, BodySet& protruding_bodies) {
  const Body* const bodies = state.bodies.data();
  const BodyBounds* const bounds = state.bounds.data();
  for (uint32_t first = 0; first < state.moved_body_count; first += kLaneCount) {
    const BodyIndex* const indices = &state.moved_bodies[first];
    const RowVectors start = load_rows([&](uint32_t lane) { return &start_poses[indices[lane]]; });
    const RowVectors transform = load_rows(locate_rows(bodies, &Body::transform, indices));
    const RowVectors extent = load_rows(locate_rows(bodies, &Body::extent, indices));
    const RowVectors box = load_rows(locate_rows(bounds, &BodyBounds::box, indices));
    const IntVector angle = load_rows(locate_rows(bodies, &Body::motion, indices)).w;
    const Mask is_circle = is_equal(extent.y, 0);

    // As compute_arc_max(), which rounds down.
    const IntVector turn = abs(max(add_wrapping(add_wrapping(angle, -1 - start.z), 1), -INT32_MAX));
    const IntVector arc = select(
        is_circle, 0, round_shift<29>(turn * (extent.x + extent.y) - IntVector(1 << 28) * 1));
    int32_t travels[kLaneCount];
    store_lanes(abs(transform.x - start.x) + abs(transform.y - start.y) + arc, travels);
    for (uint32_t lane = 0; lane < kLaneCount; ++lane) {
      margins[indices[lane]].travel = travels[lane];
    }

    // The margin of compute_resting_box(), less the one cell by which that may exceed the body's
    // box.
    constexpr Fixed kMargin = kContactDistance - (1 << kBoxShift) + 1;
    const PointVector extents =
        select(is_circle, PointVector{extent.x, extent.x},
               rotate_extents({extent.x, extent.y}, {transform.z, transform.w}));
    const auto compute_clearance = [](IntVector center, IntVector half_extent, IntVector minimum,
                                      IntVector maximum) HWY_ATTR {
      return min(shift_right<kBoxShift>(center - half_extent - kMargin) - minimum,
                 maximum - shift_right<kBoxShift>(center + half_extent + kMargin));
    };
    const IntVector clearance = min(compute_clearance(transform.x, extents.x, box.x, box.z),
                                    compute_clearance(transform.y, extents.y, box.y, box.w));
    // A corner leaves its chord by less than half its arc times the turn in radians.
    const IntVector padding = shift_right<kBoxShift>(round_shift<30>(turn * arc));
    for (uint32_t bits = get_lane_bits(clearance < padding); bits != 0; bits &= bits - 1) {
      protruding_bodies.insert(indices[std::countr_zero(bits)]);
    }
  }
}

}  // namespace tickarena::physics::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickarena::physics {

HWY_EXPORT(measure_motion_batches);

void measure_motions(const State& state, std::span<const Pose> start_poses,
                     std::span<MotionMargin> margins, BodySet& protruding_bodies) {
  TICKARENA_DISPATCH(select_kernel_target(state.moved_body_count), measure_motion_batches)(
      state, start_poses, margins, protruding_bodies);
}

}  // namespace tickarena::physics
#endif
