#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/role.hpp"
#include "net/http_client.hpp"
#include "proto/history.pb.h"

namespace tickarena {

/// The fields have the names that docs/http-api.md gives them.
struct JoinResponse {
  std::string token;
  ArenaId arena_id;
  Role role = Role::kSpectator;
  std::vector<std::string> gateway_urls;
  std::vector<std::string> router_urls;
};

struct ArenaDetails {
  ArenaId id;
  std::string state;
  Tick tick;
  Tick verified_tick;
  NodeId leader_node_id;
  std::vector<NodeId> member_node_ids;
  std::vector<NodeId> replica_node_ids;
  /// One entry for each recent fence.
  std::vector<NodeId> fenced_node_ids;
};

struct NodeStatus {
  NodeId id;
  std::string role;
  bool is_alive = false;
  bool is_degraded = false;
  uint32_t viewer_count = 0;
  uint32_t replica_count = 0;
};

struct PartitionSummary {
  PartitionId id;
  /// 0 while there is no leader.
  NodeId leader_node_id;
  std::vector<NodeId> member_node_ids;
};

struct ClusterStatus {
  std::vector<NodeStatus> nodes;
  std::vector<PartitionSummary> partitions;
};

/// A typed, asynchronous client of the HTTP API. A request that fails with a retryable error is
/// tried once on each gateway. Each callback runs once, never during the call.
class GatewayApi final : private Poller {
 public:
  template <typename Value>
  using Callback = std::function<void(Result<Value> result)>;

  /// Registers with `environment`, so it must live until the event loop stops. `base_urls`, such as
  /// "http://host:port", must not be empty. `timeout` applies to each attempt.
  GatewayApi(Environment& environment, std::vector<std::string> base_urls, Duration timeout = 10s);

  /// `scene` is a JSON document. Tried once only, because a repeat could create a second arena.
  void create_arena(std::string_view token, std::string_view name, std::string_view scene,
                    Callback<ArenaId> callback);
  /// Yields the token of a share link.
  /// The link admits the maximum of 1,000 participants.
  void create_link(std::string_view token, ArenaId arena_id, Role role,
                   Callback<std::string> callback);
  /// Yields the tick of the teacher's command. Tried once only.
  void start_round(std::string_view token, ArenaId arena_id, Callback<Tick> callback);
  /// `token` must name an arena. A gateway that is silent for 250 ms is raced by the next one.
  void join_arena(std::string_view token, Callback<JoinResponse> callback);
  void get_arena(std::string_view token, ArenaId arena_id, Callback<ArenaDetails> callback);
  void get_history_page(std::string_view token, ArenaId arena_id, Tick from_tick,
                        Callback<pb::HistoryPage> callback);
  void get_cluster(std::string_view token, Callback<ClusterStatus> callback);

 private:
  /// A request that may be sent to a second gateway. The first success counts, or the last error.
  struct Hedge {
    HttpRequest request;
    size_t url_index = 0;
    /// Empty once it was called.
    Callback<Bytes> callback;
    int open_attempt_count = 0;
  };

  Instant poll() override;
  void send_hedged_attempt(const std::shared_ptr<Hedge>& hedge, size_t url_index,
                           size_t attempts_left);
  /// Yields the body of a 2xx response. Successive requests start at successive gateways.
  void send_request(HttpRequest request, Callback<Bytes> callback, bool is_repeatable = true);
  void send_attempt(HttpRequest request, size_t url_index, size_t attempts_left,
                    Callback<Bytes> callback);

  Environment& environment_;
  HttpClient http_client_;
  std::vector<std::string> base_urls_;
  /// The last response of each of `base_urls_`.
  std::vector<Instant> response_times_;
  /// At most one per recent join, in order of the time of its next check.
  std::deque<std::pair<Instant, std::shared_ptr<Hedge>>> hedges_;
  Duration timeout_;
  size_t request_count_ = 0;
};

}  // namespace tickarena
