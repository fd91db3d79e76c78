#pragma once

#include <vector>

#include "cluster/auth/usage_limiter.hpp"
#include "cluster/cluster_client.hpp"
#include "proto/session.pb.h"

namespace tickarena {

class CommandRelay;

/// Connects the command relays of a node, one per event loop, to the node's peer links. Runs on the
/// loop that owns those links. A relay's queue is bounded by the requests that it has made.
class SessionLinks final : private PeerHandler, private ClusterObserver {
 public:
  SessionLinks(Environment& environment, PeerNetwork& network, ClusterClient& cluster,
               size_t session_count_max);

  /// Returns the relay's index. Each of its handles must have that remainder modulo
  /// get_relay_count(). No loop may be running yet.
  size_t add_relay(Environment& environment, CommandRelay& relay);

  // These three may be called on any relay's loop.
  [[nodiscard]] size_t get_relay_count() const { return relays_.size(); }
  [[nodiscard]] UsageLimiter& get_limiter() { return limiter_; }
  void send_requests(Environment& caller, NodeId leader_id,
                     const pb::SessionRequestBatch& requests);

 private:
  struct Relay {
    Environment& environment;
    CommandRelay& relay;
    bool has_responses = false;
  };

  void on_peer_message(NodeId node_id, Channel channel, ByteView message) override;
  void on_leader_changed(PartitionId partition_id) override;

  /// Runs `task` on `target`: at once if that is `caller`.
  static void dispatch_task(Environment& caller, Environment& target, Task task);

  Environment& environment_;
  PeerNetwork& network_;
  ClusterClient& cluster_;
  UsageLimiter limiter_;
  std::vector<Relay> relays_;
  pb::SessionResponseBatch responses_;
};

/// Returns what to add to a current reading of the connected peer's clock, to get the last local
/// time at which a message can leave and still arrive by then.
[[nodiscard]] Duration compute_clock_offset(const PeerNetwork& network, NodeId node_id,
                                            Instant now);

}  // namespace tickarena
