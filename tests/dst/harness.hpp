#pragma once

#include <deque>
#include <functional>
#include <set>

#include "dst/consensus_monitor.hpp"
#include "dst/disk_damage.hpp"
#include "dst/participant.hpp"
#include "dst/random_choice.hpp"
#include "dst/simulation_log.hpp"

namespace tickarena::dst {

/// Names what is awaited, or is empty once nothing is.
using Obstacle = std::optional<std::string>;

/// Time that a cluster gets to serve every client and restore its redundancy.
inline constexpr Duration kProgressTimeout = 30s;

/// The cluster and the clients of one run, what they recorded, and the loop that advances them.
class Harness {
 public:
  Harness(uint64_t seed, bool needs_small_segments, bool may_force_recovery,
          bool starts_at_dense_limit);
  Harness(const SimulationOptions& options, const ClusterShape& shape);
  ~Harness();

  void run_for(Duration duration);
  /// Returns false if `condition` does not hold within `timeout`.
  bool run_until(const std::function<bool()>& condition, Duration timeout);
  /// Returns false, after recording a violation of `checker`, if an obstacle outlasts `timeout`.
  bool wait_until(const std::function<Obstacle()>& find_obstacle,
                  const std::string& checker = "progress", Duration timeout = kProgressTimeout);
  /// Waits until every view is live and a new command of every student is acknowledged. `situation`
  /// prefixes the violation.
  bool wait_for_clients(std::string_view situation);
  /// As wait_for_clients(), and until every sequencer has recovered.
  bool wait_for_recovery(std::string_view situation);

  /// Kills the process of `node` or cuts its power.
  void crash_node(const SimulatedNode& node);
  static void kill_node(const SimulatedNode& node);
  void set_isolated(const SimulatedMachine& machine, bool is_isolated);
  /// Also discards the bytes that an isolation has held back.
  void reset_all_streams(const SimulatedMachine& machine);
  /// Returns the sequencers to which the cluster map assigns `arena`, in random order.
  [[nodiscard]] std::vector<SimulatedNode*> draw_members(const ArenaRecord& arena);
  [[nodiscard]] ArenaRecord& draw_arena() { return draw_element(random, arenas); }
  [[nodiscard]] Instant get_time() const { return simulation.get_time(); }

  /// The record_coverage() names that the run reached.
  std::set<std::string, std::less<>> branches;
  /// Called inside the process that reaches a branch.
  std::function<void(std::string_view name)> on_branch;
  /// Called every 10 simulated milliseconds, outside any process.
  Task on_step;
  std::function<void()> on_time_advanced;
  std::vector<Violation> violations;

  Simulation simulation;
  SimulationLog log{simulation};
  Random& random = simulation.get_random();
  SimulatedCluster cluster;
  DiskDamage disk_damage{cluster, random};
  ConsensusMonitor monitor{cluster, violations};
  std::deque<ArenaRecord> arenas;
  std::deque<Participant> participants;

 private:
  void observe_coverage();
  void run_step();
  [[nodiscard]] Obstacle find_client_obstacle(Instant start_time) const;
};

}  // namespace tickarena::dst
