#include "simulation/physics/island_profile.hpp"

#include <algorithm>
#include <cstdlib>

#include "simulation/physics/accuracy.hpp"
#include "simulation/physics/joints.hpp"

namespace tickarena::physics {
namespace {

/// A contact with a smaller separation is closed.
constexpr Fixed kClosedSeparationMax = to_fixed(0.0001);
/// On a damped floor, two bodies move together below the first speed of approach, and have an
/// impact above the second.
constexpr Fixed kRestingPairSpeedMax = to_fixed(0.01);
constexpr Fixed kDampedImpactSpeedMin = to_fixed(0.1);
constexpr Fixed kTouchingSeparationMax = to_fixed(0.002);
/// Two masses with a greater ratio are uneven.
constexpr int32_t kEvenMassRatioMax = 8;

bool is_uneven(const State& state, const PairMaterial& material) {
  return material.immovable_mask == 0 &&
         std::min(material.share_a, kUnitOne - material.share_a) <
             (is_damped_floor(state) ? kDampedShareMin : kUnitOne / (kEvenMassRatioMax + 1));
}

/// Returns false for a ball on a static edge, and for polygons that do not turn. On a damped floor,
/// returns true only for a turning kinematic body, whose load does not come to rest.
bool has_variable_geometry(const State& state, ContactGraph::Contact contact,
                           const PairMaterial& material) {
  const auto is_turning = [&](BodyIndex index) {
    return std::abs(state.bodies[index].motion.spin) > kTurningSpinMin;
  };
  if (is_damped_floor(state)) {
    return material.immovable_mask != 0 &&
           is_turning(material.share_a == 0 ? contact.index_a : contact.index_b);
  }
  const auto kind = static_cast<PairKind>(contact.pair_kind);
  return get_point_count(kind) == 1
             ? kind == PairKind::kCircles || material.share_a != 0 || is_turning(contact.index_a)
             : is_turning(contact.index_a) || is_turning(contact.index_b);
}

/// Returns true if two edges touch, and are horizontal or vertical within 1/16 rad.
bool is_aligned_with_gravity(const State& state, ContactGraph::Contact contact,
                             const Manifold& manifold) {
  if (get_point_count(static_cast<PairKind>(contact.pair_kind)) == 1) {
    return false;
  }
  const Vector2 gravity = rotate_inverse(state.settings.gravity, manifold.frame.normal);
  const auto [low, high] = std::minmax({std::abs(gravity.x), std::abs(gravity.y)});
  return low < high / 16;
}

/// Returns true for a closed contact, unless it rests a body on one that is not dynamic.
bool is_coupling(const State& state, ContactGraph::Contact contact, const PairMaterial& material,
                 const Manifold& manifold) {
  if (get_least_separation(contact, manifold) >= kClosedSeparationMax) {
    return false;
  }
  const Vector2 gravity = rotate_inverse(state.settings.gravity, manifold.frame.normal);
  return material.immovable_mask == 0 || std::abs(gravity.x) <= std::abs(gravity.y);
}

/// Returns true if an impact at `speed` can displace a body of `contact` by more than its inner
/// radius within a step. Without new contacts in that step, it could pass through another body.
bool is_fast_impact(const State& state, ContactGraph::Contact contact, Fixed speed) {
  return std::ranges::any_of(std::array{contact.index_a, contact.index_b}, [&](BodyIndex index) {
    const Traits& traits = state.bounds[index].traits;
    return traits.dynamic_mask != 0 && speed / kStepsPerSecond > traits.inner_radius;
  });
}

uint32_t count_rows(const JointDefinition& joint) {
  if (has_rest_length(joint.type)) {
    return 1;
  }
  if (joint.type == JointType::kWeld) {
    return 3;
  }
  return joint.has_limits || joint.motor_force_max != 0 ? kJointRowCountMax : 2;
}

void measure_damped_contact(const State& state, ContactGraph::Contact contact,
                            const Manifold& manifold, IslandProfile& profile) {
  const Fixed speed = compute_approach_speed(state, contact, manifold);
  const Fixed separation = get_least_separation(contact, manifold);
  const bool is_impact = speed > kDampedImpactSpeedMin && speed / kStepsPerSecond >= separation;
  profile.has_impact |= is_impact;
  const PairMaterial& material = get_material(state, contact);
  // A body that rebounds gets new contacts in any island.
  profile.has_fast_impact |=
      is_impact && material.restitution == 0 && is_fast_impact(state, contact, speed);
  // The warm start repeats the last step's impact, which adds energy without EnergyLimiter.
  const auto [first_impulse, second_impulse] =
      state.pair_lists[contact.pair_kind].pairs[contact.pair_index].normal_impulses;
  profile.has_fast_impact |= is_fast_impact(
      state, contact,
      (first_impulse + second_impulse) * (1 << (kFixedFractionBits - kImpulseFractionBits)));
  if (material.immovable_mask != 0) {
    return;
  }
  const auto is_resting = [&](BodyIndex index) {
    const Vector2 velocity = state.bodies[index].motion.velocity;
    return std::abs(velocity.x) + std::abs(velocity.y) < kRestingPairSpeedMax;
  };
  profile.has_resting_pair |= is_resting(contact.index_a) && is_resting(contact.index_b);
  profile.has_struck_body |=
      is_impact && is_resting(contact.index_a) != is_resting(contact.index_b);
  profile.touching_pair_count +=
      std::abs(speed) < kRestingPairSpeedMax && separation < kTouchingSeparationMax ? 1 : 0;
}

}  // namespace

uint16_t count_aligned_contacts(const State& state, const ContactGraph& graph,
                                const IslandTable& table, const Island& island) {
  uint16_t count = 0;
  for (const uint32_t index : table.get_contacts(island)) {
    count +=
        is_aligned_with_gravity(state, graph.get_contacts()[index], graph.get_manifolds()[index])
            ? 1
            : 0;
  }
  return count;
}

IslandProfile measure_island(const State& state, const ContactGraph& graph,
                             const IslandTable& table, const Island& island) {
  IslandProfile profile;
  int64_t mass_min = INT64_MAX;
  int64_t mass_max = 0;
  for (const BodyIndex index : table.get_bodies(island)) {
    profile.soft_body_count += state.soft_bodies.contains(index) ? 1 : 0;
    mass_min = std::min(mass_min, state.properties[index].mass);
    mass_max = std::max(mass_max, state.properties[index].mass);
  }
  profile.has_uneven_bodies = mass_max / kEvenMassRatioMax > mass_min;
  for (const uint32_t index : table.get_joints(island)) {
    profile.row_count += count_rows(state.joints[index].definition);
  }
  for (const uint32_t index : table.get_contacts(island)) {
    const ContactGraph::Contact contact = graph.get_contacts()[index];
    const PairMaterial& material = get_material(state, contact);
    const Manifold& manifold = graph.get_manifolds()[index];
    profile.row_count += get_point_count(static_cast<PairKind>(contact.pair_kind)) + 1;
    profile.has_uneven_contact |= is_uneven(state, material);
    profile.coupling_contact_count += is_coupling(state, contact, material, manifold) ? 1 : 0;
    profile.has_oblique_contact |= !is_aligned_with_gravity(state, contact, manifold);
    profile.has_variable_geometry |= has_variable_geometry(state, contact, material);
    if (is_damped_floor(state)) {
      measure_damped_contact(state, contact, manifold, profile);
    }
  }
  return profile;
}

}  // namespace tickarena::physics
