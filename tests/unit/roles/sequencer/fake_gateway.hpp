#pragma once

#include <map>
#include <optional>
#include <vector>

#include "cluster/cluster_client.hpp"
#include "proto/arena.pb.h"
#include "proto/session.pb.h"
#include "proto/watch.pb.h"

namespace tickarena {

/// Sends a gateway's and a router's requests to a partition leader and records all responses.
class FakeGateway final : private PeerHandler {
 public:
  struct Handle {
    uint64_t value = 0;
    NodeId leader_id;
    std::optional<pb::SessionOpened> opened;
    std::optional<pb::SessionClosed> closed;
    /// By sequence number.
    std::map<uint64_t, pb::CommandOutcome> outcomes;
  };

  FakeGateway(PeerNetwork& network, ClusterClient& cluster);

  [[nodiscard]] std::optional<NodeId> find_leader(PartitionId partition_id) const {
    return cluster_.find_leader(partition_id);
  }

  /// Chooses the handle.
  Handle& open_session(NodeId leader_id, pb::OpenSession request);
  void close_session(const Handle& handle);
  void submit_command(const Handle& handle, uint64_t sequence, const Bytes& payload = "push",
                      uint64_t target_tick = 0, uint64_t expiry_tick = 0,
                      uint32_t lifetime_ticks = 0);
  /// Returns the request id that it chose.
  uint64_t send_request(NodeId leader_id, pb::ArenaRequest request);
  void set_watched(NodeId leader_id, ArenaId arena_id, bool is_watched);
  void report_backlog(NodeId leader_id, ArenaId arena_id, uint64_t released_tick);

  std::map<uint64_t, pb::ArenaResponse> responses;
  std::vector<pb::WatchedArena> statuses;
  pb::ArenaRevocations last_revocations;

 private:
  void on_peer_message(NodeId node_id, Channel channel, ByteView message) override;

  PeerNetwork& network_;
  ClusterClient& cluster_;
  std::map<uint64_t, Handle> handles_;
  uint64_t last_id_ = 0;
};

}  // namespace tickarena
