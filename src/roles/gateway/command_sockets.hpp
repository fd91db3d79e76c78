#pragma once

#include <map>
#include <set>

#include "cluster/relay/command_relay.hpp"

namespace tickarena {

/// A gateway's WebSockets, which carry only commands: their admission, timeout and handover.
class CommandSockets final : private WebSocketHandler,
                             private RelayHost,
                             private ClusterObserver,
                             private Poller {
 public:
  CommandSockets(Environment& environment, PeerNetwork& network, ClusterClient& cluster,
                 const TokenAuthority& authority, size_t connection_count_max);

  [[nodiscard]] WebSocketTransport& get_transport() { return transport_; }

 private:
  void on_websocket_opened(StreamId stream_id) override;
  void on_websocket_message(StreamId stream_id, ByteView message) override;
  void on_websocket_closed(StreamId stream_id, uint16_t code) override;
  void fail_session(StreamId stream_id, const Error& error) override;
  void send_generation(StreamId stream_id, LogGeneration generation) override;
  [[nodiscard]] bool awaits_tick(StreamId /*stream_id*/, Tick /*tick*/) const override {
    return false;
  }
  void add_load(pb::NodeReport& report) override;
  Instant poll() override;

  Result<void> handle_request(StreamId stream_id, const protocol::GatewayRequest& request);
  /// Sends a share of the clients to other gateways if this one drains.
  void hand_over_clients();

  Environment& environment_;
  ClusterClient& cluster_;
  size_t connection_count_max_;
  WebSocketTransport transport_;
  SessionLinks links_;
  CommandRelay relay_;
  std::map<StreamId, Instant> connection_times_;
  /// By time of connection. The oldest makes room when the transport is full.
  std::set<std::pair<Instant, StreamId>> unauthenticated_clients_;
  Instant next_handover_time_{};
  /// The clients per batch that empty a draining gateway in time; 0 unless it hands over.
  size_t handover_batch_size_ = 0;
};

}  // namespace tickarena
