#include "simulation/physics/accuracy.hpp"
#include "simulation/physics/contact_solver.hpp"
#include "simulation/physics/departures.hpp"
#include "simulation/physics/engine.hpp"
#include "simulation/physics/integrator.hpp"
#include "simulation/physics/joint_solver.hpp"
#include "simulation/physics/narrow_phase.hpp"
#include "simulation/physics/pairs.hpp"
#include "simulation/physics/queries.hpp"
#include "simulation/physics/sleep.hpp"
#include "simulation/physics/workspace.hpp"

namespace tickarena::physics {
namespace {

/// Steps between two searches for islands that may sleep, and two deletions of separated pairs.
constexpr uint32_t kSleepPeriod = 4;

void list_awake_bodies(State& state) {
  grow_to(state.moved_bodies, state.awake_bodies.count() + kLaneCountMax);
  BodyIndex* end = state.moved_bodies.data();
  state.awake_bodies.for_each([&](BodyIndex index) { *end++ = index; });
  state.moved_body_count = static_cast<uint32_t>(end - state.moved_bodies.data());
  std::fill_n(end, kLaneCountMax, end[-1]);
}

/// A contact wakes an island within the same step, and that island's contacts may wake others.
void build_contact_graph(State& state, Workspace& workspace) {
  ContactGraph& graph = workspace.graph;
  PairSearch search;
  PairCursors cursors{};
  uint32_t round_count = 0;
  do {
    find_pairs(state, search);
    find_contacts(state, workspace, cursors);
    ++round_count;
  } while (!state.unpaired_bodies.is_empty());
  if (round_count > 1) {
    list_awake_bodies(state);
  }
  state.unpaired_bodies = search.deferred_bodies;
  state.contact_count = static_cast<uint32_t>(graph.get_contacts().size());
  workspace.motion_clamp.record_overlaps(graph);
  workspace.island_table.find_impacts(state, workspace);
  workspace.mechanism_selector.classify_islands(state, workspace);
  sweep_contacts(state, workspace);
  workspace.seam_filter.disable_covered_contacts(state, workspace.mechanism_selector, graph);
  find_departures(state, workspace);
  refine_contacts(state, workspace);
  workspace.energy_limiter.select_islands(state, workspace);
  workspace.stiffness_selector.select_factors(state, workspace);
  workspace.stiffness_selector.limit_warm_start(state, workspace);
  graph.build_groups(workspace.stiffness_selector.get_contact_order());
}

void record_start_poses(const State& state, Workspace& workspace) {
  for (const BodyIndex index : std::span(state.moved_bodies).first(state.moved_body_count)) {
    const Body& body = state.bodies[index];
    workspace.start_poses[index] = {body.transform.position, body.motion.angle};
  }
}

void apply_impacts(State& state, Workspace& workspace, int substep) {
  if (workspace.has_impacts && solve_impacts(state, workspace, substep)) {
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

void solve_constraints(State& state, Workspace& workspace) {
  prepare_joints(state, workspace);
  MechanismSolver& mechanisms = workspace.mechanism_solver;
  mechanisms.begin_step(state);
  mechanisms.prepare_mechanisms(state, workspace);
  workspace.joint_block_solver.select_joints(state, workspace);
  workspace.island_projector.begin_step();
  prepare_contacts(state, workspace);
  workspace.has_impacts |= mechanisms.has_mechanisms() || workspace.energy_limiter.has_islands();
  workspace.contact_refresher.begin_step();
  record_start_poses(state, workspace);
  begin_integration(state, workspace);
  for (int substep = 0; substep < kSubstepCount; ++substep) {
    begin_substep(state, workspace, substep == 0);
    if (substep == 0) {
      warm_start_contacts(workspace);
    }
    warm_start_joints(workspace);
    release_contacts(workspace, substep);
    apply_impacts(state, workspace, substep);
    solve_joints(workspace, SolverPass::kPush);
    workspace.joint_block_solver.solve_block(state, workspace, /*corrects_errors=*/true);
    solve_contacts(state, workspace, SolverPass::kPush);
    move_bodies(state, workspace, substep);
    solve_joints(workspace, SolverPass::kRelax);
    workspace.joint_block_solver.solve_block(state, workspace, /*corrects_errors=*/false);
    solve_contacts(state, workspace, SolverPass::kRelax);
    workspace.energy_limiter.limit_energies(state, workspace);
    if (mechanisms.has_mechanisms()) {
      // The kernels may take over, so their warm start must stay that of their own impulses.
      toggle_warm_start_tracking(state, workspace);
      mechanisms.store_velocities(state, workspace);
      toggle_warm_start_tracking(state, workspace);
    }
  }
  finish_contacts(state, workspace, /*is_final=*/true);
  mechanisms.store_impulses(state, workspace);
  if (has_island_projection(state) && workspace.island_table.has_projectable_island()) {
    workspace.island_projector.project_islands(state, workspace);
  }
  finish_joints(workspace);
  finish_integration(state, workspace);
}

}  // namespace

void Engine::step() {
  State& state = *state_;
  ++state.step_count;
  state.moved_body_count = 0;
  state.contact_count = 0;
  if (state.has_obsolete_pairs) {
    prune_pairs(state);
  }
  if (state.awake_bodies.is_empty()) {
    return;
  }
  Workspace& workspace = get_thread_workspace();
  list_awake_bodies(state);
  update_soft_bodies(state);
  refit_boxes(state);
  state.tree.rebuild_if_degraded(BoxTree::Usage::kStep);
  build_contact_graph(state, workspace);
  const uint32_t awake_count = state.moved_body_count;
  solve_constraints(state, workspace);
  if (state.moved_body_count != awake_count) {
    list_awake_bodies(state);
  }
  stop_at_static_bodies(state, workspace.sweeps);
  workspace.motion_clamp.clamp_motions(state, workspace);
  // Pruning decides the order of later pairs, so its time must not depend on a distant island.
  if (state.step_count % kSleepPeriod == 0) {
    put_islands_to_sleep(state, workspace);
    prune_pairs(state);
  }
  workspace.graph.clear(get_moved_bodies());
}

}  // namespace tickarena::physics
