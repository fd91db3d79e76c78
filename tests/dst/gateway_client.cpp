#include "dst/gateway_client.hpp"

#include "base/assert.hpp"
#include "base/coverage.hpp"

namespace tickarena::dst {
namespace {

constexpr client::PathIndex kGatewayPath = 0;
/// Holds an EpochOpened that lists every unresolved command.
constexpr size_t kGatewayMessageBytesMax = 64 << 10;

}  // namespace

GatewayClient::GatewayClient(Environment& environment, client::SessionOptions session_options,
                             const client::CommandSessionOptions& command_options,
                             client::CommandObserver& observer)
    : Session(*this, std::move(session_options)),
      environment_(environment),
      transport_(environment, {.message_bytes_max = kGatewayMessageBytesMax}, *this),
      commands_(*this, command_options, observer) {
  environment.add_poller(*this);
}

void GatewayClient::connect(const std::string& url) {
  stream_id_ = transport_.connect(url).value();
}

void GatewayClient::send(ByteView message) {
  transport_.send(stream_id_.value(), message);
}

void GatewayClient::close() {
  if (const std::optional<StreamId> stream_id = std::exchange(stream_id_, std::nullopt)) {
    transport_.close(*stream_id);
  }
}

void GatewayClient::handle_connected(Instant now) {
  connection_time_ = now;
  generation_ = {};
  commands_.on_path_activated(now, kGatewayPath);
}

void GatewayClient::handle_message(Instant now, ByteView message) {
  const auto forward_message = [&](ByteView bytes) {
    TICKARENA_ASSERT(commands_.on_session_message(now, kGatewayPath, bytes).has_value());
  };
  const protocol::GatewayResponse response = protocol::decode_gateway_response(message).value();
  if (const auto* answer = std::get_if<protocol::ProbeAnswer>(&response)) {
    accept_probe_answer(now, *answer);
  } else if (const auto* error = std::get_if<protocol::ConnectionError>(&response)) {
    handle_error(now, *error);
  } else if (const auto* notice = std::get_if<protocol::GenerationNotice>(&response)) {
    generation_ = notice->generation;
  } else if (const auto* opened = std::get_if<protocol::EpochOpened>(&response)) {
    if (!opened->saved_commands.empty()) {
      record_coverage("dst.pending_command_resolved_by_gateway");
    }
    mark_established(now);
    // The session expects a router's form of the notice before each EpochOpened.
    forward_message(protocol::encode(protocol::SessionGeneration{{generation_}}));
    forward_message(message);
  } else {
    forward_message(message);
  }
}

void GatewayClient::handle_disconnected(Instant now) {
  commands_.on_path_deactivated(now, kGatewayPath);
  if (const std::optional<Error>& failure = get_failure()) {
    commands_.on_paths_failed(now, *failure);
  }
}

Instant GatewayClient::handle_timers(Instant now) {
  return commands_.poll(now);
}

void GatewayClient::on_websocket_opened(StreamId /*stream_id*/) {
  on_socket_opened(environment_.get_time());
}

void GatewayClient::on_websocket_message(StreamId /*stream_id*/, ByteView message) {
  on_socket_message(environment_.get_time(), message);
}

void GatewayClient::on_websocket_closed(StreamId /*stream_id*/, uint16_t /*code*/) {
  stream_id_.reset();
  on_socket_closed(environment_.get_time());
}

Instant GatewayClient::poll() {
  return Session::poll(environment_.get_time());
}

}  // namespace tickarena::dst
