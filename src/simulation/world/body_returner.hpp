#pragma once

#include <set>

#include "simulation/world/world_state.hpp"

namespace tickarena::world {

/// Performs the actions `return_body` and `return_rovers` of one step. From engine version 5 on,
/// their cost is bounded: a body returns once, and few rovers search for another pose.
class BodyReturner {
 public:
  BodyReturner(WorldState& state, TickEvents& events) : state_(state), events_(events) {}

  /// A body without room stays where it is.
  void return_body(BodyId body_id);
  void return_rovers();

 private:
  /// A search costs up to 1,700 overlap queries. Further rovers return to their occupied starts.
  static constexpr int kSearchCountMax = 4;

  [[nodiscard]] std::optional<StartPose> select_rover_pose(BodyId rover_id);
  /// Also returns the bodies that the scene's joints connect with it.
  void return_mechanism(BodyId body_id);
  /// Returns false if the body has no room.
  bool return_scene_body(BodyId body_id);

  WorldState& state_;
  TickEvents& events_;
  std::set<BodyId> returned_ids_;
  int search_count_ = 0;
};

}  // namespace tickarena::world
