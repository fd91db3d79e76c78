#include "simulation/physics/energy_reserve.hpp"

#include <algorithm>
#include <cstdlib>

#include "simulation/physics/joints.hpp"
#include "simulation/physics/workspace.hpp"

namespace tickarena::physics {
namespace {

/// In m or rad.
constexpr Fixed kSettledJointErrorMax = to_fixed(0.002);
constexpr Fixed kSettledOverlapMax = to_fixed(0.01);
/// Steps between two attempts to resume suspended corrections. An attempt that is reverted resets
/// the rest counts, so an island must be able to come to rest and sleep between two.
constexpr uint64_t kResumptionPeriod = 64;

bool is_joint_closed(const State& state, const Joint& joint) {
  const JointDefinition& definition = joint.definition;
  const Body& a = state.bodies[joint.body_indices[0]];
  const Body& b = state.bodies[joint.body_indices[1]];
  const Vector2 offset = b.transform.position + rotate(definition.anchor_b, b.transform.rotation) -
                         a.transform.position - rotate(definition.anchor_a, a.transform.rotation);
  const Fixed angle =
      multiply(static_cast<int32_t>(b.motion.angle - a.motion.angle - joint.reference_angle),
               to_fixed(kRadiansPerTurn), 32);
  const auto is_small = [](Fixed error) { return std::abs(error) <= kSettledJointErrorMax; };
  const auto is_within_limits = [&](Fixed position) {
    return !definition.has_limits ||
           is_small(position -
                    std::clamp(position, definition.lower_limit, definition.upper_limit));
  };
  switch (definition.type) {
    case JointType::kDistance:
      return is_small(compute_length(offset) - compute_held_length(state, joint));
    case JointType::kRevolute:
      return is_small(compute_length(offset)) && is_within_limits(angle);
    case JointType::kWeld:
      return is_small(compute_length(offset)) && is_small(angle);
    case JointType::kPrismatic: {
      const Vector2 local =
          rotate_inverse(offset, rotate(joint.constants.axis, a.transform.rotation));
      return is_small(local.y) && is_small(angle) && is_within_limits(local.x);
    }
    case JointType::kSpring:
      break;
  }
  return true;
}

bool is_body_settled(const State& state, const ContactGraph& graph, BodyIndex index) {
  bool is_settled = true;
  for_each_joint(state, index, [&](uint32_t joint_index) {
    is_settled = is_settled && is_joint_closed(state, state.joints[joint_index]);
  });
  graph.for_each_contact(index, [&](uint32_t contact_index) {
    is_settled = is_settled &&
                 get_least_separation(graph.get_contacts()[contact_index],
                                      graph.get_manifolds()[contact_index]) >= -kSettledOverlapMax;
  });
  return is_settled;
}

}  // namespace

void set_energy_reserves(State& state, const Workspace& workspace, const Island& island,
                         int64_t reserve) {
  for (const BodyIndex index : workspace.island_table.get_bodies(island)) {
    state.properties[index].energy_reserve = reserve;
  }
}

void activate_energy_reserves(State& state, const Workspace& workspace) {
  const auto activate_reserve = [&](BodyIndex index) {
    if (int64_t& reserve = state.properties[index].energy_reserve;
        reserve == kUnsettledEnergyReserve && is_body_settled(state, workspace.graph, index)) {
      reserve = 0;
    }
  };
  const IslandTable& table = workspace.island_table;
  if (state.settings.gravity != Vector2{}) {
    // This includes the bodies in free fall, whose first contact may have a deep overlap.
    std::ranges::for_each(std::span(state.moved_bodies).first(state.moved_body_count),
                          activate_reserve);
  } else if (!workspace.joint_indices.empty()) {
    for (const uint16_t root : table.get_roots()) {
      if (const Island& island = table.get_island(root); can_store_energy(state, island)) {
        for (const BodyIndex index : table.get_bodies(island)) {
          activate_reserve(index);
        }
      }
    }
  }
}

std::optional<Int128> sum_energy_reserves(const State& state, const Workspace& workspace,
                                          const Island& island) {
  Int128 sum = 0;
  for (const BodyIndex index : workspace.island_table.get_bodies(island)) {
    const BodyProperties& properties = state.properties[index];
    if (properties.energy_reserve > kEnergySurplusMax) {
      return std::nullopt;
    }
    sum += Int128{properties.mass} * properties.energy_reserve;
  }
  return sum;
}

void charge_energy_reserves(State& state, const Workspace& workspace, const Island& island,
                            Int128 gain) {
  const std::optional<Int128> reserve = sum_energy_reserves(state, workspace, island);
  if (!reserve) {
    return;
  }
  const Int128 full_gain = std::max(gain, std::min<Int128>(*reserve, 0));
  Int128 mass = 0;
  for (const BodyIndex index : workspace.island_table.get_bodies(island)) {
    mass += state.properties[index].mass;
  }
  const Int128 sum = *reserve - full_gain - (gain - full_gain) / kEnergyReserveDivisor;
  set_energy_reserves(
      state, workspace, island,
      static_cast<int64_t>(std::clamp<Int128>(sum / mass, -kEnergySurplusMax, kEnergySurplusMax)));
}

void suspend_corrections(State& state, IndexRange bodies) {
  for (const BodyIndex index : bodies) {
    state.uncorrected_bodies.insert(index);
  }
}

bool has_uncorrected_body(const State& state, IndexRange bodies) {
  for (const BodyIndex index : bodies) {
    if (state.uncorrected_bodies.contains(index)) {
      return true;
    }
  }
  return false;
}

void resume_corrections(State& state) {
  state.uncorrected_bodies.for_each([&](BodyIndex index) {
    const int64_t reserve = state.properties[index].energy_reserve;
    if (state.awake_bodies.contains(index) &&
        (reserve > kEnergySurplusMax ||
         (state.step_count % kResumptionPeriod == 0 && reserve >= 0))) {
      state.uncorrected_bodies.erase(index);
    }
  });
}

Int128 compute_potential_energy(const State& state, IndexRange bodies) {
  const int64_t gravity = compute_length(state.settings.gravity);
  Int128 energy = 0;
  Int128 mass = 0;
  int64_t potential_min = 0;
  for (const BodyIndex index : bodies) {
    const int64_t potential = -dot(state.settings.gravity, state.bodies[index].transform.position);
    potential_min =
        std::min(potential_min, potential - gravity * state.bounds[index].traits.inner_radius);
    energy += Int128{state.properties[index].mass} * potential;
    mass += state.properties[index].mass;
  }
  return 2 * (energy - mass * potential_min);
}

}  // namespace tickarena::physics
