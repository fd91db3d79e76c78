#include "simulation/physics/narrow_phase.hpp"

#include <utility>

#include "simulation/physics/simd_targets.hpp"
#include "simulation/physics/sleep.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulation/physics/narrow_phase.cpp"
#include <hwy/foreach_target.h>

#include "simulation/physics/polygon_collision-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tickarena::physics::HWY_NAMESPACE {
namespace {

/// Returns the lanes whose shapes may touch during this step.
template <PairKind kKind>
HWY_INLINE Mask test_contact(const ManifoldBatch& manifold, const ShapeBatch& a,
                             const ShapeBatch& b, const RowVectors& motion_a,
                             const RowVectors& motion_b) {
  IntVector approach_speed =
      max(project({motion_a.x - motion_b.x, motion_a.y - motion_b.y}, manifold.normal), 0);
  if constexpr (kKind != PairKind::kCircles) {
    approach_speed = approach_speed + round_shift<20>(abs(motion_a.z) * a.spin_leverage);
  }
  if constexpr (get_point_count(kKind) == 2) {
    approach_speed = approach_speed + round_shift<20>(abs(motion_b.z) * b.spin_leverage);
  }
  return min(manifold.first_point.separation, manifold.second_point.separation) <
         scale(approach_speed, kStepDuration) + kContactDistance;
}

/// No point of a convex shape is farther from its centroid than 3 radii of gyration.
HWY_INLINE IntVector normalize_arm(IntVector arm, const ShapeBatch& shape) {
  const IntVector ratio = round_shift<kInverseRadiusFractionBits>(
      clamp_magnitude(arm, 2 * kMovingHalfExtentMax) * shape.inverse_gyration_radius);
  return shift_left<kArmFractionBits - kFixedFractionBits>(clamp_magnitude(ratio, 3 * kFixedOne));
}

HWY_INLINE RowVectors normalize_point(const PointBatch& point, const ShapeBatch& a,
                                      const ShapeBatch& b) {
  return {clamp_magnitude(point.separation, kSeparationMax), normalize_arm(point.arm_a, a),
          normalize_arm(point.arm_b, b), 0};
}

/// Adds the pairs of `contact_bits` to `graph` and clears the impulses of the others. Writes each
/// lane's manifold index to `manifold_indices`.
template <PairKind kKind>
HWY_INLINE void record_contacts(State& state, ContactGraph& graph, uint32_t first_pair_index,
                                uint32_t lane_bits, uint32_t contact_bits,
                                uint32_t* manifold_indices) {
  PairList& list = state.pair_lists[static_cast<size_t>(kKind)];
  std::fill_n(manifold_indices, kLaneCount, graph.get_manifolds().size() - 1);
  for (uint32_t bits = lane_bits & ~contact_bits; bits != 0; bits &= bits - 1) {
    Pair& pair = list.pairs[first_pair_index + std::countr_zero(bits)];
    pair.tangent_impulse = 0;
    pair.normal_impulses = {};
  }
  for (uint32_t bits = lane_bits & contact_bits; bits != 0; bits &= bits - 1) {
    const uint32_t lane = std::countr_zero(bits);
    const uint32_t pair_index = first_pair_index + lane;
    const Pair& pair = list.pairs[pair_index];
    manifold_indices[lane] =
        graph.add_contact(kKind, pair_index, pair, list.materials[pair_index].share_a);
    if (state.sleeping_bodies.contains(pair.index_a) ||
        state.sleeping_bodies.contains(pair.index_b)) [[unlikely]] {
      wake_island(state, pair.index_a);
      wake_island(state, pair.index_b);
    }
  }
}

template <PairKind kKind>
void collide_pairs(State& state, ContactGraph& graph, PairCursors& cursors) {
  const std::vector<Pair>& pairs = state.pair_lists[static_cast<size_t>(kKind)].pairs;
  const auto pair_count = static_cast<uint32_t>(pairs.size());
  const uint32_t cursor = std::exchange(cursors[static_cast<size_t>(kKind)], pair_count);
  graph.reserve(pair_count - cursor);
  Manifold* const manifolds = graph.get_manifolds().data();
  const Body* const bodies = state.bodies.data();
  for (uint32_t first = cursor; first < pair_count; first += kLaneCount) {
    const uint32_t lane_count = std::min(kLaneCount, pair_count - first);
    uint16_t indices_a[kLaneCount];
    uint16_t indices_b[kLaneCount];
    for (uint32_t lane = 0; lane < kLaneCount; ++lane) {
      const Pair& pair = pairs[first + std::min(lane, lane_count - 1)];
      indices_a[lane] = pair.index_a;
      indices_b[lane] = pair.index_b;
    }
    const ShapeBatch a = load_shapes(bodies, indices_a);
    const ShapeBatch b = load_shapes(bodies, indices_b);
    ManifoldBatch manifold;
    if constexpr (kKind == PairKind::kCircles) {
      manifold = collide_circles(a, b);
    } else if constexpr (kKind == PairKind::kBoxAndCircle) {
      manifold = collide_box_and_circle(a, b);
    } else if constexpr (kKind == PairKind::kBoxes) {
      manifold = collide_boxes(a, b);
    } else if constexpr (kKind == PairKind::kPolygonAndCircle) {
      manifold = collide_polygon_and_circle(a, OutlineBatch(state, indices_a), b);
    } else {
      manifold =
          collide_polygons(a, OutlineBatch(state, indices_a), b, OutlineBatch(state, indices_b));
    }
    const Mask is_contact = test_contact<kKind>(
        manifold, a, b, load_rows(locate_rows(bodies, &Body::motion, indices_a)),
        load_rows(locate_rows(bodies, &Body::motion, indices_b)));

    uint32_t targets[kLaneCount];
    record_contacts<kKind>(state, graph, first, (1U << lane_count) - 1, get_lane_bits(is_contact),
                           targets);
    store_rows({manifold.normal.x, manifold.normal.y, normalize_arm(manifold.tangent_arm_a, a),
                normalize_arm(manifold.tangent_arm_b, b)},
               locate_rows(manifolds, &Manifold::frame, targets));
    store_rows(normalize_point(manifold.first_point, a, b),
               locate_rows(manifolds, &Manifold::first_point, targets));
    if constexpr (get_point_count(kKind) == 2) {
      store_rows(normalize_point(manifold.second_point, a, b),
                 locate_rows(manifolds, &Manifold::second_point, targets));
    }
  }
}

}  // namespace

void collide_all_pairs(State& state, ContactGraph& graph, PairCursors& cursors) {
  collide_pairs<PairKind::kBoxes>(state, graph, cursors);
  collide_pairs<PairKind::kPolygons>(state, graph, cursors);
  collide_pairs<PairKind::kCircles>(state, graph, cursors);
  collide_pairs<PairKind::kBoxAndCircle>(state, graph, cursors);
  collide_pairs<PairKind::kPolygonAndCircle>(state, graph, cursors);
}

}  // namespace tickarena::physics::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickarena::physics {

HWY_EXPORT(collide_all_pairs);

void find_contacts(State& state, ContactGraph& graph, PairCursors& cursors) {
  HWY_DYNAMIC_DISPATCH(collide_all_pairs)(state, graph, cursors);
}

}  // namespace tickarena::physics
#endif
