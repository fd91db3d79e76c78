#include "simulation/physics/mechanism_selector.hpp"

#include <cstdlib>

#include "simulation/physics/accuracy.hpp"
#include "simulation/physics/joints.hpp"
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
/// A contact with a smaller separation is closed.
constexpr Fixed kClosedSeparationMax = to_fixed(0.0001);
/// On a damped floor, two bodies move together below the first speed of approach, and have an
/// impact above the second.
constexpr Fixed kRestingPairSpeedMax = to_fixed(0.01);
constexpr Fixed kDampedImpactSpeedMin = to_fixed(0.1);
constexpr Fixed kTouchingSeparationMax = to_fixed(0.002);
/// The parts of kMechanismRowBudget that islands without joints may use. The second is for those
/// that the kernels solve almost as well.
constexpr uint32_t kUnjointedRowBudget = 512;
constexpr uint32_t kSimpleIslandRowBudget = 192;
/// The contacts of an island; see is_in_small_island() and is_in_refined_island().
constexpr uint32_t kSmallIslandContactCountMax = 64;
constexpr uint32_t kRefinedIslandContactCountMax = 512;
/// Two masses with a greater ratio are uneven.
constexpr int32_t kEvenMassRatioMax = 8;
/// On a damped floor, two masses are uneven if one has a smaller share.
constexpr int32_t kDampedShareMin = kUnitOne / 32;

const PairMaterial& get_material(const State& state, ContactGraph::Contact contact) {
  return state.pair_lists[contact.pair_kind].materials[contact.pair_index];
}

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

/// Returns the greater index of the dynamic bodies of a constraint.
uint16_t select_body(uint16_t index_a, uint16_t index_b, int32_t share_a) {
  return std::max(share_a == 0 ? index_b : index_a, share_a == kUnitOne ? index_a : index_b);
}

uint16_t select_body(const Joint& joint) {
  return select_body(joint.body_indices[0], joint.body_indices[1], joint.constants.share_a);
}

bool is_ground_joint(const Joint& joint) {
  return joint.definition.type != JointType::kSpring &&
         (joint.constants.share_a == 0 || joint.constants.share_a == kUnitOne);
}

/// While the body has exactly one rigid joint outside `branch_joints`, adds that joint and
/// continues with its other body.
void collect_branch(const State& state, BodyIndex index, BitSet<kJointCountMax>& branch_joints) {
  while (state.properties[index].type == BodyType::kDynamic) {
    uint32_t joint_count = 0;
    uint32_t last_joint_index = 0;
    for_each_joint(state, index, [&](uint32_t joint_index) {
      if (state.joints[joint_index].definition.type != JointType::kSpring &&
          !branch_joints.contains(joint_index)) {
        ++joint_count;
        last_joint_index = joint_index;
      }
    });
    if (joint_count != 1) {
      return;
    }
    branch_joints.insert(last_joint_index);
    const auto [index_a, index_b] = state.joints[last_joint_index].body_indices;
    index = index == index_a ? index_b : index_a;
  }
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

/// Returns one body of each rigid joint that closes a loop. All bodies that are not dynamic count
/// as one.
BodySet find_loop_bodies(const State& state, BodyPartition& partition) {
  state.awake_joints.for_each([&](uint32_t joint_index) {
    for (const BodyIndex index : state.joints[joint_index].body_indices) {
      partition.set_parent(index, state.properties[index].type == BodyType::kDynamic
                                      ? index
                                      : BodyPartition::kExtraElement);
    }
  });
  BodySet bodies;
  state.awake_joints.for_each([&](uint32_t joint_index) {
    const Joint& joint = state.joints[joint_index];
    const auto [index_a, index_b] = joint.body_indices;
    if (joint.definition.type == JointType::kSpring) {
      return;
    }
    if (partition.find_root(index_a) == partition.find_root(index_b)) {
      bodies.insert(select_body(joint));
    }
    partition.unite(index_a, index_b);
  });
  return bodies;
}

}  // namespace

int64_t scale_mechanism_budget(const State& state, int64_t budget) {
  // In contacts; a joint takes the kernels about twice as long.
  constexpr int64_t kLightLoadMax = 2048;
  constexpr int64_t kLoadRange = 12'288;
  const int64_t load = state.contact_count + int64_t{2} * state.awake_joints.count();
  return budget * std::clamp(kLoadRange + kLightLoadMax - load, kLoadRange / 4, kLoadRange) /
         kLoadRange;
}

bool is_kernel_sufficient(const State& state, const Joint& joint) {
  // In rad/s. The kernels lose rate^2 / 480 of the speed per second.
  constexpr int64_t kTurnRateMax = 2;
  // Stretches the joint by 2 mm.
  constexpr Fixed kImpulseMax = to_fixed(1);
  const JointDefinition& definition = joint.definition;
  const int32_t share_a = joint.constants.share_a;
  if (!is_damped_floor(state) || std::min(share_a, kUnitOne - share_a) < kDampedShareMin ||
      std::abs(joint.impulses[0]) > kImpulseMax) {
    return false;
  }
  if (definition.type == JointType::kRevolute) {
    const auto is_turning_slowly = [&](BodyIndex index) {
      const int64_t spin = state.bodies[index].motion.spin;
      const int64_t spin_max = kTurnRateMax * state.bounds[index].traits.gyration_radius;
      return spin * spin <= spin_max * spin_max / kFixedOne * state.settings.linear_damping;
    };
    return !definition.has_limits && definition.motor_force_max == 0 &&
           std::abs(joint.impulses[1]) <= kImpulseMax &&
           std::ranges::all_of(joint.body_indices, is_turning_slowly);
  }
  if (definition.type != JointType::kDistance || definition.anchor_a != Vector2{} ||
      definition.anchor_b != Vector2{}) {
    return false;
  }
  const Vector2 velocity = state.bodies[joint.body_indices[1]].motion.velocity -
                           state.bodies[joint.body_indices[0]].motion.velocity;
  const int64_t speed_max = kTurnRateMax * definition.length;
  return dot(velocity, velocity) <=
         speed_max * speed_max / kFixedOne * state.settings.linear_damping;
}

MechanismSelector::MechanismSelector() {
  roots_.reserve(kBodyCountMax);
  small_island_contacts_.reserve(kBodyCountMax);
  constraints_.reserve(kMechanismRowBudget);
}

void MechanismSelector::measure_damped_contact(const State& state, ContactGraph::Contact contact,
                                               const Manifold& manifold, Island& island) {
  const Fixed speed = compute_approach_speed(state, contact, manifold);
  const Fixed separation = get_least_separation(contact, manifold);
  const bool is_impact = speed > kDampedImpactSpeedMin && speed / kStepsPerSecond >= separation;
  island.has_impact |= is_impact;
  const PairMaterial& material = get_material(state, contact);
  // A body that rebounds gets new contacts in any island.
  island.has_fast_impact |=
      is_impact && material.restitution == 0 && is_fast_impact(state, contact, speed);
  // The warm start repeats the last step's impact, which adds energy without EnergyLimiter.
  const auto [first_impulse, second_impulse] =
      state.pair_lists[contact.pair_kind].pairs[contact.pair_index].normal_impulses;
  island.has_fast_impact |= is_fast_impact(
      state, contact,
      (first_impulse + second_impulse) * (1 << (kFixedFractionBits - kImpulseFractionBits)));
  if (material.immovable_mask != 0) {
    return;
  }
  const auto is_resting = [&](BodyIndex index) {
    const Vector2 velocity = state.bodies[index].motion.velocity;
    return std::abs(velocity.x) + std::abs(velocity.y) < kRestingPairSpeedMax;
  };
  island.has_resting_pair |= is_resting(contact.index_a) && is_resting(contact.index_b);
  island.has_struck_body |= is_impact && is_resting(contact.index_a) != is_resting(contact.index_b);
  island.touching_pair_count +=
      std::abs(speed) < kRestingPairSpeedMax && separation < kTouchingSeparationMax ? 1 : 0;
}

void MechanismSelector::measure_islands(const State& state, Workspace& workspace) {
  BodyPartition& partition = workspace.partition;
  const std::span<const BodyIndex> bodies = workspace.island_table.get_precise_bodies();
  const BodySet loop_bodies = find_loop_bodies(state, partition);
  for (const BodyIndex index : bodies) {
    partition.set_parent(index, index);
    islands_[index] = {.soft_body_count =
                           state.soft_bodies.contains(index) ? uint16_t{1} : uint16_t{0}};
  }
  // Each constraint is first counted at one of its bodies.
  state.awake_joints.for_each([&](uint32_t joint_index) {
    const Joint& joint = state.joints[joint_index];
    if (joint.constants.share_a != 0 && joint.constants.share_a != kUnitOne) {
      partition.unite(joint.body_indices[0], joint.body_indices[1]);
    }
    Island& part = islands_[select_body(joint)];
    part.row_count += count_rows(joint.definition);
    ++part.joint_count;
    part.has_difficult_joint |= !is_kernel_sufficient(state, joint);
    part.ground_joint_count += is_ground_joint(joint) ? 1 : 0;
    part.has_loop = loop_bodies.contains(select_body(joint));
  });
  for (const uint32_t contact_index : workspace.island_table.get_precise_contacts()) {
    const ContactGraph::Contact contact = workspace.graph.get_contacts()[contact_index];
    const PairMaterial& material = get_material(state, contact);
    if (material.immovable_mask == 0) {
      partition.unite(contact.index_a, contact.index_b);
    }
    Island& part = islands_[select_body(contact.index_a, contact.index_b, material.share_a)];
    part.row_count += get_point_count(static_cast<PairKind>(contact.pair_kind)) + 1;
    ++part.contact_count;
    part.has_uneven_masses |= is_uneven(state, material);
    const Manifold& manifold = workspace.graph.get_manifolds()[contact_index];
    part.coupling_contact_count += is_coupling(state, contact, material, manifold) ? 1 : 0;
    part.has_oblique_contact |= !is_aligned_with_gravity(state, contact, manifold);
    if (is_damped_floor(state)) {
      measure_damped_contact(state, contact, manifold, part);
    }
    part.has_variable_geometry |= has_variable_geometry(state, contact, material);
  }
  for (const BodyIndex index : bodies) {
    const Island& part = islands_[index];
    if (const uint32_t root = partition.find_root(index); root != index) {
      Island& island = islands_[root];
      ++island.body_count;
      island.soft_body_count += part.soft_body_count;
      island.row_count += part.row_count;
      island.contact_count += part.contact_count;
      island.coupling_contact_count += part.coupling_contact_count;
      island.joint_count += part.joint_count;
      island.ground_joint_count += part.ground_joint_count;
      island.has_uneven_masses |= part.has_uneven_masses;
      island.has_difficult_joint |= part.has_difficult_joint;
      island.has_oblique_contact |= part.has_oblique_contact;
      island.touching_pair_count += part.touching_pair_count;
      island.has_impact |= part.has_impact;
      island.has_fast_impact |= part.has_fast_impact;
      island.has_resting_pair |= part.has_resting_pair;
      island.has_struck_body |= part.has_struck_body;
      island.has_loop |= part.has_loop;
      island.has_variable_geometry |= part.has_variable_geometry;
    }
  }
  roots_.clear();
  for (const BodyIndex index : bodies) {
    const Island& island = islands_[index];
    // MechanismSolver would remove the overlaps of a soft stack, and so lift it.
    const bool is_soft_stack =
        island.joint_count == 0 && island.soft_body_count > kEvenContactCountMax;
    if (island.row_count != 0 && island.row_count <= DirectSolver::kRowCountMax && !is_soft_stack &&
        partition.find_root(index) == index) {
      roots_.push_back(index);
    }
  }
}

void MechanismSelector::mark_uneven_stacks(const State& state, Workspace& workspace) {
  BodyPartition& partition = workspace.partition;
  const auto get_mass = [&](BodyIndex index) { return state.properties[index].mass; };
  for (const BodyIndex index : workspace.island_table.get_precise_bodies()) {
    Island& island = islands_[partition.find_root(index)];
    if (island.joint_count != 0 || island.contact_count <= kEvenContactCountMax) {
      continue;
    }
    if (island.lightest_index == kNoIndex || get_mass(index) < get_mass(island.lightest_index)) {
      island.lightest_index = index;
    }
    if (island.heaviest_index == kNoIndex || get_mass(index) > get_mass(island.heaviest_index)) {
      island.heaviest_index = index;
    }
    island.has_uneven_masses |=
        get_mass(island.heaviest_index) / kEvenMassRatioMax > get_mass(island.lightest_index);
  }
}

void MechanismSelector::classify_islands(const State& state, Workspace& workspace) {
  refined_island_bodies_.clear();
  small_island_bodies_.clear();
  small_island_contacts_.clear();
  has_refined_contacts_ = false;
  workspace.island_table.find_islands(state, workspace);
  for (const uint32_t index : workspace.island_table.get_struck_contacts()) {
    const ContactGraph::Contact contact = workspace.graph.get_contacts()[index];
    for (const BodyIndex body_index : {contact.index_a, contact.index_b}) {
      if (state.bounds[body_index].traits.dynamic_mask != 0) {
        small_island_bodies_.insert(body_index);
      }
    }
    small_island_contacts_.push_back(index);
  }
  std::ranges::sort(small_island_contacts_);
  if (workspace.island_table.get_precise_bodies().empty()) {
    roots_.clear();
    return;
  }
  measure_islands(state, workspace);
  for (const BodyIndex index : workspace.island_table.get_precise_bodies()) {
    const uint32_t root = workspace.partition.find_root(index);
    const Island& island = islands_[root];
    const bool is_damped = is_damped_floor(state) && !island.has_fast_impact;
    const bool is_small = island.contact_count <= kSmallIslandContactCountMax &&
                          (!is_damped || (island.joint_count == 0 && island.has_group_impact()));
    if (island.contact_count > kRefinedIslandContactCountMax ||
        (is_damped && !is_small && !island.has_difficult_joint && !island.has_variable_geometry) ||
        state.properties[index].type != BodyType::kDynamic) {
      continue;
    }
    refined_island_bodies_.insert(index);
    has_refined_contacts_ |= island.contact_count != 0;
    if (is_small) {
      small_island_bodies_.insert(index);
    }
  }
  const std::span<const ContactGraph::Contact> contacts = workspace.graph.get_contacts();
  for (const uint32_t index : workspace.island_table.get_precise_contacts()) {
    if (is_in_small_island(contacts[index])) {
      small_island_contacts_.push_back(index);
    }
  }
  if (!workspace.island_table.get_struck_contacts().empty()) {
    std::ranges::sort(small_island_contacts_);
  }
}

bool MechanismSelector::assign_mechanisms(const State& state) {
  uint16_t mechanism_count = 0;
  uint32_t row_count = 0;
  const auto assign_matching = [&](uint32_t row_budget, const auto& is_matching) {
    for (const BodyIndex root : roots_) {
      if (Island& island = islands_[root]; island.mechanism_index == kNoIndex &&
                                           is_matching(island) &&
                                           (row_count + island.row_count <= row_budget)) {
        island.mechanism_index = mechanism_count++;
        row_count += island.row_count;
      }
    }
  };
  const auto total_row_budget =
      static_cast<uint32_t>(scale_mechanism_budget(state, kMechanismRowBudget));
  assign_matching(total_row_budget, [](const Island& island) {
    return island.joint_count != 0 && (island.has_difficult_joint || island.has_uneven_masses) &&
           island.contact_count <= kContactCountMax + island.joint_count;
  });
  const uint32_t row_budget = std::min(row_count + kUnjointedRowBudget, total_row_budget);
  const uint32_t simple_row_budget = std::min(row_count + kSimpleIslandRowBudget, row_budget);
  const auto is_stack = [&](const Island& island) {
    const bool is_column =
        island.contact_count <= island.body_count + kColumnExtraContactCountMax &&
        !island.has_redundant_contacts();
    return state.settings.gravity != Vector2{} && island.joint_count == 0 &&
           island.contact_count > kEvenContactCountMax && (is_column || island.has_uneven_masses) &&
           island.contact_count <= (is_column ? kColumnContactCountMax : kStackContactCountMax);
  };
  // The kernels solve a single contact exactly, whatever its masses are.
  assign_matching(row_budget, [&](const Island& island) {
    return island.has_uneven_masses && island.contact_count > 1 &&
           (island.contact_count <= kContactCountMax || is_stack(island));
  });
  const auto is_turning = [](const Island& island) {
    return island.has_variable_geometry && island.contact_count <= kEvenContactCountMax;
  };
  // Half of the budget remains for stacks.
  assign_matching((row_count + row_budget) / 2, is_turning);
  assign_matching(row_budget, is_stack);
  if (!is_damped_floor(state)) {
    assign_matching(row_budget, [](const Island& island) {
      return island.contact_count > 1 && island.contact_count <= kEvenContactCountMax;
    });
    assign_matching(simple_row_budget,
                    [](const Island& island) { return island.contact_count == 1; });
  }
  // Adjacent columns would buckle on the kernels' soft contacts. They soon sleep.
  assign_matching(total_row_budget, [](const Island& island) {
    return island.joint_count == 0 && island.contact_count > kEvenContactCountMax &&
           !island.has_oblique_contact && !island.has_redundant_contacts();
  });
  assign_matching(total_row_budget, is_turning);
  return mechanism_count != 0;
}

void MechanismSelector::exclude_branches(const State& state, BodyPartition& partition) {
  BitSet<kJointCountMax> branch_joints;
  for (const Constraint& constraint : constraints_) {
    if (!constraint.is_in_loop) {
      continue;
    }
    const Joint& joint = state.joints[constraint.index];
    if (is_ground_joint(joint) &&
        islands_[partition.find_root(constraint.body_index)].ground_joint_count == 1) {
      branch_joints.insert(constraint.index);
    }
    for (const BodyIndex index : joint.body_indices) {
      collect_branch(state, index, branch_joints);
    }
  }
  for (Constraint& constraint : constraints_) {
    constraint.is_in_loop = constraint.is_in_loop && !branch_joints.contains(constraint.index);
  }
}

std::span<const MechanismSelector::Constraint> MechanismSelector::select_constraints(
    const State& state, Workspace& workspace) {
  constraints_.clear();
  const std::span<const ContactGraph::Contact> contacts = workspace.graph.get_contacts();
  if (state.settings.gravity != Vector2{}) {
    mark_uneven_stacks(state, workspace);
  }
  // The kernels would let linked bodies rebound from an inelastic impact.
  const std::span<const uint32_t> precise_contacts = workspace.island_table.get_precise_contacts();
  for (const uint32_t index :
       precise_contacts.first(is_damped_floor(state) ? precise_contacts.size() : 0)) {
    const ContactGraph::Contact contact = contacts[index];
    const Island& island = islands_[workspace.partition.find_root(
        select_body(contact.index_a, contact.index_b, get_material(state, contact).share_a))];
    if (island.joint_count != 0 && !island.has_difficult_joint &&
        island.contact_count <= kContactCountMax + island.joint_count) {
      mark_open_contact(workspace.graph, index);
    }
  }
  if (!assign_mechanisms(state)) {
    return {};
  }
  const auto add_constraint = [&](uint16_t body_index, bool is_contact, uint32_t index) {
    const Island& island = islands_[workspace.partition.find_root(body_index)];
    if (island.mechanism_index != kNoIndex) {
      const bool keeps_soft_overlap =
          island.joint_count == 0 &&
          (!island.has_uneven_masses || island.has_redundant_contacts()) &&
          island.contact_count > kEvenContactCountMax;
      constraints_.push_back({island.mechanism_index, body_index, is_contact,
                              static_cast<uint16_t>(index), island.has_loop && !is_contact,
                              keeps_soft_overlap});
    }
  };
  state.awake_joints.for_each(
      [&](uint32_t index) { add_constraint(select_body(state.joints[index]), false, index); });
  for (const uint32_t index : precise_contacts) {
    const ContactGraph::Contact contact = contacts[index];
    add_constraint(
        select_body(contact.index_a, contact.index_b, get_material(state, contact).share_a), true,
        index);
  }
  exclude_branches(state, workspace.partition);
  std::ranges::sort(constraints_);
  return constraints_;
}

}  // namespace tickarena::physics
