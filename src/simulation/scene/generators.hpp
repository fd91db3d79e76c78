#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.hpp"
#include "simulation/world/scene.hpp"

namespace tickarena::scene {

struct GeneratorParameters {
  /// One of get_generator_kinds().
  std::string kind;
  /// Dynamic bodies, without rovers. Absent: the kind's default. Refused if the kind is fixed.
  std::optional<uint32_t> body_count;
  /// The number of rovers for which the scene keeps free start poses. More can still join.
  uint32_t rover_count = 30;
  uint64_t seed = 1;
};

[[nodiscard]] std::vector<std::string_view> get_generator_kinds();

/// Generators use floating point and may change between releases: replays depend on the stored
/// binary scene only. Returns kInvalidArgument for an unknown kind or a count beyond its limit.
[[nodiscard]] Result<world::Scene> generate_scene(const GeneratorParameters& parameters);

}  // namespace tickarena::scene
