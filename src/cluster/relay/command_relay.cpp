#include "cluster/relay/command_relay.hpp"

#include <boost/container/flat_set.hpp>

#include "base/coverage.hpp"
#include "base/limits.hpp"
#include "base/metrics.hpp"
#include "base/prefetch.hpp"
#include "simulation/formats/command.hpp"

namespace tickarena {
namespace {

constexpr Duration kCheckInterval = 250ms;
/// With the second before its ping, a client is silent after 5 s. The first check sends that ping.
/// The count keeps a stalled relay from reporting its clients.
constexpr uint32_t kSilentCheckCount = 1 + 4s / kCheckInterval;
/// An open waits this long for an election, so that it proceeds as soon as there is a leader.
constexpr Duration kLeaderTimeout = 1s;
constexpr Duration kOpenTimeout = 3s;
/// An open verifies a token and appends to the log, so it counts as several messages.
constexpr double kOpenMessageCount = 4;
constexpr uint32_t kOverloadRetryDelayMs = 500;
/// Lets a client repeat a full burst on its next connection.
constexpr double kIdentityBurstMax = 2 * CommandRelay::kMessageBurstMax;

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
  TICKARENA_RETURN_IF_ERROR(world::validate_command(*command));
  if (!is_teacher && world::requires_teacher(*command)) {
    return make_error(ErrorCode::kPermissionDenied, "the command needs role=teacher");
  }
  return {};
}

}  // namespace

void close_with_error(WebSocketTransport& transport, StreamId stream_id, const Error& error) {
  transport.send(stream_id, protocol::encode(protocol::ConnectionError{error.code, error.message}));
  transport.close(stream_id,
                  protocol::is_retryable(error.code) ? close_code::kTryAgainLater
                                                     : close_code::kPolicyViolation,
                  get_error_name(error.code));
}

CommandRelay::CommandRelay(Environment& environment, SessionLinks& links,
                           const TokenAuthority& authority, WebSocketTransport& transport,
                           RelayHost& host)
    : environment_(environment),
      links_(links),
      authority_(authority),
      transport_(transport),
      host_(host),
      last_handle_(links.add_relay(environment, *this)) {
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
  if constexpr (std::is_same_v<Message, protocol::Acknowledgement>) {
    if (host_.awaits_tick(client.stream_id, message.command.tick)) {
      const Duration delay_max = host_.skips_tick(client.stream_id, message.command.tick)
                                     ? kAcknowledgementDelayMax + kTickPeriod
                                     : kAcknowledgementDelayMax;
      transport_.send_with_next_write(client.stream_id, encoded_message_,
                                      environment_.get_time() + delay_max);
      return;
    }
  }
  transport_.send(client.stream_id, encoded_message_);
}

Result<void> CommandRelay::handle_request(StreamId stream_id,
                                          const protocol::GatewayRequest& request) {
  auto entry = clients_.find(stream_id);
  if (entry == clients_.end()) {
    if (!std::holds_alternative<protocol::OpenEpoch>(request)) {
      return make_error(ErrorCode::kUnauthenticated, "the first message must be OpenEpoch");
    }
    entry = clients_.emplace(stream_id, std::make_unique<Client>(Client{stream_id})).first;
  }
  Client& client = *entry->second;
  Result<void> result =
      std::visit([&](const auto& body) { return handle_request(client, body); }, request);
  if (!result) {
    reset_session(client);
  }
  return result;
}

void CommandRelay::leave_epoch(StreamId stream_id) {
  if (const auto entry = clients_.find(stream_id); entry != clients_.end()) {
    release_handle(*entry->second);
    entry->second->phase = Phase::kIdle;
    entry->second->deadline = kNever;
  }
}

void CommandRelay::remove_client(StreamId stream_id) {
  if (const auto entry = clients_.find(stream_id); entry != clients_.end()) {
    release_handle(*entry->second);
    clients_.erase(entry);
  }
}

void CommandRelay::prefetch_clients(std::span<const StreamId> stream_ids) const {
  for (const StreamId stream_id : stream_ids) {
    if (const auto entry = clients_.find(stream_id); entry != clients_.end()) {
      prefetch_object(entry->second.get());
    }
  }
}

bool CommandRelay::is_verified_token(const Client& client, std::string_view token) const {
  return !client.token.empty() && client.token == token &&
         environment_.get_wall_time() < client.expires_at;
}

Result<void> CommandRelay::authenticate_client(Client& client, std::string_view token) {
  // A leader change reopens thousands of sessions at once, so a token is verified once per socket.
  if (is_verified_token(client, token)) {
    return authority_.check_credential(client.credential);
  }
  const Result<TokenClaims> claims =
      authorize_session(authority_, token, environment_.get_wall_time());
  TICKARENA_RETURN_IF_ERROR(claims);
  client.lease.reset();
  Result<UsageLease> lease = links_.get_limiter().acquire(*claims);
  TICKARENA_RETURN_IF_ERROR(lease);
  client.lease = std::move(*lease);
  client.expires_at = claims->expires_at;
  client.credential = make_credential(*claims);
  client.open_request.set_link_id(claims->link_id);
  client.open_request.set_link_nonce(claims->link_nonce);
  client.open_request.set_name(claims->name);
  client.open_request.set_arena_id(claims->arena_id->value);
  client.open_request.set_subject(claims->subject);
  client.open_request.set_is_teacher(claims->role >= Role::kTeacher);
  client.token = token;
  return {};
}

Result<void> CommandRelay::handle_request(Client& client, const protocol::OpenEpoch& request) {
  if (request.is_join && !host_.supports_joins()) {
    return make_error(ErrorCode::kProtocolViolation, "JoinEpoch needs a connection to a router");
  }
  release_handle(client);
  client.open_request.set_epoch(request.epoch);
  if (!charge_messages(client, kOpenMessageCount) ||
      (!is_verified_token(client, request.token) &&
       !client.verification_bucket.try_consume(environment_.get_time()))) {
    end_epoch(client, ErrorCode::kRateLimited, kOverloadRetryDelayMs);
    return {};
  }
  TICKARENA_RETURN_IF_ERROR(authenticate_client(client, request.token));
  client.open_request.set_session_id(request.session_id.value);
  client.open_request.set_first_unresolved_sequence(request.first_unresolved_sequence);
  client.open_request.set_opened_tick(request.opened_tick.value);
  client.open_request.set_is_joinable(host_.supports_joins());
  client.open_request.set_is_join(request.is_join);
  client.last_sequence = 0;
  client.phase = Phase::kAwaitingLeader;
  client.deadline = environment_.get_time() + kLeaderTimeout;
  send_open_request(client);
  return {};
}

Result<void> CommandRelay::handle_request(Client& client, const protocol::SubmitCommand& command) {
  const bool is_within_rate = charge_command(client);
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
  TICKARENA_RETURN_IF_ERROR(authority_.check_credential(client.credential));
  client.last_sequence = command.sequence;
  if (!is_within_rate && client.open_request.is_joinable()) {
    end_epoch(client, ErrorCode::kRateLimited, kOverloadRetryDelayMs);
    return {};
  }
  const Result<void> validation =
      is_within_rate
          ? validate_payload(command.payload, client.open_request.is_teacher())
          : make_error(ErrorCode::kRateLimited, "the client exceeds {} messages per second",
                       kMessagesPerSecondMax);
  if (!validation && !client.open_request.is_joinable()) {
    send_message(client, protocol::Refusal{command.sequence, validation.error().code,
                                           validation.error().message});
    return {};
  }
  pb::SubmitCommand& forwarded = forwarded_command_;
  forwarded.Clear();
  forwarded.set_handle(client.open_request.handle());
  forwarded.set_sequence(command.sequence);
  forwarded.set_target_tick(command.target_tick.value);
  forwarded.set_expiry_tick(command.expiry_tick.value);
  forwarded.set_lifetime_ticks(command.lifetime_ticks);
  forwarded.set_follows_stall(transport_.has_recent_stall(client.stream_id));
  if (validation) {
    forwarded.mutable_payload()->assign(command.payload);
  } else {
    forwarded.set_refusal_code(static_cast<uint32_t>(validation.error().code));
    forwarded.set_refusal_message(validation.error().message);
  }
  links_.get_batcher().add_command(environment_, client.leader_id, client.tick_deadline, forwarded);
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
  throttle_client(client);
  return false;
}

bool CommandRelay::charge_command(Client& client) {
  if (!charge_messages(client, 1)) {
    return false;
  }
  const std::pair identity(client.get_arena_id().value, client.credential.subject_hash);
  if (command_buckets_.try_emplace(identity, kMessagesPerSecondMax, kIdentityBurstMax)
          .first->second.try_consume(environment_.get_time())) {
    return true;
  }
  throttle_client(client);
  return false;
}

void CommandRelay::throttle_client(Client& client) {
  if (!std::exchange(client.is_throttled, true)) {
    record_coverage("gateway.client_throttled");
    transport_.set_reading(client.stream_id, false);
  }
}

void CommandRelay::check_silence(Client& client) {
  const bool was_silent = client.silent_check_count >= kSilentCheckCount;
  client.silent_check_count =
      transport_.ping_if_silent(client.stream_id) ? client.silent_check_count + 1 : 0;
  const bool is_silent = client.silent_check_count >= kSilentCheckCount;
  if (client.needs_silence_changes && is_silent != was_silent) {
    pb::SilenceChange change;
    change.set_handle(client.open_request.handle());
    change.set_is_silent(is_silent);
    links_.get_batcher().add_silence_change(environment_, client.leader_id, change);
  }
}

void CommandRelay::send_open_request(Client& client) {
  const std::optional<NodeId> leader_id = leader_ids_[get_partition_id(client.get_arena_id())];
  if (!leader_id) {
    links_.use_partitions({get_partition_id(client.get_arena_id())});
    if (client.open_request.is_join()) {
      end_epoch(client, ErrorCode::kNoQuorum);
    }
    return;
  }
  // The leader handles a join at once, so commands may follow it.
  client.phase = client.open_request.is_join() ? Phase::kOpen : Phase::kOpening;
  client.deadline = environment_.get_time() + kOpenTimeout;
  client.leader_id = *leader_id;
  last_handle_ += links_.get_relay_count();
  client.open_request.set_handle(last_handle_);
  clients_by_handle_[last_handle_] = &client;
  links_.get_batcher().add_open(environment_, *leader_id, client.open_request);
}

void CommandRelay::release_handle(Client& client) {
  if (clients_by_handle_.erase(client.open_request.handle()) > 0) {
    links_.get_batcher().add_closed_handle(environment_, client.leader_id,
                                           client.open_request.handle());
  }
}

void CommandRelay::end_epoch(Client& client, ErrorCode code, uint32_t retry_after_ms) {
  release_handle(client);
  client.phase = Phase::kIdle;
  client.deadline = kNever;
  send_message(client, protocol::EpochEnded{client.open_request.epoch(), code, retry_after_ms});
}

void CommandRelay::reset_session(Client& client) {
  release_handle(client);
  client = {.stream_id = client.stream_id,
            .message_bucket = client.message_bucket,
            .verification_bucket = client.verification_bucket,
            .is_throttled = client.is_throttled};
}

void CommandRelay::fail_session(Client& client, const Error& error) {
  reset_session(client);
  host_.fail_session(client.stream_id, error);
}

void CommandRelay::handle_responses(const pb::SessionResponseBatch& batch) {
  const auto dispatch = [&](uint64_t handle, const auto& response) {
    if (const auto entry = clients_by_handle_.find(handle); entry != clients_by_handle_.end()) {
      handle_response(*entry->second, response);
    }
  };
  for (const pb::SessionOpened& opened : batch.opened()) {
    dispatch(opened.handle(), opened);
  }
  for (const pb::CommandOutcome& outcome : batch.outcomes()) {
    if (outcome.error_code() != 0) {
      dispatch(outcome.handle(), outcome);
    } else {
      dispatch(outcome.handle(), RelayedAcknowledgement(batch, outcome));
    }
  }
  for (const pb::SessionClosed& closed : batch.closed()) {
    dispatch(closed.handle(), closed);
  }
}

void CommandRelay::handle_acknowledgements(
    std::span<const RelayedAcknowledgement> acknowledgements) {
  for (const RelayedAcknowledgement& acknowledgement : acknowledgements) {
    if (const auto entry = clients_by_handle_.find(acknowledgement.handle);
        entry != clients_by_handle_.end()) {
      prefetch_object(entry->second);
    }
  }
  for (const RelayedAcknowledgement& acknowledgement : acknowledgements) {
    if (const auto entry = clients_by_handle_.find(acknowledgement.handle);
        entry != clients_by_handle_.end()) {
      handle_response(*entry->second, acknowledgement);
    }
  }
}

void CommandRelay::handle_response(Client& client, const pb::SessionOpened& opened) {
  client.phase = Phase::kOpen;
  client.deadline = kNever;
  client.tick_deadline = make_instant(opened.tick_deadline_ns());
  client.needs_silence_changes = opened.needs_silence_changes();
  client.silent_check_count = 0;
  // An earlier silence has delayed no command of this epoch.
  transport_.clear_stall(client.stream_id);
  if (opened.log_generation() != 0) {
    host_.send_generation(client.stream_id, {opened.log_generation()});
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

void CommandRelay::handle_response(Client& client, const pb::CommandOutcome& refusal) {
  send_message(client,
               protocol::Refusal{refusal.sequence(), static_cast<ErrorCode>(refusal.error_code()),
                                 refusal.error_message()});
}

void CommandRelay::handle_response(Client& client, const RelayedAcknowledgement& acknowledgement) {
  // A partition's phase can change during an epoch.
  client.tick_deadline = acknowledgement.tick_deadline.value_or(client.tick_deadline);
  send_message(client,
               protocol::Acknowledgement{.arena_id = client.get_arena_id(),
                                         .command = {acknowledgement.sequence, acknowledgement.tick,
                                                     acknowledgement.index},
                                         .commit_latency_us = acknowledgement.commit_latency_us});
}

void CommandRelay::handle_response(Client& client, const pb::SessionClosed& closed) {
  clients_by_handle_.erase(closed.handle());
  const auto code = static_cast<ErrorCode>(closed.error_code());
  if (code == ErrorCode::kUnavailable || code == ErrorCode::kNoQuorum) {
    end_epoch(client, code);
  } else if (code == ErrorCode::kOverloaded || code == ErrorCode::kRateLimited) {
    end_epoch(client, code, kOverloadRetryDelayMs);
  } else {
    fail_session(client, {code, closed.error_message()});
  }
}

void CommandRelay::set_leader(PartitionId partition_id, std::optional<NodeId> leader_id) {
  leader_ids_[partition_id] = leader_id;
  for (auto entry = clients_.begin(); entry != clients_.end();) {
    Client& client = *(entry++)->second;
    if (client.phase < Phase::kAwaitingLeader ||
        get_partition_id(client.get_arena_id()) != partition_id) {
      continue;
    }
    if (client.phase == Phase::kAwaitingLeader) {
      // The leader's link may have brought revocations.
      const Result<void> checked = authority_.check_credential(client.credential);
      checked ? send_open_request(client) : fail_session(client, checked.error());
    } else {
      record_coverage("gateway.leader_lost");
      end_epoch(client, leader_id ? ErrorCode::kUnavailable : ErrorCode::kNoQuorum);
    }
  }
}

Instant CommandRelay::poll() {
  if (const Instant now = environment_.get_time(); now >= next_check_time_) {
    next_check_time_ = now + kCheckInterval;
    check_clients(now);
  }
  return clients_.empty() ? kNever : next_check_time_;
}

void CommandRelay::check_clients(Instant now) {
  erase_if(command_buckets_, [&](auto& entry) {
    entry.second.refill(now);
    return entry.second.get_token_count() >= kIdentityBurstMax;
  });
  const std::shared_ptr<const RevocationSet> revocations = authority_.get_revocations();
  const std::chrono::sys_seconds wall_time = environment_.get_wall_time();
  boost::container::flat_set<PartitionId> partition_ids;
  for (auto entry = clients_.begin(); entry != clients_.end();) {
    Client& client = *(entry++)->second;
    if (!client.token.empty()) {
      partition_ids.insert(get_partition_id(client.get_arena_id()));
    }
    if (std::exchange(client.is_throttled, false)) {
      transport_.set_reading(client.stream_id, true);
    }
    if (wall_time >= client.expires_at) {
      fail_session(client, {ErrorCode::kTokenExpired, "the token expired"});
    } else if (const auto checked = revocations->check_credential(client.credential);
               !checked && !client.token.empty()) {
      fail_session(client, checked.error());
    } else if (now >= client.deadline) {
      record_coverage("gateway.open_timeout");
      end_epoch(client, ErrorCode::kNoQuorum);
    } else if (client.phase == Phase::kOpen) {
      check_silence(client);
    }
  }
  if (!partition_ids.empty()) {
    links_.use_partitions({partition_ids.begin(), partition_ids.end()});
  }
}

}  // namespace tickarena
