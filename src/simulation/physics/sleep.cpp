#include "simulation/physics/sleep.hpp"

#include <utility>

#include "simulation/physics/joints.hpp"
#include "simulation/physics/resting_digest.hpp"
#include "simulation/physics/state_hash.hpp"
#include "simulation/physics/workspace.hpp"

namespace tickarena::physics {
namespace {

/// The root of all bodies that must stay awake.
constexpr uint32_t kRestlessRoot = BodyPartition::kExtraElement;

/// Puts each rested body in a set of its own. Returns false if there is none.
bool reset_islands(const State& state, std::span<const BodyIndex> bodies, BodyPartition& islands) {
  bool has_rested_body = false;
  for (const BodyIndex index : bodies) {
    const bool has_rested = state.bodies[index].activity.rest_step_count == kRestStepCount;
    islands.set_parent(index, has_rested ? index : kRestlessRoot);
    has_rested_body |= has_rested;
  }
  return has_rested_body;
}

void unite_islands(const State& state, BodyIndex index_a, BodyIndex index_b,
                   BodyPartition& islands) {
  if (!islands.have_equal_parents(index_a, index_b) && state.awake_bodies.contains(index_a) &&
      state.awake_bodies.contains(index_b)) {
    islands.unite(index_a, index_b);
  }
}

/// Keeps an island awake if a body fails the strict bound on its speed, unless it is a pile or lies
/// in one. Nothing resists rolling, so in a pile some ball creeps through a cavity for minutes.
void keep_moving_islands_awake(const State& state, std::span<const BodyIndex> bodies,
                               Workspace& workspace) {
  BodyPartition& islands = workspace.partition;
  // A pile has this many neighbors with friction per body, or the second number in all.
  constexpr uint32_t kNeighborsPerBodyMin = 2;
  constexpr uint32_t kPileNeighborCount = 8;
  const auto is_moving = [&](BodyIndex index) {
    return state.bodies[index].activity.strict_rest_step_count < kRestStepCount &&
           islands.find_root(index) != kRestlessRoot;
  };
  if (std::ranges::none_of(bodies, is_moving)) {
    return;
  }
  std::vector<IslandCounts>& counts = workspace.island_counts;
  for (const BodyIndex index : bodies) {
    counts[index] = {};
  }
  for (const BodyIndex index : bodies) {
    ++counts[islands.find_root(index)].body_count;
  }
  for (const PairList& list : state.pair_lists) {
    for (size_t pair_index = 0; pair_index < list.pairs.size(); ++pair_index) {
      const PairMaterial& material = list.materials[pair_index];
      for (const BodyIndex index :
           {list.pairs[pair_index].index_a, list.pairs[pair_index].index_b}) {
        if (material.friction > 0 && material.immovable_mask == 0 &&
            state.awake_bodies.contains(index)) {
          ++counts[islands.find_root(index)].neighbor_count;
        }
      }
    }
  }
  for (const BodyIndex index : bodies) {
    const IslandCounts island = counts[islands.find_root(index)];
    if (is_moving(index) &&
        island.neighbor_count <
            std::min(kNeighborsPerBodyMin * island.body_count, kPileNeighborCount)) {
      islands.unite(index, kRestlessRoot);
    }
  }
}

bool is_motor_running(const JointDefinition& joint) {
  return (joint.type == JointType::kRevolute || joint.type == JointType::kPrismatic) &&
         joint.motor_speed != 0 && joint.motor_force_max != 0;
}

}  // namespace

void wake_island(State& state, BodyIndex index) {
  while (state.sleeping_bodies.contains(index)) {
    state.resting_hash -= hash_resting_body(state, index);
    state.sleeping_bodies.erase(index);
    state.awake_bodies.insert(index);
    state.unpaired_bodies.insert(index);
    state.bodies[index].activity.reset_rest_counts();
    state.bodies[index].activity.negligible_speed = 0;
    for_each_joint(state, index, [&](uint32_t joint_index) {
      if (!state.awake_joints.contains(joint_index)) {
        state.awake_joints.insert(joint_index);
        state.resting_hash -= hash_joint_variables(state, joint_index);
      }
    });
    index = std::exchange(state.properties[index].next_in_island, kNoIndex);
  }
}

void wake_region(State& state, const Box& box) {
  for (const BodyIndex index : query_bodies(state, box)) {
    if (state.properties[index].type != BodyType::kStatic) {
      wake_island(state, index);
      state.unpaired_bodies.insert(index);
      state.bodies[index].activity.reset_rest_counts();
      state.properties[index].energy_reserve = kUnsettledEnergyReserve;
    }
  }
}

void put_body_to_sleep(State& state, BodyIndex index, BodyIndex next_in_island) {
  state.awake_bodies.erase(index);
  state.unpaired_bodies.erase(index);
  state.sleeping_bodies.insert(index);
  state.bodies[index].motion.velocity = {};
  state.bodies[index].motion.spin = 0;
  state.properties[index].next_in_island = static_cast<uint16_t>(next_in_island);
  state.resting_hash += hash_resting_body(state, index);
  store_resting_digest(state, index);
  for_each_joint(state, index, [&](uint32_t joint_index) {
    if (state.awake_joints.contains(joint_index)) {
      state.awake_joints.erase(joint_index);
      state.resting_hash += hash_joint_variables(state, joint_index);
    }
  });
}

void put_islands_to_sleep(State& state, Workspace& workspace) {
  BodyPartition& islands = workspace.partition;
  thread_local std::array<uint16_t, kBodyCountMax> previous_members;
  const auto bodies = std::span(state.moved_bodies).first(state.moved_body_count);
  if (!reset_islands(state, bodies, islands)) {
    return;
  }
  for (const ContactGraph::Contact& contact : workspace.graph.get_contacts()) {
    unite_islands(state, contact.index_a, contact.index_b, islands);
  }
  state.awake_joints.for_each([&](uint32_t joint_index) {
    const auto [index_a, index_b] = state.joints[joint_index].body_indices;
    unite_islands(state, index_a, index_b, islands);
    if (is_motor_running(state.joints[joint_index].definition)) {
      islands.unite(state.awake_bodies.contains(index_a) ? index_a : index_b, kRestlessRoot);
    }
  });
  // Without gravity the two bounds are equal.
  if (state.settings.gravity != Vector2{}) {
    keep_moving_islands_awake(state, bodies, workspace);
  }
  // Each member links to the next lower one, and the lowest to the root.
  for (const BodyIndex index : bodies) {
    previous_members[index] = index;
  }
  for (const BodyIndex index : bodies) {
    if (const uint32_t root = islands.find_root(index); root != kRestlessRoot) {
      put_body_to_sleep(state, index, std::exchange(previous_members[root], index));
    }
  }
}

}  // namespace tickarena::physics
