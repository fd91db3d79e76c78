#pragma once

#include <cmath>
#include <cstddef>

#include "base/ids.hpp"
#include "base/random.hpp"
#include "cluster/neighborhood.hpp"

namespace tickarena {

/// The routers of an arena with the lowest affinity keys form its first tier: they receive frames
/// from the simulators and relay them to the other routers, and students are sent to them.
inline constexpr size_t kFirstTierRouterCount = 3;

/// Rendezvous hashing: adding or losing a router moves only the arenas that rank it first.
/// The routers of the arena's neighborhood have lower keys than all others.
inline uint64_t get_affinity_key(const Neighborhoods& neighborhoods, ArenaId arena_id,
                                 NodeId router_id) {
  const uint64_t hash = mix_bits(mix_bits(arena_id.value) + router_id.value) >> 1;
  return neighborhoods.has_node(arena_id, router_id) ? hash : hash | uint64_t{1} << 63;
}

/// Returns the number of routers over which an audience spreads: 1 below 128 viewers, 13 for
/// 20,000.
inline size_t get_spread_router_count(uint64_t audience_size) {
  return 1 + static_cast<size_t>(std::sqrt(static_cast<double>(audience_size) / 128));
}

}  // namespace tickarena
