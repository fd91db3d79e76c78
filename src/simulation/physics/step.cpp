#include "simulation/physics/accuracy.hpp"
#include "simulation/physics/contact_batches.hpp"
#include "simulation/physics/contact_solver.hpp"
#include "simulation/physics/departures.hpp"
#include "simulation/physics/energy_limiter.hpp"
#include "simulation/physics/energy_reserve.hpp"
#include "simulation/physics/engine.hpp"
#include "simulation/physics/integrator.hpp"
#include "simulation/physics/joint_solver.hpp"
#include "simulation/physics/method_selector.hpp"
#include "simulation/physics/narrow_phase.hpp"
#include "simulation/physics/pairs.hpp"
#include "simulation/physics/resting_digest.hpp"
#include "simulation/physics/sleep.hpp"
#include "simulation/physics/workspace.hpp"

namespace tickarena::physics {
namespace {

/// Steps between two searches for islands that may sleep, and two deletions of separated pairs.
constexpr uint32_t kSleepPeriod = 4;

void list_awake_bodies(State& state) {
  // Counting first would repeat the mispredictions of the loop over the words.
  BodyIndex* end = state.moved_bodies.data();
  const BodyIndex* storage_end = end + state.moved_bodies.size();
  state.awake_bodies.for_each([&](BodyIndex index) {
    if (storage_end - end <= kLaneCountMax) [[unlikely]] {
      const auto count = static_cast<size_t>(end - state.moved_bodies.data());
      grow_to(state.moved_bodies, count + kLaneCountMax + 1);
      end = &state.moved_bodies[count];
      storage_end = state.moved_bodies.data() + state.moved_bodies.size();
    }
    *end++ = index;
  });
  state.moved_body_count = static_cast<uint32_t>(end - state.moved_bodies.data());
  std::fill_n(end, kLaneCountMax, end[-1]);
}

/// A contact wakes an island within the same step, and that island's contacts may wake others.
void build_contact_graph(State& state, Workspace& workspace) {
  ContactGraph& graph = workspace.graph;
  BodySet& deferred_bodies = workspace.scratch_bodies;
  PairCursors cursors{};
  uint32_t round_count = 0;
  do {
    find_pairs(state, workspace, deferred_bodies);
    find_contacts(state, workspace, cursors);
    ++round_count;
  } while (!state.unpaired_bodies.is_empty());
  if (round_count > 1) {
    list_awake_bodies(state);
  }
  deferred_bodies.for_each([&](BodyIndex index) { state.unpaired_bodies.insert(index); });
  deferred_bodies.clear();
  state.contact_count = static_cast<uint32_t>(graph.get_contacts().size());
  workspace.motion_clamp.record_overlaps(state, graph);
  workspace.initial_contact_count = state.contact_count;
}

void find_islands(const State& state, Workspace& workspace) {
  workspace.joint_indices.clear();
  state.awake_joints.for_each([&](uint32_t index) { workspace.joint_indices.push_back(index); });
  sort_by_id(workspace.joint_indices, state.joints);
  workspace.island_table.find_islands(state, workspace.graph, workspace.joint_indices,
                                      workspace.partition);
  select_methods(state, workspace);
}

void adjust_contacts(State& state, Workspace& workspace) {
  sweep_contacts(state, workspace);
  workspace.seam_filter.disable_covered_contacts(state, workspace.island_table, workspace.graph);
  find_departures(state, workspace);
  refine_contacts(state, workspace);
  mark_exact_impacts(state, workspace);
  limit_jam_impulses(state, workspace);
}

void record_start_poses(const State& state, Workspace& workspace) {
  for (const BodyIndex index : std::span(state.moved_bodies).first(state.moved_body_count)) {
    const Body& body = state.bodies[index];
    workspace.start_poses[index] = {body.transform.position, body.motion.angle};
  }
}

void apply_impacts(State& state, Workspace& workspace, int substep) {
  if (workspace.has_impacts && workspace.impact_solver.solve_substep(state, workspace, substep)) {
    workspace.contact_refresher.update_constraints(state, workspace);
    update_contact_separations(workspace);
    absorb_impacts(state, workspace);
  }
}

void move_bodies(State& state, Workspace& workspace, int substep) {
  MechanismSolver& mechanisms = workspace.mechanism_solver;
  const bool is_final = substep == kSubstepCount - 1;
  mechanisms.begin_substep(state, workspace);
  integrate_displacements(state, workspace);
  if (is_final || workspace.joint_batch_count != 0) {
    update_transforms(state, workspace, is_final);
  }
  update_joint_rows(state, workspace);
  mechanisms.move_mechanisms(state, workspace, substep);
  if (is_final && mechanisms.has_mechanisms()) {
    update_transforms(state, workspace, is_final);
  }
}

void prepare_constraints(State& state, Workspace& workspace) {
  prepare_joints(state, workspace);
  workspace.mechanism_solver.prepare_mechanisms(state, workspace);
  workspace.joint_block_solver.select_joints(state, workspace);
  prepare_contacts(state, workspace);
  workspace.contact_refresher.begin_step();
  record_start_poses(state, workspace);
  begin_integration(state, workspace);
}

void solve_constraints(State& state, Workspace& workspace) {
  MechanismSolver& mechanisms = workspace.mechanism_solver;
  for (int substep = 0; substep < kSubstepCount; ++substep) {
    begin_substep(state, workspace, substep == 0);
    if (substep == 0) {
      warm_start_contacts(workspace);
    } else {
      release_contacts(state, workspace, substep);
    }
    warm_start_joints(workspace);
    apply_impacts(state, workspace, substep);
    solve_joints(workspace, SolverPass::kPush);
    workspace.joint_block_solver.solve_blocks(state, workspace, /*corrects_errors=*/true);
    solve_contacts(state, workspace, SolverPass::kPush);
    move_bodies(state, workspace, substep);
    solve_joints(workspace, SolverPass::kRelax);
    workspace.joint_block_solver.solve_blocks(state, workspace, /*corrects_errors=*/false);
    solve_contacts(state, workspace, SolverPass::kRelax);
    if (workspace.has_refined_islands) {
      limit_energies(state, workspace);
    }
    if (mechanisms.has_mechanisms()) {
      // The kernels may take over, so their warm start must stay that of their own impulses.
      toggle_warm_start_tracking(state, workspace);
      mechanisms.store_velocities(state, workspace);
      toggle_warm_start_tracking(state, workspace);
    }
  }
  finish_contacts(state, workspace);
  mechanisms.store_impulses(state, workspace);
  if (has_island_projection(state)) {
    workspace.island_projector.project_islands(state, workspace);
  }
  finish_joints(workspace);
  finish_integration(state, workspace);
  workspace.joint_projector.project_linkages(state, workspace);
}

}  // namespace

void Engine::step() {
  State& state = *state_;
  ++state.step_count;
  state.moved_body_count = 0;
  state.contact_count = 0;
  state.stalled_island_count = 0;
  if (state.has_obsolete_pairs) {
    delete_obsolete_pairs(state);
  }
  if (state.awake_bodies.is_empty()) {
    return;
  }
  Workspace& workspace = get_thread_workspace();
  list_awake_bodies(state);
  update_soft_bodies(state);
  resume_corrections(state);
  refit_boxes(state);
  state.tree.rebuild_if_degraded(BoxTree::Usage::kStep);
  build_contact_graph(state, workspace);
  find_islands(state, workspace);
  workspace.energy_guard.begin_step(state, workspace);
  adjust_contacts(state, workspace);
  prepare_constraints(state, workspace);
  const uint32_t awake_count = state.moved_body_count;
  solve_constraints(state, workspace);
  if (state.moved_body_count != awake_count) {
    list_awake_bodies(state);
  }
  if (workspace.motion_clamp.clamp_motions(state, workspace)) {
    list_awake_bodies(state);
  }
  workspace.energy_guard.limit_gains(state, workspace);
  verify_resting_neighbors(state);
  if (state.step_count % kSleepPeriod == 0) {
    put_islands_to_sleep(state, workspace);
    prune_pairs(state);
  }
  workspace.graph.clear(get_moved_bodies());
}

}  // namespace tickarena::physics
