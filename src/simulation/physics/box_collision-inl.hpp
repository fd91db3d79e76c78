// Contact geometry of circles and boxes, compiled once per Highway target.

#if defined(TICKARENA_PHYSICS_BOX_COLLISION_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef TICKARENA_PHYSICS_BOX_COLLISION_INL
#undef TICKARENA_PHYSICS_BOX_COLLISION_INL
#else
#define TICKARENA_PHYSICS_BOX_COLLISION_INL
#endif

#include "simulation/physics/simd_math-inl.hpp"
#include "simulation/physics/state.hpp"

HWY_BEFORE_NAMESPACE();
namespace tickarena::physics::HWY_NAMESPACE {

/// Two edges that overlap by less than this pass each other, so that a box slides over the seam
/// between two floor tiles.
inline constexpr Fixed kEdgeOverlapMin = to_fixed(0.005);
/// Body B supplies the reference edge only if it is better by this much, which keeps the choice
/// from alternating.
inline constexpr Fixed kReferenceEdgeTolerance = to_fixed(0.0005);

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
  /// The gap between the whole shapes along the normal, which no point's separation is below.
  IntVector distance;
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

/// Returns the margin by which an edge of body B must be better to become the reference edge. A
/// static edge is preferred, so that a floor's normal does not tilt with the body that slides on
/// it.
HWY_INLINE IntVector get_flip_margin(const ShapeBatch& b) {
  return select(is_equal(b.inverse_gyration_radius, 0), -kReferenceEdgeTolerance,
                kReferenceEdgeTolerance);
}

HWY_INLINE ManifoldBatch collide_circles(const ShapeBatch& a, const ShapeBatch& b) {
  const PointVector offset = b.position - a.position;
  const PointVector normal = normalize(offset);
  const PointBatch point{project(offset, normal) - a.half_extents.x - b.half_extents.x, 0, 0};
  return {normal, a.half_extents.x, -b.half_extents.x, point, point, point.separation};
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
  return {rotate(normal, box.rotation),
          project(box.half_extents, unsigned_normal),
          -circle.half_extents.x,
          point,
          point,
          point.separation};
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
  IntVector distance;
};

HWY_INLINE PointVector swap_if(Mask mask, PointVector vector) {
  return select(mask, PointVector{vector.y, vector.x}, vector);
}

HWY_INLINE PointVector rotate_clockwise_if(Mask mask, PointVector vector) {
  return select(mask, PointVector{vector.y, -vector.x}, vector);
}

/// Selects the edge of greatest separation by the separating axis test.
HWY_INLINE EdgeFrame find_reference_edge(const ShapeBatch& a, const ShapeBatch& b,
                                         IntVector flip_margin) {
  const PointVector b_in_a = rotate_inverse(b.position - a.position, a.rotation);
  const PointVector a_in_b = rotate_inverse(a.position - b.position, b.rotation);
  const PointVector rotation = rotate_inverse(b.rotation, a.rotation);
  const PointVector gaps_a = PointVector{abs(b_in_a.x), abs(b_in_a.y)} - a.half_extents -
                             rotate_extents(b.half_extents, rotation);
  const PointVector gaps_b = PointVector{abs(a_in_b.x), abs(a_in_b.y)} - b.half_extents -
                             rotate_extents(a.half_extents, rotation);
  const Mask is_flipped = max(gaps_b.x, gaps_b.y) > max(gaps_a.x, gaps_a.y) + flip_margin;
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
          is_flipped,
          max(gaps.x, gaps.y)};
}

/// Returns the height of the incident edge above the reference edge at `tangent_offset`.
HWY_INLINE IntVector measure_height(const EdgeFrame& frame, IntVector tangent_offset,
                                    IntVector half_inverse_cosine) {
  const PointVector to_center =
      frame.incident_center - PointVector{frame.reference_extents.x, tangent_offset};
  const IntVector distance = project(to_center, frame.incident_normal) - frame.incident_extents.x;
  return round_shift<29>(clamp_magnitude(distance, kSeparationMax) * half_inverse_cosine);
}

/// Builds the manifold of two clipped edges. Except for `normal`, all is in the frame of the
/// reference edge, whose origin is its body's center; `low` and `high` are (height above that edge,
/// tangent offset).
HWY_INLINE ManifoldBatch make_edge_manifold(Mask is_flipped, PointVector normal,
                                            IntVector edge_distance, PointVector incident_center,
                                            PointVector low, PointVector high, IntVector distance) {
  const IntVector separation = min(low.x, high.x);
  const Mask is_grazing = mask_and(high.y - low.y<kEdgeOverlapMin, separation> - kEdgeOverlapMin);
  const auto make_point = [&](PointVector point) HWY_ATTR {
    const IntVector incident_arm = incident_center.y - point.y;
    return PointBatch{select(is_grazing, kSeparationMax, point.x),
                      select(is_flipped, -incident_arm, -point.y),
                      select(is_flipped, point.y, incident_arm)};
  };
  const IntVector incident_arm = edge_distance + separation - incident_center.x;
  return {negate_if(is_flipped, normal),
          select(is_flipped, -incident_arm, edge_distance),
          select(is_flipped, -edge_distance, incident_arm),
          make_point(select(is_flipped, high, low)),
          make_point(select(is_flipped, low, high)),
          distance};
}

HWY_INLINE ManifoldBatch collide_boxes(const ShapeBatch& a, const ShapeBatch& b,
                                       IntVector flip_margin) {
  const EdgeFrame frame = find_reference_edge(a, b, flip_margin);
  const IntVector middle =
      frame.incident_center.y - scale(frame.incident_extents.x, frame.incident_normal.y);
  const IntVector half_span = scale(frame.incident_extents.y, frame.incident_normal.x);
  const IntVector low = clamp_magnitude(middle - half_span, frame.reference_extents.y);
  const IntVector high = clamp_magnitude(middle + half_span, frame.reference_extents.y);
  const IntVector half_inverse_cosine = compute_reciprocal(shift_right<3>(frame.incident_normal.x));
  const IntVector low_height = measure_height(frame, low, half_inverse_cosine);
  const IntVector high_height = measure_height(frame, high, half_inverse_cosine);
  return make_edge_manifold(frame.is_flipped, frame.world_normal, frame.reference_extents.x,
                            frame.incident_center, {low_height, low}, {high_height, high},
                            frame.distance);
}

}  // namespace tickarena::physics::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
