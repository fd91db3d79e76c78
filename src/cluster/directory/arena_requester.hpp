#pragma once

#include <functional>
#include <map>

#include "cluster/cluster_client.hpp"
#include "history/records/owner_homes.hpp"
#include "proto/arena.pb.h"

namespace tickarena {

/// Sends administration requests to partition leaders, and repeats them when the leader changes.
class ArenaRequester final : private PeerHandler, private ClusterObserver, private Poller {
 public:
  using Callback = std::function<void(Result<pb::ArenaResponse> response)>;

  static constexpr Duration kTimeout = 5s;
  /// A further request fails at once with kOverloaded.
  static constexpr size_t kPendingCountMax = 50'000;

  ArenaRequester(Environment& environment, PeerNetwork& network, ClusterClient& cluster);

  /// Calls `callback` once, with the leader's response or error. After kTimeout the error is
  /// kNoQuorum or kUnavailable if the request has certainly changed nothing, and otherwise
  /// kTimeout. kOverloaded and kRateLimited also mean that it has changed nothing. A non-empty
  /// `on_store_failure` runs each time that the request is repeated because the object store has
  /// failed.
  void send_request(PartitionId partition_id, pb::ArenaRequest request, Callback callback,
                    Task on_store_failure = {});
  /// As send_request(), to the home partition of `owner`. After a refusal it tries the owner's
  /// earlier homes in turn, since one of those serves until an added partition takes over.
  void send_home_request(std::string_view owner, pb::ArenaRequest request, Callback callback);

 private:
  struct Pending {
    pb::ArenaRequest request;
    Callback callback;
    Task on_store_failure;
    Instant deadline;
    /// The node that has the request now.
    std::optional<NodeId> node_id;
    /// Each copy before the newest one may have been committed.
    int sent_count = 0;
    bool has_leader_changed = false;
    /// Of the newest refusal after which the request is repeated.
    std::string refusal_message;
    /// Set by send_home_request().
    std::optional<OwnerSlot> owner_slot;
  };

  void on_peer_message(NodeId node_id, Channel channel, ByteView message) override;
  void on_leader_changed(PartitionId partition_id) override;
  void add_load(pb::NodeReport& report) override;
  Instant poll() override;

  void add_request(PartitionId partition_id, Pending pending);
  [[nodiscard]] PartitionId get_next_home(OwnerSlot slot, PartitionId refusing_id) const;
  [[nodiscard]] bool is_sequencer() const {
    return cluster_.get_description().role() == pb::NODE_ROLE_SEQUENCER;
  }
  void send_to_leader(Pending& pending);

  Environment& environment_;
  PeerNetwork& network_;
  ClusterClient& cluster_;
  /// By request id, which is also the order of deadlines.
  std::map<uint64_t, Pending> pending_;
  uint64_t last_request_id_ = 0;
  Instant next_retry_time_ = kNever;
};

}  // namespace tickarena
