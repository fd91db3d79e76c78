#pragma once

#include "simulation/world/world_state.hpp"

namespace tickarena::world {

/// `scene` is the decoded form of `bytes`.
[[nodiscard]] std::shared_ptr<const StoredScene> store_scene(ByteView bytes, const Scene& scene);

/// Creates the bodies and joints of `scene` in an engine that has none. An error names the index
/// of the joint that does not fit its bodies.
[[nodiscard]] Result<void> populate_scene(const Scene& scene, WorldState& state);

/// Creates the rover of `owner` at a free position, or at an occupied one if it finds none.
[[nodiscard]] Result<BodyId> create_rover(ParticipantId owner, WorldState& state);

}  // namespace tickarena::world
