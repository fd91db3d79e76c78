#include "physics/narrow_phase.hpp"

#include <utility>

#include "physics/polygon_collision.hpp"
#include "physics/simd_targets.hpp"
#include "physics/sleep.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "physics/narrow_phase.cpp"
#include <hwy/foreach_target.h>

#include "physics/simd_math-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tickarena::physics::HWY_NAMESPACE {
namespace {

/// Separations are limited to this; it exceeds the distance by which two bodies approach in a step.
constexpr Fixed kSeparationMax = to_fixed(6);

struct ShapeBatch {
  PointVector position;
  PointVector rotation;
  PointVector half_extents;
  IntVector inverse_gyration_radius;
  IntVector spin_leverage;
};

struct PointBatch {
  IntVector separation, arm_a, arm_b;
};

/// A Manifold whose arms are still in meters.
struct ManifoldBatch {
  PointVector normal;
  IntVector tangent_arm_a, tangent_arm_b;
  PointBatch first_point, second_point;
};

HWY_INLINE ShapeBatch load_shapes(const Body* bodies, const uint16_t* indices) {
  const RowVectors transform = load_rows(locate_rows(bodies, &Body::transform, indices));
  const RowVectors extent = load_rows(locate_rows(bodies, &Body::extent, indices));
  return {{transform.x, transform.y},
          {transform.z, transform.w},
          {extent.x, extent.y},
          extent.z,
          extent.w};
}

HWY_INLINE ManifoldBatch collide_circles(const ShapeBatch& a, const ShapeBatch& b) {
  const PointVector offset = b.position - a.position;
  const PointVector normal = normalize(offset);
  const PointBatch point{project(offset, normal) - a.half_extents.x - b.half_extents.x, 0, 0};
  return {normal, a.half_extents.x, -b.half_extents.x, point, point};
}

HWY_INLINE ManifoldBatch collide_box_and_circle(const ShapeBatch& box, const ShapeBatch& circle) {
  const PointVector center = rotate_inverse(circle.position - box.position, box.rotation);
  const PointVector gaps = PointVector{abs(center.x), abs(center.y)} - box.half_extents;
  // Inside the box, only the axis of the nearest edge keeps a component.
  const Mask is_y_nearest = gaps.y > gaps.x;
  const PointVector direction{max(gaps.x, select(is_y_nearest, 0, 1)),
                              max(gaps.y, select(is_y_nearest, 1, 0))};
  const PointVector unsigned_normal = normalize(direction);
  const PointVector normal{negate_if(center.x < 0, unsigned_normal.x),
                           negate_if(center.y < 0, unsigned_normal.y)};
  const PointBatch point{project(gaps, unsigned_normal) - circle.half_extents.x,
                         cross(center, normal), 0};
  return {rotate(normal, box.rotation), project(box.half_extents, unsigned_normal),
          -circle.half_extents.x, point, point};
}

/// Two boxes seen from the reference edge of one: x is that edge's normal and y is its tangent.
struct EdgeFrame {
  PointVector reference_extents;
  PointVector incident_center;
  /// The inward normal of the incident edge; its x is at least sqrt(1/2).
  PointVector incident_normal;
  /// The incident box's half extents along that normal and along that edge.
  PointVector incident_extents;
  PointVector world_normal;
  /// Set where body B supplies the reference edge.
  Mask is_flipped;
};

HWY_INLINE PointVector swap_if(Mask mask, PointVector vector) {
  return select(mask, PointVector{vector.y, vector.x}, vector);
}

HWY_INLINE PointVector rotate_clockwise_if(Mask mask, PointVector vector) {
  return select(mask, PointVector{vector.y, -vector.x}, vector);
}

/// Selects the edge of greatest separation by the separating axis test.
HWY_INLINE EdgeFrame find_reference_edge(const ShapeBatch& a, const ShapeBatch& b) {
  const PointVector b_in_a = rotate_inverse(b.position - a.position, a.rotation);
  const PointVector a_in_b = rotate_inverse(a.position - b.position, b.rotation);
  const PointVector rotation = rotate_inverse(b.rotation, a.rotation);
  const PointVector gaps_a = PointVector{abs(b_in_a.x), abs(b_in_a.y)} - a.half_extents -
                             rotate_extents(b.half_extents, rotation);
  const PointVector gaps_b = PointVector{abs(a_in_b.x), abs(a_in_b.y)} - b.half_extents -
                             rotate_extents(a.half_extents, rotation);
  const Mask is_flipped =
      max(gaps_b.x, gaps_b.y) > max(gaps_a.x, gaps_a.y) + kReferenceEdgeTolerance;
  const PointVector gaps = select(is_flipped, gaps_b, gaps_a);
  const Mask is_y_edge = gaps.y > gaps.x;

  const PointVector center = rotate_clockwise_if(is_y_edge, select(is_flipped, a_in_b, b_in_a));
  const Mask is_behind = center.x < 0;
  const PointVector x_axis = select(is_flipped, b.rotation, a.rotation);
  const PointVector incident_x_axis =
      rotate_clockwise_if(is_y_edge, {rotation.x, negate_if(is_flipped, rotation.y)});
  const Mask is_incident_y_edge = abs(incident_x_axis.y) > abs(incident_x_axis.x);
  const PointVector incident_axis = rotate_clockwise_if(is_incident_y_edge, incident_x_axis);
  return {swap_if(is_y_edge, select(is_flipped, b.half_extents, a.half_extents)),
          negate_if(is_behind, center),
          negate_if(incident_axis.x < 0, incident_axis),
          swap_if(is_incident_y_edge, select(is_flipped, a.half_extents, b.half_extents)),
          negate_if(is_behind, select(is_y_edge, PointVector{-x_axis.y, x_axis.x}, x_axis)),
          is_flipped};
}

/// Returns the contact point at `tangent_offset` on the reference edge.
HWY_INLINE PointBatch make_edge_point(const EdgeFrame& frame, IntVector tangent_offset,
                                      IntVector half_inverse_cosine) {
  const PointVector to_center =
      frame.incident_center - PointVector{frame.reference_extents.x, tangent_offset};
  const IntVector distance = project(to_center, frame.incident_normal) - frame.incident_extents.x;
  return {round_shift<29>(clamp_magnitude(distance, kSeparationMax) * half_inverse_cosine),
          select(frame.is_flipped, -to_center.y, -tangent_offset),
          select(frame.is_flipped, tangent_offset, to_center.y)};
}

HWY_INLINE ManifoldBatch collide_boxes(const ShapeBatch& a, const ShapeBatch& b) {
  const EdgeFrame frame = find_reference_edge(a, b);
  const IntVector middle =
      frame.incident_center.y - scale(frame.incident_extents.x, frame.incident_normal.y);
  const IntVector half_span = scale(frame.incident_extents.y, frame.incident_normal.x);
  const IntVector low = clamp_magnitude(middle - half_span, frame.reference_extents.y);
  const IntVector high = clamp_magnitude(middle + half_span, frame.reference_extents.y);
  const IntVector half_inverse_cosine = compute_reciprocal(shift_right<3>(frame.incident_normal.x));
  PointBatch first =
      make_edge_point(frame, select(frame.is_flipped, high, low), half_inverse_cosine);
  PointBatch second =
      make_edge_point(frame, select(frame.is_flipped, low, high), half_inverse_cosine);

  const IntVector separation = min(first.separation, second.separation);
  const Mask is_grazing = mask_and(high - low<kEdgeOverlapMin, separation> - kEdgeOverlapMin);
  first.separation = select(is_grazing, kSeparationMax, first.separation);
  second.separation = select(is_grazing, kSeparationMax, second.separation);
  const IntVector reference_arm = frame.reference_extents.x;
  const IntVector incident_arm = reference_arm + separation - frame.incident_center.x;
  return {negate_if(frame.is_flipped, frame.world_normal),
          select(frame.is_flipped, -incident_arm, reference_arm),
          select(frame.is_flipped, -reference_arm, incident_arm), first, second};
}

HWY_INLINE ManifoldBatch collide_polygon_lanes(const State& state, const uint16_t* indices_a,
                                               const uint16_t* indices_b, uint32_t lane_count) {
  Manifold manifolds[kLaneCount];
  uint16_t lanes[kLaneCount];
  for (uint32_t lane = 0; lane < kLaneCount; ++lane) {
    lanes[lane] = std::min(lane, lane_count - 1);
    if (lane < lane_count) {
      manifolds[lane] = collide_polygon(state, indices_a[lane], indices_b[lane]);
    }
  }
  const RowVectors frame = load_rows(locate_rows(manifolds, &Manifold::frame, lanes));
  const RowVectors first = load_rows(locate_rows(manifolds, &Manifold::first_point, lanes));
  const RowVectors second = load_rows(locate_rows(manifolds, &Manifold::second_point, lanes));
  return {{frame.x, frame.y},
          frame.z,
          frame.w,
          {first.x, first.y, first.z},
          {second.x, second.y, second.z}};
}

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
    } else {
      manifold = collide_polygon_lanes(state, indices_a, indices_b, lane_count);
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
