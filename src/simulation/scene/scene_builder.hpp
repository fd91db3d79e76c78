#pragma once

#include <cstdint>

#include "base/random.hpp"
#include "simulation/world/scene.hpp"

namespace tickarena::scene {

/// In meters.
struct Point {
  double x = 0;
  double y = 0;
};

/// The parts from which generators assemble a scene. Arguments are in SI units.
class SceneBuilder {
 public:
  static constexpr double kWallThickness = 1;

  explicit SceneBuilder(uint64_t seed) : random_(seed) {}

  /// Makes a square floor around the origin, seen from above, with walls outside its edges.
  void make_top_down(double half_extent);
  /// Makes a closed bin whose floor is centered on the origin, seen from the side, with gravity.
  void make_side_view(double half_width, double height);

  // Each returns the body's id within the scene.
  BodyId add_body(const physics::Shape& shape, Point position, double angle = 0,
                  physics::BodyType type = physics::BodyType::kDynamic);
  BodyId add_wall(Point position, double half_width, double half_height, double angle = 0);
  /// Adds a crate or a ball of 0.3 m to 0.8 m, up to `jitter` from `position` on each axis.
  BodyId add_random_object(Point position, double jitter, bool is_rotated);

  /// Anchors are in the frames of the bodies.
  physics::JointDefinition& add_joint(physics::JointType type, BodyId body_a, Point anchor_a,
                                      BodyId body_b, Point anchor_b);
  void add_rover_start(Point position, double angle);
  /// Reorders the rover starts at random, so that the first few rovers are spread out too.
  void shuffle_rover_starts();

  /// Returns a value in [minimum, maximum).
  double draw_between(double minimum, double maximum);
  double draw_angle();

  Random& get_random() { return random_; }
  world::Scene& get_scene() { return scene_; }
  physics::BodyDefinition& get_body(BodyId id) { return scene_.bodies[id.value - 1]; }

 private:
  /// Also sets the bounds and the rover area.
  void enclose_area(Point minimum, Point maximum);

  Random random_;
  world::Scene scene_;
};

physics::Shape make_box_shape(double half_width, double half_height);
physics::Shape make_circle_shape(double radius);

}  // namespace tickarena::scene
