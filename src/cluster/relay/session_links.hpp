#pragma once

#include <vector>

#include "cluster/auth/usage_limiter.hpp"
#include "cluster/cluster_client.hpp"
#include "cluster/relay/session_batcher.hpp"
#include "proto/session.pb.h"

namespace tickarena {

class CommandRelay;

/// A pb::CommandOutcome without an error.
struct RelayedAcknowledgement {
  uint64_t handle = 0;
  uint64_t sequence = 0;
  Tick tick;
  uint32_t index = 0;
  uint32_t commit_latency_us = 0;
  /// Of a recent tick of the partition, on the leader's clock.
  std::optional<Instant> tick_deadline;

  RelayedAcknowledgement(const pb::SessionResponseBatch& batch, const pb::CommandOutcome& outcome);
};

/// Connects the command relays of a node, one per event loop, to the node's peer links. Runs on the
/// loop that owns those links. A relay's queue is bounded by the requests that it has made.
class SessionLinks final : private PeerHandler, private ClusterObserver, private Poller {
 public:
  /// Acknowledgements for another loop wait at most this long for post_acknowledgements().
  static constexpr Duration kHoldDurationMax = 3ms;

  SessionLinks(Environment& environment, PeerNetwork& network, ClusterClient& cluster,
               size_t session_count_max);

  /// Returns the relay's index. Each of its handles must have that remainder modulo
  /// get_relay_count(). No loop may be running yet.
  size_t add_relay(Environment& environment, CommandRelay& relay);

  // These may be called on any relay's loop.
  [[nodiscard]] size_t get_relay_count() const { return relays_.size(); }
  [[nodiscard]] UsageLimiter& get_limiter() { return limiter_; }
  [[nodiscard]] SessionBatcher& get_batcher() { return batcher_; }
  /// See ClusterClient::use_partition().
  void use_partitions(std::vector<PartitionId> partition_ids);

  /// Call it before any other post to the relay's loop, so that both share one wake-up.
  void post_acknowledgements(size_t relay_index);

 private:
  struct Relay {
    Environment& environment;
    CommandRelay& relay;
    bool has_responses = false;
    std::vector<RelayedAcknowledgement> held_acknowledgements;
    Instant hold_deadline = kNever;
  };

  void on_peer_message(NodeId node_id, Channel channel, ByteView message) override;
  void on_leader_changed(PartitionId partition_id) override;
  Instant poll() override;

  void hold_acknowledgements(Instant now);
  void dispatch_responses();

  Environment& environment_;
  PeerNetwork& network_;
  ClusterClient& cluster_;
  UsageLimiter limiter_;
  SessionBatcher batcher_;
  std::vector<Relay> relays_;
  pb::SessionResponseBatch responses_;
};

/// Returns what to add to a current reading of the connected peer's clock, to get the last local
/// time at which a message can leave and still arrive by then.
[[nodiscard]] Duration compute_clock_offset(const PeerNetwork& network, NodeId node_id,
                                            Instant now);

}  // namespace tickarena
