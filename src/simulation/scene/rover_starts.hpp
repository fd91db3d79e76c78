#pragma once

#include "simulation/scene/field_reader.hpp"
#include "simulation/world/scene.hpp"

/// The fields that place rovers, in a scene or in one of its teams.
namespace tickarena::scene {

[[nodiscard]] world::Rectangle read_rectangle(const FieldReader& field,
                                              const world::Rectangle& default_value);

/// Returns for each of the scene's starts whether a rover has room there, beside the static bodies
/// and the rovers of the other starts.
[[nodiscard]] std::vector<Result<void>> check_rover_starts(const world::Scene& scene);

/// Appends the list `starts` to the rover starts of `scene`, which has all its bodies.
void read_rover_starts(const FieldReader& starts, world::Scene& scene);

}  // namespace tickarena::scene
