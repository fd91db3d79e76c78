#include "simulation/physics/method_selector.hpp"

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "simulation/physics/accuracy.hpp"
#include "simulation/physics/energy_limiter.hpp"
#include "simulation/physics/energy_reserve.hpp"
#include "simulation/physics/island_profile.hpp"
#include "simulation/physics/narrow_phase.hpp"
#include "simulation/physics/workspace.hpp"

namespace tickarena::physics {
namespace {

/// An island with more contacts is a pile, in which accuracy would cost most and show least. Each
/// joint raises the first limit by one; the second is for an island of even masses without joints.
constexpr uint32_t kContactCountMax = 8;
constexpr uint32_t kEvenContactCountMax = 5;
/// The same under gravity, where the kernels would let a load sink into the bodies below: for
/// uneven masses, and for a column, whose matrix is banded.
constexpr uint32_t kStackContactCountMax = 32;
constexpr uint32_t kColumnContactCountMax = 80;
/// A column has at most this many more contacts than bodies.
constexpr uint32_t kColumnExtraContactCountMax = 4;
/// An island with more contacts gets stiff contacts instead of exact impacts.
constexpr uint32_t kExactImpactContactCountMax = 64;
constexpr uint32_t kProjectedContactCountMax = 128;
/// A contact has an impact above this speed of approach, or this impulse in the last step.
constexpr Fixed kImpactSpeedMin = to_fixed(0.5);
/// For an island with an impact that touches a kinematic body.
constexpr uint8_t kImpactIterationCount = 4;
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

bool has_motor_or_limits(const JointDefinition& joint) {
  return (joint.type == JointType::kRevolute || joint.type == JointType::kPrismatic) &&
         (joint.has_limits || joint.motor_force_max != 0);
}

/// Returns true if each body is static or has no other joint. The kernels solve such a joint
/// exactly.
bool is_single_joint(const State& state, const Joint& joint) {
  return std::ranges::all_of(joint.body_indices, [&](BodyIndex index) {
    const BodyProperties& properties = state.properties[index];
    return properties.type == BodyType::kStatic ||
           (properties.type == BodyType::kDynamic && properties.joint_count == 1);
  });
}

bool admits_exact_damped_impacts(const Island& island) {
  return island.joints.count == 0 && !island.touches_kinematic_body &&
         island.contacts.count <= kExactImpactContactCountMax;
}

void mark_struck_islands(const State& state, Workspace& workspace) {
  IslandTable& table = workspace.island_table;
  const std::span<const ContactGraph::Contact> contacts = workspace.graph.get_contacts();
  const std::span<const Manifold> manifolds = workspace.graph.get_manifolds();
  BodySet& roots = workspace.scratch_bodies;
  for (const std::vector<uint32_t>& contact_indices : workspace.closing_contacts) {
    for (const uint32_t index : contact_indices) {
      const Fixed speed = compute_approach_speed(state, contacts[index], manifolds[index]);
      if (speed > kImpactSpeedMin &&
          speed / kStepsPerSecond >= get_least_separation(contacts[index], manifolds[index]) &&
          admits_exact_damped_impacts(table.get_contact_island(index))) {
        roots.insert(table.get_contact_root(index));
      }
    }
  }
  roots.for_each([&](uint32_t root) {
    Island& island = table.get_island(root);
    int32_t resting_count = 0;
    for (const uint32_t index : table.get_contacts(island)) {
      resting_count += is_resting_without_load(state, contacts[index], manifolds[index]) ? 1 : 0;
    }
    island.is_struck = resting_count >= kRestingContactCountMin;
  });
  roots.clear();
}

/// Returns the method of an island on a damped floor that has no difficult joint and touches no
/// turning kinematic body.
IslandMethod select_kernel_method(const State& state, const Workspace& workspace,
                                  const Island& island) {
  if (island.contacts.count > kProjectedContactCountMax) {
    return {};
  }
  IslandMethod method{.soft_iteration_count = 1};
  // The kernels solve a single contact exactly.
  if (island.contacts.count <= (island.joints.count == 0 ? 1 : 0)) {
    return method;
  }
  method.is_projectable = true;
  for (const uint32_t index : workspace.island_table.get_joints(island)) {
    method.is_projectable &= !has_motor_or_limits(state.joints[index].definition);
  }
  method.has_exact_impacts = island.is_struck && admits_exact_damped_impacts(island);
  if (island.touches_kinematic_body) {
    uint16_t immovable_index = kNoIndex;
    for (const uint32_t index : workspace.island_table.get_contacts(island)) {
      const ContactGraph::Contact contact = workspace.graph.get_contacts()[index];
      if (has_impact(state, contact, workspace.graph.get_manifolds()[index])) {
        method.soft_iteration_count = kImpactIterationCount;
      }
      if (const PairMaterial& material = get_material(state, contact);
          material.immovable_mask != 0) {
        const uint16_t previous_index = std::exchange(
            immovable_index, material.share_a == 0 ? contact.index_a : contact.index_b);
        // Between a kinematic and another immovable body, the constraints may have no solution.
        method.is_projectable &= previous_index == kNoIndex || previous_index == immovable_index;
      }
    }
  }
  if (island.contacts.count > kExactImpactContactCountMax) {
    method.soft_iteration_count = 0;
  }
  return method;
}

/// Redundant contacts can take tens of times the budget of DirectSolver.
bool has_redundant_contacts(const Island& island, const IslandProfile& profile) {
  return profile.coupling_contact_count >= island.bodies.count;
}

/// Sets IslandMethod::is_mechanism and IslandMethod::keeps_soft_overlap for an island without
/// joints.
void select_stack_method(const State& state, const Island& island, const IslandProfile& profile,
                         IslandMethod& method) {
  const uint32_t contact_count = island.contacts.count;
  // MechanismSolver would remove the overlaps of a soft stack, and so lift it.
  if (contact_count == 0 || profile.soft_body_count > kEvenContactCountMax) {
    return;
  }
  if (contact_count <= kEvenContactCountMax) {
    method.is_mechanism = true;
    return;
  }
  const bool has_gravity = state.settings.gravity != Vector2{};
  const bool is_redundant = has_redundant_contacts(island, profile);
  const bool is_uneven = profile.has_uneven_contact || (has_gravity && profile.has_uneven_bodies);
  const bool is_column =
      contact_count <= island.bodies.count + kColumnExtraContactCountMax && !is_redundant;
  const bool is_stack =
      has_gravity && (is_column || is_uneven) &&
      contact_count <= (is_column ? kColumnContactCountMax : kStackContactCountMax);
  // Adjacent columns would buckle on the kernels' soft contacts. They soon sleep.
  const bool has_level_columns = !profile.has_oblique_contact && !is_redundant;
  method.is_mechanism =
      (is_uneven && contact_count <= kContactCountMax) || is_stack || has_level_columns;
  method.keeps_soft_overlap = !is_uneven || is_redundant;
}

IslandMethod select_precise_method(const State& state, const Workspace& workspace,
                                   const Island& island) {
  const IslandProfile profile =
      measure_island(state, workspace.graph, workspace.island_table, island);
  const bool is_damped = is_damped_floor(state) && !profile.has_fast_impact;
  IslandMethod method{
      .has_exact_impacts = island.contacts.count <= kExactImpactContactCountMax &&
                           (!is_damped || (island.joints.count == 0 && profile.has_group_impact())),
      .is_refined = true,
      .has_energy_limit =
          island.contacts.count != 0 && is_island_passive(state, workspace, island)};
  if (profile.row_count > DirectSolver::kRowCountMax) {
    return method;
  }
  if (island.joints.count == 0) {
    select_stack_method(state, island, profile, method);
  } else {
    // An island at the bound on regained energy cannot afford the errors of the kernels.
    method.is_mechanism = island.contacts.count <= kContactCountMax + island.joints.count ||
                          (!state.uncorrected_bodies.is_empty() &&
                           has_uncorrected_body(state, workspace.island_table.get_bodies(island)));
  }
  return method;
}

/// The same as select_kernel_method(), unless a load compresses a contact. The kernels' springs are
/// tuned to a pair's reduced mass, so a light body would yield to a rover that pins it.
IslandMethod select_damped_method(const State& state, const Workspace& workspace,
                                  const Island& island) {
  constexpr Fixed kOverlapMax = to_fixed(0.015);
  // Causes about that overlap in the kernels, and persists when another method has removed it.
  constexpr int32_t kImpulseMax = to_q<kImpulseFractionBits>(3);
  constexpr int32_t kEvenShareMin = kUnitOne / 8;
  constexpr uint32_t kMechanismContactCountMax = 16;
  IslandMethod method = select_kernel_method(state, workspace, island);
  if (state.version < 5 || !island.is_coupled || island.touches_kinematic_body ||
      island.contacts.count < 2 || method.soft_iteration_count == 0) {
    return method;
  }
  for (const uint32_t index : workspace.island_table.get_contacts(island)) {
    const ContactGraph::Contact contact = workspace.graph.get_contacts()[index];
    const auto [first_impulse, second_impulse] =
        state.pair_lists[contact.pair_kind].pairs[contact.pair_index].normal_impulses;
    if (first_impulse + second_impulse <= kImpulseMax &&
        get_least_separation(contact, workspace.graph.get_manifolds()[index]) >= -kOverlapMax) {
      continue;
    }
    const PairMaterial& material = get_material(state, contact);
    if (island.contacts.count <= kMechanismContactCountMax && material.immovable_mask == 0 &&
        std::min(material.share_a, kUnitOne - material.share_a) < kEvenShareMin) {
      method = select_precise_method(state, workspace, island);
      // Joints may have more rows than DirectSolver admits.
      method.is_mechanism |= island.joints.count == 0;
      return method;
    }
    method.soft_iteration_count = 0;
  }
  return method;
}

/// Returns true if a body rests on a turning surface. ImpactSolver has one normal for the whole
/// step, so it would mistake their common rotation for an approach.
bool is_resting_on_turning_surface(const State& state, Workspace& workspace,
                                   uint32_t contact_index) {
  constexpr Fixed kApproachSpeedMax = to_fixed(0.01);
  const ContactGraph::Contact contact = workspace.graph.get_contacts()[contact_index];
  const auto& a = state.bodies[contact.index_a].motion;
  const auto& b = state.bodies[contact.index_b].motion;
  if (!is_contact_refined(workspace, contact_index) ||
      !has_turning_surface(contact, a.spin, b.spin)) {
    return false;
  }
  const Manifold& manifold = workspace.graph.get_start_manifold(contact_index);
  const auto is_resting = [&](const Manifold::Point& point) {
    return point.separation < kRestingGapMax &&
           make_normal_row(make_tangent_row(contact, 0, manifold.frame), point)
                   .project_twists({a.velocity, a.spin}, {b.velocity, b.spin}) > -kApproachSpeedMax;
  };
  return is_resting(manifold.first_point) &&
         (get_point_count(static_cast<PairKind>(contact.pair_kind)) == 1 ||
          is_resting(manifold.second_point));
}

/// Sets Manifold::Point::is_exact_impact for a contact of a mechanism.
void select_impact_method(const State& state, Workspace& workspace, uint32_t contact_index) {
  // In rad/s. Slower bodies keep their restitution, with which a row of them passes on an impact.
  constexpr int64_t kElasticTurnRateMax = kFixedOne;
  const ContactGraph::Contact contact = workspace.graph.get_contacts()[contact_index];
  Manifold::Point& point = workspace.graph.get_manifolds()[contact_index].first_point;
  if (!is_resting_on_turning_surface(state, workspace, contact_index)) {
    point.is_exact_impact = std::max<int16_t>(point.is_exact_impact, 0);
    mark_open_contact(workspace.graph, contact_index);
    return;
  }
  const auto compute_turn_rate = [&](BodyIndex index) {
    const Body& body = state.bodies[index];
    return shift_rounded(int64_t{body.motion.spin} * body.extent.inverse_gyration_radius,
                         kInverseRadiusFractionBits);
  };
  const int64_t rate = compute_turn_rate(contact.index_a);
  const bool has_common_rotation =
      get_point_count(static_cast<PairKind>(contact.pair_kind)) == 2 &&
      std::abs(rate) > kElasticTurnRateMax &&
      std::abs(rate - compute_turn_rate(contact.index_b)) < kElasticTurnRateMax / 8;
  point.is_exact_impact = has_common_rotation ? -1 : 0;
}

}  // namespace

bool is_kernel_sufficient(const State& state, const Joint& joint) {
  // In rad/s. The kernels lose rate^2 / 480 of the speed per second.
  constexpr int64_t kTurnRateMax = 2;
  // Stretches the joint by 2 mm.
  constexpr Fixed kImpulseMax = to_fixed(1);
  const JointDefinition& definition = joint.definition;
  if (!is_damped_floor(state) || std::ranges::any_of(joint.impulses, [](int32_t impulse) {
        return std::abs(impulse) > kImpulseMax;
      })) {
    return false;
  }
  const auto [index_a, index_b] = joint.body_indices;
  const int32_t share_a = joint.constants.share_a;
  const bool has_even_masses = std::min(share_a, kUnitOne - share_a) >= kDampedShareMin;
  const bool is_single = is_single_joint(state, joint);
  if (!has_even_masses && !(is_single && (share_a == 0 || share_a == kUnitOne))) {
    return false;
  }
  const auto is_turning_slowly = [&](BodyIndex index) {
    const int64_t spin = state.bodies[index].motion.spin;
    const int64_t spin_max = kTurnRateMax * state.bounds[index].traits.gyration_radius;
    return spin * spin <= spin_max * spin_max / kFixedOne * state.settings.linear_damping;
  };
  const bool are_anchors_central =
      definition.anchor_a == Vector2{} && definition.anchor_b == Vector2{};
  // A central anchor does not move as its body turns.
  const bool are_levers_slow = (definition.anchor_a == Vector2{} || is_turning_slowly(index_a)) &&
                               (definition.anchor_b == Vector2{} || is_turning_slowly(index_b));
  const bool are_both_slow = is_turning_slowly(index_a) && is_turning_slowly(index_b);
  if (!has_rest_length(definition.type)) {
    const bool is_hinge = definition.type == JointType::kRevolute;
    return is_single ? (is_hinge ? are_levers_slow : are_both_slow)
                     : is_hinge && !has_motor_or_limits(definition) && are_both_slow;
  }
  if (is_single ? !are_levers_slow
                : definition.type == JointType::kSpring || !are_anchors_central) {
    return false;
  }
  const Vector2 velocity =
      state.bodies[index_b].motion.velocity - state.bodies[index_a].motion.velocity;
  const int64_t speed_max = kTurnRateMax * definition.length;
  return definition.type == JointType::kSpring ||
         dot(velocity, velocity) <=
             speed_max * speed_max / kFixedOne * state.settings.linear_damping;
}

bool has_turning_surface(ContactGraph::Contact contact, Fixed spin_a, Fixed spin_b) {
  const auto kind = static_cast<PairKind>(contact.pair_kind);
  return kind != PairKind::kCircles && std::abs(spin_a) > kTurningSpinMin &&
         (get_point_count(kind) == 1 || std::abs(spin_b) > kTurningSpinMin);
}

bool is_contact_refined(const Workspace& workspace, uint32_t contact_index) {
  return contact_index < workspace.initial_contact_count &&
         workspace.island_table.get_contact_island(contact_index).method.is_refined;
}

void select_method(const State& state, Workspace& workspace, Island& island) {
  if (island.contacts.count > kRefinedContactCountMax) {
    island.method = {};
    return;
  }
  bool is_precise = !is_damped_floor(state) || island.touches_turning_kinematic_body;
  for (const uint32_t index : workspace.island_table.get_joints(island)) {
    is_precise = is_precise || !is_kernel_sufficient(state, state.joints[index]);
  }
  island.method = is_precise ? select_precise_method(state, workspace, island)
                             : select_damped_method(state, workspace, island);
  workspace.has_refined_islands |= island.method.is_refined;
}

void select_methods(const State& state, Workspace& workspace) {
  if (is_damped_floor(state)) {
    mark_struck_islands(state, workspace);
  }
  workspace.has_refined_islands = false;
  for (const uint16_t root : workspace.island_table.get_roots()) {
    Island& island = workspace.island_table.get_island(root);
    select_method(state, workspace, island);
    if (island.contacts.count > kStiffnessBudget / kStiffnessFactorMax && state.version >= 5 &&
        state.settings.gravity != Vector2{} && !island.touches_kinematic_body) {
      island.aligned_contact_count =
          count_aligned_contacts(state, workspace.graph, workspace.island_table, island);
    }
  }
  workspace.has_impacts = workspace.has_refined_islands;
}

void mark_mechanism_impacts(const State& state, Workspace& workspace, const Island& island) {
  if (island.method.is_mechanism) {
    for (const uint32_t index : workspace.island_table.get_contacts(island)) {
      select_impact_method(state, workspace, index);
    }
  }
}

void mark_exact_impacts(const State& state, Workspace& workspace) {
  const IslandTable& table = workspace.island_table;
  for (const uint16_t root : table.get_roots()) {
    const Island& island = table.get_island(root);
    if (island.method.has_exact_impacts) {
      for (const uint32_t index : table.get_contacts(island)) {
        mark_open_contact(workspace.graph, index);
      }
    }
    mark_mechanism_impacts(state, workspace, island);
  }
}

}  // namespace tickarena::physics
