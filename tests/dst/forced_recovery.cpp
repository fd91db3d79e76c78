#include "dst/forced_recovery.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/coverage.hpp"
#include "base/limits.hpp"
#include "dst/admin_client.hpp"
#include "history/records/blob_names.hpp"

namespace tickarena::dst {
namespace {

using SurvivingPositions = std::map<PartitionId, ConsensusMonitor::Position>;

/// Runs `log force-recovery --accept-data-loss` on one survivor after another, until it has been
/// accepted for each partition without a leader.
SurvivingPositions force_leaderless_partitions(Harness& harness) {
  SurvivingPositions positions;
  const Instant deadline = harness.get_time() + kProgressTimeout;
  std::map<PartitionId, std::string> refusals;
  do {
    refusals.clear();
    for (const SimulatedNode* node :
         draw_permutation(harness.random, harness.cluster.select_nodes(NodeRole::kSequencer))) {
      if (!node->is_running()) {
        continue;
      }
      harness.run_for(harness.random.draw_duration(10ms, 500ms));
      LogHost& log_host = *node->node->find_log_host();
      for (const PartitionStatus& status : log_host.get_statuses()) {
        const PartitionId id = status.partition_id;
        if (status.leader_id) {
          continue;
        }
        if (const auto report = log_host.force_recovery(id, /*is_dry_run=*/false)) {
          positions[id] = std::max(positions[id], {report->last_term, report->last_index});
        } else {
          refusals[id] = report.error().message;
        }
      }
      node->machine->request_poll();
    }
    std::erase_if(refusals, [&](const auto& entry) {
      return positions.contains(entry.first) || harness.cluster.find_leader(entry.first) != nullptr;
    });
  } while (!refusals.empty() && harness.get_time() < deadline);
  for (const auto& [id, message] : refusals) {
    harness.violations.push_back({"progress", "forced recovery stays refused: " + message});
  }
  return positions;
}

/// Returns machines that will still hold, or deliver, abandoned ticks after the recovery.
std::vector<SimulatedMachine*> draw_delayed_machines(Harness& harness) {
  std::vector<SimulatedMachine*> machines;
  for (const SimulatedNode& node : harness.cluster.get_nodes()) {
    if (node.config.role != NodeRole::kSequencer) {
      machines.push_back(node.machine);
    }
  }
  for (Participant& participant : harness.participants) {
    machines.push_back(&participant.get_machine());
  }
  machines = draw_permutation(harness.random, machines);
  machines.resize(draw_choice(harness.random, {0, 0, 1, 2, 4}));
  return machines;
}

/// Restarts each running sequencer that has one of `paths`, with those files corrupt or missing.
void damage_running_copies(Harness& harness, const std::vector<std::string>& paths) {
  for (SimulatedNode* node : harness.cluster.select_nodes(NodeRole::kSequencer)) {
    std::vector<std::string> local_paths;
    std::ranges::set_intersection(paths, list_files(*node, "blobs/"),
                                  std::back_inserter(local_paths));
    if (node->is_running() && !local_paths.empty()) {
      Harness::kill_node(*node);
      for (const std::string& path : local_paths) {
        harness.disk_damage.damage_file(*node, path, harness.random.draw_below(2) == 0);
      }
      harness.cluster.start_node(*node);
    }
  }
}

/// An accepted forced recovery must take effect, or say in `log status` why it has not.
void check_cancellations(Harness& harness, const SurvivingPositions& positions) {
  for (const auto& [id, position] : positions) {
    const auto reports_request = [&](const SimulatedNode* node) {
      const PartitionStatus status = node->find_member_status(id).value_or(PartitionStatus{});
      return status.problem.starts_with("forced recovery") || status.term > position.first;
    };
    if (std::ranges::none_of(harness.cluster.select_nodes(NodeRole::kSequencer), reports_request)) {
      harness.violations.push_back(
          {"progress", fmt::format("the forced recovery of partition {} ended silently", id)});
    }
  }
}

/// Restarts sequencers while the recovery takes effect.
void interrupt_recovery(Harness& harness) {
  Random& random = harness.random;
  for (const SimulatedNode* node :
       draw_permutation(random, harness.cluster.select_nodes(NodeRole::kSequencer))) {
    if (random.draw_below(2) == 0) {
      harness.run_for(random.draw_duration(0s, draw_choice(random, {20ms, 200ms})));
      harness.crash_node(*node);
    }
  }
  for (const SimulatedNode* node : harness.cluster.select_nodes(NodeRole::kSequencer)) {
    harness.disk_damage.save_image(*node);
  }
  harness.cluster.start_all_nodes();
}

/// An arena without any copy of its scene must report that, unless the log still had the scene, and
/// must be deletable.
void check_damaged_arena(Harness& harness, AdminClient& admin, ArenaId arena_id) {
  const Result<History> history = admin.export_history(arena_id);
  if (!history && history.error().code != ErrorCode::kCorruptData) {
    harness.violations.push_back({"damage", history.error().message});
  } else if (!history) {
    record_coverage("dst.lost_blob_reported");
  }
  if (const auto response = admin.call_api("DELETE", fmt::format("/v1/arenas/{}", arena_id));
      !response) {
    harness.violations.push_back({"damage", response.error().message});
  }
}

/// Creates arenas without waiting for the responses. No id may be given out twice, not even that of
/// a lost arena: its links would open the new one.
void create_arenas(Harness& harness, AdminClient& admin,
                   const std::shared_ptr<std::set<uint64_t>>& arena_ids) {
  for (int count = 0; count < 4; ++count) {
    admin.send_request(
        "POST", "/v1/arenas", R"({"name": "empty", "scene": {}})",
        [&harness, arena_ids](const Result<Bytes>& response) {
          if (!response) {
            return;
          }
          if (const uint64_t id = nlohmann::json::parse(*response).at("id");
              !arena_ids->insert(id).second) {
            harness.violations.push_back({"saved", fmt::format("arena {} was created twice", id)});
          }
        });
  }
}

/// Bounds the ticks that arenas commit from now on.
class TickBounds {
 public:
  explicit TickBounds(const Harness& harness)
      // Every view is live, so no arena is further ahead of its clients than this.
      : start_time_(harness.get_time() - limits::kStaleAge) {
    for (const ArenaRecord& arena : harness.arenas) {
      start_ticks_[arena.arena_id] = arena.get_newest_tick();
    }
  }

  /// Lets the checkers accept the loss of what was committed after `positions` until `loss_time`.
  void record_rollbacks(Harness& harness, const SurvivingPositions& positions,
                        Instant loss_time) const {
    for (ArenaRecord& arena : harness.arenas) {
      const PartitionId id = get_partition_id(arena.arena_id);
      if (positions.contains(id)) {
        arena.rollback = {
            .complete_time = harness.monitor.find_last_complete_time(id, positions.at(id)),
            .loss_time = loss_time,
            .last_tick = {start_ticks_.at(arena.arena_id).value +
                          (loss_time - start_time_) / kTickPeriod}};
      }
    }
  }

 private:
  Instant start_time_;
  std::map<ArenaId, Tick> start_ticks_;
};

/// Forces `partition_id` on `survivor`, and the controller on any node but `absent_node`, every
/// 500 ms until `condition` holds.
void repeat_forced_recovery(Harness& harness, PartitionId partition_id,
                            const SimulatedNode* survivor, const SimulatedNode* absent_node,
                            const std::function<bool()>& condition) {
  const auto force_member = [](const SimulatedNode& node, PartitionId id) {
    if (node.find_member_status(id).value_or(PartitionStatus()).has_payloads) {
      std::ignore = node.node->find_log_host()->force_recovery(id, /*is_dry_run=*/false);
      node.machine->request_poll();
    }
  };
  for (int count = 0; count < 30 && !harness.run_until(condition, 500ms); ++count) {
    force_member(*survivor, partition_id);
    for (const SimulatedNode* node : harness.cluster.select_nodes(NodeRole::kSequencer)) {
      if (node != absent_node) {
        force_member(*node, kControllerPartitionId);
      }
    }
  }
}

/// Reconnects and forces `survivor`, and isolates it again in the event that starts its generation.
void isolate_at_generation_start(Harness& harness, PartitionId partition_id,
                                 const SimulatedNode* survivor, const SimulatedNode* absent_node) {
  harness.reset_all_streams(*survivor->machine);
  harness.set_isolated(*survivor->machine, false);
  bool has_started = false;
  harness.on_branch = [&](std::string_view name) {
    if (name == "recovery.forced" && harness.simulation.get_active_machine() == survivor->machine &&
        survivor->find_member_status(partition_id).value_or(PartitionStatus()).voter_ids ==
            std::vector{survivor->config.node_id}) {
      has_started = true;
      harness.set_isolated(*survivor->machine, true);
    }
  };
  repeat_forced_recovery(harness, partition_id, survivor, absent_node, [&] { return has_started; });
  harness.on_branch = nullptr;
  harness.set_isolated(*survivor->machine, true);
}

void lose_majority(Harness& harness, bool is_interrupted) {
  Random& random = harness.random;
  SimulatedCluster& cluster = harness.cluster;
  AdminClient admin(harness, "operator");
  const ArenaId empty_arena_id = admin.create_arena("{}").value();
  harness.run_for(random.draw_duration(200ms, 1s));
  std::vector<SimulatedNode*> lost_nodes = harness.draw_members(harness.draw_arena());
  const size_t survivor_count = random.draw_below(3) == 0 ? 1 : cluster.get_minority_size();
  std::vector<SimulatedNode*> survivors;
  const TickBounds tick_bounds(harness);

  const auto arena_ids = std::make_shared<std::set<uint64_t>>();
  while (survivors.size() < survivor_count) {
    survivors.push_back(lost_nodes.back());
    lost_nodes.pop_back();
    harness.set_isolated(*survivors.back()->machine, true);
    create_arenas(harness, admin, arena_ids);
    harness.run_for(random.draw_duration(0s, draw_choice(random, {100ms, 500ms, 2500ms})));
  }
  const std::vector<SimulatedMachine*> delayed_machines = draw_delayed_machines(harness);
  for (SimulatedMachine* machine : delayed_machines) {
    if (random.draw_below(2) == 0) {
      harness.set_isolated(*machine, true);
    } else {
      spdlog::info("FAULT pause {}", machine->get_host());
      machine->set_paused(true);
    }
    harness.run_for(random.draw_duration(0s, 50ms));
  }
  for (const SimulatedNode* node : lost_nodes) {
    harness.crash_node(*node);
  }
  const Instant loss_time = harness.get_time();
  for (const SimulatedNode* node : survivors) {
    harness.reset_all_streams(*node->machine);
    harness.set_isolated(*node->machine, false);
  }
  // The operator may be wrong about one disk. Its return cancels the recovery or comes late.
  const SimulatedNode* intact_node =
      survivor_count == cluster.get_minority_size() && random.draw_below(3) == 0
          ? draw_element(random, lost_nodes)
          : nullptr;
  // Without a spare sequencer that node becomes a member again, and must supply its blobs.
  const bool needs_quarantine =
      intact_node != nullptr &&
      cluster.select_nodes(NodeRole::kSequencer).size() == cluster.get_shape().replication_factor;
  const bool loses_scene = intact_node == nullptr && random.draw_below(3) == 0;
  if (needs_quarantine) {
    damage_running_copies(
        harness, list_files(*intact_node, "blobs/",
                            draw_choice(random, {".scene", ".history.", ".start.", ".record."})));
  } else if (loses_scene) {
    damage_running_copies(harness,
                          {fmt::format("blobs/{}/{}/{}.scene", get_partition_id(empty_arena_id),
                                       get_shard(empty_arena_id), empty_arena_id)});
  }
  harness.run_for(random.draw_duration(1s, 3s));

  const SurvivingPositions positions = force_leaderless_partitions(harness);
  tick_bounds.record_rollbacks(harness, positions, loss_time);

  for (SimulatedNode* node : lost_nodes) {
    if (node != intact_node) {
      harness.disk_damage.apply_fault(*node, DiskFault::kWipe);
    }
    cluster.start_node(*node);
    harness.run_for(random.draw_duration(0s, draw_choice(random, {0ms, 1000ms})));
  }
  if (is_interrupted) {
    interrupt_recovery(harness);
  }
  // A restart or a better survivor cancels the command, and the operator then repeats it.
  if (!harness.run_until([&] { return !cluster.find_leaderless_partition(); }, 4s)) {
    if (!is_interrupted) {
      check_cancellations(harness, positions);
    }
    force_leaderless_partitions(harness);
  }
  for (SimulatedMachine* machine : delayed_machines) {
    harness.run_for(random.draw_duration(0s, 1s));
    harness.set_isolated(*machine, false);
    machine->set_paused(false);
  }
  if (needs_quarantine) {
    // Covers the interval at which a member asks for a lost blob again.
    harness.run_for(6s);
  } else if (loses_scene && harness.wait_for_recovery("with a lost blob")) {
    check_damaged_arena(harness, admin, empty_arena_id);
  }
  if (!harness.wait_for_recovery("after a forced recovery")) {
    return;
  }
  create_arenas(harness, admin, arena_ids);
  // The image may be of the time at which the survivor was the only voter.
  if (SimulatedNode& survivor = *survivors.back();
      is_interrupted && harness.disk_damage.begin_fault(survivor)) {
    harness.crash_node(survivor);
    harness.disk_damage.apply_fault(survivor, DiskFault::kOldImage);
    harness.disk_damage.end_fault(survivor);
    harness.run_for(random.draw_duration(0s, 500ms));
    cluster.start_node(survivor);
  }
}

}  // namespace

void force_recovery_of_lagging_survivor(Harness& harness) {
  lose_majority(harness, /*is_interrupted=*/false);
}

void restart_during_forced_recovery(Harness& harness) {
  lose_majority(harness, /*is_interrupted=*/true);
}

void force_survivors_in_turn(Harness& harness) {
  SimulatedCluster& cluster = harness.cluster;
  const ArenaRecord& arena = harness.draw_arena();
  const PartitionId partition_id = get_partition_id(arena.arena_id);
  std::vector<SimulatedNode*> lost_nodes = harness.draw_members(arena);
  std::array survivors{lost_nodes[0], lost_nodes[1]};
  lost_nodes.erase(lost_nodes.begin(), lost_nodes.begin() + 2);
  const TickBounds tick_bounds(harness);
  ConsensusMonitor::Position position{Term{UINT64_MAX}, LogIndex{}};
  for (const SimulatedNode* node : survivors) {
    harness.set_isolated(*node->machine, true);
    const PartitionStatus status = node->find_member_status(partition_id).value();
    position = std::min(position, {status.last_term, status.last_index});
  }
  // The survivors sync their logs meanwhile.
  harness.run_for(50ms);
  for (SimulatedNode* node : lost_nodes) {
    harness.crash_node(*node);
    harness.disk_damage.apply_fault(*node, DiskFault::kWipe);
  }
  const Instant loss_time = harness.get_time();
  cluster.start_all_nodes();

  for (int64_t count = harness.random.draw_between(2, 3); count > 0; --count) {
    isolate_at_generation_start(harness, partition_id, survivors[0], survivors[1]);
    interrupt_recovery(harness);
    std::swap(survivors[0], survivors[1]);
  }
  // The first survivor to return has the plan that the other's has replaced.
  for (const bool is_last : {false, true}) {
    harness.reset_all_streams(*survivors[0]->machine);
    harness.set_isolated(*survivors[0]->machine, false);
    const Instant return_time = harness.get_time();
    repeat_forced_recovery(harness, partition_id, survivors[0], is_last ? nullptr : survivors[1],
                           [&] { return arena.newest_acknowledged_send_time > return_time + 1s; });
    std::swap(survivors[0], survivors[1]);
  }
  SurvivingPositions positions;
  if (!harness.run_until([&] { return !cluster.find_leaderless_partition(); }, 4s)) {
    positions = force_leaderless_partitions(harness);
  }
  positions[partition_id] = position;
  tick_bounds.record_rollbacks(harness, positions, loss_time);
}

}  // namespace tickarena::dst
