#include "client/core/command_session.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/coverage.hpp"
#include "base/limits.hpp"

namespace tickarena::client {
namespace {

/// Delay before a failed open is repeated on the same connection, if the router names none. The
/// first repetition has none: in a handover, the first open often still reaches the old leader.
constexpr Duration kReopenDelay = 20ms;
/// Delay of the next open after a retryable SessionError.
constexpr uint32_t kErrorRetryDelayMs = 100;
constexpr Duration kJoinInterval = 1s;
/// An outcome is late this long after its round trip.
constexpr Duration kOutcomeDelayMax = 4 * kTickPeriod;
/// A stalled epoch takes this many commands after the latest outcome, so that they fit into
/// limits::kCommandBurstMax if they arrive together. Late outcomes alone do not end it: on a slow
/// downlink its commands are being saved, whereas those that wait for the next epoch expire.
constexpr size_t kStalledCommandCountMax = size_t{2} * limits::kCommandsPerSecondMax;
/// Exceeds the ticks by which a leader can be ahead of a TickBound: eight uncommitted ones, and two
/// that it closes early after a delay.
constexpr uint64_t kExpiryMarginTicks = 15;

}  // namespace

template <typename Message>
void CommandSession::send_message(PathIndex path, const Message& message) {
  send_buffer_.clear();
  encode(message, send_buffer_);
  transport_.send_on_path(path, send_buffer_);
}

CommandSession::CommandSession(CommandTransport& transport, const CommandSessionOptions& options,
                               CommandObserver& observer)
    : transport_(transport),
      observer_(observer),
      progress_timeout_(options.progress_timeout),
      send_timeout_(options.send_timeout),
      random_(options.seed),
      session_id_{random_.draw()} {
  if (const auto& checkpoint = options.checkpoint) {
    session_id_ = checkpoint->session_id;
    epoch_ = checkpoint->epoch;
    opened_tick_ = checkpoint->opened_tick;
    generation_ = checkpoint->generation;
    last_sequence_ = checkpoint->last_sequence;
    last_command_id_ = checkpoint->last_command_id;
    for (const auto& [sequence, id] : checkpoint->unresolved_commands) {
      sent_[sequence] = {.id = id, .send_deadline = Instant::min(), .is_pending = true};
    }
  }
}

Result<CommandId> CommandSession::submit_command(Instant now, ByteView payload, Tick target_tick) {
  if (get_failure()) {
    return tl::unexpected(*get_failure());
  }
  if (payload.size() > limits::kCommandBytesMax) {
    return make_error(ErrorCode::kTooLarge, "command size={} exceeds the maximum of {} bytes",
                      payload.size(), limits::kCommandBytesMax);
  }
  if (get_unresolved_count() >= limits::kUnresolvedCommandCountMax) {
    return make_error(ErrorCode::kLimitExceeded, "unresolved_count={} is at its maximum",
                      get_unresolved_count());
  }
  if (!submission_bucket_.try_consume(now)) {
    return make_error(ErrorCode::kRateLimited, "the limit is {} commands per second",
                      limits::kCommandsPerSecondMax);
  }
  const CommandId id = last_command_id_ = last_command_id_.next();
  Command command{.id = id,
                  .payload = Bytes(payload),
                  .target_tick = target_tick,
                  .send_deadline = now + send_timeout_};
  record_tick_bound(transport_.find_tick_bound(generation_));
  const bool is_stalled = !sent_.empty() &&
                          last_sequence_ - sequence_at_outcome_ >= kStalledCommandCountMax &&
                          now >= sent_.begin()->second.sent_at + progress_timeout_;
  if (is_open() && (is_stalled || tick_bound_.time < clock_valid_since_)) {
    open_epoch(now);
    report_pending_commands();
  }
  if (is_open() && unsent_.empty()) {
    send_command(now, std::move(command));
  } else {
    unsent_.push_back(std::move(command));
  }
  return id;
}

SessionCheckpoint CommandSession::save_checkpoint() const {
  SessionCheckpoint checkpoint{session_id_, epoch_, last_sequence_, last_command_id_};
  checkpoint.opened_tick = opened_tick_;
  checkpoint.generation = generation_;
  for (const auto& [sequence, command] : sent_) {
    checkpoint.unresolved_commands[sequence] = command.id;
  }
  return checkpoint;
}

void CommandSession::on_path_activated(Instant now, PathIndex path) {
  paths_.at(path) = {.is_active = true};
  if (phase_ == Phase::kDisconnected) {
    select_path(now);
  }
}

void CommandSession::on_path_deactivated(Instant /*now*/, PathIndex path) {
  paths_.at(path).is_active = false;
  if (!leave_epoch(path) && path == path_) {
    phase_ = Phase::kDisconnected;
    report_pending_commands();
  }
}

Result<void> CommandSession::on_session_message(Instant now, PathIndex path, ByteView message) {
  const auto response = protocol::decode_gateway_response(message);
  TICKARENA_RETURN_IF_ERROR(response);
  if (is_open() ? paths_.at(path).is_in_epoch : phase_ != Phase::kDisconnected && path == path_) {
    std::visit(
        [&](const auto& body) {
          if constexpr (requires { this->handle(now, path, body); }) {
            this->handle(now, path, body);
          }
        },
        *response);
  }
  return {};
}

void CommandSession::on_clock_suspended(Instant now, Duration duration) {
  clock_valid_since_ = now;
  const auto advance_deadline = [&](Command& command) {
    // A command of a checkpoint has the minimum already.
    if (command.send_deadline > now) {
      command.send_deadline -= std::min(duration, command.send_deadline - now);
    }
  };
  std::ranges::for_each(unsent_, advance_deadline);
  std::ranges::for_each(sent_ | std::views::values, advance_deadline);
}

void CommandSession::on_paths_failed(Instant now, const Error& error) {
  if (failure_) {
    return;
  }
  failure_ = error;
  phase_ = Phase::kDisconnected;
  report_pending_commands();
  refuse_expired_commands(now);
  observer_.on_command_session_failed(error);
}

Instant CommandSession::poll(Instant now) {
  if (now >= get_progress_deadline()) {
    waiting_since_ = now;
    transport_.report_stalled_path(now, path_);
  }
  if (now >= get_outcome_deadline()) {
    late_sequence_ = last_sequence_;
    transport_.report_late_outcome(now);
  }
  if (phase_ == Phase::kDisconnected) {
    select_path(now);
  } else if (phase_ == Phase::kWaitingToOpen && now >= open_at_) {
    open_epoch(now);
  }
  refuse_expired_commands(now);
  return std::min({poll_join(now), get_outcome_deadline(), get_progress_deadline(),
                   phase_ == Phase::kWaitingToOpen ? open_at_ : kNever,
                   unsent_.empty() ? kNever : unsent_.front().send_deadline});
}

void CommandSession::handle(Instant now, PathIndex path, const protocol::EpochOpened& opened) {
  if (is_open() && opened.epoch == epoch_) {
    // The answer to a join says nothing about the commands that it does not list.
    paths_.at(path).first_covered_sequence = last_sequence_ + 1;
    for (const protocol::SavedCommand& command : opened.saved_commands) {
      handle(now, path, protocol::Acknowledgement{.arena_id = opened.arena_id, .command = command});
    }
  }
  if (phase_ != Phase::kOpening || opened.epoch != epoch_) {
    return;
  }
  if (open_sent_at_ < clock_valid_since_) {
    // The age of `opened.tick` is unknown, so it yields no expiry tick.
    open_epoch(now);
    return;
  }
  tick_bound_ = {opened.tick, open_sent_at_};
  const bool is_new_generation =
      std::exchange(generation_, announced_generation_) != announced_generation_;
  participant_id_ = opened.participant_id;
  opened_tick_ = opened.tick;
  if (end_code_ != ErrorCode::kRateLimited) {
    end_code_ = ErrorCode::kUnavailable;
  }
  for (const protocol::SavedCommand& command : opened.saved_commands) {
    record_coverage("client.pending_command_saved");
    handle(now, path, protocol::Acknowledgement{.arena_id = opened.arena_id, .command = command});
  }
  while (is_new_generation && !sent_.empty()) {
    observer_.on_command_refused(
        sent_.extract(sent_.begin()).mapped().id,
        {ErrorCode::kOutcomeUnknown,
         fmt::format("the command was sent before log_generation={} began", generation_)});
  }
  while (!sent_.empty()) {
    record_coverage("client.pending_command_not_saved");
    unsent_.push_front(std::move(sent_.extract(std::prev(sent_.end())).mapped()));
  }
  refuse_expired_commands(now);
  end_code_ = ErrorCode::kUnavailable;
  phase_ = Phase::kOpen;
  sequence_at_outcome_ = last_sequence_;
  for (Path& entry : paths_) {
    entry = {.is_active = entry.is_active};
  }
  paths_.at(path).is_in_epoch = true;
  while (!unsent_.empty()) {
    Command command = std::move(unsent_.front());
    unsent_.pop_front();
    send_command(now, std::move(command));
  }
  observer_.on_epoch_opened(opened);
}

void CommandSession::handle(Instant /*now*/, PathIndex /*path*/,
                            const protocol::Acknowledgement& acknowledgement) {
  if (const auto node = sent_.extract(acknowledgement.command.sequence)) {
    sequence_at_outcome_ = last_sequence_;
    if (node.mapped().target_tick == Tick{} && is_open()) {
      record_tick_bound(TickBound{acknowledgement.command.tick, node.mapped().sent_at});
    }
    observer_.on_command_acknowledged(node.mapped().id, acknowledgement);
  } else {
    observer_.on_outcome_repeated(acknowledgement.command.sequence, acknowledgement.command.tick);
  }
}

void CommandSession::handle(Instant /*now*/, PathIndex /*path*/, const protocol::Refusal& refusal) {
  // Outside an open epoch a refusal could concern a copy that an earlier leader saved.
  if (!is_open()) {
    return;
  }
  if (const auto node = sent_.extract(refusal.sequence)) {
    sequence_at_outcome_ = last_sequence_;
    observer_.on_command_refused(node.mapped().id, {refusal.code, std::string(refusal.message)});
  } else {
    observer_.on_outcome_repeated(refusal.sequence, std::nullopt);
  }
}

void CommandSession::handle(Instant now, PathIndex path, const protocol::EpochEnded& ended) {
  if (ended.epoch != epoch_ || phase_ == Phase::kWaitingToOpen || leave_epoch(path)) {
    return;
  }
  path_ = path;
  record_coverage("client.epoch_ended");
  Duration delay = std::chrono::milliseconds(ended.retry_after_ms);
  if (is_open()) {
    waiting_since_ = now;
    may_reopen_at_once_ = true;
  } else if (!std::exchange(may_reopen_at_once_, false)) {
    delay = std::max(delay, kReopenDelay);
  }
  phase_ = Phase::kWaitingToOpen;
  open_at_ = now + delay + random_.draw_duration({}, delay / 2);
  end_code_ = ended.code;
  report_pending_commands();
}

void CommandSession::handle(Instant now, PathIndex path, const protocol::SessionError& error) {
  // The view has the same token, and decides whether that has failed.
  if (protocol::is_retryable(error.code) || depends_on_key_or_clock(error.code) ||
      (is_open() && paths_.at(1 - path).is_in_epoch)) {
    handle(now, path, protocol::EpochEnded{epoch_, error.code, kErrorRetryDelayMs});
  } else {
    on_paths_failed(now, {error.code, std::string(error.message)});
  }
}

void CommandSession::handle(Instant /*now*/, PathIndex /*path*/,
                            const protocol::SessionGeneration& notice) {
  (is_open() ? generation_ : announced_generation_) = notice.generation;
}

void CommandSession::select_path(Instant now) {
  for (PathIndex path = 0; path < kPathCount && !failure_; ++path) {
    if (paths_.at(path).is_active) {
      path_ = path;
      waiting_since_ = now;
      open_epoch(now);
      return;
    }
  }
}

void CommandSession::open_epoch(Instant now) {
  open_sent_at_ = now;
  phase_ = Phase::kOpening;
  announced_generation_ = {};
  ++epoch_;
  send_open_request(path_, /*is_join=*/false);
}

void CommandSession::send_open_request(PathIndex path, bool is_join) {
  send_message(path, protocol::OpenEpoch{
                         .session_id = session_id_,
                         .epoch = epoch_,
                         .first_unresolved_sequence = sent_.empty() ? 0 : sent_.begin()->first,
                         .opened_tick = opened_tick_,
                         .token = transport_.get_identity_token(),
                         .is_join = is_join});
}

Instant CommandSession::poll_join(Instant now) {
  const PathIndex index = 1 - path_;
  Path& path = paths_.at(index);
  if (!is_open() || !path.is_active || path.is_in_epoch) {
    return kNever;
  }
  if (now < path.next_join_at) {
    return path.next_join_at;
  }
  path.is_in_epoch = true;
  path.first_covered_sequence = UINT64_MAX;
  path.next_join_at = now + kJoinInterval;
  send_open_request(index, /*is_join=*/true);
  for (const auto& [sequence, command] : sent_) {
    send_message(index, command.make_message(sequence));
  }
  return kNever;
}

bool CommandSession::leave_epoch(PathIndex path) {
  paths_.at(path).is_in_epoch = false;
  const Path& other = paths_.at(1 - path);
  if (!is_open() || !other.is_in_epoch ||
      (path == path_ && !sent_.empty() && sent_.begin()->first < other.first_covered_sequence)) {
    return false;
  }
  path_ = 1 - path;
  return true;
}

Instant CommandSession::get_outcome_deadline() const {
  if (!is_open() || sent_.empty() || sent_.begin()->first <= late_sequence_) {
    return kNever;
  }
  return sent_.begin()->second.sent_at + transport_.get_round_trip_time() + kOutcomeDelayMax;
}

void CommandSession::record_tick_bound(std::optional<TickBound> bound) {
  if (bound && bound->time > tick_bound_.time) {
    tick_bound_ = *bound;
  }
}

uint32_t CommandSession::compute_lifetime_ticks(const Command& command) const {
  const Duration duration = std::max(Duration{}, command.send_deadline - tick_bound_.time);
  return static_cast<uint32_t>(duration / kTickPeriod + kExpiryMarginTicks);
}

void CommandSession::send_command(Instant now, Command command) {
  const uint64_t sequence = ++last_sequence_;
  command.sent_at = now;
  // A scheduled command is applied at its target tick or not at all.
  if (command.target_tick == Tick{}) {
    command.lifetime_ticks = compute_lifetime_ticks(command);
    command.expiry_tick = {tick_bound_.tick.value + command.lifetime_ticks};
  }
  const Command& sent = sent_.emplace_hint(sent_.end(), sequence, std::move(command))->second;
  const protocol::SubmitCommand message = sent.make_message(sequence);
  for (PathIndex path = 0; path < kPathCount; ++path) {
    if (paths_.at(path).is_in_epoch) {
      send_message(path, message);
    }
  }
  observer_.on_command_sent(sent.id, message);
}

void CommandSession::report_pending_commands() {
  for (auto& [sequence, command] : sent_) {
    if (!std::exchange(command.is_pending, true)) {
      observer_.on_command_pending(command.id);
    }
  }
}

void CommandSession::refuse_expired_commands(Instant now) {
  while (!unsent_.empty() && (get_failure() || now >= unsent_.front().send_deadline)) {
    record_coverage("client.command_expired");
    const CommandId id = unsent_.front().id;
    unsent_.pop_front();
    observer_.on_command_refused(
        id, get_failure().value_or(
                Error{end_code_, fmt::format("command was not saved within send_timeout_ms={}",
                                             send_timeout_ / 1ms)}));
  }
}

Instant CommandSession::get_progress_deadline() const {
  if (phase_ == Phase::kDisconnected || (is_open() && sent_.empty())) {
    return kNever;
  }
  return std::max(waiting_since_, is_open() ? sent_.begin()->second.sent_at : waiting_since_) +
         progress_timeout_;
}

}  // namespace tickarena::client
