#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "simulation/physics/contact_graph.hpp"

namespace tickarena::physics {

struct Workspace;

/// Shortens the motion of a step so that no dynamic body's center enters another dynamic body.
/// Only the work of gravity on the omitted path is removed from the velocities, so the next step
/// resolves the impact.
class MotionClamp {
 public:
  /// Follows the first find_contacts() of a step, before any manifold is modified.
  void record_overlaps(ContactGraph& graph);
  /// Follows finish_integration(). Workspace::start_poses must have every awake body.
  void clamp_motions(State& state, Workspace& workspace);

 private:
  /// Multiplies the body's motion by the Q1.30 `fraction`, or cancels it after too many calls.
  void shorten_motion(State& state, const Pose& start, BodyIndex index, int32_t fraction);

  struct Margin {
    /// A bound on the travel of any point of the body.
    Fixed travel = 0;
    /// Another body must travel farther than this to reach the body's center.
    Fixed slack = 0;
  };

  /// By body index. All zero between steps.
  std::vector<Margin> margins_ = std::vector<Margin>(kBodyCountMax);
  /// By body index, the calls of shorten_motion(). All zero between steps.
  std::vector<uint8_t> clamp_counts_ = std::vector<uint8_t>(kBodyCountMax);
  BodySet changed_bodies_;
  /// Bodies with overlapping boxes but without a Pair.
  std::vector<std::pair<uint16_t, uint16_t>> extra_pairs_;
};

}  // namespace tickarena::physics
