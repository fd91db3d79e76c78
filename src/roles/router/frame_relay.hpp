#pragma once

#include <map>
#include <set>

#include "cluster/replica_key.hpp"
#include "roles/router/feed_messages.hpp"
#include "roles/router/frame_ring.hpp"
#include "roles/router/peer_outbox.hpp"

namespace tickarena {

/// Serves an arena's verified stream to second-tier routers, in the role that a replica has in
/// proto/frame.proto. Its replica id is the local node id.
class FrameRelay {
 public:
  FrameRelay(ArenaId arena_id, PeerNetwork& network, PeerOutbox& outbox)
      : key_{.arena_id = arena_id, .replica_id = {network.get_node_id().value}},
        network_(network),
        outbox_(outbox) {}

  /// Later frames and snapshots are of `generation`.
  void start_generation(LogGeneration generation) { key_.generation = generation; }
  /// The router gets frames while the stream is of `generation`.
  void subscribe(NodeId router_id, LogGeneration generation, Tick next_tick, const FrameRing& ring);
  void unsubscribe(NodeId router_id);
  [[nodiscard]] bool has_subscribers() const { return !first_ticks_.empty(); }
  /// The router gets the next snapshot that is published.
  void add_snapshot_request(NodeId router_id) { snapshot_requester_ids_.insert(router_id); }

  void publish_frame(const VerifiedFrame& frame);
  void publish_snapshot(const VerifiedSnapshot& snapshot);

 private:
  void send_frame(NodeId router_id, const VerifiedFrame& frame);

  ReplicaKey key_;
  PeerNetwork& network_;
  PeerOutbox& outbox_;
  /// The first tick that each subscribed router asked for.
  std::map<NodeId, std::pair<LogGeneration, Tick>> first_ticks_;
  std::set<NodeId> snapshot_requester_ids_;
};

}  // namespace tickarena
