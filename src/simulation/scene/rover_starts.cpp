#include "simulation/scene/rover_starts.hpp"

#include <tuple>

#include "simulation/world/population.hpp"

namespace tickarena::scene {

world::Rectangle read_rectangle(const FieldReader& field, const world::Rectangle& default_value) {
  if (!field.is_present()) {
    return default_value;
  }
  field.expect_keys({"min", "max"});
  const world::Rectangle rectangle{field.get_required_member("min").read_vector(),
                                   field.get_required_member("max").read_vector()};
  field.check_result(world::validate_rectangle("the rectangle", rectangle));
  return rectangle;
}

std::vector<Result<void>> check_rover_starts(const world::Scene& scene) {
  physics::Engine engine(physics::Settings{});
  for (const physics::BodyDefinition& body : scene.bodies) {
    if (body.type == physics::BodyType::kStatic) {
      // An invalid body has its own error.
      std::ignore = engine.create_body(body);
    }
  }
  const std::vector<world::StartPose>& starts = scene.rovers.start_poses;
  std::vector<Result<void>> results(starts.size());
  for (size_t index = 0; index < starts.size(); ++index) {
    if (const physics::Vector2 position = starts[index].position;
        !scene.bounds.contains(position) || !physics::validate_point(position)) {
      results[index] =
          make_error(ErrorCode::kInvalidArgument, "the position is outside the bounds");
    } else if (world::overlaps_rover_outline(engine, {}, starts[index])) {
      results[index] = make_error(ErrorCode::kInvalidArgument,
                                  "a rover at this position would overlap a static body");
    }
  }
  std::vector<BodyId> rover_ids(starts.size());
  // Rovers take their starts in any order, so each is tested before and after the later ones.
  for (const bool creates_rovers : {true, false}) {
    for (size_t index = 0; index < starts.size(); ++index) {
      if (results[index] &&
          world::overlaps_rover_outline(engine, rover_ids[index], starts[index])) {
        results[index] = make_error(ErrorCode::kInvalidArgument,
                                    "a rover at this position would overlap that of another start");
      } else if (results[index] && creates_rovers) {
        physics::BodyDefinition rover = world::kRoverDefinition;
        rover.position = starts[index].position;
        rover.angle = starts[index].angle;
        rover_ids[index] = engine.create_body(rover).value_or(BodyId{});
      }
    }
  }
  return results;
}

void read_rover_starts(const FieldReader& starts, world::Scene& scene) {
  const std::vector<FieldReader> elements = starts.get_elements(world::kRoverCountMax);
  if (elements.empty()) {
    return;
  }
  const size_t first_index = scene.rovers.start_poses.size();
  for (const FieldReader& start : elements) {
    start.expect_keys({"position", "angle"});
    scene.rovers.start_poses.push_back({start.get_required_member("position").read_vector(),
                                        start.get_member("angle").read_angle()});
  }
  const std::vector<Result<void>> results = check_rover_starts(scene);
  for (size_t index = 0; index < elements.size(); ++index) {
    elements[index].get_member("position").check_result(results[first_index + index]);
  }
}

}  // namespace tickarena::scene
