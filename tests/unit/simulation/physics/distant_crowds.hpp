#pragma once

#include "test_world.hpp"

/// Bodies that stay awake, far from an experiment near the origin.
namespace tickarena::physics {

/// Adds `count` balls that keep gliding on floors far above the origin, each with one contact.
inline void add_distant_gliders(TestWorld& world, int count) {
  if (count != 0) {
    world.add_wall(make_crate(250, 0.5), 0, 199.5);
  }
  for (int index = 0; index < count; ++index) {
    world.add_body({.shape = make_ball(0.1),
                    .position = to_fixed(-240 + 0.5 * index, 200.1),
                    .velocity = to_fixed(0.2, 0),
                    .friction = 0});
  }
}

/// Adds one island of over 512 contacts, which slides along a shelf.
inline void add_distant_pile(TestWorld& world) {
  world.add_wall(make_crate(250, 0.5), 0, 299.5);
  for (int row = 0; row < 3; ++row) {
    for (int column = 0; column < 70; ++column) {
      world.add_body({.shape = make_crate(0.25, 0.25),
                      .position = to_fixed(0.51 * column, 300.25 + 0.5 * row),
                      .velocity = to_fixed(0.2, 0),
                      .friction = 0});
    }
  }
}

/// Adds `count` planks that rock on cylinders, each of which uses two rows of the accurate solver.
inline void add_distant_planks(TestWorld& world, int count) {
  for (int index = 0; index < count; ++index) {
    const int x = 2 * (index % 200);
    const int y = 200 + 5 * (index / 200);
    world.add_wall(make_ball(0.5), x, y);
    world.add_body({.shape = make_crate(0.9, 0.06),
                    .position = to_fixed(x, y + 0.56),
                    .angular_velocity = to_fixed(0.1)});
  }
}

/// Adds nothing, a pile, 700 gliders, 200 planks or 600, for a `crowd_kind` of 0 to 4.
inline void add_distant_crowd(TestWorld& world, int crowd_kind) {
  if (crowd_kind == 1) {
    add_distant_pile(world);
  } else if (crowd_kind == 2) {
    add_distant_gliders(world, 700);
  } else if (crowd_kind >= 3) {
    add_distant_planks(world, crowd_kind == 3 ? 200 : 600);
  }
}

}  // namespace tickarena::physics
