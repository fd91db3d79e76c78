#pragma once

#include "simulation/scene/scene_builder.hpp"

/// The generators behind generate_scene(). Each adds exactly `body_count` dynamic bodies unless
/// noted, and at least `rover_count` free rover starts.
namespace tickarena::scene {

struct SceneSize {
  uint32_t body_count = 0;
  uint32_t rover_count = 0;
};

// workload_scenes.cpp
void generate_field(SceneSize size, SceneBuilder& builder);
void generate_pile(SceneSize size, SceneBuilder& builder);
void generate_chains(SceneSize size, SceneBuilder& builder);
void generate_maze(SceneSize size, SceneBuilder& builder);
/// Ignores `size.body_count`.
void generate_empty(SceneSize size, SceneBuilder& builder);

// lesson_scenes.cpp. These have a fixed layout: they ignore `size.body_count`, and rovers beyond
// their starts appear at random free positions.
void generate_demo(SceneSize size, SceneBuilder& builder);
void generate_pendulums(SceneSize size, SceneBuilder& builder);

}  // namespace tickarena::scene
