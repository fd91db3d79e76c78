#pragma once

#include <boost/container/small_vector.hpp>
#include <vector>

#include "cluster/cluster_client.hpp"
#include "cluster/replica_key.hpp"
#include "roles/router/frame_verifier.hpp"
#include "roles/router/peer_outbox.hpp"
#include "roles/router/sensor_feed.hpp"

namespace tickarena {

/// Keeps one subscription to each source of an arena's frames, and asks them for snapshots.
class SourceSubscriptions {
 public:
  SourceSubscriptions(ArenaId arena_id, PeerNetwork& network, PeerOutbox& outbox)
      : arena_id_(arena_id), network_(network), outbox_(outbox) {}

  /// Unsubscribes from all replicas. Later ones are of `generation`.
  void start_generation(LogGeneration generation);
  /// Unsubscribes from the replicas that `replicas` lacks.
  void set_replicas(const std::vector<CountedReplica>& replicas);

  void use_links(ClusterClient& cluster) const {
    for (const Subscription& subscription : subscriptions_) {
      cluster.use_node(subscription.node_id);
    }
  }

  /// Records a frame. Returns false unless `replica_id` on `node_id` is a source.
  bool record_frame(NodeId node_id, ReplicaId replica_id);
  void record_ended_subscription(NodeId node_id, ReplicaId replica_id, Instant now);
  void record_disconnection(NodeId node_id);

  /// Subscribes, from `next_tick`, to each reachable replica that has no subscription.
  void subscribe(Tick next_tick, Instant now);
  /// Sends the current sensors to each subscribed replica that lacks them.
  void send_sensors(const SensorFeed& sensors);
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
    /// `frame_count_` after its last frame.
    uint32_t last_frame_index = 0;
    Instant retry_at = Instant::min();
    Duration retry_delay = kRetryDelayMin;
    /// The SensorFeed version that the replica was sent.
    uint64_t sensor_version = 0;
  };

  using Subscriptions = boost::container::small_vector<Subscription, 3>;

  Subscription* find_subscription(NodeId node_id, ReplicaId replica_id);
  void describe_source(const Subscription& subscription, pb::FrameSource& source) const;

  ArenaId arena_id_;
  LogGeneration generation_;
  PeerNetwork& network_;
  PeerOutbox& outbox_;
  Subscriptions subscriptions_;
  /// Of all sources. Wraps around.
  uint32_t frame_count_ = 0;
  /// Starts at the node id, so that routers ask different replicas first.
  size_t snapshot_turn_ = network_.get_node_id().value;
};

}  // namespace tickarena
