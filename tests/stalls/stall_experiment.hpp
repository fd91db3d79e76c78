#pragma once

#include <map>
#include <string>
#include <vector>

#include "dst/admin_client.hpp"

namespace tickarena::dst {

struct StallOptions {
  uint64_t seed = 1;
  uint32_t replication_factor = 3;
  uint32_t sequencer_count = 3;
  uint32_t arena_count = 1;
  uint32_t students_per_arena = 5;
  /// Added to the round trip between a student and a router.
  Duration client_round_trip_time{};
  /// One way. The mean round trip is that of journal/time-at-full-size.md.
  DurationRange network_latency{300us, 2700us};
};

enum class StallKind : uint8_t { kProcess, kNetwork, kDisk };

/// A simulated cluster with the default options and active students, whose nodes can be stalled.
/// It measures the students' latency in virtual time, so results do not depend on the host.
class StallExperiment {
 public:
  /// Returns once the students have been served for some seconds.
  explicit StallExperiment(const StallOptions& options);

  /// Does nothing while `node` has a stall of `kind`.
  void stall_node(const SimulatedNode& node, StallKind kind, Duration duration);
  /// Stalls `node` at exponentially distributed intervals, from now on.
  void start_random_stalls(const SimulatedNode& node, Duration mean_interval);

  /// These concern the partition of the first arena.
  [[nodiscard]] SimulatedNode& get_leader();
  [[nodiscard]] std::vector<SimulatedNode*> get_followers();

  /// Runs for `duration`. Returns the sorted times from submission to view of the commands that
  /// were submitted meanwhile; a refused command has Duration::max().
  [[nodiscard]] std::vector<Duration> measure_latencies(Duration duration);
  /// Returns how often the arenas' partitions have changed their leaders since the constructor.
  [[nodiscard]] uint64_t get_leader_change_count() const { return leader_change_count_; }
  [[nodiscard]] Harness& get_harness() { return harness_; }

  /// How often each record_coverage() name was reached since the constructor.
  std::map<std::string, uint64_t, std::less<>> branch_counts;

 private:
  void add_arena(const StallOptions& options);
  void count_leader_changes();

  Harness harness_;
  AdminClient admin_{harness_, "admin"};
  /// Separate from the simulation's, so that a change of the system does not change the stalls.
  Random stall_random_;
  std::map<std::pair<NodeId, StallKind>, Instant> stall_end_times_;
  std::map<PartitionId, const SimulatedNode*> leaders_;
  uint64_t leader_change_count_ = 0;
};

}  // namespace tickarena::dst
