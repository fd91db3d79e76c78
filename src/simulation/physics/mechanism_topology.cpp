#include "simulation/physics/mechanism_topology.hpp"

#include <algorithm>

#include "simulation/physics/joints.hpp"
#include "simulation/physics/workspace.hpp"

namespace tickarena::physics {
namespace {

/// Returns MechanismConstraint::body_id.
uint32_t select_body_id(const State& state, BodyIndex index_a, BodyIndex index_b, int32_t share_a) {
  return std::max(state.properties[share_a == 0 ? index_b : index_a].id.value,
                  state.properties[share_a == kUnitOne ? index_a : index_b].id.value);
}

MechanismConstraint make_joint_constraint(const State& state, uint16_t joint_index) {
  const Joint& joint = state.joints[joint_index];
  const auto [index_a, index_b] = joint.body_indices;
  return {.body_id = select_body_id(state, index_a, index_b, joint.constants.share_a),
          .joint_id = joint.id.value,
          .index = joint_index};
}

bool is_ground_joint(const Joint& joint) {
  return joint.definition.type != JointType::kSpring &&
         (joint.constants.share_a == 0 || joint.constants.share_a == kUnitOne);
}

/// While the body has exactly one rigid joint outside `branch_joints`, adds that joint and
/// continues with its other body.
void collect_branch(const State& state, BodyIndex index, JointSet& branch_joints) {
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

/// Sets MechanismConstraint::is_in_loop for the `joints` of an island with a loop, except for those
/// of open branches.
void mark_loop_joints(const State& state, std::span<MechanismConstraint> joints) {
  const auto is_grounded = [&](const MechanismConstraint& joint) {
    return is_ground_joint(state.joints[joint.index]);
  };
  const bool has_one_ground_joint = std::ranges::count_if(joints, is_grounded) == 1;
  JointSet branch_joints;
  for (const MechanismConstraint& joint : joints) {
    if (has_one_ground_joint && is_grounded(joint)) {
      branch_joints.insert(joint.index);
    }
    for (const BodyIndex index : state.joints[joint.index].body_indices) {
      collect_branch(state, index, branch_joints);
    }
  }
  for (MechanismConstraint& joint : joints) {
    joint.is_in_loop = !branch_joints.contains(joint.index);
  }
}

}  // namespace

bool has_joint_loop(const State& state, Workspace& workspace, const Island& island) {
  BodyPartition& partition = workspace.partition;
  for (const BodyIndex index : workspace.island_table.get_bodies(island)) {
    partition.set_parent(index, index);
  }
  const auto find_root = [&](BodyIndex index) {
    return partition.find_root(
        state.properties[index].type == BodyType::kDynamic ? index : BodyPartition::kExtraElement);
  };
  for (const uint32_t joint_index : workspace.island_table.get_joints(island)) {
    const Joint& joint = state.joints[joint_index];
    if (joint.definition.type == JointType::kSpring) {
      continue;
    }
    const uint32_t root_a = find_root(joint.body_indices[0]);
    const uint32_t root_b = find_root(joint.body_indices[1]);
    if (root_a == root_b) {
      return true;
    }
    partition.unite(root_a, root_b);
  }
  return false;
}

void list_constraints(const State& state, Workspace& workspace, const Island& island,
                      std::vector<MechanismConstraint>& constraints) {
  constraints.clear();
  for (const uint16_t index : workspace.island_table.get_joints(island)) {
    constraints.push_back(make_joint_constraint(state, index));
  }
  if (constraints.size() > 1 && has_joint_loop(state, workspace, island)) {
    mark_loop_joints(state, constraints);
  }
  for (const uint16_t index : workspace.island_table.get_contacts(island)) {
    const ContactGraph::Contact contact = workspace.graph.get_contacts()[index];
    constraints.push_back({.body_id = select_body_id(state, contact.index_a, contact.index_b,
                                                     get_material(state, contact).share_a),
                           .is_contact = true,
                           .index = index});
  }
  std::ranges::sort(constraints);
}

bool collect_linkage(const State& state, BodyIndex index, std::vector<uint16_t>& linkage) {
  linkage.assign(1, index);
  if (state.properties[index].joint_count == 0) {
    return false;
  }
  bool is_anchored = false;
  BodySet members;
  members.insert(index);
  for (size_t position = 0; position < linkage.size(); ++position) {
    for_each_joint(state, linkage[position], [&](uint32_t joint_index) {
      const Joint& joint = state.joints[joint_index];
      if (joint.definition.type == JointType::kSpring) {
        return;
      }
      for (const uint16_t member : joint.body_indices) {
        if (state.properties[member].type != BodyType::kDynamic) {
          is_anchored = true;
        } else if (!members.contains(member)) {
          members.insert(member);
          linkage.push_back(member);
        }
      }
    });
  }
  sort_by_id(linkage, state.properties);
  return is_anchored;
}

void list_rigid_joints(const State& state, std::span<const uint16_t> linkage,
                       std::vector<MechanismConstraint>& joints) {
  joints.clear();
  for (const BodyIndex index : linkage) {
    for_each_joint(state, index, [&](uint32_t joint_index) {
      const Joint& joint = state.joints[joint_index];
      if (joint.definition.type != JointType::kSpring &&
          joint.body_indices[joint.constants.share_a == 0 ? 1 : 0] == index) {
        joints.push_back(make_joint_constraint(state, joint_index));
      }
    });
  }
  std::ranges::sort(joints);
}

}  // namespace tickarena::physics
