#include "simulation/physics/stiffness_selector.hpp"

#include <algorithm>
#include <array>
#include <utility>

#include "simulation/physics/accuracy.hpp"
#include "simulation/physics/workspace.hpp"

namespace tickarena::physics {
namespace {

/// Joints have one iteration per pass, so a contact with more would pull them apart.
bool has_jointed_body(const State& state, ContactGraph::Contact contact) {
  const auto is_jointed = [&](BodyIndex index) {
    const BodyProperties& properties = state.properties[index];
    return properties.type == BodyType::kDynamic && properties.joint_count != 0;
  };
  return is_jointed(contact.index_a) || is_jointed(contact.index_b);
}

}  // namespace

StiffnessSelector::StiffnessSelector() {
  roots_.reserve(kBodyCountMax);
}

void StiffnessSelector::measure_islands(const State& state, Workspace& workspace) {
  const auto bodies = std::span(state.moved_bodies).first(state.moved_body_count);
  for (const BodyIndex index : bodies) {
    islands_[index] = {};
  }
  const std::span<const ContactGraph::Contact> contacts = workspace.graph.get_contacts();
  grow_to(contact_roots_, contacts.size());
  for (uint32_t index = 0; index < contacts.size(); ++index) {
    const ContactGraph::Contact contact = contacts[index];
    const PairMaterial& material =
        state.pair_lists[contact.pair_kind].materials[contact.pair_index];
    contact_roots_[index] =
        workspace.partition.find_root(material.share_a == 0 ? contact.index_b : contact.index_a);
    Island& island = islands_[contact_roots_[index]];
    ++island.contact_count;
    island.has_kinematic_body |=
        material.immovable_mask != 0 &&
        state.properties[material.share_a == 0 ? contact.index_a : contact.index_b].type ==
            BodyType::kKinematic;
    island.is_coupled |= material.immovable_mask == 0;
  }
  roots_.clear();
  for (const BodyIndex index : bodies) {
    Island& island = islands_[index];
    island.is_coupled &= island.contact_count > 1;
    if (island.is_coupled && !island.has_kinematic_body) {
      roots_.push_back(index);
    }
  }
}

void StiffnessSelector::divide_budget(const State& state) {
  std::ranges::sort(roots_, {},
                    [&](uint16_t root) { return std::pair(islands_[root].contact_count, root); });
  int64_t budget = kStiffnessBudget;
  int64_t island_count = std::ssize(roots_);
  for (const BodyIndex root : roots_) {
    Island& island = islands_[root];
    const int64_t contact_count = island.contact_count;
    // Without weights, a few bodies need only a few iterations.
    const int64_t factor_max = is_damped_floor(state)
                                   ? std::min<int64_t>(2 * contact_count, kStiffnessFactorMax)
                                   : kStiffnessFactorMax;
    const int64_t share =
        std::clamp(budget / island_count--, contact_count, factor_max * contact_count);
    budget -= share;
    island.stiffness = {.compliance = narrow(kUnitOne * contact_count / share),
                        .iteration_count = narrow((share + contact_count - 1) / contact_count)};
  }
}

void StiffnessSelector::sort_contacts(uint32_t contact_count) {
  std::array<uint32_t, kStiffnessFactorMax + 1> offsets{};
  for (uint32_t index = 0; index < contact_count; ++index) {
    ++offsets[get_iteration_count(index)];
  }
  uint32_t offset = 0;
  for (int32_t count = kStiffnessFactorMax; count > 0; --count) {
    offset += std::exchange(offsets[count], offset);
  }
  grow_to(order_storage_, contact_count);
  for (uint32_t index = 0; index < contact_count; ++index) {
    order_storage_[offsets[get_iteration_count(index)]++] = index;
  }
  order_ = std::span(order_storage_).first(contact_count);
}

void StiffnessSelector::select_factors(const State& state, Workspace& workspace) {
  const std::span<const ContactGraph::Contact> contacts = workspace.graph.get_contacts();
  const auto contact_count = static_cast<uint32_t>(contacts.size());
  grow_to(contacts_, contact_count);
  if (get_rules(state.version).has_contact_iterations) {
    measure_islands(state, workspace);
    divide_budget(state);
    const bool has_joints = !state.awake_joints.is_empty();
    for (uint32_t index = 0; index < contact_count; ++index) {
      contacts_[index] = has_joints && has_jointed_body(state, contacts[index])
                             ? Stiffness{}
                             : islands_[contact_roots_[index]].stiffness;
    }
  } else {
    std::fill_n(contacts_.begin(), contact_count, Stiffness{});
  }
  sort_contacts(contact_count);
}

}  // namespace tickarena::physics
