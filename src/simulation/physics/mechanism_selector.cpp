#include "simulation/physics/mechanism_selector.hpp"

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
/// The same for uneven masses under gravity, where the kernels would let heavy bodies sink into
/// light ones.
constexpr uint32_t kStackContactCountMax = 32;
/// The part of kMechanismRowBudget that islands without joints may use.
constexpr uint32_t kUnjointedRowBudget = 192;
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

/// Returns true if kStackContactCountMax applies.
bool has_accurate_stacks(const State& state) {
  return state.settings.gravity != Vector2{} && !is_crowded_or_damped(state);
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
  constexpr size_t kBodyCountMin = 64;
  // In rad/s. The kernels lose rate^2 / 480 of the speed per second.
  constexpr int64_t kTurnRateMax = 2;
  // Stretches the joint by 2 mm.
  constexpr Fixed kImpulseMax = to_fixed(1);
  const JointDefinition& definition = joint.definition;
  const int32_t share_a = joint.constants.share_a;
  if (!is_damped_floor(state) || state.body_ids.get_entries().size() < kBodyCountMin ||
      definition.type != JointType::kDistance || definition.anchor_a != Vector2{} ||
      definition.anchor_b != Vector2{} || std::min(share_a, kUnitOne - share_a) < kDampedShareMin ||
      std::abs(joint.impulses[0]) > kImpulseMax) {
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
  constraints_.reserve(kMechanismRowBudget);
}

void MechanismSelector::measure_islands(const State& state, Workspace& workspace) {
  BodyPartition& partition = workspace.partition;
  const BodySet loop_bodies = find_loop_bodies(state, partition);
  const auto bodies = std::span(state.moved_bodies).first(state.moved_body_count);
  for (const BodyIndex index : bodies) {
    partition.set_parent(index, index);
    islands_[index] = {};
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
  for (const ContactGraph::Contact contact : workspace.graph.get_contacts()) {
    const PairMaterial& material = get_material(state, contact);
    if (material.immovable_mask == 0) {
      partition.unite(contact.index_a, contact.index_b);
    }
    Island& part = islands_[select_body(contact.index_a, contact.index_b, material.share_a)];
    part.row_count += get_point_count(static_cast<PairKind>(contact.pair_kind)) + 1;
    ++part.contact_count;
    part.has_uneven_masses |= is_uneven(state, material);
  }
  for (const BodyIndex index : bodies) {
    const Island& part = islands_[index];
    if (part.row_count != 0 && partition.find_root(index) != index) {
      Island& island = islands_[partition.find_root(index)];
      island.row_count += part.row_count;
      island.contact_count += part.contact_count;
      island.joint_count += part.joint_count;
      island.ground_joint_count += part.ground_joint_count;
      island.has_uneven_masses |= part.has_uneven_masses;
      island.has_difficult_joint |= part.has_difficult_joint;
      island.has_loop |= part.has_loop;
    }
  }
  roots_.clear();
  for (const BodyIndex index : bodies) {
    if (const uint32_t row_count = islands_[index].row_count;
        row_count != 0 && row_count <= DirectSolver::kRowCountMax &&
        partition.find_root(index) == index) {
      roots_.push_back(index);
    }
  }
}

void MechanismSelector::mark_uneven_stacks(const State& state, BodyPartition& partition) {
  const auto get_mass = [&](BodyIndex index) { return state.properties[index].mass; };
  for (const BodyIndex index : std::span(state.moved_bodies).first(state.moved_body_count)) {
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

bool MechanismSelector::assign_mechanisms(const State& state) {
  uint16_t mechanism_count = 0;
  uint32_t row_count = 0;
  const auto assign_matching = [&](uint32_t row_budget, const auto& is_matching) {
    for (const BodyIndex root : roots_) {
      if (Island& island = islands_[root]; island.mechanism_index == kNoIndex &&
                                           is_matching(island) &&
                                           row_count + island.row_count <= row_budget) {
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
  const uint32_t uneven_count_max =
      has_accurate_stacks(state) ? kStackContactCountMax : kContactCountMax;
  // The kernels solve a single contact exactly, whatever its masses are.
  assign_matching(row_budget, [&](const Island& island) {
    return island.has_uneven_masses && island.contact_count > 1 &&
           island.contact_count <= (island.joint_count == 0 ? uneven_count_max : kContactCountMax);
  });
  if (!is_damped_floor(state)) {
    assign_matching(row_budget, [](const Island& island) {
      return island.contact_count > 1 && island.contact_count <= kEvenContactCountMax;
    });
  }
  if (!is_crowded_or_damped(state)) {
    assign_matching(row_budget, [](const Island& island) { return island.contact_count == 1; });
  }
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
  if (!get_rules(state.version).has_mechanism_solver ||
      (state.awake_joints.is_empty() &&
       std::ranges::none_of(contacts, [&](ContactGraph::Contact contact) {
         return !is_damped_floor(state) || is_uneven(state, get_material(state, contact));
       }))) {
    return {};
  }
  measure_islands(state, workspace);
  if (has_accurate_stacks(state)) {
    mark_uneven_stacks(state, workspace.partition);
  }
  // The kernels would let linked bodies rebound from an inelastic impact.
  for (uint32_t index = 0; is_damped_floor(state) && index < contacts.size(); ++index) {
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
      constraints_.push_back({island.mechanism_index, body_index, is_contact,
                              static_cast<uint16_t>(index), island.has_loop && !is_contact});
    }
  };
  state.awake_joints.for_each(
      [&](uint32_t index) { add_constraint(select_body(state.joints[index]), false, index); });
  for (uint32_t index = 0; index < contacts.size(); ++index) {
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
