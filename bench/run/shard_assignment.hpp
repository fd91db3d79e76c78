#pragma once

#include <span>
#include <vector>

#include "base/ids.hpp"
#include "bench/workload.hpp"
#include "proto/benchmark.pb.h"

namespace tickarena::bench {

/// The resources of the load generator.
struct GeneratorCapacity {
  uint32_t host_count = 1;
  /// The last hosts, which run the spectators of large audiences and nothing else. With 0, all
  /// hosts share them.
  uint32_t audience_host_count = 0;
  /// Per host.
  uint32_t core_count = 1;
  /// Per process.
  uint32_t open_file_limit = 0;
};

/// Divides the clients of `workload` among single-threaded processes. Students and spectators never
/// share one, so that a large audience does not delay the measurement of students. An arena's
/// clients run on one host, except for the spectators of a large audience. `arena_ids` is parallel
/// to Workload::arenas.
[[nodiscard]] std::vector<pb::PlannedShard> assign_shards(const Workload& workload,
                                                          std::span<const ArenaId> arena_ids,
                                                          const GeneratorCapacity& capacity);

}  // namespace tickarena::bench
