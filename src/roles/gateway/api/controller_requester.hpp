#pragma once

#include <functional>
#include <map>

#include "cluster/cluster_client.hpp"

namespace tickarena {

/// Sends requests to the controller's leader, and repeats them when the leader changes.
class ControllerRequester final : private ClusterObserver, private Poller {
 public:
  using Callback = ClusterClient::NodeRequestCallback;

  static constexpr Duration kTimeout = 5s;

  ControllerRequester(Environment& environment, ClusterClient& cluster);

  /// See ClusterClient. The error is kTimeout if the request may have taken effect.
  void send_node_request(NodeId node_id, pb::NodeAction action, Callback callback);
  void replace_controller(NodeId node_id, NodeId replacement_id, Callback callback);
  /// On success, the cluster map has every revocation that was answered before this call.
  void confirm_map(Callback callback);
  /// See ClusterClient.
  void collect_reports(Callback callback);
  void fetch_loads(Callback callback);

 private:
  struct Pending {
    std::function<void(Callback)> send_copy;
    Callback callback;
    bool changes_state = false;
    Instant deadline;
    /// kNever while a copy awaits its answer, or the controller has no leader.
    Instant retry_time = kNever;
    int sent_count = 0;
  };

  void on_leader_changed(PartitionId partition_id) override;
  Instant poll() override;

  void start_request(Pending pending);
  void send_to_leader(uint64_t request_id);
  void handle_result(uint64_t request_id, const Result<void>& result);

  Environment& environment_;
  ClusterClient& cluster_;
  std::map<uint64_t, Pending> pending_;
  uint64_t last_request_id_ = 0;
};

}  // namespace tickarena
