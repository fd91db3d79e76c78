#pragma once

#include <cstdint>
#include <vector>

#include "simulation/physics/center_sweep.hpp"
#include "simulation/physics/contact_graph.hpp"
#include "simulation/physics/motion_bounds.hpp"

namespace tickarena::physics {

struct Workspace;

/// Corrects the motion of a step so that no dynamic body's center enters another body.
///
/// Two bodies retreat along their normal, each by at most what it has approached, so they can still
/// slide. That travel is relative to the body's frame, which is at rest unless a kinematic body
/// pushes it. A body that has retreated too often stays at its start pose in its frame, where it
/// cannot enter another such body. So the work per body is bounded, and depends on no distant body.
class MotionClamp {
 public:
  MotionClamp();

  /// Follows the first find_contacts() of a step, before any manifold is modified.
  void record_overlaps(const State& state, ContactGraph& graph);
  /// Follows finish_integration(). Workspace::start_poses must have every awake body. Returns true
  /// if it has woken bodies.
  [[nodiscard]] bool clamp_motions(State& state, Workspace& workspace);
  /// Returns the bodies whose motion the last clamp_motions() has changed.
  [[nodiscard]] const BodySet& get_clamped_bodies() const { return clamped_bodies_; }

 private:
  struct Frame {
    /// A frame replaces one of lower priority.
    [[nodiscard]] int64_t get_priority() const {
      return is_blocked ? INT64_MAX : dot(travel, travel);
    }

    Vector2 travel;
    /// The frame is at rest, and kinematic bodies move over its body.
    bool is_blocked = false;
  };

  struct Correction {
    Frame frame;
    /// In the present frame.
    uint8_t retreat_count = 0;
    uint8_t frame_change_count = 0;
  };

  void enqueue_body(BodyIndex index);
  /// Separates the body from each of its neighbors.
  void check_body(State& state, Workspace& workspace, BodyIndex index);
  [[nodiscard]] std::optional<CenterEntry> find_entry(const State& state,
                                                      const Workspace& workspace, BodyIndex index,
                                                      BodyIndex obstacle_index) const;
  /// Corrects at least one of the bodies, unless the obstacle is a kinematic body that jams.
  void resolve_entry(State& state, Workspace& workspace, BodyIndex index, BodyIndex obstacle_index,
                     const CenterEntry& entry);
  /// Returns false, and changes nothing, if the bodies have not approached far enough to retreat.
  bool retreat_pair(State& state, Workspace& workspace, BodyIndex index, BodyIndex obstacle_index,
                    const CenterEntry& entry);
  /// Applies to the body's whole linkage.
  void set_frame(State& state, Workspace& workspace, BodyIndex index, const Frame& frame);
  /// Counts a retreat, and sets the pose at the end of the step. After too many, or if that would
  /// open a joint, returns the body's linkage to its start poses instead.
  void retreat_body(State& state, const Workspace& workspace, BodyIndex index, const Pose& pose);
  void set_end_pose(State& state, const Workspace& workspace, BodyIndex index, const Pose& pose);

  /// By body index, like the next field. Both are zero between steps.
  std::vector<MotionMargin> margins_ = std::vector<MotionMargin>(kBodyCountMax);
  std::vector<Correction> corrections_ = std::vector<Correction>(kBodyCountMax);
  BodySet clamped_bodies_;
  /// A ring buffer of `queued_bodies_`, which await check_body().
  std::vector<uint16_t> queue_ = std::vector<uint16_t>(kBodyCountMax);
  uint32_t queue_end_ = 0;
  BodySet queued_bodies_;
  std::vector<uint16_t> neighbors_ = std::vector<uint16_t>(kBodyCountMax);
  std::vector<uint16_t> linkage_;
  bool has_woken_bodies_ = false;
};

}  // namespace tickarena::physics
