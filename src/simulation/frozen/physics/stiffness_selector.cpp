#include "simulation/frozen/physics/stiffness_selector.hpp"

#include <algorithm>
#include <array>
#include <utility>

#include "simulation/frozen/physics/accuracy.hpp"
#include "simulation/frozen/physics/workspace.hpp"

namespace tickarena::frozen::physics {
namespace {

/// Joints have one iteration per pass, so a contact with more would pull them apart.
bool has_jointed_body(const State& state, ContactGraph::Contact contact) {
  const auto is_jointed = [&](BodyIndex index) {
    const BodyProperties& properties = state.properties[index];
    return properties.type == BodyType::kDynamic && properties.joint_count != 0;
  };
  return is_jointed(contact.index_a) || is_jointed(contact.index_b);
}

bool has_soft_overlap(const State& state, ContactGraph::Contact contact) {
  const auto is_undisturbed = [&](BodyIndex index) {
    return state.soft_bodies.contains(index) || state.properties[index].type == BodyType::kStatic;
  };
  return is_undisturbed(contact.index_a) && is_undisturbed(contact.index_b);
}

}  // namespace

void select_soft_bodies(State& state) {
  if (state.settings.gravity == Vector2{}) {
    return;
  }
  state.sleeping_bodies.for_each([&](BodyIndex index) {
    if (state.properties[index].next_in_island != index) {
      state.soft_bodies.insert(index);
    }
  });
  for (const PairList& list : state.pair_lists) {
    for (const Pair& pair : list.pairs) {
      if (std::ranges::max(pair.normal_impulses) > 0 && state.awake_bodies.contains(pair.index_a) &&
          state.awake_bodies.contains(pair.index_b)) {
        state.soft_bodies.insert(pair.index_a);
        state.soft_bodies.insert(pair.index_b);
      }
    }
  }
}

void update_soft_bodies(State& state) {
  constexpr int64_t kSoftBodySpeedMax = to_fixed(1);
  state.soft_bodies.for_each([&](BodyIndex index) {
    if (const Vector2 velocity = state.bodies[index].motion.velocity;
        dot(velocity, velocity) > kSoftBodySpeedMax * kSoftBodySpeedMax) {
      state.soft_bodies.erase(index);
    }
  });
}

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
    const bool has_soft_bodies = !state.soft_bodies.is_empty();
    const bool has_joints = !state.awake_joints.is_empty();
    for (uint32_t index = 0; index < contact_count; ++index) {
      contacts_[index] = has_joints && has_jointed_body(state, contacts[index])
                             ? Stiffness{}
                             : islands_[contact_roots_[index]].stiffness;
      if (has_soft_bodies && has_soft_overlap(state, contacts[index])) {
        contacts_[index].compliance = kUnitOne;
      }
    }
  } else {
    std::fill_n(contacts_.begin(), contact_count, Stiffness{});
  }
  sort_contacts(contact_count);
}

void StiffnessSelector::limit_warm_start(State& state, const ContactGraph& graph) const {
  // The weight of 384 times the pair's reduced mass at 10 m/s^2.
  constexpr int64_t kWarmStartImpulseMax = to_q<kImpulseFractionBits>(16);
  if (!get_rules(state.version).has_contact_iterations) {
    return;
  }
  const std::span<const ContactGraph::Contact> contacts = graph.get_contacts();
  for (uint32_t index = 0; index < contacts.size(); ++index) {
    if (!islands_[contact_roots_[index]].has_kinematic_body) {
      continue;
    }
    Pair& pair = state.pair_lists[contacts[index].pair_kind].pairs[contacts[index].pair_index];
    auto& [first_impulse, second_impulse] = pair.normal_impulses;
    if (const int32_t load = first_impulse + second_impulse; load > kWarmStartImpulseMax) {
      for (int32_t* const impulse : {&first_impulse, &second_impulse, &pair.tangent_impulse}) {
        *impulse = narrow(*impulse * kWarmStartImpulseMax / load);
      }
    }
  }
}

}  // namespace tickarena::frozen::physics
