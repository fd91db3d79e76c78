#pragma once

#include <cstdint>

#include "base/random.hpp"
#include "simulation/physics/engine.hpp"

namespace tickarena::physics {

/// Seeded random use of every operation of an engine. It uses only integers, so a seed gives the
/// same calls on every platform. A copy continues identically on an equal engine.
class CommandStream {
 public:
  enum class Profile : uint8_t {
    /// A bin under gravity, with dense contact.
    kHeap,
    /// A damped floor on which bodies keep falling asleep and waking.
    kFloor,
    /// Values at and between the limits, coincident positions and joint loops.
    kExtreme,
  };

  CommandStream(Profile profile, uint64_t seed) : profile_(profile), random_(seed) {}

  [[nodiscard]] Engine create_engine(uint32_t body_count, EngineVersion version = kEngineVersion);

  /// Issues one tick's commands. Every 300 ticks it stays silent for 120, so that islands sleep.
  void issue_commands(Engine& engine);

  /// Returns a hash of the results of all commands and queries so far.
  [[nodiscard]] uint64_t get_result_hash() const { return result_hash_; }

 private:
  [[nodiscard]] bool is_extreme() const { return profile_ == Profile::kExtreme; }
  /// The extreme profile draws from [minimum, maximum], favoring both ends and all magnitudes; the
  /// others draw from [usual_minimum, usual_maximum].
  int32_t draw_value(int32_t usual_minimum, int32_t usual_maximum, int32_t minimum,
                     int32_t maximum);
  int32_t draw_signed(int32_t usual_magnitude, int32_t magnitude_max);
  Vector2 draw_vector(int32_t usual_magnitude, int32_t magnitude_max);
  Shape draw_shape(Fixed half_extent_max);
  BodyDefinition draw_body();
  JointDefinition draw_joint(const Engine& engine, BodyIndex index);
  /// Relocates a body without joints, or changes a motor.
  void adjust_body(Engine& engine, BodyIndex index);
  void issue_command(Engine& engine);
  void record_result(uint64_t value) { result_hash_ = mix_bits(result_hash_ + value + 1); }

  Profile profile_;
  Random random_;
  uint32_t tick_count_ = 0;
  uint64_t result_hash_ = 0;
};

}  // namespace tickarena::physics
