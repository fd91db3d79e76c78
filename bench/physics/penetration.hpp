#pragma once

#include <vector>

#include "simulation/physics/engine.hpp"

namespace tickarena::bench {

/// Appends the depth in mm of each overlap that involves a dynamic body. Works from the poses in
/// floating point, independently of the engine's contacts. All shapes must be circles or boxes.
void collect_penetrations(const physics::Engine& engine, std::vector<double>& depths_mm);

}  // namespace tickarena::bench
