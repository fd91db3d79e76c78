#include "simulation/physics/island_table.hpp"

#include <numeric>

#include "simulation/physics/accuracy.hpp"
#include "simulation/physics/workspace.hpp"

namespace tickarena::physics {
namespace {

/// Without a damped floor, islands of up to this many contacts are precise.
constexpr uint32_t kPreciseContactCountMax = 512;
/// A contact has an impact above this speed of approach, or this impulse in the last step.
constexpr Fixed kImpactSpeedMin = to_fixed(0.5);
/// An island with an impact gets this many iterations, unless it has more contacts than the second
/// value.
constexpr int32_t kImpactIterationCount = 4;
constexpr int32_t kIteratedContactCountMax = 64;

bool has_impact(const State& state, ContactGraph::Contact contact, const Manifold& manifold) {
  const Fixed speed = project(
      state.bodies[contact.index_a].motion.velocity - state.bodies[contact.index_b].motion.velocity,
      manifold.frame.normal);
  const auto [first_impulse, second_impulse] =
      state.pair_lists[contact.pair_kind].pairs[contact.pair_index].normal_impulses;
  return std::max(speed, (first_impulse + second_impulse)
                             << (kFixedFractionBits - kImpulseFractionBits)) > kImpactSpeedMin;
}

}  // namespace

IslandTable::IslandTable() {
  precise_bodies_.reserve(kBodyCountMax);
  precise_contacts_.reserve(kPairCountMax);
}

void IslandTable::select_all(const State& state, const ContactGraph& graph) {
  precise_bodies_.assign(state.moved_bodies.begin(),
                         state.moved_bodies.begin() + state.moved_body_count);
  precise_contacts_.resize(graph.get_contacts().size());
  std::iota(precise_contacts_.begin(), precise_contacts_.end(), 0);
}

void IslandTable::find_islands(const State& state, Workspace& workspace) {
  BodyPartition& partition = workspace.partition;
  const auto bodies = std::span(state.moved_bodies).first(state.moved_body_count);
  const std::span<const ContactGraph::Contact> contacts = workspace.graph.get_contacts();
  const std::span<const Manifold> manifolds = workspace.graph.get_manifolds();
  const bool prefers_kernels =
      is_damped_floor(state) || !get_rules(state.version).has_mechanism_solver;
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
  state.awake_joints.for_each([&](uint32_t joint_index) {
    const Joint& joint = state.joints[joint_index];
    const BodyIndex index = joint.body_indices[joint.constants.share_a == 0 ? 1 : 0];
    const bool needs_precision =
        get_rules(state.version).has_mechanism_solver && !is_kernel_sufficient(state, joint);
    islands_[partition.get_parent(index)].flags |= needs_precision ? kNeedsPrecision : 0;
  });
  grow_to(contact_roots_, contacts.size());
  uint32_t root_count = 0;
  for (uint32_t index = 0; index < contacts.size(); ++index) {
    const ContactGraph::Contact contact = contacts[index];
    const PairMaterial& material = get_material(contact);
    const uint16_t root =
        partition.get_parent(material.share_a == 0 ? contact.index_b : contact.index_a);
    Island& island = islands_[root];
    const bool may_iterate = prefers_kernels && island.contact_count < kIteratedContactCountMax;
    uint8_t flags = may_iterate && has_impact(state, contact, manifolds[index]) ? kHasImpact : 0;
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
  }

  bool has_precise_island = !prefers_kernels || !state.awake_joints.is_empty();
  for (const uint16_t root : std::span(roots_).first(root_count)) {
    Island& island = islands_[root];
    if ((island.flags & kNeedsPrecision) != 0 ||
        (!prefers_kernels && island.contact_count <= kPreciseContactCountMax)) {
      has_precise_island = true;
    } else {
      const bool needs_iterations = (island.flags & kHasImpact) != 0 && island.contact_count > 1 &&
                                    island.contact_count <= kIteratedContactCountMax;
      island.iteration_count = needs_iterations ? kImpactIterationCount : 1;
    }
  }
  precise_bodies_.clear();
  precise_contacts_.clear();
  if (!has_precise_island || !get_rules(state.version).has_mechanism_solver) {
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
