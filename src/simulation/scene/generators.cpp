#include "simulation/scene/generators.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "simulation/scene/templates.hpp"

namespace tickarena::scene {
namespace {

struct Generator {
  std::string_view kind;
  void (*generate)(SceneSize, SceneBuilder&);
  /// 0 if the contents are fixed.
  uint32_t default_body_count;
};

constexpr std::array<Generator, 7> kGenerators = {{
    {"demo", generate_demo, 0},
    {"field", generate_field, 200},
    {"pile", generate_pile, 300},
    {"chains", generate_chains, 100},
    {"maze", generate_maze, 20},
    {"empty", generate_empty, 0},
    {"pendulums", generate_pendulums, 0},
}};

}  // namespace

std::vector<std::string_view> get_generator_kinds() {
  std::vector<std::string_view> kinds(kGenerators.size());
  std::ranges::transform(kGenerators, kinds.begin(), &Generator::kind);
  return kinds;
}

Result<world::Scene> generate_scene(const GeneratorParameters& parameters) {
  const std::span generators(kGenerators);
  const auto generator = std::ranges::find(generators, parameters.kind, &Generator::kind);
  if (generator == generators.end()) {
    return make_error(ErrorCode::kInvalidArgument, "kind=\"{}\" is not one of {}", parameters.kind,
                      fmt::join(get_generator_kinds(), ", "));
  }
  const bool is_empty_as_requested = parameters.kind == "empty" && parameters.body_count == 0;
  if (parameters.body_count && generator->default_body_count == 0 && !is_empty_as_requested) {
    return make_error(ErrorCode::kInvalidArgument,
                      "bodies={} would have no effect: kind=\"{}\" has fixed contents",
                      *parameters.body_count, parameters.kind);
  }
  const SceneSize size{parameters.body_count.value_or(generator->default_body_count),
                       parameters.rover_count};
  if (size.body_count > world::kDynamicBodyCountMax || size.rover_count > world::kRoverCountMax) {
    return make_error(ErrorCode::kInvalidArgument,
                      "bodies={} and rovers={} must not exceed {} and {}", size.body_count,
                      size.rover_count, world::kDynamicBodyCountMax, world::kRoverCountMax);
  }
  SceneBuilder builder(parameters.seed);
  generator->generate(size, builder);
  return std::move(builder.get_scene());
}

}  // namespace tickarena::scene
