#pragma once

#include <cstdint>
#include <string>

#include "base/error.hpp"

namespace tickarena::bench {

struct ReplicaOptions {
  std::string scene_kind = "field";
  uint32_t body_count = 4950;
  uint32_t rover_count = 2;
  /// The replicas tick in turn, so with many of them each tick starts with a cold cache.
  uint32_t replica_count = 1;
  uint32_t tick_count = 3600;
};

/// Times what a simulator does with a replica, on one core, and prints the figures as JSON. Fails
/// if a replay or a reloaded checkpoint differs from the original.
[[nodiscard]] Result<void> run_replica_benchmark(const ReplicaOptions& options);

}  // namespace tickarena::bench
