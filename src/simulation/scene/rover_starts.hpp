#pragma once

#include "simulation/scene/field_reader.hpp"
#include "simulation/world/scene.hpp"

/// The fields that place rovers, in a scene or in one of its teams.
namespace tickarena::scene {

[[nodiscard]] world::Rectangle read_rectangle(const FieldReader& field,
                                              const world::Rectangle& default_value);

/// Appends the list `starts` to the rover starts of `scene`, which has all its bodies.
void read_rover_starts(const FieldReader& starts, world::Scene& scene);

}  // namespace tickarena::scene
