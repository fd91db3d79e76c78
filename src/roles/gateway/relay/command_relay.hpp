#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <set>

#include "base/token_bucket.hpp"
#include "client/protocol/command_messages.hpp"
#include "cluster/cluster_client.hpp"
#include "cluster/token.hpp"
#include "cluster/usage_limiter.hpp"
#include "net/websocket_transport.hpp"
#include "roles/gateway/relay/session_batcher.hpp"

namespace tickarena {

/// Relays sessions between command WebSockets and partition leaders.
///
/// A command is forwarded at most once, under the handle of its epoch, or refused without being
/// forwarded. Whenever an outcome can no longer arrive, the client is told that its epoch ended.
class CommandRelay final : private WebSocketHandler,
                           private PeerHandler,
                           private ClusterObserver,
                           private Poller {
 public:
  /// The messages of one connection, of any type. This protects the gateway and its links; the
  /// stricter limit per identity is the sequencer's.
  static constexpr double kMessagesPerSecondMax = 200;
  static constexpr double kMessageBurstMax = 1024;

  CommandRelay(Environment& environment, PeerNetwork& network, ClusterClient& cluster,
               const TokenAuthority& authority, size_t connection_count_max);

  [[nodiscard]] WebSocketTransport& get_transport() { return transport_; }

 private:
  enum class Phase { kUnauthenticated, kIdle, kAwaitingLeader, kOpening, kOpen };

  struct Client {
    StreamId stream_id;
    Phase phase = Phase::kUnauthenticated;
    /// When the phase times out.
    Instant deadline;
    std::chrono::sys_seconds expires_at = std::chrono::sys_seconds::max();
    /// The verified token, or empty.
    std::string token;
    Credential credential;
    UsageLease lease;
    Instant connected_at;
    /// Describes the current or last epoch.
    pb::OpenSession open_request;
    /// The node that knows the handle of `open_request`, in kOpening and kOpen.
    NodeId leader_id;
    /// In kOpen, a tick deadline on the leader's clock.
    Instant tick_deadline;
    uint64_t last_sequence = 0;
    uint8_t protocol_version = 0;
    TokenBucket message_bucket{kMessagesPerSecondMax, kMessageBurstMax};
    bool is_throttled = false;

    [[nodiscard]] ArenaId get_arena_id() const { return {open_request.arena_id()}; }
  };

  void on_websocket_opened(StreamId stream_id) override;
  void on_websocket_message(StreamId stream_id, ByteView message) override;
  void on_websocket_closed(StreamId stream_id, uint16_t code) override;
  void on_peer_message(NodeId node_id, Channel channel, ByteView message) override;
  void on_leader_changed(PartitionId partition_id) override;
  void add_load(pb::NodeReport& report) override;
  Instant poll() override;

  /// An error ends the connection.
  Result<void> authenticate_client(Client& client, std::string_view token);
  Result<void> handle_request(Client& client, const protocol::OpenEpoch& request);
  Result<void> handle_request(Client& client, const protocol::SubmitCommand& command);
  Result<void> handle_request(Client& client, const protocol::Probe& probe);
  void handle_response(Client& client, const pb::SessionOpened& opened);
  void handle_response(Client& client, const pb::CommandOutcome& outcome);
  void handle_response(Client& client, const pb::SessionClosed& closed);

  /// Returns false, and stops reading from the client for a while, if it exceeds its message rate.
  bool charge_messages(Client& client, double message_count);
  void send_open_request(Client& client);
  void release_handle(Client& client);
  void end_epoch(Client& client, ErrorCode code, uint32_t retry_after_ms = 0);
  void disconnect_client(Client& client, const Error& error);
  void check_clients(Instant now);
  /// Sends a share of the clients to other gateways if this one drains.
  void hand_over_clients();

  template <typename Message>
  void send_message(const Client& client, const Message& message);

  Environment& environment_;
  PeerNetwork& network_;
  ClusterClient& cluster_;
  const TokenAuthority& authority_;
  size_t connection_count_max_;
  UsageLimiter connection_limiter_;
  /// By time of connection. The oldest makes room when the transport is full.
  std::set<std::pair<Instant, StreamId>> unauthenticated_clients_;
  WebSocketTransport transport_;
  boost::unordered_flat_map<StreamId, std::unique_ptr<Client>, std::hash<StreamId>> clients_;
  boost::unordered_flat_map<uint64_t, Client*> clients_by_handle_;
  uint64_t last_handle_ = 0;
  SessionBatcher batcher_;
  pb::SessionResponseBatch response_batch_;
  Bytes encoded_message_;
  Instant next_check_time_{};
  Instant next_handover_time_{};
  /// The clients per batch that empty a draining gateway in time; 0 unless it hands over.
  size_t handover_batch_size_ = 0;
};

}  // namespace tickarena
