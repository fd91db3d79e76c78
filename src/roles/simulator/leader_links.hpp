#pragma once

#include <map>
#include <optional>
#include <unordered_map>

#include "cluster/replica_key.hpp"
#include "net/peer_network.hpp"
#include "proto/replica.pb.h"

namespace tickarena {

/// Knows which sequencer gets a simulator's messages about each partition, and batches the hash
/// reports. A message for a partition without a leader is dropped: the next leader's assignments
/// say what it needs.
class LeaderLinks {
 public:
  explicit LeaderLinks(PeerNetwork& network) : network_(network) {}

  /// Records the sender of an AssignmentUpdate. Returns false if `term` is outdated.
  bool set_leader(PartitionId partition_id, Term term, NodeId node_id);
  void remove_node(NodeId node_id);
  /// Lets any term lead `partition_id` again.
  void forget_partition(PartitionId partition_id) { leaders_.erase(partition_id); }
  [[nodiscard]] std::optional<NodeId> find_leader(ArenaId arena_id) const;

  void send_message(ArenaId arena_id, const pb::SimulatorMessage& message, Lane lane = Lane::kLive);
  /// Sends `load` to every leader.
  void send_load(const pb::SimulatorLoad& load);
  void send_divergence_report(const ReplicaKey& key, Tick tick, const std::string& description);
  /// Returns once the notice is written, so that it survives a crash of this process.
  void send_isolated_run_notice(const ReplicaKey& key, bool is_finished);

  /// Returns an empty report in the leader's next batch, or null if there is no leader.
  pb::HashReport* add_hash_report(ArenaId arena_id);
  /// Sends the batches that are due, and returns the next deadline.
  Instant poll(Instant now);

 private:
  struct Leader {
    Term term;
    std::optional<NodeId> node_id;
  };

  PeerNetwork& network_;
  std::unordered_map<PartitionId, Leader> leaders_;
  std::map<NodeId, pb::SimulatorMessage> batches_;
  bool has_reports_ = false;
  Instant next_flush_time_{};
};

}  // namespace tickarena
