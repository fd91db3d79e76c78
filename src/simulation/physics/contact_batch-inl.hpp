// The layout and the geometry of contact constraints, compiled once per Highway target.

#if defined(TICKARENA_PHYSICS_CONTACT_BATCH_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef TICKARENA_PHYSICS_CONTACT_BATCH_INL
#undef TICKARENA_PHYSICS_CONTACT_BATCH_INL
#else
#define TICKARENA_PHYSICS_CONTACT_BATCH_INL
#endif

#include "simulation/physics/simd_math-inl.hpp"
#include "simulation/physics/workspace.hpp"

HWY_BEFORE_NAMESPACE();
namespace tickarena::physics::HWY_NAMESPACE {

// Within a constraint, velocities and impulses are in Q13.18, a separation is the velocity that
// would close it in one substep, directions and arms are in Q3.28, and the entries of the
// normalized inverse mass matrix, which are at most 10, are in Q5.26.
inline constexpr int kCouplingFractionBits = 26;
inline constexpr int kBodyToConstraintShift =
    kArmFractionBits + kFixedFractionBits - kImpulseFractionBits;
inline constexpr int kConstraintToBodyShift =
    kArmFractionBits + kImpulseFractionBits - kFixedFractionBits;
inline constexpr int32_t kGapSpeedMax = to_q<kImpulseFractionBits>(512);

/// A point joins the impact of its contact's other point if it is at most this far from closing.
inline constexpr int32_t kFlatImpactGapMax = to_q<kImpulseFractionBits>(0.001 * kSubstepsPerSecond);

/// A batch stores each body index times this, so that the processor's addressing can scale it.
inline constexpr uint32_t kOffsetsPerBody = 4;

/// The scaled indices of bodies A and B.
using BodyOffsets = std::array<uint16_t, 2>;

/// Locates `member` of the record of each lane's body A (`kSide` 0) or B.
template <int kSide, typename Record, typename Member>
HWY_INLINE auto locate_bodies(Record* records, Member member, const BodyOffsets* offsets) {
  // Otherwise the compiler keeps the offsets of an earlier call, in spilled registers.
  asm volatile("" : "+r"(offsets));
  auto rows = locate_rows(records, member, &(*offsets)[kSide]);
  return [rows, offsets](uint32_t lane) {
    return rows.locate_byte(sizeof(Record) / kOffsetsPerBody * offsets[lane][kSide]);
  };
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
  alignas(kLaneCount * sizeof(int32_t)) BodyOffsets offsets[kLaneCount];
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
  /// Set only within update_contacts().
  bool is_outdated;
  /// The lanes from `contact_count` on repeat the last contact: they compute and store the same
  /// values as its own lane.
  uint8_t contact_count;
  uint16_t contact_indices[kLaneCount];
};

struct TwistPair {
  RowVectors a, b;
};

/// Locates the element of each lane's pair in the PairList member `kElements`.
template <auto kElements, typename StateType, typename Batch>
HWY_INLINE auto locate_pairs(StateType& state, const ContactGraph& graph, const Batch& batch) {
  return [&state, &batch, contacts = graph.get_contacts().data()](uint32_t lane) {
    const ContactGraph::Contact& contact = contacts[batch.contact_indices[lane]];
    return &(state.pair_lists[contact.pair_kind].*kElements)[contact.pair_index];
  };
}

template <typename Batch, typename Record, typename Member>
HWY_INLINE TwistPair load_twists(const Batch& batch, const Record* records, Member member) {
  return {load_rows(locate_bodies<0>(records, member, batch.offsets)),
          load_rows(locate_bodies<1>(records, member, batch.offsets))};
}

HWY_INLINE WideVector project_linear(const TwistPair& twists, PointVector direction) {
  return (twists.b.x - twists.a.x) * direction.x + (twists.b.y - twists.a.y) * direction.y;
}

HWY_INLINE IntVector add_spin(WideVector linear, const TwistPair& twists, Arms arms) {
  return round_shift<kBodyToConstraintShift>(linear + twists.b.z * arms.b - twists.a.z * arms.a);
}

/// Returns the spin term of an entry of the inverse mass matrix.
HWY_INLINE IntVector compute_coupling(Arms weighted_arms, Arms arms) {
  return round_shift<2 * kArmFractionBits - kCouplingFractionBits>(weighted_arms.a * arms.a +
                                                                   weighted_arms.b * arms.b);
}

HWY_INLINE Arms weight_arms(Arms arms, IntVector share_a) {
  return {scale(arms.a, share_a), scale(arms.b, kUnitOne - share_a)};
}

template <int kPointCount>
HWY_INLINE void update_separations(ContactBatch<kPointCount>& batch, const SolverBody* bodies) {
  const TwistPair displacements = load_twists(batch, bodies, &SolverBody::displacement);
  const WideVector linear = project_linear(displacements, batch.normal);
  for (PointConstraint& point : batch.points) {
    point.separation = point.initial_separation + add_spin(linear, displacements, point.arms);
  }
}

template <int kPointCount>
HWY_INLINE IntVector sum_normal_impulses(const ContactBatch<kPointCount>& batch) {
  return batch.points[0].impulse + (kPointCount == 2 ? batch.points[kPointCount - 1].impulse : 0);
}

/// Calls `visit` with the batch at `address` and with `arguments`.
template <typename Visitor, typename... Arguments>
HWY_INLINE void visit_batch(std::byte* storage, ContactBatchAddress address, const Visitor& visit,
                            Arguments&... arguments) {
  if (address.point_count == 1) {
    visit(*reinterpret_cast<ContactBatch<1>*>(storage + address.offset), arguments...);
  } else {
    visit(*reinterpret_cast<ContactBatch<2>*>(storage + address.offset), arguments...);
  }
}

/// The same for all batches, in the order of solving.
template <typename Visitor, typename... Arguments>
HWY_INLINE void for_each_batch(Workspace& workspace, const Visitor& visit,
                               Arguments&... arguments) {
  auto* const storage = workspace.contact_batches.storage.get_elements<std::byte>();
  for (const ContactBatchAddress address : workspace.contact_batches.batch_addresses) {
    visit_batch(storage, address, visit, arguments...);
  }
}

/// Gives the batch the first of `contact_indices`.
template <int kPointCount>
HWY_INLINE void assign_contacts(ContactBatch<kPointCount>& batch,
                                std::span<const uint16_t> contact_indices) {
  if (contact_indices.size() >= kLaneCount) {
    std::copy_n(contact_indices.data(), kLaneCount, batch.contact_indices);
    batch.contact_count = kLaneCount;
  } else {
    std::fill_n(batch.contact_indices, kLaneCount, contact_indices.back());
    std::ranges::copy(contact_indices, batch.contact_indices);
    batch.contact_count = static_cast<uint8_t>(contact_indices.size());
  }
}

/// Computes all that depends on the manifolds and materials. The separations are those of the start
/// of the step.
template <int kPointCount>
HWY_INLINE void load_geometry(ContactBatch<kPointCount>& batch, const State& state,
                              const ContactGraph& graph) {
  constexpr int32_t kCouplingOne = 1 << kCouplingFractionBits;
  static_assert(std::endian::native == std::endian::little && kOffsetsPerBody == 1 << 2);
  const ContactGraph::Contact* const contacts = graph.get_contacts().data();
  // Its x holds both body indices, and the high half of its y the PairKind.
  const RowVectors contact =
      load_rows([&](uint32_t lane) { return &contacts[batch.contact_indices[lane]]; });
  int32_t offsets[kLaneCount];
  store_lanes(shift_left<2>(contact.x), offsets);
  std::memcpy(batch.offsets, offsets, sizeof(offsets));
  const Mask has_two_points =
      shift_right<16>(contact.y) > static_cast<int32_t>(PairKind::kBoxes) - 1;
  const Manifold* const manifolds = graph.get_manifolds().data();
  const RowVectors material = load_rows(locate_pairs<&PairList::materials>(state, graph, batch));
  const RowVectors frame =
      load_rows(locate_rows(manifolds, &Manifold::frame, batch.contact_indices));
  batch.normal = {shift_right<2>(frame.x + 2), shift_right<2>(frame.y + 2)};
  batch.share_a = material.x;
  batch.friction = material.y;
  batch.restitution = material.z;
  batch.immovable_mask = material.w;
  batch.tangent_arms = {frame.z, frame.w};
  const Arms weighted_tangent_arms = weight_arms(batch.tangent_arms, batch.share_a);
  batch.tangent_mass = compute_reciprocal(
      kCouplingOne + compute_coupling(weighted_tangent_arms, batch.tangent_arms));
  RowVectors row = load_rows(locate_rows(manifolds, &Manifold::first_point, batch.contact_indices));
  for (int index = 0; index < kPointCount; ++index) {
    // An absent second point repeats the first without mass, so that it exerts no impulse.
    if (index == 1) {
      const RowVectors second =
          load_rows(locate_rows(manifolds, &Manifold::second_point, batch.contact_indices));
      row = {select(has_two_points, second.x, row.x), select(has_two_points, second.y, row.y),
             select(has_two_points, second.z, row.z), select(has_two_points, second.w, row.w)};
    }
    PointConstraint& point = batch.points[index];
    point.arms = {row.y, row.z};
    batch.restitution = select(row.w < 0, 0, max(batch.restitution, shift_right<16>(row.w)));
    const Arms weighted_arms = weight_arms(point.arms, batch.share_a);
    point.mass = compute_reciprocal(kCouplingOne + compute_coupling(weighted_arms, point.arms));
    if (index == 1) {
      point.mass = select(has_two_points, point.mass, 0);
    }
    point.tangent_coupling = compute_coupling(weighted_tangent_arms, point.arms);
    point.separation = point.initial_separation =
        round_shift<kFixedFractionBits - kImpulseFractionBits>(row.x * kSubstepsPerSecond);
    if (kPointCount == 2 && index == 1) {
      const IntVector coupling =
          kCouplingOne + compute_coupling(weighted_arms, batch.points[0].arms);
      batch.point_couplings[0] = scale(coupling, batch.points[0].mass);
      batch.point_couplings[index] = scale(coupling, point.mass);
    }
  }
}

}  // namespace tickarena::physics::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
