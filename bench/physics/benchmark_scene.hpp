#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <vector>

#include "simulation/formats/command.hpp"
#include "simulation/physics/engine.hpp"

namespace tickarena::bench {

/// docs/physics.md describes the scenes.
inline constexpr std::array<std::string_view, 9> kPhysicsSceneNames = {
    "field",  "scrum",      "pile",   "classroom",  "workshop",
    "asleep", "two_rovers", "chains", "many_chains"};

/// The bodies of a benchmark scene and the controller of its rovers. Other engines can reproduce it
/// exactly: all its randomness is one xorshift32 stream with seed 1.
class BenchmarkScene {
 public:
  /// A rover gets a command on every second tick and holds it until the next.
  static constexpr uint8_t kCommandPeriod = 2;

  struct Rover {
    /// An index into get_bodies().
    uint32_t body_index = 0;
    double target_speed = 0;
    double heading = 0;
  };

  /// `name` must be one of kPhysicsSceneNames.
  explicit BenchmarkScene(std::string_view name);

  /// Returns the next command of rover `rover_index`, whose body has `state`.
  [[nodiscard]] world::ForceCommand steer_rover(size_t rover_index,
                                                const physics::BodyState& state);

  [[nodiscard]] bool has_escaped(physics::Vector2 position) const;

  [[nodiscard]] const physics::Settings& get_settings() const { return settings_; }
  [[nodiscard]] const std::vector<physics::BodyDefinition>& get_bodies() const { return bodies_; }
  /// The body with index i in get_bodies() has the id i + 1.
  [[nodiscard]] const std::vector<physics::JointDefinition>& get_joints() const { return joints_; }
  [[nodiscard]] double get_half_extent() const { return half_extent_; }
  [[nodiscard]] const std::vector<Rover>& get_rovers() const { return rovers_; }

 private:
  /// Returns a value in [0, 1).
  double draw_fraction();
  void add_object(double x, double y, double jitter, bool is_rotated);
  void add_rover(double x, double y, double angle, double heading);
  void add_wall(double x, double y, double half_width, double half_height);
  void add_enclosure();
  void build_field(int body_count, int column_count, int rover_count);
  /// Adds ten joints to a field: motors, welds and springs, between bodies and to static anchors.
  void add_workshop_joints();
  void build_scrum();
  void build_pile();
  void build_chains(int chain_count);

  physics::Settings settings_{.linear_damping = physics::to_fixed(2),
                              .angular_damping = physics::to_fixed(2)};
  std::vector<physics::BodyDefinition> bodies_;
  std::vector<physics::JointDefinition> joints_;
  std::vector<Rover> rovers_;
  double half_extent_ = 50;
  bool is_converging_ = false;
  uint32_t random_state_ = 1;
};

}  // namespace tickarena::bench
