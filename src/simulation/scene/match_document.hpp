#pragma once

#include "simulation/scene/field_reader.hpp"
#include "simulation/world/scene.hpp"

namespace tickarena::scene {

/// Reads `match` and the `tags` of the bodies of the document `root` (docs/matches.md), whose other
/// fields are in `scene`. If `scene` has a template's match, this changes only its texts, times and
/// permissions.
void read_match(const FieldReader& root, world::Scene& scene);

}  // namespace tickarena::scene
