#pragma once

#include "proto/arena.pb.h"
#include "simulation/world/world.hpp"

namespace tickarena {

/// `scene` is a binary scene or a checkpoint. Creates its world, so it takes up to several
/// milliseconds.
[[nodiscard]] inline pb::SceneCost estimate_scene_cost(ByteView scene) {
  // A body in a pile takes about this long, and a free one half of it.
  constexpr uint32_t kAwakeBodyCostUs = 1;
  pb::SceneCost cost;
  if (const Result<world::World> world = world::World::create(scene)) {
    const auto statistics = world->get_engine().get_statistics();
    cost.set_tick_cost_us(world->is_idle() ? 0 : kAwakeBodyCostUs * statistics.awake_body_count);
    cost.set_body_count(statistics.body_count);
  }
  return cost;
}

}  // namespace tickarena
