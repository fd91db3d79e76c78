// Contact geometry of convex polygons, compiled once per Highway target.

#if defined(TICKARENA_FROZEN_POLYGON_COLLISION_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef TICKARENA_FROZEN_POLYGON_COLLISION_INL
#undef TICKARENA_FROZEN_POLYGON_COLLISION_INL
#else
#define TICKARENA_FROZEN_POLYGON_COLLISION_INL
#endif

#include "simulation/frozen/physics/bodies.hpp"
#include "simulation/frozen/physics/box_collision-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tickarena::frozen::physics::HWY_NAMESPACE {

/// One polygon per lane. Polygons with fewer vertices repeat their first edge, which never wins a
/// strict comparison.
struct OutlineBatch {
  HWY_INLINE OutlineBatch(const State& state, const uint16_t* indices) {
    Polygon boxes[kLaneCount];
    const Polygon* polygons[kLaneCount];
    for (uint32_t lane = 0; lane < kLaneCount; ++lane) {
      polygons[lane] = &get_polygon(state, indices[lane], boxes[lane]);
      edge_count = std::max(edge_count, polygons[lane]->vertex_count);
    }
    for (uint32_t index = 0; index < edge_count; ++index) {
      const RowVectors row =
          load_rows([&](uint32_t lane) { return &polygons[lane]->edges[index]; });
      starts[index] = {row.x, row.y};
      normals[index] = {row.z, row.w};
    }
    starts[edge_count] = starts[0];
  }

  uint32_t edge_count = 0;
  PointVector starts[kPolygonVertexCountMax + 1];
  PointVector normals[kPolygonVertexCountMax];
};

/// The best edge so far in each lane.
struct EdgeChoice {
  HWY_INLINE void consider_edge(const OutlineBatch& outline, uint32_t index, IntVector new_score) {
    const Mask is_better = new_score > score;
    score = max(score, new_score);
    start = select(is_better, outline.starts[index], start);
    end = select(is_better, outline.starts[index + 1], end);
    normal = select(is_better, outline.normals[index], normal);
  }

  IntVector score;
  PointVector start, end, normal;
};

HWY_INLINE EdgeChoice make_empty_choice() {
  return {INT32_MIN, {0, 0}, {0, 0}, {0, 0}};
}

HWY_INLINE EdgeChoice select(Mask mask, const EdgeChoice& yes, const EdgeChoice& no) {
  return {select(mask, yes.score, no.score), select(mask, yes.start, no.start),
          select(mask, yes.end, no.end), select(mask, yes.normal, no.normal)};
}

/// Returns the edge of `outline` that is farthest from all `points`; its score is that distance.
HWY_INLINE EdgeChoice find_separating_edge(const OutlineBatch& outline, const PointVector* points,
                                           uint32_t point_count) {
  EdgeChoice choice = make_empty_choice();
  for (uint32_t index = 0; index < outline.edge_count; ++index) {
    const PointVector normal = outline.normals[index];
    IntVector nearest = project(points[0], normal);
    for (uint32_t point_index = 1; point_index < point_count; ++point_index) {
      nearest = min(nearest, project(points[point_index], normal));
    }
    choice.consider_edge(outline, index, nearest - project(outline.starts[index], normal));
  }
  return choice;
}

HWY_INLINE EdgeChoice find_opposed_edge(const OutlineBatch& outline, PointVector normal) {
  EdgeChoice choice = make_empty_choice();
  for (uint32_t index = 0; index < outline.edge_count; ++index) {
    choice.consider_edge(outline, index, -project(outline.normals[index], normal));
  }
  return choice;
}

HWY_INLINE ManifoldBatch collide_polygon_and_circle(const ShapeBatch& polygon,
                                                    const OutlineBatch& outline,
                                                    const ShapeBatch& circle) {
  const PointVector center = rotate_inverse(circle.position - polygon.position, polygon.rotation);
  const EdgeChoice edge = find_separating_edge(outline, &center, 1);
  const Mask is_past_end = cross(edge.normal, center - edge.end) > 0;
  const Mask is_at_vertex =
      mask_and(edge.score > 0, mask_or(is_past_end, cross(edge.normal, center - edge.start) < 0));
  const PointVector vertex = select(is_past_end, edge.end, edge.start);
  const PointVector normal = select(is_at_vertex, normalize(center - vertex), edge.normal);
  const PointBatch point{project(center - vertex, normal) - circle.half_extents.x,
                         cross(center, normal), 0};
  return {rotate(normal, polygon.rotation),
          project(vertex, normal),
          -circle.half_extents.x,
          point,
          point,
          point.separation};
}

/// Returns the point of the edge from `vertex` to `other_vertex` at `tangent_offset`. The x axis is
/// the reference edge's normal, and x = 0 on that edge.
HWY_INLINE PointVector clip_edge(PointVector vertex, PointVector other_vertex, PointVector normal,
                                 IntVector tangent_offset) {
  const IntVector distance = project({vertex.x, vertex.y - tangent_offset}, normal);
  const IntVector cosine = clamp(-normal.x, kUnitOne >> 7, kUnitOne - 1);
  const IntVector factor = find_normalizing_factor<4>(cosine);
  const IntVector height =
      -round_shift<29>(multiply_narrow(clamp_magnitude(distance, kSeparationMax), factor) *
                       compute_reciprocal(round_shift<3>(cosine * factor)));
  return {select(is_equal(tangent_offset, vertex.y), vertex.x,
                 clamp(height, min(vertex.x, other_vertex.x), max(vertex.x, other_vertex.x))),
          tangent_offset};
}

HWY_INLINE ManifoldBatch collide_polygons(const ShapeBatch& a, const OutlineBatch& outline_a,
                                          const ShapeBatch& b, OutlineBatch&& outline_b,
                                          IntVector flip_margin) {
  const PointVector center_b = rotate_inverse(b.position - a.position, a.rotation);
  const PointVector rotation_b = rotate_inverse(b.rotation, a.rotation);
  for (uint32_t index = 0; index < outline_b.edge_count; ++index) {
    outline_b.starts[index] = center_b + rotate(outline_b.starts[index], rotation_b);
    outline_b.normals[index] = rotate(outline_b.normals[index], rotation_b);
  }
  outline_b.starts[outline_b.edge_count] = outline_b.starts[0];
  const EdgeChoice edge_a = find_separating_edge(outline_a, outline_b.starts, outline_b.edge_count);
  const EdgeChoice edge_b = find_separating_edge(outline_b, outline_a.starts, outline_a.edge_count);
  const Mask is_flipped = edge_b.score > edge_a.score + flip_margin;
  const EdgeChoice reference = select(is_flipped, edge_b, edge_a);
  const PointVector normal = reference.normal;
  const EdgeChoice incident = select(is_flipped, find_opposed_edge(outline_a, normal),
                                     find_opposed_edge(outline_b, normal));

  const PointVector origin = select(is_flipped, center_b, {0, 0});
  const PointVector start = rotate_inverse(reference.start - origin, normal);
  const IntVector end_offset = cross(normal, reference.end - origin);
  const PointVector low = rotate_inverse(incident.end - origin, normal) - PointVector{start.x, 0};
  const PointVector high =
      rotate_inverse(incident.start - origin, normal) - PointVector{start.x, 0};
  const PointVector incident_normal = rotate_inverse(incident.normal, normal);
  return make_edge_manifold(
      is_flipped, rotate(normal, a.rotation), start.x,
      rotate_inverse(negate_if(is_flipped, center_b), normal),
      clip_edge(low, high, incident_normal, clamp(low.y, start.y, end_offset)),
      clip_edge(high, low, incident_normal, clamp(high.y, start.y, end_offset)), reference.score);
}

}  // namespace tickarena::frozen::physics::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
