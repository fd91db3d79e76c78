#include "simulation/physics/stiffness_selector.hpp"

#include <algorithm>
#include <array>
#include <utility>

#include "simulation/physics/accuracy.hpp"
#include "simulation/physics/energy_reserve.hpp"
#include "simulation/physics/workspace.hpp"

namespace tickarena::physics {
namespace {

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

std::span<const uint16_t> StiffnessSelector::sort_contacts(uint32_t first_contact_index,
                                                           uint32_t contact_count) {
  // Most contacts have one iteration. Counting those in memory would serialize the loops.
  grow_to(order_storage_, size_t{2} * contact_count);
  uint16_t* const iterated_indices = order_storage_.data() + contact_count;
  uint32_t iterated_count = 0;
  uint32_t single_offset = contact_count;
  for (uint32_t index = first_contact_index + contact_count; index-- > first_contact_index;) {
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
  return std::span(order_storage_).first(contact_count);
}

inline StiffnessSelector::Stiffness StiffnessSelector::select_island_stiffness(
    const State& state, const Island& island) {
  if (island.method.soft_iteration_count != 0) {
    return {.iteration_count = island.method.soft_iteration_count};
  }
  const int64_t count = island.contacts.count;
  // A kinematic body has unlimited force, so stiff contacts would eject the bodies that it jams.
  if (!island.is_coupled || island.touches_kinematic_body || count == 1) {
    return {};
  }
  // Without weights, a few bodies need only a few iterations.
  const int64_t factor_max = is_damped_floor(state)
                                 ? std::min<int64_t>(2 * count, kStiffnessFactorMax)
                                 : kStiffnessFactorMax;
  const int64_t budget =
      is_damped_floor(state) && state.version >= 5 ? kDampedStiffnessBudget : kStiffnessBudget;
  // The columns of a wall would buckle on soft contacts, whereas a heap only sinks a little.
  const int64_t wall_budget =
      std::min(int64_t{kStiffnessFactorMax} * island.aligned_contact_count, kWallStiffnessBudget);
  const int64_t factor_sum = std::clamp(std::max(budget, wall_budget), count, factor_max * count);
  return {.compliance = narrow(kUnitOne * count / factor_sum),
          .iteration_count = narrow((factor_sum + count - 1) / count)};
}

inline StiffnessSelector::Stiffness StiffnessSelector::select_contact_stiffness(
    const State& state, ContactGraph::Contact contact, const Island& island, Stiffness stiffness) {
  // Joints have one iteration per pass, so a contact with more would pull them apart.
  if (island.joints.count != 0 && has_jointed_body(state, contact)) {
    stiffness = {};
  }
  if (!state.soft_bodies.is_empty() && has_soft_overlap(state, contact)) {
    stiffness.compliance = kUnitOne;
  }
  if (!state.uncorrected_bodies.is_empty() &&
      are_corrections_suspended(state, contact.index_a, contact.index_b)) {
    stiffness.compliance = 0;
  }
  return stiffness;
}

std::span<const uint16_t> StiffnessSelector::select_factors(const State& state,
                                                            const Workspace& workspace,
                                                            uint32_t first_contact_index) {
  const auto contact_count = static_cast<uint32_t>(workspace.graph.get_contacts().size());
  grow_to(contacts_, contact_count + 1);
  const IslandTable& table = workspace.island_table;
  if (first_contact_index == 0) {
    const std::span<const ContactGraph::Contact> contacts = workspace.graph.get_contacts();
    std::fill_n(contacts_.begin(), contact_count, Stiffness{});
    for (const uint16_t root : table.get_roots()) {
      const Island& island = table.get_island(root);
      if (const Stiffness stiffness = select_island_stiffness(state, island);
          stiffness.iteration_count > 1 || !state.uncorrected_bodies.is_empty()) {
        for (const uint32_t index : table.get_contacts(island)) {
          contacts_[index] = select_contact_stiffness(state, contacts[index], island, stiffness);
        }
      }
    }
  } else {
    for (uint32_t index = first_contact_index; index < contact_count; ++index) {
      update_factor(state, workspace, index);
    }
  }
  return sort_contacts(first_contact_index, contact_count - first_contact_index);
}

void StiffnessSelector::update_factor(const State& state, const Workspace& workspace,
                                      uint32_t contact_index) {
  const Island& island = workspace.island_table.get_contact_island(contact_index);
  contacts_[contact_index] =
      select_contact_stiffness(state, workspace.graph.get_contacts()[contact_index], island,
                               select_island_stiffness(state, island));
}

void limit_jam_impulses(State& state, const Workspace& workspace) {
  // The weight of 384 times the pair's reduced mass at 10 m/s^2.
  constexpr int64_t kWarmStartImpulseMax = to_q<kImpulseFractionBits>(16);
  const std::span<const ContactGraph::Contact> contacts = workspace.graph.get_contacts();
  const IslandTable& table = workspace.island_table;
  for (const uint16_t root : table.get_roots()) {
    if (!table.get_island(root).touches_kinematic_body) {
      continue;
    }
    for (const uint32_t index : table.get_contacts(table.get_island(root))) {
      Pair& pair = state.pair_lists[contacts[index].pair_kind].pairs[contacts[index].pair_index];
      auto& [first_impulse, second_impulse] = pair.normal_impulses;
      if (const int32_t load = first_impulse + second_impulse; load > kWarmStartImpulseMax) {
        for (int32_t* const impulse : {&first_impulse, &second_impulse, &pair.tangent_impulse}) {
          *impulse = narrow(*impulse * kWarmStartImpulseMax / load);
        }
      }
    }
  }
}

}  // namespace tickarena::physics
