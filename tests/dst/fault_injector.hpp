#pragma once

#include <deque>
#include <map>
#include <vector>

#include "dst/harness.hpp"
#include "dst/store_faults.hpp"

namespace tickarena::dst {

/// Injects overlapping faults of a few kinds, which each run draws anew: a kind that is absent
/// cannot mask the bugs of the others.
class FaultInjector {
 public:
  explicit FaultInjector(Harness& harness);

  [[nodiscard]] Duration draw_run_duration();
  /// Starts a fault if one is due and ends those whose time is over. Call it every few
  /// milliseconds.
  void advance();
  /// Ends every fault and starts every node and client.
  void heal();

  /// Starts `participant` after `delay`, or in heal().
  void schedule_client_start(Participant& participant, Duration delay);
  /// Cuts the power of all nodes and starts them again.
  void cycle_cluster_power();

 private:
  using Fault = void (FaultInjector::*)();

  void kill_node();
  void kill_role();
  void cut_cluster_power();
  void stop_node();
  void drain_node();
  /// Soon crashes the simulators to which a random arena's replica could move.
  void interrupt_moves();
  void add_node();
  void pause_machine();
  /// Pauses a node periodically: often for a slow one, and for longer for a flapping one.
  void throttle_node();
  void drop_packets();
  void isolate_machine();
  void isolate_quorum();
  void block_direction();
  void split_network();
  void cut_roles();
  void delay_machine();
  void reset_streams();
  void wipe_disk();
  void restore_old_disk();
  void change_host();
  void damage_log_file();
  void damage_blobs();
  void fail_sync();
  void fill_disk();
  void hang_disk();
  void diverge_replica();
  void corrupt_router_view();
  void slow_down_role();
  void skew_wall_clock();
  void restart_client();
  void evict_sessions();
  void vacate_arena();
  void stall_viewer();
  /// Blocks or delays one direction between a router and the clients.
  void impair_client_paths();
  /// Delays single directions between clients and routers briefly and often, as packet loss does.
  void jitter_client_paths();

  /// Kills `node` or cuts its power, and restarts it later.
  void crash_node(SimulatedNode& node);
  /// Crashes a sequencer and applies `fault`, if the budget allows.
  void damage_disk(DiskFault fault);
  /// Blocks both directions between `left_hosts` and `right_hosts` for a random time.
  void cut_links(const std::vector<std::string>& left_hosts,
                 const std::vector<std::string>& right_hosts);
  /// Delays the fence of a replica on `simulator`, while restarted routers ask for snapshots.
  void expose_corrupt_replica(const SimulatedNode& simulator);
  /// Asks the controller through a gateway, and ignores a refusal.
  void send_node_request(const SimulatedNode& node, pb::NodeAction action);
  /// Runs `undo` after a random time, or in heal().
  void schedule_undo(Task undo);
  [[nodiscard]] Duration draw_fault_duration();
  /// Returns a sequencer, with a bias toward the leaders of the arenas.
  SimulatedNode& draw_sequencer();
  SimulatedNode& draw_node(NodeRole role);
  SimulatedNode& draw_any_node();
  Participant& draw_participant();
  SimulatedMachine& draw_machine();

  Harness& harness_;
  Simulation& simulation_;
  Random& random_;
  SimulatedCluster& cluster_;
  std::deque<Participant>& participants_;
  DiskDamage& disk_damage_;
  StoreFaults store_faults_{cluster_, simulation_.get_options().seed};
  std::vector<Fault> enabled_faults_;
  /// Stretches some runs, so that their faults outlast the longer timeouts.
  int time_scale_;
  Duration mean_fault_interval_;
  Duration fault_duration_max_;
  Instant next_fault_time_;
  int added_node_count_ = 0;
  std::multimap<Instant, Task> undos_;
};

}  // namespace tickarena::dst
