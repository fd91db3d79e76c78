#pragma once

#include <cstddef>

#include "base/ids.hpp"
#include "base/random.hpp"

namespace tickarena {

/// The routers of an arena with the lowest affinity keys form its first tier: they receive frames
/// from the simulators and relay them to the other routers, and students are sent to them.
inline constexpr size_t kFirstTierRouterCount = 3;

/// Rendezvous hashing: adding or losing a router moves only the arenas that rank it first.
constexpr uint64_t get_affinity_key(ArenaId arena_id, NodeId router_id) {
  return mix_bits(mix_bits(arena_id.value) + router_id.value);
}

}  // namespace tickarena
