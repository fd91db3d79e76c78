#pragma once

#include <string_view>
#include <vector>

#include "world_support/recorded_arena.hpp"

namespace tickarena::fuzz {

/// Has every scene field, body type, shape and joint type.
extern const std::string_view kListedSceneDocument;

/// Returns small arenas after `tick_count` ticks of random commands: one with joints under gravity,
/// one with a heap of contacts, and one with sleeping bodies.
[[nodiscard]] std::vector<RecordedArena> record_seed_arenas(uint32_t tick_count);

}  // namespace tickarena::fuzz
