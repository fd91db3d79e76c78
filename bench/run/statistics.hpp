#pragma once

#include <map>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "bench/fault_analysis.hpp"

namespace tickarena::bench {

/// docs/benchmark.md defines the figures. Latencies are in microseconds.
struct GroupStatistics {
  Histogram student_latency;
  Histogram student_steady_latency;
  Histogram spectator_latency;
  Histogram ack_latency;
  Histogram join_latency;
  Histogram warmup_join_latency;
  Histogram replay_latency;
  /// The stages of `student_steady_latency`.
  Histogram wait_and_transit;
  Histogram commit;
  Histogram ack_to_view;
  Histogram frame_bytes;
  uint64_t offered_count = 0;
  uint64_t acknowledged_count = 0;
  uint64_t unresolved_count = 0;
  uint64_t resync_count = 0;
  /// By name of the error code, and of the world's status.
  std::map<std::string_view, uint64_t> refusal_counts;
  std::map<std::string_view, uint64_t> result_counts;
  std::optional<double> tick_rate_hz_min;
};

struct RunStatistics {
  /// Parallel to Workload::groups.
  std::vector<GroupStatistics> groups;
  Histogram tick_commit;
  Histogram generator_lateness;
  /// Arenas whose viewers received no tick after the load ended.
  std::vector<ArenaId> stalled_arena_ids;
};

/// `arenas` is parallel to Workload::arenas.
[[nodiscard]] RunStatistics compute_statistics(const Workload& workload,
                                               std::span<const ArenaRecords> arenas,
                                               std::span<const FaultEffects> faults);

}  // namespace tickarena::bench
