#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "simulation/physics/contact_batch_store.hpp"
#include "simulation/physics/contact_graph.hpp"
#include "simulation/physics/contact_refresher.hpp"
#include "simulation/physics/energy_guard.hpp"
#include "simulation/physics/impact_solver.hpp"
#include "simulation/physics/island_projector.hpp"
#include "simulation/physics/island_table.hpp"
#include "simulation/physics/joint_block_solver.hpp"
#include "simulation/physics/joint_graph.hpp"
#include "simulation/physics/joint_projector.hpp"
#include "simulation/physics/kernel_target.hpp"
#include "simulation/physics/mechanism_solver.hpp"
#include "simulation/physics/memory.hpp"
#include "simulation/physics/motion_clamp.hpp"
#include "simulation/physics/seam_filter.hpp"
#include "simulation/physics/state.hpp"
#include "simulation/physics/stiffness_selector.hpp"

namespace tickarena::physics {

inline constexpr uint32_t kLaneCountMax = 16;

struct alignas(32) SolverBody {
  Twist velocity;
  /// The sum of the velocities of the completed substeps: the displacement per substep duration.
  Twist displacement;
};

struct ImpactBody {
  /// At the start of the substep, before forces and warm starting.
  Twist velocity;
  /// What forces and damping add to it in this substep.
  Twist free_change;
};

struct IslandCounts {
  uint32_t body_count = 0;
  uint32_t neighbor_count = 0;
  uint32_t landing_count = 0;
};

/// The memory of a step. One thread's engines share it; nothing in it outlives a step.
struct Workspace {
  Workspace();

  /// By body index. All zero between steps, which is what a static body's entry must be.
  std::vector<SolverBody> solver_bodies = std::vector<SolverBody>(kBodyCountMax);
  /// Like `solver_bodies`, but used only while `has_impacts` is set.
  std::vector<ImpactBody> impact_bodies = std::vector<ImpactBody>(kBodyCountMax);
  /// By body index, the pose of each awake body at the start of the step. A body without joints
  /// keeps
  /// that pose in State::bodies until the last substep.
  /// Padded, so that a kernel can load each element as the start of a row of four.
  std::vector<Pose> start_poses = std::vector<Pose>(kBodyCountMax + 1);
  IslandTable island_table;
  IslandProjector island_projector;
  ImpactQueue impact_queue;
  ImpactSolver impact_solver;
  ContactRefresher contact_refresher;
  MechanismSolver mechanism_solver;
  StiffnessSelector stiffness_selector;
  JointBlockSolver joint_block_solver;
  JointProjector joint_projector;
  DirectSolver direct_solver;
  BodyPartition partition;
  /// By the root in `partition`, for put_islands_to_sleep() and sweep_contacts().
  std::vector<IslandCounts> island_counts = std::vector<IslandCounts>(kBodyCountMax + 1);
  SeamFilter seam_filter;
  MotionClamp motion_clamp;
  EnergyGuard energy_guard;
  /// By PairKind, the contacts whose gap may close during this step.
  std::array<std::vector<uint32_t>, kPairKindCount> closing_contacts;
  /// The contacts of balls that move along a static box or polygon.
  std::vector<uint32_t> rolling_contacts;
  /// The contacts that have a Manifold::Point::release_substep.
  std::vector<uint16_t> departing_contacts;
  ContactGraph graph;
  /// ContactRefresher has added the contacts from this index on.
  uint32_t initial_contact_count = 0;
  /// The awake joints in the order of their ids, and then those that have woken within the step.
  std::vector<uint16_t> joint_indices;
  JointGraph joint_graph;
  AlignedBuffer body_batches;
  ContactBatchStore contact_batches;
  AlignedBuffer joint_batches;
  uint32_t joint_batch_count = 0;
  /// By joint index, the lane of an awake joint, counted over all of `joint_batches`.
  std::vector<uint32_t> joint_lanes = std::vector<uint32_t>(kJointCountMax);
  /// The bodies of awake springs and running motors.
  BodySet powered_bodies;
  /// A contact has restitution or an exact impact, or an island is refined.
  bool has_impacts = false;
  /// An island is or has been refined in this step.
  bool has_refined_islands = false;
  /// These select the vector width, and so the layout, of each kind of batch.
  KernelTarget body_target{};
  KernelTarget contact_target{};
  KernelTarget joint_target{};

  /// For find_pairs().
  std::vector<uint16_t> sorted_bodies = std::vector<uint16_t>(kBodyCountMax);
  std::vector<uint16_t> neighbors = std::vector<uint16_t>(kBodyCountMax);
  /// Empty between the stages of a step, each of which may use it.
  BodySet scratch_bodies;
};

[[nodiscard]] Workspace& get_thread_workspace();

/// Returns the bodies whose boxes overlap `box`, in no defined order. Valid until the next query.
[[nodiscard]] std::span<const uint16_t> query_bodies(const State& state, const Box& box);

}  // namespace tickarena::physics
