#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "simulation/physics/impact_round.hpp"

namespace tickarena::physics {

/// Finds the impulses of a round of impacts. No impulse does positive work.
class ImpulseSolver {
 public:
  ImpulseSolver(ImpactRound& round, ImpactTimes& times);

  /// Changes the velocities in Workspace::impact_bodies.
  void solve_round(const State& state, Workspace& workspace);

 private:
  /// Impacts and joint rows that share no dynamic body with others.
  struct Group {
    [[nodiscard]] int64_t get_size() const { return std::ssize(impacts) + std::ssize(joint_rows); }

    [[nodiscard]] bool has_pendulum_bounce() const {
      return std::ranges::any_of(impacts, &Impact::is_pendulum_bounce);
    }

    template <typename Function>
    void for_each_row(const Function& visit_row) const {
      for (Impact* const impact : impacts) {
        std::ranges::for_each(std::span(impact->normals).first(impact->point_count), visit_row);
        visit_row(impact->tangent);
      }
      for (JointImpactRow* const row : joint_rows) {
        visit_row(row->constraint);
      }
    }

    std::span<Impact* const> impacts;
    std::span<JointImpactRow* const> joint_rows;
  };

  /// Returns true if the group has converged, or if the budget is spent.
  bool iterate(Workspace& workspace, const Group& group, int64_t iteration_count_max);
  /// Returns false if an impulse is too large for iterate() to continue.
  bool solve_directly(Workspace& workspace, const Group& group);
  void solve_group(Workspace& workspace, const Group& group);
  /// Returns kFixedOne if the impulses of a solved `group` add no energy. Otherwise returns the
  /// factor for them at which the group as a whole rebounds with its greatest restitution.
  [[nodiscard]] Fixed compute_impulse_scale(const State& state, const Workspace& workspace,
                                            const Group& group) const;
  /// Multiplies the impulses of `group`, and the velocity changes that they caused, by `factor`.
  void scale_impulses(Workspace& workspace, const Group& group, Fixed factor);
  /// Calls solve_group(), and corrects a result that adds energy because it has not converged.
  void solve_group_passively(const State& state, Workspace& workspace, const Group& group);
  /// Makes the jointed bodies of a solved group change their velocities at one time.
  void synchronize_delays(const State& state, Workspace& workspace, const Group& group);
  /// ImpactSolver displaces the bodies of a solved group by their delays. Scales its impulses so
  /// that the kinetic energy changes by the work that gravity and forces do on that displacement.
  void apply_delay_work(const State& state, Workspace& workspace, const Group& group);
  void solve_coupled_impacts(const State& state, Workspace& workspace);

  ImpactRound& round_;
  ImpactTimes& times_;
  /// By the root in Workspace::partition, the sort key of a group.
  std::vector<uint16_t> group_keys_ = std::vector<uint16_t>(kBodyCountMax);
  std::vector<Impact*> coupled_impacts_;
  std::vector<JointImpactRow*> sorted_joint_rows_;
  /// Parallel arrays of solve_directly(). The first has each row's target velocity.
  std::vector<std::pair<ConstraintRow*, Fixed>> solved_rows_;
  std::vector<DirectRow> direct_rows_;
  /// The dynamic bodies of the group being solved, as a set and with their initial velocities.
  BodySet group_bodies_;
  std::vector<std::pair<BodyIndex, Twist>> group_velocities_;
};

}  // namespace tickarena::physics
