#pragma once

#include <complex>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "simulation/physics/engine.hpp"

namespace tickarena::physics {

using Point = std::complex<double>;

/// A body in SI units.
struct ObservedBody {
  /// Returns the signed distance of a point from the outline, which is too low beyond a corner.
  [[nodiscard]] double compute_distance(Point point) const;

  BodyType type = BodyType::kStatic;
  /// The outward normal of each edge and its distance from the center. Empty for a circle.
  std::vector<std::pair<Point, double>> edges;
  double outer_radius = 0;
  double mass = 0;
  double gyration_square = 0;
  Point position;
  Point rotation;
  Point velocity;
  double angular_velocity = 0;
};

/// Checks the invariants of docs/physics.md in floating point. It reads only the public state and
/// shares no geometry with the engine. The engine's bodies and joints must not be added or removed.
class InvariantChecker {
 public:
  explicit InvariantChecker(const Engine& engine);

  /// Compares the engine with its state at the previous call.
  void check_step();

  /// Describes each time that a dynamic body's center moved into or through a body with which it
  /// collides, other than a kinematic body that left it no room.
  [[nodiscard]] const std::vector<std::string>& get_entries() const { return entries_; }
  /// Returns the greatest rise of the energy above an earlier minimum, as a fraction of the initial
  /// energy. That is the sum of kinetic energy, that of the springs, and that of the height above
  /// y = 0.
  [[nodiscard]] double get_energy_gain() const { return energy_rise_ / initial_energy_; }
  /// Returns the greatest speed that the center of a dynamic body has had.
  [[nodiscard]] double get_speed_max() const { return speed_max_; }
  /// Also marks each dynamic body that joints and nearby dynamic bodies connect to a marked one.
  void mark_connected_bodies(std::vector<bool>& is_marked) const;

 private:
  /// With `is_lower_bound`, omits the oscillation that docs/physics.md states for stiff springs.
  [[nodiscard]] double compute_energy(bool is_lower_bound = false) const;
  [[nodiscard]] bool has_entered(BodyIndex index, BodyIndex obstacle_index) const;
  /// Returns true if joints and touching bodies connect the body to one that is not dynamic, other
  /// than by touching `kinematic_index`.
  [[nodiscard]] bool is_jammed(BodyIndex index, BodyIndex kinematic_index) const;

  const Engine& engine_;
  std::vector<ObservedBody> bodies_;
  std::vector<ObservedBody> previous_bodies_;
  std::vector<JointDefinition> springs_;
  /// Both have each pair in both orders.
  std::set<std::pair<BodyIndex, BodyIndex>> jointed_pairs_;
  std::set<std::pair<BodyIndex, BodyIndex>> noncolliding_pairs_;
  std::vector<std::string> entries_;
  double initial_energy_ = 0;
  double energy_min_ = 0;
  double energy_rise_ = 0;
  double speed_max_ = 0;
};

}  // namespace tickarena::physics
