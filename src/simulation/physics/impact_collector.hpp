#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "simulation/physics/impact_queue.hpp"
#include "simulation/physics/impact_round.hpp"

namespace tickarena::physics {

/// Selects the impacts, supports and joint rows of a round.
class ImpactCollector {
 public:
  ImpactCollector(ImpactRound& round, ImpactTimes& times);

  /// Fills the empty round, which must have a budget, from all `imminent_impacts` of `island`. One
  /// of those must be closing. Another joins only if one of its bodies has an impact in the round.
  void collect_round(const State& state, Workspace& workspace, const Island& island,
                     std::span<ImminentImpact> imminent_impacts);

 private:
  void append_impact(const State& state, Workspace& workspace, uint32_t contact_index,
                     const std::array<ImpactPoint, 2>& points, Fixed delay);
  /// Appends those of `imminent_impacts` that no earlier one can affect.
  void collect_earliest_impacts(const State& state, Workspace& workspace,
                                std::span<ImminentImpact> imminent_impacts);
  /// Returns Impact::delay of the first impact of a struck body.
  [[nodiscard]] Fixed find_delay(BodyIndex index) const;
  void add_body(const Workspace& workspace, BodyIndex index, Fixed delay);
  /// Adds the contact as an inelastic impact if a struck body rests on it.
  void add_support(const State& state, Workspace& workspace, uint32_t contact_index);
  /// Adds what the struck bodies rest on, so that a ball bounces off a block as off the floor
  /// below.
  void collect_supports(const State& state, Workspace& workspace);
  /// Adds the bodies that an inelastic impact pushes sideways through inelastic
  /// contacts. Passing it on in rounds would converge too slowly for a long row.
  void collect_pushed_bodies(const State& state, Workspace& workspace, const Island& island);
  /// Adds the contact as a support if it is inelastic, lateral and closed. Returns true if it is.
  bool add_pushed_body(const State& state, Workspace& workspace, uint32_t contact_index,
                       BodyIndex pushing_index, BodyIndex pushed_index);
  /// Adds the rigid joints that link to the struck bodies, directly or not, and their bodies.
  void collect_joint_rows(const State& state, Workspace& workspace);

  ImpactRound& round_;
  ImpactTimes& times_;
  /// Scratch memory of the methods above.
  BodySet waiting_bodies_;
  BodySet impacted_bodies_;
  BodySet pushing_bodies_;
  ContactSet candidate_contacts_;
  ContactSet examined_contacts_;
  JointSet joints_;
  std::vector<uint16_t> joint_indices_;
};

}  // namespace tickarena::physics
