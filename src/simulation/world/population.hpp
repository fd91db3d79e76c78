#pragma once

#include "simulation/world/world_state.hpp"

namespace tickarena::world {

/// `scene` is the decoded form of `bytes`.
[[nodiscard]] std::shared_ptr<const StoredScene> store_scene(ByteView bytes, const Scene& scene);

/// Creates the bodies and joints of `scene` in an engine that has none. An error names the body or
/// joint that does not fit.
[[nodiscard]] Result<void> populate_scene(const Scene& scene, WorldState& state);

/// Sets the unspecified anchors of a revolute, prismatic or weld joint so that both are at one
/// point: the specified anchor, or else the center of `body_b`, or of `body_a` if only that is
/// dynamic. The definitions must be valid.
[[nodiscard]] Result<void> fit_anchors(const physics::BodyDefinition& body_a,
                                       const physics::BodyDefinition& body_b,
                                       SpecifiedAnchors anchors, physics::JointDefinition& joint);

/// Creates the rover of `owner` at a free position, or at an occupied one if it finds none. It
/// leaves the scene's rover area if that admits no further body. From engine version 5 on, a player
/// who waits for the next round gets a start, but appears at the edge of the scene.
[[nodiscard]] Result<BodyId> create_rover(ParticipantId owner, WorldState& state);

/// Returns true if a body other than `rover_id` reaches into the outline of a rover at `pose`.
[[nodiscard]] bool overlaps_rover_outline(const physics::Engine& engine, BodyId rover_id,
                                          const StartPose& pose);

/// Returns a pose on the lower or upper edge of the scene's bounds that is free for `rover_id`.
[[nodiscard]] std::optional<StartPose> find_edge_pose(const WorldState& state, BodyId rover_id);

/// Returns true if the rover has none of the scene's starts, although one is vacant.
[[nodiscard]] bool can_take_listed_start(BodyId rover_id, const WorldState& state);

/// Replaces the start of a rover, and returns it.
StartPose assign_new_start(BodyId rover_id, WorldState& state);

/// Creates a rover in `state` for each participant who has one in `previous`, at the same start if
/// that is free.
[[nodiscard]] Result<void> restore_rovers(const WorldState& previous, WorldState& state);

[[nodiscard]] std::optional<StartPose> find_free_own_start(BodyId rover_id,
                                                           const WorldState& state);

/// Returns the pose at which the rover was created. If another body is there, or the rover is older
/// than engine version 2, returns the pose that a new rover would get. Returns nothing instead of a
/// pose inside another body.
[[nodiscard]] std::optional<StartPose> select_return_pose(BodyId rover_id, const WorldState& state);

}  // namespace tickarena::world
