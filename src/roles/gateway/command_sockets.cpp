#include "roles/gateway/command_sockets.hpp"

#include "base/coverage.hpp"
#include "cluster/cluster_health.hpp"

namespace tickarena {
namespace {

constexpr Duration kDrainCheckInterval = 250ms;
constexpr Duration kAuthenticationTimeout = 10s;
/// Spreads the handshakes that a drain causes on the other gateways.
constexpr Duration kHandoverDuration = 3s;
/// Short, because the clients of one batch wait for each other's handshakes and token checks.
constexpr Duration kHandoverInterval = 5ms;

}  // namespace

CommandSockets::CommandSockets(Environment& environment, PeerNetwork& network,
                               ClusterClient& cluster, const TokenAuthority& authority,
                               size_t connection_count_max)
    : environment_(environment),
      cluster_(cluster),
      connection_count_max_(connection_count_max),
      transport_(environment,
                 {.message_bytes_max = protocol::kClientMessageBytesMax,
                  .connection_count_max = connection_count_max},
                 *this),
      // The rest is for connections that have not sent their token yet.
      links_(environment, network, cluster, connection_count_max - connection_count_max / 20),
      relay_(environment, links_, authority, transport_, *this) {
  cluster.add_observer(*this);
  environment.add_poller(*this);
}

void CommandSockets::on_websocket_opened(StreamId stream_id) {
  const Instant now = connection_times_[stream_id] = environment_.get_time();
  unauthenticated_clients_.emplace(now, stream_id);
  if (connection_times_.size() >= connection_count_max_) {
    fail_session(unauthenticated_clients_.begin()->second,
                 {ErrorCode::kOverloaded, "the gateway is full and no OpenEpoch arrived"});
  }
}

void CommandSockets::on_websocket_message(StreamId stream_id, ByteView message) {
  const Result<void> result = protocol::decode_gateway_request(message).and_then(
      std::bind_front(&CommandSockets::handle_request, this, stream_id));
  if (!result) {
    fail_session(stream_id, result.error());
  }
}

Result<void> CommandSockets::handle_request(StreamId stream_id,
                                            const protocol::GatewayRequest& request) {
  if (std::holds_alternative<protocol::OpenEpoch>(request)) {
    if (handover_batch_size_ > 0) {
      return make_error(ErrorCode::kUnavailable, "the gateway is draining");
    }
    unauthenticated_clients_.erase({connection_times_.at(stream_id), stream_id});
  }
  return relay_.handle_request(stream_id, request);
}

void CommandSockets::on_websocket_closed(StreamId stream_id, uint16_t /*code*/) {
  relay_.remove_client(stream_id);
  unauthenticated_clients_.erase({connection_times_.extract(stream_id).mapped(), stream_id});
}

void CommandSockets::fail_session(StreamId stream_id, const Error& error) {
  close_with_error(transport_, stream_id, error);
  on_websocket_closed(stream_id, close_code::kNormal);
}

void CommandSockets::send_generation(StreamId stream_id, LogGeneration generation) {
  transport_.send(stream_id, protocol::encode(protocol::GenerationNotice{generation}));
}

void CommandSockets::add_load(pb::NodeReport& report) {
  report.mutable_load()->set_session_count(static_cast<uint32_t>(connection_times_.size()));
}

Instant CommandSockets::poll() {
  if (const Instant now = environment_.get_time(); now >= next_handover_time_) {
    while (!unauthenticated_clients_.empty() &&
           unauthenticated_clients_.begin()->first + kAuthenticationTimeout <= now) {
      fail_session(unauthenticated_clients_.begin()->second,
                   {ErrorCode::kTimeout, "no OpenEpoch arrived"});
    }
    hand_over_clients();
    next_handover_time_ =
        now + (handover_batch_size_ > 0 ? kHandoverInterval : kDrainCheckInterval);
  }
  return next_handover_time_;
}

void CommandSockets::hand_over_clients() {
  if (!cluster_.is_draining() ||
      count_nodes_in_service(cluster_.get_map(), pb::NODE_ROLE_GATEWAY,
                             {cluster_.get_description().node_id()}) == 0) {
    handover_batch_size_ = 0;
    return;
  }
  handover_batch_size_ = std::max(
      handover_batch_size_, 1 + connection_times_.size() / (kHandoverDuration / kHandoverInterval));
  for (size_t count = 0; count < handover_batch_size_ && !connection_times_.empty(); ++count) {
    record_coverage("gateway.client_handed_over");
    fail_session(connection_times_.begin()->first,
                 {ErrorCode::kUnavailable, "the gateway is draining"});
  }
}

}  // namespace tickarena
