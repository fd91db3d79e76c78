#pragma once

#include "simulation/world/upgrade.hpp"
#include "test_world.hpp"

namespace tickarena::physics {

/// As TestWorld, for engine versions 1 to 3.
class FrozenTestWorld {
 public:
  FrozenTestWorld(const Settings& settings, EngineVersion version)
      : engine({{settings.gravity.x, settings.gravity.y},
                settings.linear_damping,
                settings.angular_damping},
               version) {}

  BodyIndex add_body(const BodyDefinition& definition, bool is_asleep = false) {
    Bytes bytes;
    ByteWriter writer(bytes);
    write_body(writer, definition);
    ByteReader reader(bytes);
    return engine
        .find_body(engine.create_body(frozen::physics::read_body(reader), is_asleep).value())
        .value();
  }

  BodyIndex add_wall(const Shape& shape, double x, double y) {
    return add_body({.type = BodyType::kStatic, .shape = shape, .position = to_fixed(x, y)});
  }

  BodyIndex add_floor() { return add_wall(make_crate(100, 0.5), 0, -0.5); }

  /// Runs for `seconds`, and returns the result in the newest engine version.
  TestWorld run_and_upgrade(double seconds) {
    for (int64_t step = round_to_integer(seconds * 60); step > 0; --step) {
      engine.step();
    }
    TestWorld upgraded(kEmptySpace);
    upgraded.engine = world::upgrade_engine(engine).value();
    return upgraded;
  }

  frozen::physics::Engine engine;
};

}  // namespace tickarena::physics
