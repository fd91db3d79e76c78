#pragma once

#include <string>

#include "base/error.hpp"

namespace tickarena::bench {

struct PhysicsOptions {
  std::string scene_name;
  std::string report_file;
  /// One of physics::list_instruction_sets(); empty for the best.
  std::string instruction_set;
};

/// Runs a scene on one core, first on the stepper alone and then on a whole replica, and writes the
/// report that docs/physics.md describes.
[[nodiscard]] Result<void> run_physics_benchmark(const PhysicsOptions& options);

}  // namespace tickarena::bench
