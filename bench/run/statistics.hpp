#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "bench/fault_analysis.hpp"

namespace tickarena::bench {

/// docs/benchmark.md defines the figures. Latencies are in microseconds.
struct GroupStatistics {
  void merge_statistics(const GroupStatistics& other);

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
  /// In-limit commands that were refused outside all fault periods.
  uint64_t steady_refusal_count = 0;
  /// By name of the error code, and of the world's status.
  std::map<std::string, uint64_t> refusal_counts;
  std::map<std::string, uint64_t> result_counts;
  /// Of each arena that had clients for long enough.
  std::vector<double> tick_rates_hz;
};

struct RunStatistics {
  void merge_statistics(const RunStatistics& other);

  /// Parallel to Workload::groups.
  std::vector<GroupStatistics> groups;
  Histogram tick_commit;
  Histogram generator_lateness;
  /// Arenas whose viewers received no tick after the load ended.
  std::vector<uint64_t> stalled_arena_ids;
};

[[nodiscard]] RunStatistics compute_statistics(const Workload& workload,
                                               std::span<const ArenaRecords> arenas,
                                               std::span<const FaultEffects> faults);

}  // namespace tickarena::bench
