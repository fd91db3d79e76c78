#pragma once

#include <span>
#include <string>
#include <vector>

#include "bench/histogram.hpp"
#include "bench/promise_checks.hpp"
#include "bench/workload.hpp"

namespace tickarena::bench {

/// A fault as it was carried out. Times are measured from the start of the run.
struct InjectedFault {
  Fault fault;
  std::vector<std::string> node_names;
  Duration started_at{};
  Duration ended_at{};
  /// The simulators of a `diverge`.
  std::vector<NodeId> corrupted_node_ids;
};

/// What clients noticed of a fault. docs/benchmark.md defines the fields.
struct FaultEffects {
  /// Adds what the clients of another host noticed.
  void merge_effects(const FaultEffects& other);

  InjectedFault injected;
  Duration recovered_at{};
  Duration student_gap_max{};
  Duration spectator_gap_max{};
  size_t displaced_viewer_count = 0;
  Histogram unaffected_student_latency_us;
};

/// Returns the faults of `workload` as if each had been caused on schedule.
[[nodiscard]] std::vector<InjectedFault> get_planned_faults(const Workload& workload);

/// Adds the time from when `command` was due until its sender saw it, or a miss.
void add_view_latency(const pb::CommandRecord& command, Histogram& histogram_us);

[[nodiscard]] std::vector<FaultEffects> analyze_faults(std::span<const InjectedFault> faults,
                                                       std::span<const pb::ShardRecord> shards);

/// Returns true if `command` was under way between the start of a fault and its recovery.
[[nodiscard]] bool overlaps_fault(const pb::CommandRecord& command,
                                  std::span<const FaultEffects> faults);

/// As overlaps_fault(), but the period lasts at least until the fault has ended.
[[nodiscard]] bool overlaps_fault_period(const pb::CommandRecord& command,
                                         std::span<const FaultEffects> faults);

}  // namespace tickarena::bench
