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

bool has_soft_overlap(const State& state, ContactGraph::Contact contact) {
  const auto is_undisturbed = [&](BodyIndex index) {
    return state.soft_bodies.contains(index) || state.properties[index].type == BodyType::kStatic;
  };
  return is_undisturbed(contact.index_a) && is_undisturbed(contact.index_b);
}

}  // namespace

void update_soft_bodies(State& state) {
  constexpr int64_t kSoftBodySpeedMax = to_fixed(1);
  state.soft_bodies.for_each([&](BodyIndex index) {
    if (const Vector2 velocity = state.bodies[index].motion.velocity;
        dot(velocity, velocity) > kSoftBodySpeedMax * kSoftBodySpeedMax) {
      state.soft_bodies.erase(index);
    }
  });
}

void StiffnessSelector::sort_contacts(uint32_t contact_count) {
  // Most contacts have one iteration. Counting those in memory would serialize the loops.
  grow_to(order_storage_, 2 * contact_count);
  uint32_t* const iterated_indices = order_storage_.data() + contact_count;
  uint32_t iterated_count = 0;
  uint32_t single_offset = contact_count;
  for (uint32_t index = contact_count; index-- > 0;) {
    const uint32_t is_single = get_iteration_count(index) == 1 ? 1 : 0;
    order_storage_[single_offset - 1] = iterated_indices[iterated_count] = index;
    single_offset -= is_single;
    iterated_count += 1 - is_single;
  }
  std::reverse(iterated_indices, iterated_indices + iterated_count);
  std::array<uint32_t, kStiffnessFactorMax + 1> offsets{};
  for (const uint32_t index : std::span(iterated_indices, iterated_count)) {
    ++offsets[get_iteration_count(index)];
  }
  uint32_t offset = 0;
  for (int32_t count = kStiffnessFactorMax; count > 0; --count) {
    offset += std::exchange(offsets[count], offset);
  }
  for (const uint32_t index : std::span(iterated_indices, iterated_count)) {
    order_storage_[offsets[get_iteration_count(index)]++] = index;
  }
  order_ = std::span(order_storage_).first(contact_count);
}

void StiffnessSelector::select_factors(const State& state, const Workspace& workspace) {
  const std::span<const ContactGraph::Contact> contacts = workspace.graph.get_contacts();
  grow_to(contacts_, contacts.size());
  const bool is_damped = is_damped_floor(state);
  const bool has_soft_bodies = !state.soft_bodies.is_empty();
  const bool has_joints = !state.awake_joints.is_empty();
  for (uint32_t index = 0; index < contacts.size(); ++index) {
    const IslandTable::Island island = workspace.island_table.get_island(index);
    Stiffness& stiffness = contacts_[index] = {};
    const bool is_soft = is_damped && island.iteration_count != 0 &&
                         island.contact_count <= IslandTable::kSmallContactCountMax;
    if ((is_soft && island.iteration_count == 1) ||
        (has_joints && has_jointed_body(state, contacts[index]))) {
      continue;
    }
    if (is_soft) {
      stiffness.iteration_count = island.iteration_count;
    } else if ((island.flags & (IslandTable::kIsCoupled | IslandTable::kHasKinematicBody)) ==
                   IslandTable::kIsCoupled &&
               island.contact_count > 1) {
      const int64_t count = island.contact_count;
      const int64_t factor_max =
          is_damped ? std::min<int64_t>(2 * count, kStiffnessFactorMax) : kStiffnessFactorMax;
      const int64_t share = std::clamp(kStiffnessBudget, count, factor_max * count);
      stiffness.iteration_count = narrow((share + count - 1) / count);
      if (!has_soft_bodies || !has_soft_overlap(state, contacts[index])) {
        stiffness.compliance = narrow(kUnitOne * count / share);
      }
    }
  }
  sort_contacts(static_cast<uint32_t>(contacts.size()));
}

void StiffnessSelector::limit_warm_start(State& state, const Workspace& workspace) const {
  // The weight of 384 times the pair's reduced mass at 10 m/s^2.
  constexpr int64_t kWarmStartImpulseMax = to_q<kImpulseFractionBits>(16);
  const std::span<const ContactGraph::Contact> contacts = workspace.graph.get_contacts();
  for (uint32_t index = 0; index < contacts.size(); ++index) {
    if ((workspace.island_table.get_island(index).flags & IslandTable::kHasKinematicBody) == 0) {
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

}  // namespace tickarena::physics
