#pragma once

#include "simulation/physics/workspace.hpp"

/// An island is a set of non-static bodies connected by contacts and joints. It sleeps and wakes as
/// a whole. A sleeping island has no pairs; the overlaps of its shapes hold the load, so the
/// contact impulses recover within a few substeps after it wakes.
namespace tickarena::physics {

/// Does nothing unless the body sleeps.
void wake_island(State& state, BodyIndex index);

/// Wakes every body whose box overlaps `box` and makes it look for new pairs.
void wake_region(State& state, const Box& box);

/// Puts the awake body to sleep and links it to `next_in_island`.
void put_body_to_sleep(State& state, BodyIndex index, BodyIndex next_in_island);

/// Puts each island whose bodies have all rested to sleep.
void put_islands_to_sleep(State& state, Workspace& workspace);

}  // namespace tickarena::physics
