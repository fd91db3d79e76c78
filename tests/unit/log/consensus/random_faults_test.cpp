// Seeded runs of LogHost under random, overlapping faults. For a longer sweep:
//   TICKARENA_FIRST_SEED=1000 TICKARENA_SEED_COUNT=10000 consensus_test --gtest_filter='*Sweep*'

#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>
#include <set>

#include "base/coverage.hpp"
#include "log_cluster.hpp"

namespace tickarena {
namespace {

constexpr Duration kStepInterval = 10ms;
constexpr Duration kFaultPhaseDuration = 20s;

/// One run: a load, faults within the assumptions of docs/log.md, then healing.
class RandomRun {
 public:
  explicit RandomRun(uint64_t seed)
      : random_(seed),
        voter_count_(random_.draw_below(3) == 0 ? 5 : 3),
        // A run with two lost disks never changes the number of voters.
        damaged_count_max_(voter_count_ == 5 && random_.draw_below(2) == 0 ? 2 : 1),
        fault_interval_(random_.draw_duration(30ms, 800ms)),
        cluster_(make_options(seed)) {
    for (uint32_t count = 1 + random_.draw_below(3); count > 0; --count) {
      partition_ids_.push_back(PartitionId{count});
      cluster_.create_partition(draw_voters(), PartitionId{count});
    }
  }

  /// Returns the violations, or an empty string.
  std::string run() {
    for (Duration time{}; time < kFaultPhaseDuration; time += kStepInterval) {
      offer_load();
      track_damage();
      if (random_.draw_duration({}, fault_interval_) < kStepInterval) {
        // Faults in quick succession reach the narrow windows.
        do {
          inject_fault();
          cluster_.run_for(random_.draw_duration({}, 3ms));
        } while (random_.draw_below(3) == 0);
      }
      cluster_.run_for(kStepInterval);
    }
    heal();
    const bool is_live = cluster_.wait_until_settled(60s) &&
                         std::ranges::all_of(partition_ids_, [&](PartitionId partition_id) {
                           return cluster_.commit_entries(1, partition_id);
                         });
    const std::string violations = cluster_.get_violations();
    return is_live && violations.empty() ? "" : violations + cluster_.describe_members();
  }

  uint64_t get_trace_hash() { return cluster_.get_network().get_trace_hash(); }

 private:
  LogClusterOptions make_options(uint64_t seed) {
    LogClusterOptions options{
        .node_count = voter_count_ + static_cast<uint32_t>(random_.draw_below(4)),
        .simulation = {.seed = seed}};
    options.simulation.network_latency.maximum = random_.draw_below(3) == 0 ? 20ms : 500us;
    options.simulation.disk_task_latency.maximum = random_.draw_below(3) == 0 ? 30ms : 2ms;
    options.log.snapshot_interval_bytes = size_t{1} << random_.draw_between(10, 18);
    options.log.wal_bytes_target = size_t{1} << random_.draw_between(15, 20);
    return options;
  }

  template <typename Value>
  Value draw_from(const std::vector<Value>& values) {
    return values[random_.draw_below(values.size())];
  }

  NodeList draw_voters() {
    size_t count = voter_count_;
    if (damaged_count_max_ == 1 && random_.draw_below(5) == 0) {
      count = random_.draw_between(2, std::min<int64_t>(5, std::ssize(cluster_.get_node_ids())));
    }
    NodeList node_ids;
    while (node_ids.size() < count) {
      const NodeId node_id = draw_from(cluster_.get_node_ids());
      if (std::ranges::count(node_ids, node_id) == 0) {
        node_ids.push_back(node_id);
      }
    }
    return node_ids;
  }

  /// Partition 3, where it exists, is nearly idle.
  void offer_load() {
    for (const PartitionId partition_id : partition_ids_) {
      for (const NodeId node_id : cluster_.find_leaders(partition_id)) {
        if (cluster_.get_machine(node_id).is_paused()) {
          continue;
        }
        if (random_.draw_below(partition_id.value == 3 ? 300 : 2) == 0) {
          std::ignore =
              cluster_.propose(node_id, partition_id, random_.draw_below(50) == 0 ? 20'000 : 32);
        }
        if (random_.draw_below(10) == 0) {
          cluster_.start_read(node_id, partition_id);
        }
      }
    }
  }

  /// A damaged node counts as repaired once it has durably recovered in every partition in which
  /// any node takes it for a member.
  void track_damage() {
    for (const NodeId node_id : cluster_.get_node_ids()) {
      if (cluster_.get_machine(node_id).is_running()) {
        known_statuses_[node_id] = cluster_.get_log(node_id).get_statuses();
      }
    }
    const Instant now = cluster_.get_simulation().get_time();
    for (auto& [node_id, unrepaired_time] : unrepaired_times_) {
      if (!is_repaired(node_id)) {
        unrepaired_time = now;
      }
    }
    std::erase_if(unrepaired_times_, [&](const auto& pair) { return now - pair.second > 300ms; });
  }

  bool is_repaired(NodeId node_id) {
    const SimulatedMachine& machine = cluster_.get_machine(node_id);
    if (!machine.is_running() || machine.is_paused() || faulty_disk_ids_.contains(node_id) ||
        !cluster_.get_log(node_id).is_healthy()) {
      return false;
    }
    for (const auto& [other_id, statuses] : known_statuses_) {
      for (const PartitionStatus& status : statuses) {
        if (std::ranges::count(status.voter_ids, node_id) > 0 &&
            !cluster_.get_status(node_id, status.partition_id)) {
          return false;
        }
      }
    }
    return true;
  }

  void inject_fault() {
    const NodeList leader_ids = cluster_.find_leaders(draw_from(partition_ids_));
    const bool targets_leader = !leader_ids.empty() && random_.draw_below(3) == 0;
    const NodeId node_id = draw_from(targets_leader ? leader_ids : cluster_.get_node_ids());
    const NodeId other_id = draw_from(cluster_.get_node_ids());
    SimulatedMachine& machine = cluster_.get_machine(node_id);
    switch (random_.draw_below(16)) {
      case 0:
        stop_node(node_id);
        break;
      case 1:
      case 2:
      case 3:
        damage_disk(node_id);
        break;
      case 14:
        stage_lost_majority(node_id, other_id);
        break;
      case 4:
        if (random_.draw_below(3) == 0) {
          std::ranges::for_each(cluster_.get_node_ids(), [&](NodeId id) { stop_node(id); });
        }
        break;
      case 5:
        if (machine.is_running()) {
          set_temporarily([&machine](bool is_set) { machine.set_paused(is_set); });
        }
        break;
      case 6:
        isolate_node(node_id);
        break;
      case 7:
      case 8:
        set_temporarily(
            [=, this](bool is_set) { cluster_.set_blocked(node_id, other_id, is_set); });
        break;
      case 9:
        cluster_.get_network().reset_random_stream(LogCluster::get_host(node_id));
        break;
      case 10:
        break_disk(node_id);
        break;
      case 11:
      case 12:
        cluster_.set_desired_voters(draw_voters(), draw_from(partition_ids_));
        break;
      case 13:
        disturb_state_machines(cluster_.get_behavior(node_id));
        break;
      default:
        old_images_[node_id] = cluster_.copy_disk(node_id);
        break;
    }
  }

  /// Makes some members lag, damages one that does not, then cuts off `node_id`, which may be the
  /// last to hold what was committed meanwhile.
  void stage_lost_majority(NodeId node_id, NodeId damaged_id) {
    Simulation& simulation = cluster_.get_simulation();
    for (const NodeId other_id : cluster_.get_node_ids()) {
      if (other_id != damaged_id && random_.draw_below(4) > 0) {
        set_temporarily(
            [=, this](bool is_set) { cluster_.set_blocked(node_id, other_id, is_set); });
      }
    }
    const Duration delay = random_.draw_duration(10ms, 150ms);
    simulation.schedule(delay, [=, this] { damage_disk(damaged_id); });
    simulation.schedule(delay + draw_fault_duration() / 10, [=, this] { isolate_node(node_id); });
  }

  void isolate_node(NodeId node_id) {
    set_temporarily([=, this](bool is_set) {
      cluster_.get_network().set_isolated(LogCluster::get_host(node_id), is_set);
    });
  }

  Duration draw_fault_duration() {
    return random_.draw_duration({}, draw_from<Duration>({5ms, 100ms, 500ms, 3s}));
  }

  void set_temporarily(const std::function<void(bool)>& set_fault) {
    set_fault(true);
    cluster_.get_simulation().schedule(draw_fault_duration(), [set_fault] { set_fault(false); });
  }

  void stop_node(NodeId node_id) {
    SimulatedMachine& machine = cluster_.get_machine(node_id);
    if (random_.draw_below(2) == 0) {
      machine.cut_power();
    } else {
      machine.kill_process();
    }
    cluster_.get_simulation().schedule(draw_fault_duration(), [=, this] { start_node(node_id); });
  }

  void start_node(NodeId node_id) {
    if (!cluster_.get_machine(node_id).is_running()) {
      std::ignore = cluster_.start_node(node_id);
    }
  }

  void damage_disk(NodeId node_id) {
    if (!unrepaired_times_.contains(node_id) && unrepaired_times_.size() >= damaged_count_max_) {
      return;
    }
    unrepaired_times_[node_id] = cluster_.get_simulation().get_time();
    stop_node(node_id);
    SimulatedMachine& machine = cluster_.get_machine(node_id);
    MemoryFileSystem& disk = machine.get_disk();
    switch (random_.draw_below(4)) {
      case 0:
        disk.restore_image({});
        break;
      case 1:
        for (int count = 0; count < 5; ++count) {
          disk.flip_random_bit(random_, random_.draw_below(4) == 0 ? "partition-" : "wal-");
        }
        break;
      case 2:
        // The node moves to its other host.
        disk.restore_image(std::exchange(other_host_images_[node_id], disk.copy_image()));
        std::swap(machine.get_runtime_memory(), other_host_memories_[node_id]);
        break;
      default:
        disk.restore_image(old_images_[node_id]);
        break;
    }
  }

  void break_disk(NodeId node_id) {
    set_temporarily([this, node_id, kind = random_.draw_below(3)](bool is_set) {
      SimulatedMachine& machine = cluster_.get_machine(node_id);
      machine.set_disk_hung(is_set && kind == 0);
      machine.get_disk().set_full(is_set && kind == 1);
      machine.get_disk().fail_syncs(is_set && kind == 2 ? 2 : 0);
      if (is_set) {
        faulty_disk_ids_.insert(node_id);
      } else {
        faulty_disk_ids_.erase(node_id);
      }
    });
  }

  void disturb_state_machines(NodeBehavior& behavior) {
    behavior.save_delay = random_.draw_below(2) == 0 ? 0ms : draw_fault_duration();
    set_temporarily([&behavior, kind = random_.draw_below(2)](bool is_set) {
      behavior.is_backfilled = !(is_set && kind == 0);
      behavior.fails_saves = is_set && kind == 1;
    });
  }

  /// Every fault ends by itself within 4 s.
  void heal() {
    cluster_.run_for(4s);
    std::ranges::for_each(cluster_.get_node_ids(), [&](NodeId node_id) { start_node(node_id); });
  }

  Random random_;
  uint32_t voter_count_;
  size_t damaged_count_max_;
  Duration fault_interval_;
  LogCluster cluster_;
  std::vector<PartitionId> partition_ids_;
  std::map<NodeId, DiskImage> old_images_;
  std::map<NodeId, DiskImage> other_host_images_;
  std::map<NodeId, Bytes> other_host_memories_;
  /// For each damaged node, when it was last seen unrepaired.
  std::map<NodeId, Instant> unrepaired_times_;
  std::set<NodeId> faulty_disk_ids_;
  std::map<NodeId, std::vector<PartitionStatus>> known_statuses_;
};

uint64_t read_setting(const char* name, uint64_t default_value) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::strtoull(text, nullptr, 10) : default_value;
}

TEST(RandomFaults, SweepKeepsGuaranteesAndReachesRareBranches) {
  const uint64_t first_seed = read_setting("TICKARENA_FIRST_SEED", 1);
  const uint64_t seed_count = read_setting("TICKARENA_SEED_COUNT", 60);
  std::set<std::string, std::less<>> branches;
  set_coverage_observer([&](std::string_view name) { branches.emplace(name); });
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    const std::string failure = RandomRun(seed).run();
    EXPECT_TRUE(failure.empty()) << "seed=" << seed << "\n" << failure;
  }
  set_coverage_observer({});
  if (seed_count < 60) {
    return;
  }
  for (const char* branch : {"election.leader_failed",
                             "election.split_vote",
                             "log.committed_entries_damaged",
                             "log.conflict_truncated",
                             "log.damaged_partition_file",
                             "log.disk_stalled",
                             "log.leader_deposed",
                             "log.leadership_transferred",
                             "log.quorum_lost",
                             "log.record_rewritten",
                             "log.snapshot_received",
                             "membership.member_removed",
                             "membership.voters_changed",
                             "recovery.answered_from_tombstone",
                             "recovery.cold_start",
                             "recovery.from_running_peers",
                             "recovery.intact",
                             "recovery.marker_mismatch",
                             "recovery.marker_superseded",
                             "recovery.newer_configuration",
                             "recovery.vote_refused_by_floor",
                             "wal.damaged_block",
                             "wal.segment_recycled",
                             "wal.write_failed"}) {
    EXPECT_TRUE(branches.contains(branch)) << branch;
  }
}

TEST(RandomFaults, SeedsThatFoundBugsPass) {
  // A learner was removed and invited in a loop, and its starts voided every recovery round.
  // A member that had recovered on a new disk before the first entry counted as wiped.
  for (const uint64_t seed : {61, 139, 20795}) {
    EXPECT_EQ(RandomRun(seed).run(), "") << "seed=" << seed;
  }
}

TEST(RandomFaults, SeedReproducesRun) {
  RandomRun first(7);
  RandomRun second(7);
  EXPECT_EQ(first.run(), second.run());
  EXPECT_EQ(first.get_trace_hash(), second.get_trace_hash());
}

}  // namespace
}  // namespace tickarena
