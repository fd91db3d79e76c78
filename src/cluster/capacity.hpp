#pragma once

#include <limits>
#include <span>

#include "base/time.hpp"
#include "proto/replica.pb.h"

namespace tickarena {

/// Of the threads that step hot replicas. The limit on cores keeps the reserve for other work.
inline constexpr double kHotThreadUtilizationMax = 0.85;

/// A node of the cluster map with its newest known load.
struct LoadedNode {
  const pb::NodeEntry* entry = nullptr;
  const pb::NodeLoad* load = nullptr;
  const pb::SimulatorLoad* simulator_load = &pb::SimulatorLoad::default_instance();
};

/// A resource of the simulators.
struct Budget {
  double reserved = 0;
  double limit = 0;

  [[nodiscard]] double get_headroom() const { return limit - reserved; }
};

/// What the simulators can take in addition to their replicas.
struct Capacity {
  Budget cores;
  /// The threads that step hot replicas. Those replicas count in `cores` too.
  Budget hot_cores;
  /// Unlimited unless every simulator reports a memory limit.
  Budget memory_mib{.limit = std::numeric_limits<double>::infinity()};
  /// The lowest memory limit of a simulator. Those that share a limit have equal parts of it.
  double simulator_memory_mib_min = std::numeric_limits<double>::infinity();
  /// True while memory or the sequencer's own thread admits no arena.
  bool is_closed = false;
  /// For how long most simulators' ticks have been queueing; see CongestionMeter.
  Duration congestion_duration{};
  /// False in a cold start, which has no class to protect.
  bool has_established_arenas = false;
  uint64_t replica_count = 0;
};

/// Counts shared cores and memory once, and leaves room for two replicas of every arena after the
/// loss of any zone. See journal/admission.md.
[[nodiscard]] Capacity compute_capacity(std::span<const LoadedNode> nodes);

}  // namespace tickarena
