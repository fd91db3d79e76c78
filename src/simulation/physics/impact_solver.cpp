#include "simulation/physics/impact_solver.hpp"

#include <cstdlib>
#include <optional>

#include "simulation/physics/energy_balance.hpp"
#include "simulation/physics/impact_finder.hpp"
#include "simulation/physics/integrator.hpp"
#include "simulation/physics/pendulums.hpp"
#include "simulation/physics/workspace.hpp"

namespace tickarena::physics {
namespace {

/// The least work that a round counts as, which bounds the number of rounds.
constexpr int64_t kRoundCost = 32;
/// A smaller change of its velocity moves a body by less than 1 mm within a step.
constexpr Fixed kDeflectionSpeedMin = to_fixed(0.05);

/// Returns true if a polygon turns by over 0.5 rad per step.
bool is_outline_spinning(const State& state, BodyIndex index) {
  constexpr int64_t kTurnRateMin = kStepsPerSecond / 2;
  return state.properties[index].shape_type != ShapeType::kCircle &&
         std::abs(state.bodies[index].motion.spin) >
             kTurnRateMin * state.bounds[index].traits.gyration_radius;
}

/// Returns true if joints have bent the body's path since its contacts were found, by half its
/// inner radius per step.
bool is_path_bent(const State& state, const Workspace& workspace, BodyIndex index) {
  const Vector2 change =
      workspace.impact_bodies[index].velocity.linear - state.bodies[index].motion.velocity;
  const IslandTable& table = workspace.island_table;
  return std::abs(change.x) + std::abs(change.y) >
             int64_t{kStepsPerSecond / 2} * state.bounds[index].traits.inner_radius &&
         table.get_island(table.get_root(index)).method.is_mechanism;
}

}  // namespace

ImpactSolver::ImpactSolver() {
  // Impacts are rare, so a list could otherwise first grow long after an arena has settled.
  reserve_all(DirectSolver::kRowCountMax, round_.impacts, round_.joint_rows,
              round_.initial_velocities, imminent_impacts_);
  deflected_bodies_.reserve(kBodyCountMax);
  contact_indices_.reserve(kPairCountMax);
}

void ImpactSolver::refresh_bodies(State& state, Workspace& workspace, int substep,
                                  std::span<const uint16_t> bodies) {
  const IslandTable& table = workspace.island_table;
  const bool has_exact_impacts =
      table.get_island(table.get_root(bodies[0])).method.has_exact_impacts;
  workspace.contact_refresher.refresh_bodies(state, workspace, substep, bodies, outdated_contacts_);
  for (const BodyIndex index : bodies) {
    if (has_exact_impacts && is_outline_spinning(state, index)) {
      curving_bodies_.insert(index);
    }
  }
}

void ImpactSolver::refresh_curving_bodies(State& state, Workspace& workspace, int substep) {
  deflected_bodies_.clear();
  curving_bodies_.for_each([&](BodyIndex index) { deflected_bodies_.push_back(index); });
  curving_bodies_.clear();
  sort_by_id(deflected_bodies_, state.properties);
  for (const uint16_t index : deflected_bodies_) {
    refresh_bodies(state, workspace, substep, std::array{index});
  }
  update_queue(state, workspace);
}

void ImpactSolver::finish_round(const State& state, Workspace& workspace, int substep) {
  deflected_bodies_.clear();
  for (const auto& [index, before] : round_.initial_velocities) {
    const Fixed spin_max = state.bounds[index].traits.spin_max;
    Twist& after = workspace.impact_bodies[index].velocity;
    // The displacement must agree with the velocity at which the body will move.
    after = add_scaled(after, {}, 0, kSpeedMax, spin_max);
    const Twist change{after.linear - before.linear, after.spin - before.spin};
    SolverBody& body = workspace.solver_bodies[index];
    body.velocity = add_scaled(body.velocity, change, kFixedOne, kSolverSpeedMax, kSolverSpeedMax);
    // begin_substep() has damped the velocity before the impact.
    const Twist loss{scale(change.linear, compute_damping_loss(state.settings.linear_damping)),
                     multiply(change.spin, compute_damping_loss(state.settings.angular_damping),
                              kUnitFractionBits)};
    for (Twist* const twist : {&body.velocity, &workspace.impact_bodies[index].free_change}) {
      *twist = add_scaled(*twist, loss, -kFixedOne, kSolverSpeedMax, kSolverSpeedMax);
    }
    // The earlier substeps, and a reversal at the end of this one.
    const int32_t substep_count = substep + 2;
    body.displacement = add_scaled(body.displacement, change, -times_.last_delays[index],
                                   substep_count * kSpeedMax, substep_count * spin_max);
    times_.displacements[index] = add_scaled({times_.displacements[index]}, change,
                                             -times_.last_delays[index], kSolverSpeedMax, 0)
                                      .linear;
    if ((round_.has_rebound || round_.method.is_refined) &&
        std::abs(change.linear.x) + std::abs(change.linear.y) + std::abs(change.spin) >
            kDeflectionSpeedMin) {
      deflected_bodies_.push_back(index);
    }
    workspace.graph.for_each_contact(
        index, [&](uint32_t contact_index) { outdated_contacts_.insert(contact_index); });
    round_.struck_bodies.erase(index);
    round_.coupled_bodies.erase(index);
  }
  round_.initial_velocities.clear();
  round_.impacts.clear();
}

void ImpactSolver::update_queue(const State& state, Workspace& workspace) {
  const ContactGraph& graph = workspace.graph;
  contact_indices_.clear();
  outdated_contacts_.for_each([&](uint32_t index) {
    workspace.impact_queue.invalidate_contact(workspace.island_table, index);
    if (graph.is_solved(index)) {
      contact_indices_.push_back(index);
    }
  });
  outdated_contacts_.clear();
  find_impacts(state, workspace, contact_indices_);
}

void ImpactSolver::solve_round(State& state, Workspace& workspace, int substep, Island& island) {
  round_.method = island.method;
  round_.budget = kImpactBudget - island.work.impacts[substep];
  if (!round_.has_budget()) {
    return;
  }
  collector_.collect_round(state, workspace, island, imminent_impacts_);
  round_.budget -= kRoundCost;
  impulse_solver_.solve_round(state, workspace);
  finish_round(state, workspace, substep);
  round_.budget -= (outdated_contacts_.count() + island.impact_contacts.count) / kContactsPerSolve;
  island.work.impacts[substep] = narrow(kImpactBudget - round_.budget);
  if (!deflected_bodies_.empty()) {
    refresh_bodies(state, workspace, substep, deflected_bodies_);
  }
  update_queue(state, workspace);
}

bool ImpactSolver::solve_substep(State& state, Workspace& workspace, int substep) {
  times_.struck_bodies.clear();
  times_.bounced_pendulums.clear();
  if (substep == 0) {
    curving_bodies_.clear();
  } else {
    for (const uint32_t joint_index : workspace.joint_indices) {
      for (const BodyIndex index : state.joints[joint_index].body_indices) {
        if (is_path_bent(state, workspace, index)) {
          curving_bodies_.insert(index);
        }
      }
    }
  }
  find_impacts(state, workspace);
  bool has_changed = !curving_bodies_.is_empty();
  if (has_changed) {
    refresh_curving_bodies(state, workspace, substep);
  }
  IslandTable& table = workspace.island_table;
  while (const std::optional<uint16_t> root =
             workspace.impact_queue.pop_island(table, imminent_impacts_)) {
    solve_round(state, workspace, substep, table.get_island(*root));
    has_changed = true;
  }
  workspace.impact_queue.clear(table);
  return_pendulums(state, workspace, times_, substep);
  return has_changed;
}

}  // namespace tickarena::physics
