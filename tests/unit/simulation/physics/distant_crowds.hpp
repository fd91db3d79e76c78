#pragma once

#include <utility>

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

/// Adds crates that strike a shelf and come to rest, each at another time within the first second.
inline void add_distant_settling_crates(TestWorld& world) {
  world.add_wall(make_crate(100, 0.5), 0, 199.5);
  for (int index = 0; index < 40; ++index) {
    world.add_body({.shape = make_crate(0.25, 0.25),
                    .position = to_fixed(2 * index, 200.25 + 0.05 * index),
                    .velocity = to_fixed(0, -2)});
  }
}

/// Adds a closed bin with a lattice of fast, elastic balls.
inline void add_agitated_bin(TestWorld& world, double x, double y, int side_count, double radius) {
  constexpr double kPitch = 0.21;
  const double half_size = kPitch * side_count / 2;
  for (const double sign : {-1, 1}) {
    world.add_wall(make_crate(0.5, half_size + 1), x + sign * (half_size + 0.5), y);
    world.add_wall(make_crate(half_size, 0.5), x, y + sign * (half_size + 0.5));
  }
  for (int row = 0; row < side_count; ++row) {
    for (int column = 0; column < side_count; ++column) {
      const double heading = 1 + row * row + 2.4 * column;
      world.add_body({.shape = make_ball(radius),
                      .position = to_fixed(x - half_size + kPitch * (column + 0.5),
                                           y - half_size + kPitch * (row + 0.5)),
                      .velocity = to_fixed(30 * std::cos(heading), 30 * std::sin(heading)),
                      .friction = 0,
                      .restitution = kFixedOne});
    }
  }
}

/// Adds a horizontal chain of hinged links that hangs from a static one at (`x`, `y`).
inline void add_hinged_chain(TestWorld& world, double x, double y, int link_count) {
  const Shape shape = make_crate(0.1, 0.05);
  BodyIndex previous_index = world.add_wall(shape, x, y);
  for (int link = 1; link <= link_count; ++link) {
    const BodyIndex index = world.add_body({.shape = shape,
                                            .position = to_fixed(x + 0.2 * link, y),
                                            .velocity = to_fixed(0, 30 * std::sin(link))});
    world.add_joint(std::exchange(previous_index, index), index,
                    {.type = JointType::kRevolute,
                     .anchor_a = to_fixed(0.1, 0),
                     .anchor_b = to_fixed(-0.1, 0)});
  }
}

/// Adds islands that exhaust their budgets for impacts, refreshes, contact iterations, mechanisms
/// and joint blocks, and bodies with more neighbors than they may have pairs. The arena
/// stays below kPairCountMax, which is the one limit that islands share.
inline void add_distant_overload(TestWorld& world) {
  add_agitated_bin(world, -100, 300, 18, 0.1);
  add_agitated_bin(world, -200, 300, 18, 0.1);
  for (int index = 0; index < 500; ++index) {
    world.add_body({.shape = make_crate(10, 0.05),
                    .position = to_fixed(0.15 * index - 400, 300),
                    .angle = kQuarterTurn / 2,
                    .velocity = to_fixed(0, 20)});
  }
  for (int index = 0; index < 4; ++index) {
    add_agitated_bin(world, -100 - 10 * index, 200, 4, 0.104);
    add_hinged_chain(world, 50 * index, 300, 100);
  }
  add_hinged_chain(world, 0, 400, 600);
  add_distant_planks(world, 600);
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
