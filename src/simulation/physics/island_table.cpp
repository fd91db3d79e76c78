#include "simulation/physics/island_table.hpp"

#include <algorithm>
#include <cstdlib>
#include <utility>

namespace tickarena::physics {
namespace {

uint32_t count_elements(const Island& island) {
  return island.bodies.count + island.contacts.count + island.joints.count;
}

/// A sum would let each body that joins a pile take a part of the pile's budgets.
IslandWork merge_work(IslandWork work, const IslandWork& other) {
  for (int substep = 0; substep < kSubstepCount; ++substep) {
    work.impacts[substep] = std::max(work.impacts[substep], other.impacts[substep]);
  }
  return {work.impacts, std::max(work.refreshes, other.refreshes),
          std::max(work.mechanism, other.mechanism)};
}

}  // namespace

inline Island& IslandTable::list_island(uint16_t root) {
  Island& island = islands_[root];
  // A branch here would be mispredicted once per island.
  roots_[root_count_] = root;
  root_count_ += (island.contacts.count | island.joints.count) == 0 ? 1 : 0;
  return island;
}

inline void IslandTable::link_contact(const State& state, ContactGraph::Contact contact,
                                      uint32_t contact_index) {
  const PairMaterial& material = get_material(state, contact);
  const uint16_t root = body_roots_[material.share_a == 0 ? contact.index_b : contact.index_a];
  Island& island = list_island(root);
  contact_roots_[contact_index] = root;
  island.contacts.push_front(contact_index, next_contact_indices_);
  island.is_coupled |= material.immovable_mask == 0;
  // That field identifies a kinematic body without a cache miss for its properties.
  if (const BodyIndex index = material.share_a == 0 ? contact.index_a : contact.index_b;
      (state.bodies[index].extent.inverse_gyration_radius & material.immovable_mask) != 0)
      [[unlikely]] {
    island.touches_kinematic_body = true;
    island.touches_turning_kinematic_body |=
        std::abs(state.bodies[index].motion.spin) > kTurningSpinMin;
  }
}

void IslandTable::link_joint(const State& state, uint32_t joint_index) {
  const Joint& joint = state.joints[joint_index];
  list_island(body_roots_[joint.body_indices[joint.constants.share_a == 0 ? 1 : 0]])
      .joints.push_front(joint_index, next_joint_indices_);
}

void IslandTable::find_islands(const State& state, const ContactGraph& graph,
                               std::span<const uint16_t> joint_indices, BodyPartition& partition) {
  const auto bodies = std::span(state.moved_bodies).first(state.moved_body_count);
  const std::span<const ContactGraph::Contact> contacts = graph.get_contacts();
  root_count_ = 0;
  for (const BodyIndex index : bodies) {
    partition.set_parent(index, index);
    islands_[index] = {};
  }
  for (const ContactGraph::Contact contact : contacts) {
    // A contact with an immovable body unites the other one with itself, which needs no branch.
    const int32_t share_a = get_material(state, contact).share_a;
    const std::array indices{contact.index_a, contact.index_b};
    partition.unite(indices[share_a == 0 ? 1 : 0], indices[share_a == kUnitOne ? 0 : 1]);
  }
  for (const uint16_t joint_index : joint_indices) {
    const Joint& joint = state.joints[joint_index];
    if (joint.constants.share_a != 0 && joint.constants.share_a != kUnitOne) {
      partition.unite(joint.body_indices[0], joint.body_indices[1]);
    }
  }
  // A parent exceeds its child, so in descending order it already links to the root.
  for (size_t position = bodies.size(); position-- > 0;) {
    const BodyIndex index = bodies[position];
    const uint16_t root = partition.get_parent(partition.get_parent(index));
    partition.set_parent(index, root);
    body_roots_[index] = root;
    islands_[root].bodies.push_front(index, next_body_indices_);
  }
  for (size_t position = joint_indices.size(); position-- > 0;) {
    link_joint(state, joint_indices[position]);
  }
  for (auto index = static_cast<uint32_t>(contacts.size()); index-- > 0;) {
    link_contact(state, contacts[index], index);
  }
}

void IslandTable::add_body(BodyIndex index) {
  body_roots_[index] = index;
  islands_[index] = {};
  islands_[index].bodies.push_front(index, next_body_indices_);
}

void IslandTable::connect_bodies(BodyIndex index_a, BodyIndex index_b, int32_t share_a) {
  if (share_a == 0 || share_a == kUnitOne || body_roots_[index_a] == body_roots_[index_b]) {
    return;
  }
  uint16_t root = body_roots_[index_a];
  uint16_t smaller_root = body_roots_[index_b];
  if (count_elements(islands_[root]) < count_elements(islands_[smaller_root])) {
    std::swap(root, smaller_root);
  }
  const Island smaller = std::exchange(islands_[smaller_root], {});
  for (const BodyIndex index : get_bodies(smaller)) {
    body_roots_[index] = root;
  }
  for (const uint32_t index : get_contacts(smaller)) {
    contact_roots_[index] = root;
  }
  Island& island = islands_[root];
  island.bodies.prepend_list(smaller.bodies, next_body_indices_);
  island.contacts.prepend_list(smaller.contacts, next_contact_indices_);
  island.joints.prepend_list(smaller.joints, next_joint_indices_);
  island.impact_contacts.prepend_list(smaller.impact_contacts, next_impact_indices_);
  island.is_coupled |= smaller.is_coupled;
  island.touches_kinematic_body |= smaller.touches_kinematic_body;
  island.touches_turning_kinematic_body |= smaller.touches_turning_kinematic_body;
  island.is_struck |= smaller.is_struck;
  island.aligned_contact_count += smaller.aligned_contact_count;
  island.work = merge_work(island.work, smaller.work);
}

void IslandTable::add_contact(const State& state, const ContactGraph& graph,
                              uint32_t contact_index) {
  const ContactGraph::Contact contact = graph.get_contacts()[contact_index];
  connect_bodies(contact.index_a, contact.index_b, get_material(state, contact).share_a);
  link_contact(state, contact, contact_index);
}

void IslandTable::add_joint(const State& state, uint32_t joint_index) {
  const Joint& joint = state.joints[joint_index];
  connect_bodies(joint.body_indices[0], joint.body_indices[1], joint.constants.share_a);
  link_joint(state, joint_index);
}

}  // namespace tickarena::physics
