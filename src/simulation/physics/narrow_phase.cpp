#include "simulation/physics/narrow_phase.hpp"

#include <cstdlib>
#include <utility>

#include "simulation/physics/accuracy.hpp"
#include "simulation/physics/simd_targets.hpp"
#include "simulation/physics/sleep.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulation/physics/narrow_phase.cpp"
#include <hwy/foreach_target.h>

#include "simulation/physics/polygon_collision-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tickarena::physics::HWY_NAMESPACE {
namespace {

/// A sweep covers more than a step, because forces may speed up the approach.
constexpr double kSweepDuration = 1.25 / kStepsPerSecond;
/// A shorter approach during a sweep changes the geometry too little to matter.
constexpr Fixed kSweepApproachMin = to_fixed(0.0005);
/// A sweep ends at this distance. In a small experiment it goes on to the second one, because a
/// ball that grazes a floor passes a seam's corner within the first.
constexpr Fixed kSweepTolerance = to_fixed(0.0001);
constexpr Fixed kGrazingSweepTolerance = to_fixed(0.000002);
constexpr int kSweepAdvanceCountMax = 8;
/// The greatest turn of one advance, in radians. After a longer one, a corner that the manifold
/// does not have could touch.
constexpr Fixed kAdvanceTurnMax = to_fixed(0.25);
/// A corner that separates by more during a sweep does not stay in contact.
constexpr Fixed kSweepDepartureMin = to_fixed(0.005);
/// The least speed of approach at which a corner of a body that is not static may be a seam.
constexpr Fixed kMovableSeamSpeedMin = to_fixed(0.1);

/// Gravity alone may close a smaller gap within a step.
constexpr Fixed kTouchDistance = to_fixed(0.002);
/// A slower ball does not fly off a corner under the gravity of the Moon or more.
constexpr Fixed kDepartureSpeedMin = to_fixed(0.25);

/// One body of each lane's pair.
struct SideBatch {
  HWY_INLINE SideBatch(const Body* bodies, const uint16_t* body_indices)
      : shape(load_shapes(bodies, body_indices)),
        motion(load_rows(locate_rows(bodies, &Body::motion, body_indices))),
        indices(body_indices) {}

  ShapeBatch shape;
  RowVectors motion;
  const uint16_t* indices;
};

template <PairKind kKind>
HWY_INLINE ManifoldBatch collide_shapes(const State& state, const SideBatch& a,
                                        const SideBatch& b) {
  [[maybe_unused]] const IntVector flip_margin = get_flip_margin(b.shape);
  if constexpr (kKind == PairKind::kCircles) {
    return collide_circles(a.shape, b.shape);
  } else if constexpr (kKind == PairKind::kBoxAndCircle) {
    return collide_box_and_circle(a.shape, b.shape);
  } else if constexpr (kKind == PairKind::kBoxes) {
    return collide_boxes(a.shape, b.shape, flip_margin);
  } else if constexpr (kKind == PairKind::kPolygonAndCircle) {
    return collide_polygon_and_circle(a.shape, OutlineBatch(state, a.indices), b.shape);
  } else {
    return collide_polygons(a.shape, OutlineBatch(state, a.indices), b.shape,
                            OutlineBatch(state, b.indices), flip_margin);
  }
}

/// The motion of a SideBatch during a sweep, at its present velocity.
struct SweptPath {
  HWY_INLINE explicit SweptPath(const SideBatch& side)
      : start(side.shape.position),
        travel{scale(side.motion.x, to_q<30>(kSweepDuration)),
               scale(side.motion.y, to_q<30>(kSweepDuration))},
        turn(scale(round_shift<kInverseRadiusFractionBits>(side.motion.z *
                                                           side.shape.inverse_gyration_radius),
                   to_q<30>(kSweepDuration))) {}

  /// Moves `side` to the Q1.30 `fraction` of the path.
  template <bool kIsCircle>
  HWY_INLINE void move_side(IntVector fraction, SideBatch& side) const {
    side.shape.position = start + PointVector{scale(travel.x, fraction), scale(travel.y, fraction)};
    if constexpr (!kIsCircle) {
      // The angle can exceed half a turn, so its high part wraps.
      const WideVector product = scale(turn, fraction) * to_q<20>(4096 / kRadiansPerTurn);
      const IntVector high_part = round_shift<24>(product);
      const IntVector angle = add_wrapping(shift_left_wrapping<4>(high_part),
                                           round_shift<20>(product - high_part * (1 << 24)));
      side.shape.rotation = compute_rotation(add_wrapping(side.motion.w, angle));
    }
  }

  /// Returns the distance that the rotation moves a point with the lever `arm` along the normal.
  [[nodiscard]] HWY_INLINE IntVector compute_arc(IntVector arm) const {
    return round_shift<kFixedFractionBits>(turn * clamp_magnitude(arm, 2 * kMovingHalfExtentMax));
  }

  PointVector start;
  PointVector travel;
  /// In radians.
  IntVector turn;
};

/// Returns the distance by which the paths close the gap at `point`, at its present rate.
HWY_INLINE IntVector compute_approach(const SweptPath& a, const SweptPath& b, PointVector normal,
                                      const PointBatch& point) {
  return project(a.travel - b.travel, normal) + a.compute_arc(point.arm_a) -
         b.compute_arc(point.arm_b);
}

/// Returns the sum of the radians by which the outlines turn.
template <PairKind kKind>
HWY_INLINE IntVector sum_outline_turns(const SweptPath& a, const SweptPath& b) {
  if (kKind == PairKind::kCircles) {
    return 0;
  }
  return get_point_count(kKind) == 2 ? abs(a.turn) + abs(b.turn) : abs(a.turn);
}

/// Selects the lanes in which every point that touches separates by over kSweepDepartureMin.
HWY_INLINE Mask is_departing(const SweptPath& a, const SweptPath& b,
                             const ManifoldBatch& manifold) {
  const IntVector separation_max =
      min(manifold.first_point.separation, manifold.second_point.separation) - manifold.distance +
      kSweepTolerance;
  const auto compute_touching_approach = [&](const PointBatch& point) HWY_ATTR {
    return select(point.separation > separation_max, INT32_MIN,
                  compute_approach(a, b, manifold.normal, point));
  };
  return max(compute_touching_approach(manifold.first_point),
             compute_touching_approach(manifold.second_point)) < -kSweepDepartureMin;
}

/// One bit per lane.
struct ContactBits {
  /// The shapes may touch during this step.
  uint32_t contact = 0;
  /// Subsets of `contact`, for `closing_contacts`, `seam_filter` and `rolling_contacts` of
  /// Workspace.
  uint32_t closing = 0;
  uint32_t seam = 0;
  uint32_t rolling = 0;
  /// The gap stays open unless a velocity changes.
  uint32_t open = 0;
};

template <PairKind kKind>
HWY_INLINE ContactBits classify_pairs(const ManifoldBatch& manifold, const SideBatch& a,
                                      const SideBatch& b, const State& state) {
  const IntVector linear_speed =
      project({a.motion.x - b.motion.x, a.motion.y - b.motion.y}, manifold.normal);
  IntVector approach_speed = max(linear_speed, 0);
  if constexpr (kKind != PairKind::kCircles) {
    approach_speed = approach_speed + round_shift<20>(abs(a.motion.z) * a.shape.spin_leverage);
  }
  if constexpr (get_point_count(kKind) == 2) {
    approach_speed = approach_speed + round_shift<20>(abs(b.motion.z) * b.shape.spin_leverage);
  }
  const IntVector step_approach = scale(approach_speed, kStepDuration);
  ContactBits bits{
      get_lane_bits(min(manifold.first_point.separation, manifold.second_point.separation) <
                    step_approach + kContactDistance)};
  const IntVector approach = step_approach + shift_right<2>(step_approach);
  bits.open = get_lane_bits(approach + kTouchDistance < manifold.distance);
  const Mask has_static_body =
      is_equal(min(a.shape.inverse_gyration_radius, b.shape.inverse_gyration_radius), 0);
  // Bodies that push each other keep reopening gaps, which close before the geometry changes.
  const IntVector relative_speed = abs(a.motion.x - b.motion.x) + abs(a.motion.y - b.motion.y);
  const Mask is_fast = mask_or(
      has_static_body, max(relative_speed, approach_speed) >
                           min(min(a.shape.half_extents.x, b.shape.half_extents.x), kFixedOne / 2));
  bits.closing = get_lane_bits(mask_and(mask_and(is_fast, manifold.distance > -1),
                                        approach > max(manifold.distance, kSweepApproachMin)));
  const SweptPath path_a(a);
  const SweptPath path_b(b);
  if (const uint32_t spinning_bits =
          get_lane_bits(sum_outline_turns<kKind>(path_a, path_b) > kAdvanceTurnMax)) [[unlikely]] {
    // Another corner may strike after the overlapping one has left.
    bits.closing |= spinning_bits & get_lane_bits(mask_and(manifold.distance < 0,
                                                           is_departing(path_a, path_b, manifold)));
  }
  bits.contact |= bits.closing;
  // kEdgeOverlapMin already lets a box slide along a row of other boxes.
  const Mask may_be_seam =
      kKind == PairKind::kBoxes || kKind == PairKind::kCircles
          ? has_static_body
          : mask_or(has_static_body,
                    linear_speed > (has_precise_grazing(state) ? INT32_MIN : kMovableSeamSpeedMin));
  bits.seam = bits.contact & ~bits.open & get_lane_bits(may_be_seam);
  if constexpr (kKind == PairKind::kBoxAndCircle || kKind == PairKind::kPolygonAndCircle) {
    bits.rolling =
        get_lane_bits(mask_and(mask_and(has_static_body, manifold.distance < kTouchDistance),
                               abs(b.motion.x) + abs(b.motion.y) > kDepartureSpeedMin));
  }
  return bits;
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

/// Adds the pairs of `found.contact` to `graph` and clears the impulses of the others. Writes each
/// lane's manifold index to `manifold_indices`.
template <PairKind kKind>
HWY_INLINE void record_contacts(State& state, ContactGraph& graph, uint32_t first_pair_index,
                                uint32_t lane_bits, const ContactBits& found,
                                uint32_t* manifold_indices) {
  PairList& list = state.pair_lists[static_cast<size_t>(kKind)];
  std::fill_n(manifold_indices, kLaneCount, graph.get_manifolds().size() - 1);
  for (uint32_t bits = lane_bits & ~found.contact; bits != 0; bits &= bits - 1) {
    Pair& pair = list.pairs[first_pair_index + std::countr_zero(bits)];
    pair.tangent_impulse = 0;
    pair.normal_impulses = {};
  }
  for (uint32_t bits = lane_bits & found.contact; bits != 0; bits &= bits - 1) {
    const uint32_t lane = std::countr_zero(bits);
    const uint32_t pair_index = first_pair_index + lane;
    const Pair& pair = list.pairs[pair_index];
    manifold_indices[lane] =
        graph.add_contact(kKind, pair_index, pair, list.materials[pair_index].share_a,
                          ((found.open >> lane) & 1) != 0);
    if (state.sleeping_bodies.contains(pair.index_a) ||
        state.sleeping_bodies.contains(pair.index_b)) [[unlikely]] {
      wake_island(state, pair.index_a);
      wake_island(state, pair.index_b);
    }
  }
}

template <PairKind kKind>
HWY_INLINE void store_manifolds(const ManifoldBatch& manifold, const ShapeBatch& a,
                                const ShapeBatch& b, Manifold* manifolds, const uint32_t* targets) {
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

template <PairKind kKind>
void collide_pairs(State& state, Workspace& workspace, PairCursors& cursors) {
  ContactGraph& graph = workspace.graph;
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
    const SideBatch a(bodies, indices_a);
    const SideBatch b(bodies, indices_b);
    const ManifoldBatch manifold = collide_shapes<kKind>(state, a, b);
    const ContactBits found = classify_pairs<kKind>(manifold, a, b, state);
    const uint32_t lane_bits = (1U << lane_count) - 1;
    uint32_t targets[kLaneCount];
    record_contacts<kKind>(state, graph, first, lane_bits, found, targets);
    store_manifolds<kKind>(manifold, a.shape, b.shape, manifolds, targets);
    for (uint32_t bits = found.closing & lane_bits; bits != 0; bits &= bits - 1) {
      workspace.closing_contacts[static_cast<size_t>(kKind)].push_back(
          targets[std::countr_zero(bits)]);
    }
    for (uint32_t bits = found.rolling & lane_bits; bits != 0; bits &= bits - 1) {
      workspace.rolling_contacts.push_back(targets[std::countr_zero(bits)]);
    }
    for (uint32_t bits = found.seam & lane_bits; bits != 0; bits &= bits - 1) {
      workspace.seam_filter.add_candidate(targets[std::countr_zero(bits)]);
    }
  }
}

/// Finds the time of impact by Newton's method on the distance. That function is convex under
/// translation and short turns, so no iteration passes the impact. Returns the manifold of that
/// time, with its separations extrapolated back to the start of the step.
template <PairKind kKind>
HWY_INLINE ManifoldBatch sweep_shapes(const State& state, SideBatch& a, SideBatch& b) {
  constexpr int kPointCount = get_point_count(kKind);
  const SweptPath path_a(a);
  const SweptPath path_b(b);
  const Fixed tolerance =
      kPointCount == 1 && has_precise_grazing(state) ? kGrazingSweepTolerance : kSweepTolerance;
  const IntVector turn = sum_outline_turns<kKind>(path_a, path_b);
  const Mask is_spinning = turn > kAdvanceTurnMax;
  const IntVector advance_max = compute_fraction(kAdvanceTurnMax, turn);
  // Eight more per radian, half of which are for the corners that nearly touch.
  const IntVector count_max = kSweepAdvanceCountMax + shift_right<kFixedFractionBits - 3>(turn);
  IntVector fraction = 0;
  ManifoldBatch manifold;
  PointBatch* const points[] = {&manifold.first_point, &manifold.second_point};
  IntVector approaches[kPointCount];
  for (int count = 0;; ++count) {
    manifold = collide_shapes<kKind>(state, a, b);
    const IntVector clipped_distance =
        min(points[0]->separation, points[1]->separation) - manifold.distance;
    IntVector advance = advance_max;
    for (int index = 0; index < kPointCount; ++index) {
      const PointBatch& point = *points[index];
      approaches[index] = compute_approach(path_a, path_b, manifold.normal, point);
      advance = min(advance, compute_fraction(max(point.separation - clipped_distance, 0),
                                              approaches[index]));
    }
    // A lane that has stopped computes the same values again, so other lanes do not affect it.
    const Mask is_apart = mask_or(manifold.distance > tolerance,
                                  mask_and(is_spinning, is_departing(path_a, path_b, manifold)));
    const Mask is_advancing =
        mask_and(is_apart, mask_and(advance<kUnitOne - fraction, count_max> count));
    if (get_lane_bits(is_advancing) == 0) {
      break;
    }
    fraction = fraction + select(is_advancing, advance, 0);
    path_a.move_side<kKind == PairKind::kCircles>(fraction, a);
    path_b.move_side<kPointCount == 1>(fraction, b);
  }
  const Mask has_passed = mask_and(select(is_spinning, 0, min(fraction, manifold.distance)) > 0,
                                   max(approaches[0], approaches[kPointCount - 1]) < 0);
  for (int index = 0; index < kPointCount; ++index) {
    IntVector& separation = points[index]->separation;
    separation = select(has_passed, kSeparationMax,
                        max(separation + scale(max(approaches[index], 0), fraction), 0));
  }
  return manifold;
}

/// The contact solver's few iterations leave a spin or rebound after an inelastic impact at two
/// points or on a mechanism. That goes unnoticed in a crowd, where ImpactSolver would cost most.
bool is_exact_impact(const State& state, const Workspace& workspace, uint32_t contact_index) {
  constexpr uint32_t kIslandJointCountMax = 16;
  const Island& island = workspace.island_table.get_contact_island(contact_index);
  if (island.method.has_exact_impacts) {
    return true;
  }
  const ContactGraph& graph = workspace.graph;
  const ContactGraph::Contact contact = graph.get_contacts()[contact_index];
  if (island.joints.count != 0 && has_jointed_body(state, contact)) {
    return island.joints.count <= kIslandJointCountMax;
  }
  const uint32_t colors =
      graph.get_used_colors(contact.index_a) | graph.get_used_colors(contact.index_b);
  return (colors & ContactGraph::kDynamicColors) == 0 &&
         get_point_count(static_cast<PairKind>(contact.pair_kind)) == 2;
}

template <PairKind kKind>
void sweep_pairs(const State& state, Workspace& workspace) {
  const std::span<const uint32_t> contact_indices =
      workspace.closing_contacts[static_cast<size_t>(kKind)];
  for (size_t first = 0; first < contact_indices.size(); first += kLaneCount) {
    uint32_t targets[kLaneCount];
    uint16_t indices_a[kLaneCount];
    uint16_t indices_b[kLaneCount];
    for (uint32_t lane = 0; lane < kLaneCount; ++lane) {
      targets[lane] = contact_indices[std::min(first + lane, contact_indices.size() - 1)];
      const ContactGraph::Contact contact = workspace.graph.get_contacts()[targets[lane]];
      indices_a[lane] = contact.index_a;
      indices_b[lane] = contact.index_b;
    }
    SideBatch a(state.bodies.data(), indices_a);
    SideBatch b(state.bodies.data(), indices_b);
    const ManifoldBatch manifold = sweep_shapes<kKind>(state, a, b);
    store_manifolds<kKind>(manifold, a.shape, b.shape, workspace.graph.get_manifolds().data(),
                           targets);
  }
  ContactGraph& graph = workspace.graph;
  for (const uint32_t index : contact_indices) {
    graph.get_manifolds()[index].first_point.is_exact_impact =
        is_exact_impact(state, workspace, index) ? 1 : 0;
  }
}

/// Returns the index of the only point that carries a load, or of a ball's point that no sweep has
/// moved. Returns nothing if another contact may take over that of a ball.
std::optional<int> find_pivot_point(const State& state, ContactGraph& graph, uint32_t index) {
  const ContactGraph::Contact contact = graph.get_contacts()[index];
  const Manifold::Point& point = graph.get_manifolds()[index].first_point;
  const auto [first, second] =
      state.pair_lists[contact.pair_kind].pairs[contact.pair_index].normal_impulses;
  const auto has_other_contact = [&](BodyIndex body_index) {
    return state.properties[body_index].shape_type == ShapeType::kCircle &&
           std::popcount(graph.get_used_colors(body_index)) > 1;
  };
  const bool has_pivot = (first > 0) != (second > 0) ||
                         (get_point_count(static_cast<PairKind>(contact.pair_kind)) == 1 &&
                          point.is_exact_impact == 0);
  if (!has_pivot || point.separation >= kSeparationMax || point.release_substep != 0 ||
      has_other_contact(contact.index_a) || has_other_contact(contact.index_b)) {
    return std::nullopt;
  }
  return second > 0 ? 1 : 0;
}

template <PairKind kKind>
Manifold compute_midstep_manifold(const State& state, ContactGraph::Contact contact) {
  uint16_t indices_a[kLaneCount];
  uint16_t indices_b[kLaneCount];
  std::fill_n(indices_a, kLaneCount, contact.index_a);
  std::fill_n(indices_b, kLaneCount, contact.index_b);
  SideBatch a(state.bodies.data(), indices_a);
  SideBatch b(state.bodies.data(), indices_b);
  constexpr int32_t kFraction = to_q<30>(0.5 / kStepsPerSecond / kSweepDuration);
  SweptPath(a).move_side<kKind == PairKind::kCircles>(kFraction, a);
  SweptPath(b).move_side<get_point_count(kKind) == 1>(kFraction, b);
  Manifold manifold;
  const uint32_t targets[kLaneCount] = {};
  store_manifolds<kKind>(collide_shapes<kKind>(state, a, b), a.shape, b.shape, &manifold, targets);
  return manifold;
}

template <PairKind kKind>
PairSweep sweep_one_pair(const State& state, const Pair& pair, const std::array<Body, 2>& bodies) {
  const uint16_t zero_indices[kLaneCount] = {};
  uint16_t indices_a[kLaneCount];
  uint16_t indices_b[kLaneCount];
  std::fill_n(indices_a, kLaneCount, pair.index_a);
  std::fill_n(indices_b, kLaneCount, pair.index_b);
  SideBatch a(bodies.data(), zero_indices);
  SideBatch b(bodies.data() + 1, zero_indices);
  a.indices = indices_a;
  b.indices = indices_b;
  ManifoldBatch manifold = collide_shapes<kKind>(state, a, b);
  const ContactBits bits = classify_pairs<kKind>(manifold, a, b, state);
  if (bits.closing != 0) {
    manifold = sweep_shapes<kKind>(state, a, b);
  }
  PairSweep sweep{.is_contact = bits.contact != 0,
                  .is_closing = bits.closing != 0,
                  .is_open = bits.open != 0,
                  .may_be_seam = bits.seam != 0};
  const uint32_t targets[kLaneCount] = {};
  store_manifolds<kKind>(manifold, a.shape, b.shape, &sweep.manifold, targets);
  return sweep;
}

}  // namespace

void collide_pair_list(State& state, Workspace& workspace, PairCursors& cursors, PairKind kind) {
  constexpr std::array kFunctionByKind = {
      collide_pairs<PairKind::kCircles>, collide_pairs<PairKind::kBoxAndCircle>,
      collide_pairs<PairKind::kPolygonAndCircle>, collide_pairs<PairKind::kBoxes>,
      collide_pairs<PairKind::kPolygons>};
  kFunctionByKind[static_cast<size_t>(kind)](state, workspace, cursors);
}

PairSweep sweep_any_pair(const State& state, PairKind kind, const Pair& pair,
                         const std::array<Body, 2>& bodies) {
  constexpr std::array kFunctionByKind = {
      sweep_one_pair<PairKind::kCircles>, sweep_one_pair<PairKind::kBoxAndCircle>,
      sweep_one_pair<PairKind::kPolygonAndCircle>, sweep_one_pair<PairKind::kBoxes>,
      sweep_one_pair<PairKind::kPolygons>};
  return kFunctionByKind[static_cast<size_t>(kind)](state, pair, bodies);
}

void refine_manifolds(const State& state, IndexRange contact_indices, ContactGraph& graph) {
  constexpr std::array kFunctionByKind = {compute_midstep_manifold<PairKind::kCircles>,
                                          compute_midstep_manifold<PairKind::kBoxAndCircle>,
                                          compute_midstep_manifold<PairKind::kPolygonAndCircle>,
                                          compute_midstep_manifold<PairKind::kBoxes>,
                                          compute_midstep_manifold<PairKind::kPolygons>};
  // A greater change means that another corner or edge touches by then.
  constexpr int32_t kCosineMin = to_q<30>(0.99);
  constexpr int32_t kArmChangeMax = to_q<kArmFractionBits>(0.25);
  for (const uint32_t index : contact_indices) {
    const ContactGraph::Contact contact = graph.get_contacts()[index];
    const std::optional<int> point_index = find_pivot_point(state, graph, index);
    if (!point_index) {
      continue;
    }
    const auto member = point_index == 0 ? &Manifold::first_point : &Manifold::second_point;
    const Manifold midstep = kFunctionByKind[contact.pair_kind](state, contact);
    Manifold& manifold = graph.get_manifolds()[index];
    Manifold::Point& point = manifold.*member;
    const Manifold::Point& moved = midstep.*member;
    if (physics::project(midstep.frame.normal, manifold.frame.normal) > kCosineMin &&
        std::max(std::abs(moved.arm_a - point.arm_a), std::abs(moved.arm_b - point.arm_b)) <
            kArmChangeMax) {
      graph.save_start_manifold(index);
      manifold.frame = midstep.frame;
      point.arm_a = moved.arm_a;
      point.arm_b = moved.arm_b;
    }
  }
}

void sweep_pair_list(const State& state, Workspace& workspace, PairKind kind) {
  constexpr std::array kFunctionByKind = {
      sweep_pairs<PairKind::kCircles>, sweep_pairs<PairKind::kBoxAndCircle>,
      sweep_pairs<PairKind::kPolygonAndCircle>, sweep_pairs<PairKind::kBoxes>,
      sweep_pairs<PairKind::kPolygons>};
  kFunctionByKind[static_cast<size_t>(kind)](state, workspace);
}

}  // namespace tickarena::physics::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickarena::physics {

HWY_EXPORT(collide_pair_list);
HWY_EXPORT(sweep_pair_list);
HWY_EXPORT(refine_manifolds);
HWY_EXPORT(sweep_any_pair);

void mark_open_contact(ContactGraph& graph, uint32_t contact_index) {
  const auto kind = static_cast<PairKind>(graph.get_contacts()[contact_index].pair_kind);
  Manifold& manifold = graph.get_manifolds()[contact_index];
  // Rounding leaves such an overlap between bodies that only touch.
  constexpr Fixed kRoundingOverlapMax = 8;
  if (manifold.first_point.separation >= -kRoundingOverlapMax &&
      (get_point_count(kind) == 1 || manifold.second_point.separation >= -kRoundingOverlapMax)) {
    manifold.first_point.is_exact_impact = 1;
  }
}

namespace {

/// The order in which contacts get their colors.
constexpr std::array kPairKindOrder = {PairKind::kBoxes, PairKind::kPolygons, PairKind::kCircles,
                                       PairKind::kBoxAndCircle, PairKind::kPolygonAndCircle};

/// Selects ImpactSolver for the impacts of fast bodies on resting ones, unless their island has so
/// many that it is in motion anyway. The contacts of a pile would act as a trampoline.
void mark_landings(const State& state, Workspace& workspace) {
  constexpr Fixed kLandingSpeedMin = to_fixed(0.5);
  constexpr Fixed kRestingSpeedMax = to_fixed(0.1);
  // A stack sinks into its soft contacts when it grows too large for MechanismSolver.
  constexpr int32_t kLandingSpeedRatioMin = 8;
  constexpr uint32_t kLandingCountMax = 8;
  const auto is_landing = [&](uint32_t index) {
    const ContactGraph::Contact contact = workspace.graph.get_contacts()[index];
    const auto sum_speeds = [&](BodyIndex body_index) {
      const Vector2 velocity = state.bodies[body_index].motion.velocity;
      return std::abs(velocity.x) + std::abs(velocity.y);
    };
    const auto [low, high] =
        std::minmax({sum_speeds(contact.index_a), sum_speeds(contact.index_b)});
    return low <= std::max(kRestingSpeedMax, high / kLandingSpeedRatioMin) &&
           high >= kLandingSpeedMin &&
           state.pair_lists[contact.pair_kind].materials[contact.pair_index].immovable_mask == 0;
  };
  const auto for_each_landing = [&](const auto& visit) {
    for (const std::vector<uint32_t>& contact_indices : workspace.closing_contacts) {
      for (const uint32_t index : contact_indices) {
        if (is_landing(index)) {
          const uint32_t root = workspace.island_table.get_contact_root(index);
          visit(index, workspace.island_counts[root].landing_count);
        }
      }
    }
  };
  for_each_landing([](uint32_t /*index*/, uint32_t& count) { count = 0; });
  for_each_landing([](uint32_t /*index*/, uint32_t& count) { ++count; });
  for_each_landing([&](uint32_t index, uint32_t count) {
    if (count <= kLandingCountMax) {
      workspace.graph.get_manifolds()[index].first_point.is_exact_impact = 1;
    }
  });
}

}  // namespace

PairSweep sweep_pair(const State& state, PairKind kind, const Pair& pair,
                     const std::array<Body, 2>& bodies) {
  return TICKARENA_DISPATCH(select_kernel_target(1), sweep_any_pair)(state, kind, pair, bodies);
}

void refine_contacts(const State& state, Workspace& workspace) {
  const IslandTable& table = workspace.island_table;
  for (const uint16_t root : table.get_roots()) {
    if (const Island& island = table.get_island(root); island.method.is_refined) {
      TICKARENA_DISPATCH(select_kernel_target(1), refine_manifolds)(
          state, table.get_contacts(island), workspace.graph);
    }
  }
}

void sweep_contacts(const State& state, Workspace& workspace) {
  for (const PairKind kind : kPairKindOrder) {
    if (const size_t count = workspace.closing_contacts[static_cast<size_t>(kind)].size()) {
      TICKARENA_DISPATCH(select_kernel_target(count), sweep_pair_list)(state, workspace, kind);
    }
  }
  if (state.settings.gravity != Vector2{}) {
    mark_landings(state, workspace);
  }
  for (std::vector<uint32_t>& contact_indices : workspace.closing_contacts) {
    contact_indices.clear();
  }
}

void find_contacts(State& state, Workspace& workspace, PairCursors& cursors) {
  for (const PairKind kind : kPairKindOrder) {
    const auto index = static_cast<size_t>(kind);
    if (const size_t count = state.pair_lists[index].pairs.size() - cursors[index]) {
      TICKARENA_DISPATCH(select_kernel_target(count), collide_pair_list)(state, workspace, cursors,
                                                                         kind);
    }
  }
}

}  // namespace tickarena::physics
#endif
