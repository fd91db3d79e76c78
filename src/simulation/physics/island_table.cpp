#include "simulation/physics/island_table.hpp"

#include <numeric>
#include <utility>

#include "simulation/physics/accuracy.hpp"
#include "simulation/physics/workspace.hpp"

namespace tickarena::physics {
namespace {

/// Without a damped floor, islands of up to this many contacts are precise.
constexpr uint32_t kPreciseContactCountMax = 512;
/// A contact has an impact above this speed of approach, or this impulse in the last step.
constexpr Fixed kImpactSpeedMin = to_fixed(0.5);
/// For an island with an impact that touches a kinematic body.
constexpr int32_t kImpactIterationCount = 4;
constexpr uint32_t kProjectedContactCountMax = 128;
/// An impact passes through this many resting contacts in a sequence that IslandProjector cannot
/// reproduce, so ImpactSolver solves it.
constexpr int32_t kRestingContactCountMin = 2;

bool is_resting_without_load(const State& state, ContactGraph::Contact contact,
                             const Manifold& manifold) {
  constexpr Fixed kOverlapMax = to_fixed(0.00001);
  constexpr Fixed kRestingSpeedMax = to_fixed(0.01);
  const Fixed separation = get_least_separation(contact, manifold);
  return separation > -kOverlapMax && separation < kContactDistance &&
         std::abs(compute_approach_speed(state, contact, manifold)) < kRestingSpeedMax;
}

bool has_impact(const State& state, ContactGraph::Contact contact, const Manifold& manifold) {
  const Fixed speed = compute_approach_speed(state, contact, manifold);
  const auto [first_impulse, second_impulse] =
      state.pair_lists[contact.pair_kind].pairs[contact.pair_index].normal_impulses;
  return std::max(speed, (first_impulse + second_impulse)
                             << (kFixedFractionBits - kImpulseFractionBits)) > kImpactSpeedMin;
}

}  // namespace

IslandTable::IslandTable() {
  precise_bodies_.reserve(kBodyCountMax);
  precise_contacts_.reserve(kPairCountMax);
  impact_contacts_.reserve(kPairCountMax);
  struck_contacts_.reserve(kPairCountMax);
}

void IslandTable::find_impacts(const State& state, Workspace& workspace) {
  impact_contacts_.clear();
  is_selection_final_ = false;
  if (!has_island_projection(state)) {
    return;
  }
  for (const std::vector<uint32_t>& contact_indices : workspace.closing_contacts) {
    for (const uint32_t index : contact_indices) {
      const ContactGraph::Contact contact = workspace.graph.get_contacts()[index];
      const Manifold& manifold = workspace.graph.get_manifolds()[index];
      const Fixed speed = compute_approach_speed(state, contact, manifold);
      if (speed > kImpactSpeedMin &&
          speed / kStepsPerSecond >= get_least_separation(contact, manifold)) {
        impact_contacts_.push_back(index);
      }
    }
  }
}

void IslandTable::select_struck_islands(const State& state, Workspace& workspace) {
  struck_contacts_.clear();
  size_t selected_count = 0;
  for (const uint32_t impact_index : impact_contacts_) {
    const uint16_t root = contact_roots_[impact_index];
    Island& island = islands_[root];
    if ((island.flags & (kIsProjectable | kHasImpact | kHasKinematicBody)) != kIsProjectable ||
        island.last_joint_index != kNoIndex || island.contact_count > kSmallContactCountMax) {
      continue;
    }
    island.flags |= kHasImpact;
    const size_t previous_count = struck_contacts_.size();
    int32_t resting_count = 0;
    for_each_contact(root, [&](uint32_t index) {
      struck_contacts_.push_back(index);
      resting_count += is_resting_without_load(state, workspace.graph.get_contacts()[index],
                                               workspace.graph.get_manifolds()[index])
                           ? 1
                           : 0;
    });
    if (is_selection_final_ || resting_count >= kRestingContactCountMin) {
      impact_contacts_[selected_count++] = impact_index;
    } else {
      struck_contacts_.resize(previous_count);
    }
  }
  impact_contacts_.resize(selected_count);
  is_selection_final_ = true;
}

void IslandTable::find_islands(const State& state, Workspace& workspace) {
  BodyPartition& partition = workspace.partition;
  const auto bodies = std::span(state.moved_bodies).first(state.moved_body_count);
  const std::span<const ContactGraph::Contact> contacts = workspace.graph.get_contacts();
  const std::span<const Manifold> manifolds = workspace.graph.get_manifolds();
  const bool prefers_kernels = is_damped_floor(state);
  const auto get_material = [&](ContactGraph::Contact contact) -> const PairMaterial& {
    return state.pair_lists[contact.pair_kind].materials[contact.pair_index];
  };
  for (const BodyIndex index : bodies) {
    partition.set_parent(index, index);
    islands_[index] = {};
  }
  for (const ContactGraph::Contact contact : contacts) {
    if (get_material(contact).immovable_mask == 0 &&
        !partition.have_equal_parents(contact.index_a, contact.index_b)) {
      partition.unite(contact.index_a, contact.index_b);
    }
  }
  state.awake_joints.for_each([&](uint32_t joint_index) {
    const Joint& joint = state.joints[joint_index];
    if (joint.constants.share_a != 0 && joint.constants.share_a != kUnitOne) {
      partition.unite(joint.body_indices[0], joint.body_indices[1]);
    }
  });
  // A parent exceeds its child, so in descending order it already links to the root.
  for (auto index = bodies.rbegin(); index != bodies.rend(); ++index) {
    partition.set_parent(*index, partition.get_parent(partition.get_parent(*index)));
  }
  bool has_precise_island = !prefers_kernels;
  state.awake_joints.for_each([&](uint32_t joint_index) {
    const Joint& joint = state.joints[joint_index];
    const BodyIndex index = joint.body_indices[joint.constants.share_a == 0 ? 1 : 0];
    const bool needs_precision = !is_kernel_sufficient(state, joint);
    Island& island = islands_[joint_roots_[joint_index] = partition.get_parent(index)];
    island.flags |= needs_precision ? kNeedsPrecision : 0;
    has_precise_island |= needs_precision;
    previous_joint_indices_[joint_index] = std::exchange(island.last_joint_index, joint_index);
  });
  grow_to(previous_contact_indices_, contacts.size());
  grow_to(contact_roots_, contacts.size());
  uint32_t root_count = 0;
  for (uint32_t index = 0; index < contacts.size(); ++index) {
    const ContactGraph::Contact contact = contacts[index];
    const PairMaterial& material = get_material(contact);
    const uint16_t root =
        partition.get_parent(material.share_a == 0 ? contact.index_b : contact.index_a);
    Island& island = islands_[root];
    uint8_t flags = 0;
    if (material.immovable_mask == 0) {
      flags |= kIsCoupled;
    } else if (const BodyIndex immovable_index =
                   material.share_a == 0 ? contact.index_a : contact.index_b;
               state.properties[immovable_index].type == BodyType::kKinematic) {
      const bool is_turning = std::abs(state.bodies[immovable_index].motion.spin) > kTurningSpinMin;
      flags |= kHasKinematicBody | (prefers_kernels && is_turning ? kNeedsPrecision : 0);
    }
    contact_roots_[index] = roots_[root_count] = root;
    root_count += island.contact_count++ == 0 ? 1 : 0;
    island.flags |= flags;
    previous_contact_indices_[index] = std::exchange(island.last_contact_index, index);
  }

  has_projectable_island_ = false;
  for (const uint16_t root : std::span(roots_).first(root_count)) {
    Island& island = islands_[root];
    if ((island.flags & kNeedsPrecision) != 0 ||
        (!prefers_kernels && island.contact_count <= kPreciseContactCountMax)) {
      has_precise_island = true;
    } else {
      island.iteration_count = 1;
      // The kernels solve a single contact exactly.
      if (!prefers_kernels || island.contact_count > kProjectedContactCountMax ||
          (island.contact_count == 1 && island.last_joint_index == kNoIndex)) {
        continue;
      }
      bool may_jam = false;
      if ((island.flags & kHasKinematicBody) != 0) {
        uint16_t immovable_index = kNoIndex;
        for_each_contact(root, [&](uint32_t index) {
          const ContactGraph::Contact contact = contacts[index];
          if (has_impact(state, contact, manifolds[index])) {
            island.iteration_count = kImpactIterationCount;
          }
          if (const PairMaterial& material = get_material(contact); material.immovable_mask != 0) {
            const uint16_t previous_index = std::exchange(
                immovable_index, material.share_a == 0 ? contact.index_a : contact.index_b);
            may_jam |= previous_index != kNoIndex && previous_index != immovable_index;
          }
        });
      }
      // Between a kinematic and another immovable body, the constraints may have no solution.
      if (has_island_projection(state) && !may_jam) {
        island.flags |= kIsProjectable;
        has_projectable_island_ = true;
      }
    }
  }
  select_struck_islands(state, workspace);
  precise_bodies_.clear();
  precise_contacts_.clear();
  if (!has_precise_island) {
    return;
  }
  for (const BodyIndex index : bodies) {
    // MechanismSelector visits every awake joint.
    if (islands_[partition.get_parent(index)].iteration_count == 0 ||
        state.properties[index].joint_count != 0) {
      precise_bodies_.push_back(index);
    }
  }
  for (uint32_t index = 0; index < contacts.size(); ++index) {
    if (get_island(index).iteration_count == 0) {
      precise_contacts_.push_back(index);
    }
  }
}

}  // namespace tickarena::physics
