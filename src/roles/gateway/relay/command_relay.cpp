#include "roles/gateway/relay/command_relay.hpp"

#include "base/coverage.hpp"
#include "base/limits.hpp"
#include "base/metrics.hpp"
#include "base/prefetch.hpp"
#include "cluster/cluster_health.hpp"
#include "simulation/formats/command.hpp"

namespace tickarena {
namespace {

constexpr Duration kCheckInterval = 250ms;
constexpr Duration kAuthenticationTimeout = 10s;
/// An open waits this long for an election, so that it proceeds as soon as there is a leader.
constexpr Duration kLeaderTimeout = 1s;
constexpr Duration kOpenTimeout = 3s;
/// An open verifies a token and appends to the log, so it counts as several messages.
constexpr double kOpenMessageCount = 4;
/// Spreads the handshakes that a drain causes on the other gateways.
constexpr Duration kHandoverDuration = 3s;
/// Short, because the clients of one batch wait for each other's handshakes and token checks.
constexpr Duration kHandoverInterval = 5ms;
constexpr uint32_t kOverloadRetryDelayMs = 500;

Result<TokenClaims> authorize_session(const TokenAuthority& authority, std::string_view token,
                                      std::chrono::sys_seconds wall_time) {
  Result<TokenClaims> claims = authority.verify_token(token, wall_time);
  TICKARENA_RETURN_IF_ERROR(claims);
  if (claims->role < Role::kStudent) {
    return make_error(ErrorCode::kPermissionDenied, "role={} cannot send commands",
                      get_role_name(claims->role));
  }
  if (!claims->arena_id || claims->subject.empty()) {
    return make_error(ErrorCode::kPermissionDenied,
                      "commands need an identity token; get one from POST /v1/arenas/{{id}}/join");
  }
  return claims;
}

Result<void> validate_payload(ByteView payload, bool is_teacher) {
  if (payload.size() > limits::kCommandBytesMax) {
    return make_error(ErrorCode::kTooLarge, "command size={} exceeds the maximum of {} bytes",
                      payload.size(), limits::kCommandBytesMax);
  }
  const Result<world::Command> command = world::decode_command(payload);
  TICKARENA_RETURN_IF_ERROR(command);
  if (!is_teacher && world::requires_teacher(*command)) {
    return make_error(ErrorCode::kPermissionDenied, "the command needs role=teacher");
  }
  return {};
}

}  // namespace

CommandRelay::CommandRelay(Environment& environment, PeerNetwork& network, ClusterClient& cluster,
                           const TokenAuthority& authority, size_t connection_count_max)
    : environment_(environment),
      network_(network),
      cluster_(cluster),
      authority_(authority),
      connection_count_max_(connection_count_max),
      // The rest is for connections that have not sent their token yet.
      connection_limiter_(make_connection_limits(connection_count_max - connection_count_max / 20)),
      transport_(environment,
                 {.message_bytes_max = protocol::kClientMessageBytesMax,
                  .connection_count_max = connection_count_max},
                 *this),
      batcher_(environment, network) {
  network_.add_handler(Channel::kSession, *this);
  cluster_.add_observer(*this);
  environment_.add_poller(*this);
}

template <typename Message>
void CommandRelay::send_message(const Client& client, const Message& message) {
  if constexpr (std::is_same_v<Message, protocol::Acknowledgement>) {
    environment_.get_metrics().acknowledged_commands.add();
  } else if constexpr (std::is_same_v<Message, protocol::Refusal>) {
    environment_.get_metrics().refused_commands.add(message.code);
  } else if constexpr (std::is_same_v<Message, protocol::EpochEnded>) {
    environment_.get_metrics().ended_epochs.add(message.code);
  }
  encoded_message_.clear();
  protocol::encode(message, encoded_message_);
  transport_.send(client.stream_id, encoded_message_);
}

void CommandRelay::on_websocket_opened(StreamId stream_id) {
  const Instant now = environment_.get_time();
  clients_[stream_id] = std::make_unique<Client>(Client{
      .stream_id = stream_id, .deadline = now + kAuthenticationTimeout, .connected_at = now});
  unauthenticated_clients_.emplace(now, stream_id);
  if (clients_.size() >= connection_count_max_) {
    disconnect_client(*clients_.at(unauthenticated_clients_.begin()->second),
                      {ErrorCode::kOverloaded, "the gateway is full and no OpenEpoch arrived"});
  }
}

void CommandRelay::on_websocket_message(StreamId stream_id, ByteView message) {
  Client& client = *clients_.at(stream_id);
  prefetch_object(&client);
  const Result<void> result =
      protocol::decode_gateway_request(message).and_then([&](const auto& request) -> Result<void> {
        if (client.phase == Phase::kUnauthenticated &&
            !std::holds_alternative<protocol::OpenEpoch>(request)) {
          return make_error(ErrorCode::kUnauthenticated, "the first message must be OpenEpoch");
        }
        return std::visit([&](const auto& body) { return handle_request(client, body); }, request);
      });
  if (!result) {
    disconnect_client(client, result.error());
  }
}

void CommandRelay::on_websocket_closed(StreamId stream_id, uint16_t /*code*/) {
  Client& client = *clients_.at(stream_id);
  release_handle(client);
  unauthenticated_clients_.erase({client.connected_at, stream_id});
  clients_.erase(stream_id);
}

Result<void> CommandRelay::authenticate_client(Client& client, std::string_view token) {
  // A leader change reopens thousands of sessions at once, so a token is verified once per socket.
  if (!client.token.empty() && client.token == token &&
      environment_.get_wall_time() < client.expires_at) {
    return authority_.get_revocations()->check_credential(client.credential);
  }
  const Result<TokenClaims> claims =
      authorize_session(authority_, token, environment_.get_wall_time());
  TICKARENA_RETURN_IF_ERROR(claims);
  client.lease.reset();
  Result<UsageLease> lease = connection_limiter_.acquire(*claims);
  TICKARENA_RETURN_IF_ERROR(lease);
  client.lease = std::move(*lease);
  unauthenticated_clients_.erase({client.connected_at, client.stream_id});
  client.expires_at = claims->expires_at;
  client.credential = make_credential(*claims);
  client.open_request.set_link_id(claims->link_id);
  client.open_request.set_name(claims->name);
  client.open_request.set_arena_id(claims->arena_id->value);
  client.open_request.set_subject(claims->subject);
  client.open_request.set_is_teacher(claims->role >= Role::kTeacher);
  client.token = token;
  return {};
}

Result<void> CommandRelay::handle_request(Client& client, const protocol::OpenEpoch& request) {
  if (handover_batch_size_ > 0) {
    return make_error(ErrorCode::kUnavailable, "the gateway is draining");
  }
  release_handle(client);
  client.open_request.set_epoch(request.epoch);
  if (!charge_messages(client, kOpenMessageCount)) {
    end_epoch(client, ErrorCode::kRateLimited, kOverloadRetryDelayMs);
    return {};
  }
  TICKARENA_RETURN_IF_ERROR(authenticate_client(client, request.token));
  client.open_request.set_session_id(request.session_id.value);
  client.open_request.set_first_unresolved_sequence(request.first_unresolved_sequence);
  client.open_request.set_opened_tick(request.opened_tick.value);
  client.last_sequence = 0;
  client.protocol_version = request.version;
  client.phase = Phase::kAwaitingLeader;
  client.deadline = environment_.get_time() + kLeaderTimeout;
  send_open_request(client);
  return {};
}

Result<void> CommandRelay::handle_request(Client& client, const protocol::SubmitCommand& command) {
  const bool is_within_rate = charge_messages(client, 1);
  if (client.phase == Phase::kIdle) {
    // The client has been sent EpochEnded, and its next epoch resolves the command.
    return {};
  }
  if (client.phase != Phase::kOpen) {
    return make_error(ErrorCode::kProtocolViolation, "sequence={} was sent before EpochOpened",
                      command.sequence);
  }
  if (command.sequence <= client.last_sequence) {
    return make_error(ErrorCode::kProtocolViolation, "sequence={} does not exceed {}",
                      command.sequence, client.last_sequence);
  }
  client.last_sequence = command.sequence;
  const Result<void> validation =
      is_within_rate
          ? validate_payload(command.payload, client.open_request.is_teacher())
          : make_error(ErrorCode::kRateLimited, "the connection exceeds {} messages per second",
                       kMessagesPerSecondMax);
  if (!validation) {
    send_message(client, protocol::Refusal{command.sequence, validation.error().code,
                                           validation.error().message});
    return {};
  }
  pb::SubmitCommand& forwarded = batcher_.add_command(client.leader_id, client.tick_deadline);
  forwarded.set_handle(client.open_request.handle());
  forwarded.set_sequence(command.sequence);
  forwarded.set_target_tick(command.target_tick.value);
  forwarded.mutable_payload()->assign(command.payload);
  return {};
}

Result<void> CommandRelay::handle_request(Client& client, const protocol::Probe& probe) {
  charge_messages(client, 1);
  send_message(client, protocol::ProbeAnswer{probe.probe_id, environment_.get_time()});
  return {};
}

bool CommandRelay::charge_messages(Client& client, double message_count) {
  if (client.message_bucket.try_consume(environment_.get_time(), message_count)) {
    return true;
  }
  if (!std::exchange(client.is_throttled, true)) {
    record_coverage("gateway.client_throttled");
    transport_.set_reading(client.stream_id, false);
  }
  return false;
}

void CommandRelay::send_open_request(Client& client) {
  const std::optional<NodeId> leader_id =
      cluster_.find_leader(get_partition_id(client.get_arena_id()));
  if (!leader_id) {
    return;
  }
  client.phase = Phase::kOpening;
  client.deadline = environment_.get_time() + kOpenTimeout;
  client.leader_id = *leader_id;
  client.open_request.set_handle(++last_handle_);
  clients_by_handle_[last_handle_] = &client;
  batcher_.add_open(*leader_id, client.open_request);
}

void CommandRelay::release_handle(Client& client) {
  if (clients_by_handle_.erase(client.open_request.handle()) > 0) {
    batcher_.add_closed_handle(client.leader_id, client.open_request.handle());
  }
}

void CommandRelay::end_epoch(Client& client, ErrorCode code, uint32_t retry_after_ms) {
  release_handle(client);
  client.phase = Phase::kIdle;
  client.deadline = kNever;
  send_message(client, protocol::EpochEnded{client.open_request.epoch(), code, retry_after_ms});
}

void CommandRelay::disconnect_client(Client& client, const Error& error) {
  const uint16_t code = protocol::is_retryable(error.code) ? close_code::kTryAgainLater
                                                           : close_code::kPolicyViolation;
  send_message(client, protocol::ConnectionError{error.code, error.message});
  transport_.close(client.stream_id, code, get_error_name(error.code));
  on_websocket_closed(client.stream_id, code);
}

void CommandRelay::on_peer_message(NodeId node_id, Channel /*channel*/, ByteView message) {
  if (!response_batch_.ParseFromArray(message.data(), static_cast<int>(message.size()))) {
    network_.reset_link(node_id);
    return;
  }
  const auto handle_responses = [&](const auto& responses) {
    for (const auto& response : responses) {
      if (const auto entry = clients_by_handle_.find(response.handle());
          entry != clients_by_handle_.end()) {
        handle_response(*entry->second, response);
      }
    }
  };
  handle_responses(response_batch_.opened());
  handle_responses(response_batch_.outcomes());
  handle_responses(response_batch_.closed());
  if (response_batch_.has_closed_at_ns()) {
    record_tick_age(
        environment_.get_metrics().tick_acknowledged,
        network_.convert_peer_time(node_id, make_instant(response_batch_.closed_at_ns())),
        environment_.get_time());
  }
}

void CommandRelay::handle_response(Client& client, const pb::SessionOpened& opened) {
  client.phase = Phase::kOpen;
  client.deadline = kNever;
  client.tick_deadline = make_instant(opened.tick_deadline_ns());
  if (opened.log_generation() != 0 && client.protocol_version >= protocol::kGenerationVersion) {
    send_message(client, protocol::GenerationNotice{{opened.log_generation()}});
  }
  protocol::EpochOpened message{.epoch = client.open_request.epoch(),
                                .arena_id = client.get_arena_id(),
                                .participant_id = {opened.participant_id()},
                                .tick = {opened.tick()}};
  for (const pb::SavedCommand& command : opened.saved_commands()) {
    message.saved_commands.push_back({command.sequence(), Tick{command.tick()}, command.index()});
  }
  send_message(client, message);
}

void CommandRelay::handle_response(Client& client, const pb::CommandOutcome& outcome) {
  if (outcome.error_code() != 0) {
    send_message(client,
                 protocol::Refusal{outcome.sequence(), static_cast<ErrorCode>(outcome.error_code()),
                                   outcome.error_message()});
    return;
  }
  send_message(client, protocol::Acknowledgement{
                           .arena_id = client.get_arena_id(),
                           .command = {outcome.sequence(), Tick{outcome.tick()}, outcome.index()},
                           .commit_latency_us = outcome.commit_latency_us()});
}

void CommandRelay::handle_response(Client& client, const pb::SessionClosed& closed) {
  clients_by_handle_.erase(closed.handle());
  const auto code = static_cast<ErrorCode>(closed.error_code());
  if (code == ErrorCode::kUnavailable || code == ErrorCode::kNoQuorum) {
    end_epoch(client, code);
  } else if (code == ErrorCode::kOverloaded || code == ErrorCode::kRateLimited) {
    end_epoch(client, code, kOverloadRetryDelayMs);
  } else {
    disconnect_client(client, {code, closed.error_message()});
  }
}

void CommandRelay::on_leader_changed(PartitionId partition_id) {
  const bool has_leader = cluster_.find_leader(partition_id).has_value();
  for (const auto& entry : clients_) {
    Client& client = *entry.second;
    if (client.phase < Phase::kAwaitingLeader ||
        get_partition_id(client.get_arena_id()) != partition_id) {
      continue;
    }
    if (client.phase == Phase::kAwaitingLeader) {
      send_open_request(client);
    } else {
      record_coverage("gateway.leader_lost");
      end_epoch(client, has_leader ? ErrorCode::kUnavailable : ErrorCode::kNoQuorum);
    }
  }
}

Instant CommandRelay::poll() {
  if (const Instant now = environment_.get_time(); now >= next_check_time_) {
    next_check_time_ = now + kCheckInterval;
    check_clients(now);
  }
  if (const Instant now = environment_.get_time(); now >= next_handover_time_) {
    hand_over_clients();
    next_handover_time_ = handover_batch_size_ > 0 ? now + kHandoverInterval : next_check_time_;
  }
  return std::min({next_check_time_, next_handover_time_, batcher_.flush()});
}

void CommandRelay::add_load(pb::NodeReport& report) {
  report.mutable_load()->set_session_count(static_cast<uint32_t>(clients_.size()));
}

void CommandRelay::hand_over_clients() {
  if (!cluster_.is_draining() || count_nodes_in_service(cluster_.get_map(), pb::NODE_ROLE_GATEWAY,
                                                        network_.get_node_id()) == 0) {
    handover_batch_size_ = 0;
    return;
  }
  handover_batch_size_ =
      std::max(handover_batch_size_, 1 + clients_.size() / (kHandoverDuration / kHandoverInterval));
  for (size_t count = 0; count < handover_batch_size_ && !clients_.empty(); ++count) {
    record_coverage("gateway.client_handed_over");
    disconnect_client(*clients_.begin()->second,
                      {ErrorCode::kUnavailable, "the gateway is draining"});
  }
}

void CommandRelay::check_clients(Instant now) {
  const std::shared_ptr<const RevocationSet> revocations = authority_.get_revocations();
  const std::chrono::sys_seconds wall_time = environment_.get_wall_time();
  for (auto entry = clients_.begin(); entry != clients_.end();) {
    Client& client = *(entry++)->second;
    if (std::exchange(client.is_throttled, false)) {
      transport_.set_reading(client.stream_id, true);
    }
    if (wall_time >= client.expires_at) {
      disconnect_client(client, {ErrorCode::kTokenExpired, "the token expired"});
    } else if (const auto checked = revocations->check_credential(client.credential);
               !checked && !client.token.empty()) {
      disconnect_client(client, checked.error());
    } else if (now >= client.deadline && client.phase == Phase::kUnauthenticated) {
      disconnect_client(client, {ErrorCode::kTimeout, "no OpenEpoch arrived"});
    } else if (now >= client.deadline) {
      record_coverage("gateway.open_timeout");
      end_epoch(client, ErrorCode::kNoQuorum);
    }
  }
}

}  // namespace tickarena
