#pragma once

#include <string>
#include <vector>

#include "base/ids.hpp"
#include "base/time.hpp"

namespace tickarena {

enum class SequencerState {
  kHealthy,
  /// Alive, but recovering or backfilling.
  kDegraded,
  /// Not reporting or without a usable disk, for less than the replacement delay. It keeps its
  /// partitions.
  kDown,
  /// Drained, or down for longer than the replacement delay. Its partitions move to spares.
  kLost,
};

struct PlannedSequencer {
  NodeId node_id;
  std::string zone;
  SequencerState state = SequencerState::kHealthy;
  /// It leads only what its peers have no room for.
  bool is_noisy = false;
  /// It hands over its leaderships by itself. Implies is_noisy.
  bool is_evicted = false;
  /// It takes no leaderships for being quieter than a peer.
  bool is_busy = false;
};

struct PlannedPartition {
  PartitionId partition_id;
  /// The first one should lead.
  std::vector<NodeId> node_ids;
  /// See get_partition_cost().
  double cost = 1;
  /// True until the partition has had a leader. Its members cannot be changed before that.
  bool is_pending = false;
  /// For how long a pending partition has been without a leader.
  Duration leaderless_duration{};
  /// The present leader, or 0.
  NodeId leader_id;

  bool operator==(const PlannedPartition&) const = default;
};

struct PlannerInput {
  std::vector<PlannedSequencer> sequencers;
  /// In ascending order of id, from 1.
  std::vector<PlannedPartition> partitions;
  size_t replication_factor = 3;
  size_t partitions_per_sequencer = 4;
  /// Allows moves whose only purpose is balance.
  bool allows_rebalancing = true;
  /// Partitions up to this id are created however few sequencers there are.
  size_t partition_count_min = 0;
  /// Partitions up to this id exist already, so they also get members that are down.
  size_t existing_partition_count = 0;
  /// These get no partition if the other sequencers are twice the replication factor and give a
  /// partition as many zones.
  std::vector<NodeId> reserved_node_ids;
};

/// Returns a partition's work relative to that of an idle one.
[[nodiscard]] double get_partition_cost(uint32_t live_arena_count, double commands_per_s);

/// Returns the partitions to create or change next: replacements of lost members first, then new
/// partitions and new attempts at pending ones, and otherwise moves toward even costs and quiet
/// leaders: one per four sequencers. Members of a partition are in distinct zones where possible.
/// Applied repeatedly, the result becomes empty.
[[nodiscard]] std::vector<PlannedPartition> plan_partitions(PlannerInput input);

}  // namespace tickarena
