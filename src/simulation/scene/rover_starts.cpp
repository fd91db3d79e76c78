#include "simulation/scene/rover_starts.hpp"

#include <tuple>

#include "simulation/physics/engine.hpp"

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

void read_rover_starts(const FieldReader& starts, world::Scene& scene) {
  // Slightly less than the radius of the largest circle within a rover.
  constexpr physics::Fixed kInnerRadius = physics::to_fixed(0.28);
  const std::vector<FieldReader> elements = starts.get_elements(world::kRoverCountMax);
  if (elements.empty()) {
    return;
  }
  physics::Engine static_bodies(physics::Settings{});
  for (const physics::BodyDefinition& body : scene.bodies) {
    if (body.type == physics::BodyType::kStatic) {
      // An invalid body has its own error.
      std::ignore = static_bodies.create_body(body);
    }
  }
  for (const FieldReader& start : elements) {
    start.expect_keys({"position", "angle"});
    const FieldReader field = start.get_required_member("position");
    const physics::Vector2 position = field.read_vector();
    if (!scene.bounds.contains(position) || !physics::validate_point(position)) {
      field.fail("the position is outside the bounds");
    } else if (static_bodies.overlaps_circle(position, kInnerRadius)) {
      field.fail("a rover at this position would overlap a static body");
    }
    scene.rovers.start_poses.push_back({position, start.get_member("angle").read_angle()});
  }
}

}  // namespace tickarena::scene
