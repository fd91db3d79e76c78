#pragma once

#include <vector>

#include "router/frame_verifier.hpp"
#include "router/upstream_outbox.hpp"

namespace tickarena {

/// Keeps one subscription to each logged replica of an arena, and asks them for snapshots.
class ReplicaSubscriptions {
 public:
  ReplicaSubscriptions(ArenaId arena_id, PeerNetwork& network, UpstreamOutbox& outbox)
      : arena_id_(arena_id), network_(network), outbox_(outbox) {}

  /// Unsubscribes from the replicas that `placements` lacks.
  void set_replicas(const google::protobuf::RepeatedPtrField<pb::ReplicaPlacement>& placements);

  /// Records a frame. Returns false unless the log places `replica_id` on `node_id`.
  bool record_frame(NodeId node_id, ReplicaId replica_id);
  void record_ended_subscription(NodeId node_id, ReplicaId replica_id, Instant now);
  void record_disconnection(NodeId node_id);

  /// Subscribes, from `next_tick`, to each reachable replica that has no subscription.
  void subscribe(Tick next_tick, Instant now);
  /// Asks the next replica that delivers frames for a snapshot. Returns false if there is none.
  bool request_snapshot();

 private:
  static constexpr Duration kRetryDelayMin = 10ms;
  static constexpr Duration kRetryDelayMax = 200ms;

  struct Subscription {
    ReplicaId replica_id;
    NodeId node_id;
    bool is_requested = false;
    bool is_delivering = false;
    Instant retry_at = Instant::min();
    Duration retry_delay = kRetryDelayMin;
  };

  Subscription* find_subscription(NodeId node_id, ReplicaId replica_id);
  void describe_source(const Subscription& subscription, pb::FrameSource& source) const;

  ArenaId arena_id_;
  PeerNetwork& network_;
  UpstreamOutbox& outbox_;
  std::vector<Subscription> subscriptions_;
  /// Starts at the node id, so that routers ask different replicas first.
  size_t snapshot_turn_ = network_.get_node_id().value;
};

}  // namespace tickarena
