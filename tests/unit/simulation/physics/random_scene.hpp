#pragma once

#include <optional>
#include <vector>

#include "invariant_checker.hpp"
#include "property_sweep.hpp"

namespace tickarena::physics {

/// Builds a scene in which no two bodies overlap, in a square whose lower edge is at y = 0. The
/// gravity, damping, sizes and materials are random, over the ranges that the engine accepts.
class RandomScene {
 public:
  /// The square has room for a cluster of 1 to `body_count_max` bodies.
  RandomScene(Trial& trial, int body_count_max);

  /// Gives the bodies that are added afterwards one size and density, and no restitution.
  void make_bodies_uniform();

  /// Encloses the square, and adds up to three static obstacles. Follows the other bodies.
  void add_static_bodies();
  /// Adds a grid or a row of bodies in the lower right corner, each at up to `speed_max`.
  void add_cluster(double speed_max = 0);
  /// Adds a chain with joints of all types, which may have a static anchor and a loop.
  void add_linkage(bool has_motors);
  /// Adds a body of any density at the left that moves toward the cluster.
  void add_projectile(double speed);
  /// Adds a rover at the left that faces the cluster.
  BodyIndex add_rover();
  /// Adds a kinematic wall or paddle at the left that moves toward the cluster. `speed` bounds that
  /// of its fastest point.
  void add_kinematic_body(double speed);

  [[nodiscard]] double get_side_length() const { return side_length_; }

  TestWorld world;

 private:
  double draw_uniform(double minimum, double maximum);
  double draw_magnitude(double minimum, double maximum);
  /// Returns a resting body whose outline is within `radius` of `position`.
  BodyDefinition draw_body(Point position, double radius);
  Shape draw_shape(double radius);
  /// Adds nothing if the circle of `radius` around the body overlaps that of another one.
  std::optional<BodyIndex> add_separate_body(const BodyDefinition& definition, double radius);
  void add_random_joint(BodyIndex index_a, BodyIndex index_b, bool has_motor);

  Trial& trial_;
  Random random_;
  int body_count_;
  int row_count_;
  double radius_min_;
  double radius_max_;
  /// The radius of the space at the left for a projectile, rover or kinematic body.
  double launch_radius_;
  double pitch_;
  double side_length_;
  Point launch_position_;
  double density_min_;
  double density_max_;
  /// Negative if each body has its own.
  double restitution_;
  /// Bodies at rest sleep until something touches them.
  bool is_asleep_;
  std::vector<std::pair<Point, double>> occupied_circles_;
};

}  // namespace tickarena::physics
